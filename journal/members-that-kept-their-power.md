# Members that kept their power skip, and keep their votes

## The problem

Two of five voters are killed, paused or cut off for a minute under 8,000 writes a second. They return 260 MB behind, and were sent that in order. A disk of 20 MB/s writes each byte and its fill, and so gains
about 5 MB/s on the log. Until one of them had caught up, every write had to age for 2 s ([H2735](bugs/h2735-writes-stay-slow-after-two-members-return.md)). Members that had lost power did far better,
since their recovery skips to the end. A first shortcut for the others [was taken out](catching-up.md#the-shortcut-was-taken-out), because it cost a vote.

No drill staged this. `caulk-lab rack-outage` now has `--fault kill`, `pause` and `cut-off`.

## What a skip gives up

We went through what a member that is sent the log in order has, and one that has jumped lacks.

| | In order | After a jump |
|---|---|---|
| Copies of what it had | All | All. A jump deletes nothing that is not trimmed |
| Copies of what it missed | The trio's three, and its own as they arrive, the oldest first | The same, the newest first |
| Copies of new entries | Three for another minute, once they have aged | Four or five at once |
| Its vote | By the last entry that it has | By the end of its chain. That is no weaker, since it only refuses more candidates |
| A witness in surveys | Yes, but of no use: its log lacks the trio's commits, so the trio's members must be heard anyway | Not before it serves. Its rosters deny as before |
| A state that can take writes | An old one. A majority needs one of the trio anyway, and the member then has to jump | None |

So only two things were at stake. The vote was given up by choice, and not for safety: an election compares only where logs end, as [H60](bugs/h60-a-vote-waits-for-a-large-checkpoint.md) had found.
And some member of every majority must have the state.

## Decisions

[R9](../docs/internals/protocol-history.md#a-member-that-is-far-behind) has the rules. `model/src/skips.rs` searches all 3,950 states of five voters and four entries, and has six weakenings that fail.
It has no crashes and no power losses. Those are the same as after any jump, and are left to the scripts and the seeds.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When does a member that has jumped vote? | As soon as a candidate asks, if it is proven, owes no check and is not surveying. That covers every kind of jump, and needs nothing new on the disk | After 5 s without a leader, as before: a failover of 0.2 s would take over 5. Only after this kind of jump: a restart would have to know the kind |
| Does it serve before it is asked? | No | Always serving: its fetches would lose their rank, and returning members would ask it, as a witness, for what it lacks |
| What if it has the longest log? | It leads, sends the others the end of that, and hands over, as after H60 | Voting without campaigning: the model shows that three then elect nobody |
| When does it jump? | While commits must age, and would not if all who are present kept up | Whenever it is far behind: one member of five that catches up in order delays no write, and keeps its state |
| How far behind? | 16 MiB, which is the segment that a jump may have to fill, and [half of the state](bugs/h3037-a-short-absence-cost-a-large-state.md) | 8 MiB, as for other jumps: a member that has just recovered from a power loss is often that far behind, and would jump twice |
| Who must have the state? | A majority that keeps up | No condition: members could skip in turn until some majority had no state |
| What of a member that is merely slow? | It jumps only if it has been gone, or has missed appends | It would give up its state, and be behind again in seconds |
| Beside release 0.4? | No such jump before version 5 | The member might run 0.4, and then wait 5 s with its vote. No message or file changes |

Its status lists no damage while it would vote, because nothing on its disk is damaged, and a pause should raise no alarm about a disk.

The wait of 5 s stays for members that are unproven or owe a witness's check. To serve ends that check, which is what keeps writes from starting again on top of an entry that is ruined everywhere.
The jump of a member that a majority needs stays too, since it must be made whoever has the state. So the new rule replaces only the wait of proven members.

## What it gains

Times are in seconds since the return, and each is of one run. At 5d6fa5e9 writes stayed slow for 58 to 60 s with the default log of 2 GB, and for 29 s with one of 1 GB. The target was 4.

    caulk-lab rack-outage --clusters 1 --private-shares --down 2 --dark 60s --fault FAULT

**This change alone,** with `--log-size 1GB --keys 100000`, on a shared machine whose 32 cores were all busy. The usual p99 was 50 to 80 ms.

| Fault | Jumps | Four keep up | Full rate | Has the state | Serves watches |
|---|---|---|---|---|---|
| `kill` | 0.8 | 2.4 | 3.5 | 20 | 29 |
| `pause` | 0.3 | 1.9 | 3.0 | 18 | 26 |
| `cut-off` | 1.1 | 1.8 | 3.0 | 20 | 27 |

Most of the time after the jump went to filling segments. Once a jump carried its stock of segments along, four kept up 1.1 to 1.2 s after a kill, and the full rate was back after 2.0. It was the same after an absence of 8 s and of 150 s.
**With this release's other changes, on a quiet machine,** the full rate was back after 2.0, 1.5 and 2.0 s, and never fell again. Watches were served after 14 to 15 s.

The limit is about 1 s. A restarted member reads its newest 8 MiB, which takes 0.4 s. It must then write the 2 s of log that the trio has yet to commit, which is 9 MB, while 4 MB/s more arrive. The drill adds up to a second,
since it counts the end of the first half-second that has no slow write.

The drill's time for `votes` is when a member first says `serving`. Here that is either just before its jump, or once it has the state. It votes in between too: in the audit's `storm-laggards`, one cast its vote 0.6 s after its jump.

## What else was found

- 500 new seeds each of `usual`, `rack` and `harsh` found no fault in the product. They showed [two rules of the oracle](findings/changes-to-the-tests.md#a-proven-member-votes-without-the-state-at-once) that had to change.
- The first version of the drill's pause hung, because a node was frozen while it held the lock of its disk's cap.
- In `storm-laggards` the longest wait for a write was 5.0 and 6.2 s in two runs, against 11.5 and 10.1 without the change. The machine was busy, and the runs reached different rates.

## What is left

- **One of those two runs broke promise 6,** at about 2,100 writes a second: a member was not in service 60 s after the last round. The others ran at 900 to 1,400 and held. [Release 0.4 fails in the same way](findings/checking-0-4-from-outside.md#laggards-are-slow-under-a-tight-budget)
  at 2,700, and was not tried at this rate. The member had lost power, four others kept up, and so it was sent the log in order, not by the new rule. It got 5,400 entries in 30 s before it jumped. We think that the leader's reads were starved
  by the budget of 4 MB/s, and that `chase.rs` was late because it judges only between two reads. The latter became [H3036](bugs/h3036-one-starved-read-kept-a-follower-behind.md).
- One member of five that returns alone is still sent the log in order. That delays no write, but a checkpoint would often be less to move.
- If a member without the state has the longest log, a failover takes two elections.
