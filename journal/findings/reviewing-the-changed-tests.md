# A review of the fault tests that changed since 0785927

A fault test may be replaced only by one as strict. This review is by someone who wrote none of the changes. It is mostly from
reading the difference, and says where something was run. The *oracle* is the simulator's judge, and W is the fsync window.

## Weaker, and made strict again

| Test | What it let through | Now |
|---|---|---|
| The oracle, during changes of members | Any set of voters since the changes began could excuse a lost write or make a refusal correct, even while the present voters held a copy. At d817383 it passed harsh seed 82001210, in which a node reports the certain loss of an entry that the other voter holds. 643cc39 fixed that bug | Only the last safely committed configuration counts, and later ones |
| The same | A log that was trimmed with no checkpoint anywhere, and no fault to blame, was a correct refusal | A violation, as it is with fixed members |
| `--climate rack` | Once a switch had died, a *reported* loss passed whatever had caused it | It fails if dropped fsyncs alone did |
| The script `forgotten_terms_outrank_a_commit_that_nobody_saved` | It stopped at the refusal. `caulk recover` would then have given up an acknowledged write that two of three members held | It ends in a `verdict`, and 6a59faa fixed the bug |
| Two tests in storage, of a corrupt entry past a gap and of a crash in mid-recovery | The rule moved to consensus, and they no longer checked the node's `acked_at_most` | Two tests of the boot table do |
| The rack drill with `--switch-first 8s` | A rack takes permits only after 10 s, so it never committed alone | A second test has switches die up to 22 s early |

Runs before this review had the lenient oracle in the quarter of their seeds that change members. They also counted some false
reports of loss there as correct refusals. With the stricter oracle, about 2,900 harsh and 700 usual seeds with changes, and 260 of
the rack climate, found one more report that named a committed entry. It was a removed member's, which 553d6a2 no longer judges.

## As strict

| Change | Why |
|---|---|
| Tests of loans and stays now expect a report of loss | The scripts' `verdict` runs `caulk recover`, and fails unless it keeps every commit. On real processes the clients' whole record is still checked |
| Tests of permit serials now expect a wait | That is the decided price. The case is also tested once the drop has aged, when the cluster must resume |
| Tests of seats became tests of members and directories | Each has a successor: the removed member that makes no quorum, the machine that has only a member's name, all five replaced in turn |
| The oracle's fixes for harsh seeds 771200629 and 771203771 | They excuse only refusals, for an entry that was never committed, and `caulk recover` must then keep every commit |
| The excuses for other directories, unknown members and an outranked majority | The same two conditions hold. A silent loss to forgotten terms is a stated limit, but the oracle does not excuse it |
| The oracle's view of the first era, of refused writes in a history that was given up, and of votes after a failed sync | Clients and votes were not judged there before |
| Only a minority of the *voters* drop fsyncs during an interrupted `caulk recover` | With fixed members nothing changes |
| The rack drill's judge | It demands writes of a survivor and three readable members, from what was done to them. Without labels, `--switch-first 8s --all-drop-fsyncs` lost 235 writes and the drill failed, as it should. That is now a test |
| `--no-labels`, in the drill and in chaos | Limits, seeds and chances are unchanged. Every old use of `Link::Silent` is now `Link::Stalled`, which does the same |
| `denies_effect` | Stricter. Five errors promised that a write had no effect, and now all but three of etcd's do |
| A response too large to forward; `etcdctl member remove` | The behaviour changed, and each checks the new outcome: no key is deleted, and the leader hands over |
| The survey's unit tests | One case now recovers where it waited, since its witnesses rule out the commit. The case that must report a loss still does |
| `an_old_directory_with_forgotten_terms_ends_in_a_halt` | It ends in a refusal one step earlier. The write keeps its copies, and `caulk recover` keeps it. It no longer reaches the halt itself |
| `a_memo_of_an_unheard_term_is_not_believed` | Its expected output is again that of 0785927 |
| `row2_three_serving_nodes` allows 3 s where it allowed 1 | It ruins the metadata in place of a wipe, and such a node waited W at 0785927 too |
| Three scripts write one put more or fewer, or a longer value | Entries moved when a leader's first entry grew. We did not put their bugs back to see that they still fail |
| A hostile client has a larger HTTP/2 connection window | Its own library hung up first. The attack lasts longer, and no limit on the server changed |

## Accepts more, and the limits say so

- A disk that has lost its whole log and all its metadata has lost its directory's id, so its memo is no witness. If the rest of the
  quorum dropped a write, that now vanishes unreported (`a_ruined_disks_memo_is_no_witness`). It has no copy.
- No older copy is put back on a member that has been the lone voter. That changed the workload after seeds had failed with a real
  fork, which is not fixed. An old image was always outside what caulk assumes, and [the limits](../../docs/operating/limits.md) now
  name this case. The first version spared every disk. Without that, 4,300 harsh seeds with changes of members still pass.
- [Four more cases](twelve-false-losses.md) excuse a report of loss. None excuses a lost write, and after a lasting report
  `caulk recover` must still keep every commit. We narrowed the first to voters that can still be in force.

## Still lenient

- After a rack outage, a returning node that *says* it holds the rack's permit need not resume with the two survivors. The oracle does
  not ask whether it had cause to take one. That spared 1 of 268 such checks in 400 seeds of the rack climate.
- During changes of members, only the report of loss that begins highest is judged, and permits are not checked.
- The rack climate accepts a reported loss if damage took any one copy of the entry, and not only if it took them all.
- The simulator restarts every node with an up-to-date `--initial-cluster`.

## A second review, from 85ed70e on

By another reader, who also checked the first one's own changes (8ca5123 and 5a88f9f, both stricter). The other verdicts are beside
[each change](changes-to-the-tests.md). No change excuses a lost write that the oracle sees. These allowed more than they had to.

| Test | What it let through | Now |
|---|---|---|
| Clients, after a forced recovery gave up commits | Any write that had ever failed could take effect | Only one that failed after the histories parted |
| A passing report of a commit | It needed nobody who knew better, even with fixed members. The reporter could have a copy itself | Another node must have a copy or know of the trim, and the reporter must not |
| A lasting report of a commit | A learner could have a copy, though the limits say that its answer ends the report | A needless refusal |
| An uncommitted trim, after a wipe | During a change, it was enough that the old voters *or* the new ones lacked an entry | Both must |
| The old program must store no newer entry | The check was off once any node had such entries and no marker, even if our own bug had caused that | A fault must be to blame |
| The oracle's reading of metadata | Files that `inspect` refused counted as no metadata, which excuses refusals | Only if the fuzzer forged them |
| `--climate blackout` | A refusal failed the fixed seeds, but not a long run | It fails any run |
| Mounting an earlier directory | After one restore, none of that member's came back across a change of voters | Only a twin that is too old stays away |
| The busy machine | It read the terms while a starved node might not answer | It reads them afterwards again |

With these, 7,600 harsh seeds that all change members pass, as do 1,200 usual ones, 600 blackouts and 400 of the rack climate.

**Twice more the workload lost a fault because it forked the history:** an older copy that makes half of the old voters forget a
change, and the original of a restored directory. Neither is fixed. An old image was already outside what caulk assumes, and the
limits name both cases, but the simulator's clean runs say nothing about them.

| As strict | Why |
|---|---|
| The fault stories on a plain disk | It is a further run. A story that needs the faulty disk fails there, and is not silently passed |
| The rack drill's report; `compare`'s fuller logs; the large expiry | They add figures or load. No judge or limit changed |
| Blackouts aimed at a write to the log; upgrades; `opens-fail-once` | They add faults |
| The story of a member that was removed while down | Its write went to the wrong endpoint. It still comes after the removal, and must still never reach that member |
| `a_memo_outlives_a_disk_that_was_wiped` was deleted in fe7b2b7 | It expected a refusal, for a memo that a wiped disk no longer believes. `a_memo_of_another_directory_is_ignored` begins alike, and demands service |
| Planted bugs | Nine more, three renamed, and none removed |
