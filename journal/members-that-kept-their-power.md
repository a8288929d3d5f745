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
| How far behind? | 16 MiB, which is the segment that a jump may have to fill | 8 MiB, as for other jumps: a member that has just recovered from a power loss is often that far behind, and would jump twice |
| Who must have the state? | A majority that keeps up | No condition: members could skip in turn until some majority had no state |
| What of a member that is merely slow? | It jumps only if it has been gone, or has missed appends | It would give up its state, and be behind again in seconds |
| Beside release 0.4? | No such jump before version 5 | The member might run 0.4, and then wait 5 s with its vote. No message or file changes |

Its status lists no damage while it would vote, because nothing on its disk is damaged, and a pause should raise no alarm about a disk.

The wait of 5 s stays for members that are unproven or owe a witness's check. To serve ends that check, which is what keeps writes from starting again on top of an entry that is ruined everywhere.
The jump of a member that a majority needs stays too, since it must be made whoever has the state. So the new rule replaces only the wait of proven members.

## What it gains

Each figure is one run, in seconds, on a shared machine whose 32 cores were all busy. The usual p99 was 50 to 80 ms.

    caulk-lab rack-outage --clusters 1 --private-shares --down 2 --dark 60s --log-size 1GB --keys 100000 --fault FAULT

| Fault | Jumps | Four keep up | Full rate | Has the state | Serves watches |
|---|---|---|---|---|---|
| `kill` | 0.8 | 2.4 | 3.5 | 20 | 29 |
| `pause` | 0.3 | 1.9 | 3.0 | 18 | 26 |
| `cut-off` | 1.1 | 1.8 | 3.0 | 20 | 27 |

At 5d6fa5e9 writes stayed slow for 58 to 60 s. The first version of the drill's pause hung: a node was frozen while it held the lock of its disk's cap.
