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
