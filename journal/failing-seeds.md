# Nineteen failing seeds, and a CI that fails only for a reason

## The problem

CI runs 3,360 seeds, and every change to the node sends each of them another way. At a1487ebf nineteen seeds were known to fail, about one in 1,800 of
[the long runs](findings/long-runs.md). So a correct change could be refused for a bug that it had nothing to do with, and the next change would hide that bug again.

## The seeds

Each was traced at a1487ebf. The eight of `ragged` are K1001. None of the other eleven lost a write or gave a wrong answer. The scripts are in `crates/sim/scripts`, or else in `crates/sim/open-bugs`.

| Seed | Cause | What was done | Script |
|---|---|---|---|
| Rack 97000054, 6206000499 and 6206000760, harsh 6105000304 | All were founded at version 1. Below version 3, a voter that its memo had proven could tell surveys that it was not, in case an older program had written the memo. So the others took a rack outage for a blackout, and waited for a wiped disk. We confirmed that in the answers of the first seed, and infer it for the rest | That rule went with versions 1 and 2 | `racks/two_survivors_vouch_for_*`, `recovery/one_of_three_that_was_only_restarted_*` |
| Unruly 6203002308 | [H1500](bugs/h1500-incarnations-ended-every-round.md) | Fixed | `away/incarnations_in_a_row_*` |
| Unruly 6203003902 | A fourth voter lost power every 1.4 s, so its log never aged. It still seemed to keep up, and the leader asked for no trio, since the two slow voters were unsteady too. That is [H1125](bugs/h1125-a-restarting-voter-is-preferred-to-a-slow-one.md)'s cause | Fixed. No story that we wrote took this very course, so the scripts are H1125's | `away/a_trio_is_not_asked_for_with_*` |
| Unruly 6103000003 | [H647](bugs/h647-very-slow-disks-outlast-promise-5.md) | Recognised, and counted | `h647_a_rack_whose_leader_wakes_*` |
| Unruly 6103000420 | [H1502](bugs/h1502-a-leader-behind-very-slow-links-stays.md) | Recognised, and counted | `h1502_*` |
| Unruly 6203001544 | The oracle's. During a stall it let the lease clock run on only after the last commit. But a renewal needs no entry, and puts off the leader's next tick | A renewal that was taken counts as a commit does | `leases/a_renewal_during_a_stall_*` |
| Harsh 5000097 | The oracle's. A moved disk waited for a wiped one (H1242), which it excused only if no report was due as well | It is judged as the wait for a disk after a blackout is. `caulk recover` must then keep every commit | `directories/a_moved_disk_that_waits_*` |
| Usual 6204000587 | The simulator's. A voter had said that it would stop, and was left running. When two more did, the leader rightly opened no gate | Such stops are finished before quick writes are demanded | `keepers/quick_writes_are_demanded_*` |

**Wrong guesses.** We took the four slow `unruly` seeds for H647, and only one was. Two were outages without end. We also took the four seeds of version 1 for a rule about racks, until the
survey's answers showed a serving voter that denied being proven.

## Slow disks beside a member that keeps restarting

Sixteen stories measured this: H1125's and H1501's, each with eight seeds of the dice.

| Rules | Stories that fail |
|---|---:|
| None | 11 |
| All three below | 2 |
| Without keeping a trio whose slow members may be saving | 8 |
| Without making a new trio of those that are not new | 3 |
| Without passing over a new follower when a slow leader makes way | 2, and H1501's script is one |

Two more rules gained nothing, and were dropped. One named as the trio the three that had done their part for an overdue commit: H1125's script still failed, because some commit always
came just in time. The other kept a voter that had never answered out of every trio.

## Counting an open bug

| Option | Verdict |
|---|---|
| A list of seeds that may fail | Useless, since any change redraws them |
| Quicker disks in `unruly` | It would have hidden H1500 and H1501 |
| An excuse, which ends the seed | It cannot tell a late write from a cluster that hangs |
| **Recognise the bug, go on, and count it** | Chosen. The faults go on until the write comes, and every other check still applies. At most one seed in 200, and two more, may meet a bug |

## The ceilings

A ceiling was `c + 4√c + 3`, for the count `c` of one run. That was meant as four standard deviations. But `c` is a draw too, so the difference of two runs has twice the variance,
and a rare excuse that was drawn low gets almost no room. We summed the chances for the 47 counts of a1487ebf and twelve excuses that are met every other run, each taken as Poisson.

| Ceiling | For counts of 0, 8 and 122 | Redraws that pass some ceiling by chance |
|---|---|---:|
| `c + 4√c + 3` | 3, 22, 169 | 37% |
| `c + 5√c + 5` | 5, 27, 182 | 8% |
| `c + 5√c + 6` | 6, 28, 183 | 4% |
| **`c + 5√c + 7`** | 7, 29, 184 | 2% |

More seeds for setting the ceilings would allow tighter ones, at ten times the cost. A second sample after a failure would be a rerun until it passes.

Lost writes get none of this room. `cargo xtask ceilings` can only lower their ceilings, and one without a line stays at 3. That command had also been leaving out both runs of `ragged`.

## Kinds that the fixed seeds must reach

Some are met only about five times in their run, such as a rack outage just after the rack had run alone. So a redraw could miss one. Staging each in a seed of its own would mend
today's list, and not the next kind that is added. Instead a run that has missed a kind goes on, under the same checks, for up to five times its seeds.

## Quicker builds

`cargo xtask` builds incrementally, unless `CARGO_INCREMENTAL` is set, as `.ci/run` and `dist` do. To say so in the profile would have given users and benchmarks the slower code too.
`--quick` builds the core crates alone, and so neither the server nor the lab. The programs of open bugs left CI: they guard nothing that works, and broke whenever the behaviour around their bug changed.
