# One schedule for all the tests

## Problem

At 778d5a8a, `.ci/run` took 33 minutes on 32 cores, and most cores were idle for most of it. `cargo test` runs one test
program at a time, and the hostile trials took turns behind one mutex. We wanted 20 minutes from a cold clone, with no
fault, limit or load changed.

## Options

| Option | Why, or why not |
|---|---|
| One queue for every test | The simulator takes every core, and the tests on real processes have deadlines. They would fail for want of CPU |
| Fewer seeds, or shorter trials | It would change what is tested |
| Stages. What no load can upset shares the machine, and what depends on timing follows | Chosen |
| Build 0.1 in the workspace's `target/`, to share its libraries | Its crates have the same names and relative paths as today's, so cargo could take one for the other |

## Decision

The builds, the lints, the simulator and the model run together. Then come the tests on real processes, 24 at a
time on 32 cores. Then the hostile trials: those that write little on eight cores each, and the rest in turn. Last, the audit and `bug-tests/` have half the cores each.

All the hostile trials first ran four at a time, in 1:42. That was a mistake, since they share one disk: a trial of one bad client then had
four clusters' floods in its syncs, and any sync of 150 ms is an election. It did find [H340](bugs/h340-a-flood-of-writes-deposed-each-leader.md), which we fixed under that very crowding.

The made-up next version is built together with one test. Without that, cargo leaves out the features that only tests
ask for, as of `memchr`, `once_cell` and `rustix`, and builds everything above those crates a second time.

In CI, a test that cannot be staged fails. There is one exception. A shallow clone or an archive has no commit of 0.1
to build, whatever the machine, so the tests of upgrades from it are left out, and the run's last line says so. A full
clone that lacks the commit fails.

## What it takes

These are single runs from a cold clone on 32 cores, in minutes and seconds. The first shared the machine with other builds, and the second with idle-priority seeds.

| Stage | Twelve at a time | 24 at a time, at 299f0fdb |
|---|---|---|
| Builds, lints, the simulator and the model | 10:44 | 6:26 |
| Real processes | 11:25 | 5:57 |
| Hostile trials | 1:43 | 1:42 |
| The audit and `bug-tests/` | 2:13 | 2:47 |
| In all | 26:07 | 16:54 |

Only the second row's gain is from the longer queue. The first stage is bound by the CPU, which also builds cargo-deny, `fuzz/` and 0.1.

## Back under 25 minutes, for 0.4

The tests grew, and at 5d6fa5e9 a cold run took 29:40. The logs of three runs showed three places where cores were idle.

| Stage | Took about | What was idle |
|---|---|---|
| Builds, lints, the simulator and the model | 9:30 | Nothing. Three tests of the simulator play 2,000 seeds of `usual`, at 3.7 s of CPU each on a busy machine, which is about a third of the stage's CPU |
| Real processes | 8:30 | The last 55 s, when three long tests ran alone, because their names come late in the alphabet |
| Hostile trials | 5:50 | Most cores. Of 35 trials, 25 take turns for the disk's sake |
| The audit beside `bug-tests/` | 5:50 | Half the cores, once the audit had ended after 80 s. The 171 programs take 15 s each, eight at a time |

| Option | Gain by itself, estimated from those logs | Decision |
|---|---|---|
| Play those 2,000 seeds beside the hostile trials, under `SCHED_IDLE`, on three quarters of the cores | 3:15 | Chosen. The trials keep all 32 cores and as many threads, and take a core the moment that they want it. The seeds use neither the disk nor the network |
| Give a third of `bug-tests/` and Kubernetes to the audit's cores, after the audit | 2:00 | Chosen. Each program still runs with seven others on 16 cores |
| Begin the four long tests on real processes earlier | 0:45 | Chosen. They still follow the fault tests, which load the disk most |
| Run all of `bug-tests/` 16 at a time on 32 cores | 1:25 | No. Nodes would start more threads, and many of those programs limit a node's memory |
| Run the hostile trials on 16 cores, beside `bug-tests/` | 4:15 | No. The attacker would have half as many threads, and two kinds of timed tests would share the kernel |
| Play the seeds beside the tests on real processes | Up to 3:15 | No. Those already want most of the CPU |
| More than 24 tests on real processes at once | About 1:30 | No. They share one disk, and have deadlines |

No test's load, limit or timing changed, and the same tests run. The price is that a failure of the long seeds shows ten minutes later.

**One cold run then took 25:51, which misses the target of 25 minutes.** Every stage passed.

| Stage | Estimated | Took |
|---|---|---|
| Builds, lints, the rest of the simulator and the model | 6:15 | 7:20 |
| Real processes | 7:45 | 7:34 |
| Hostile trials, with the long seeds done after 4:07 | 5:50 | 5:29 |
| The audit, Kubernetes and `bug-tests/` | 3:50 | 5:27 |

Two guesses were wrong. The audit takes 2:55 and not 80 s, since the times that it prints leave out the checking of its records. So its half ends 1:26 after the other,
and giving it a fifth of `bug-tests/` instead of a third should save about 40 s. And the first stage is still bound by the CPU, with the build of 0.3 and the lints
running to its end. The long seeds leave 1:22 of idle time unused, so more of the simulator could move there. Neither change has been tried.

## A drill that failed only in CI

`a_page_at_an_old_revision_reads_little_of_the_log` failed in three runs of CI and in none by hand. CI shows only the end of its log, which held a backtrace of `xtask` and not the test's words.
So **the cause is not known.** `xtask` now ends with the last lines of each failed stage, without backtraces.

| Tried on the drill | Result |
|---|---|
| Up to nine copies on one core, 29 runs | All passed. Pages took up to 9 s, and read up to 11 MB of the 20 that are allowed. The first guess, that a starved read times out, was wrong |
| 60 or 66% of the threads paused, in spells of 20 or 100 ms, 8 runs | All passed |
| 80% paused, in spells of 300 ms, 4 runs | All failed: a write was refused or timed out |
| The node stopped once for 2 to 8 s, 9 runs | Four failed with "no leader", none for a stop of under 3 s |

So it fails if its one node is held up for some seconds, and in no other way that we could stage. It ran in the first wave of 24 tests, beside the heaviest. The two drills of old pages now
run before that wave, by themselves, and every other drill counts as three tests. While a drill only lays its history, which is three quarters of its time, it sends a refused write again. Its workload and its limit are unchanged.
