# After a blackout, the cluster goes on only with proof

**The problem.** Disks that all drop the same writes look as if the power had failed a moment earlier ([K1](bugs/k01-every-disk-drops-a-write.md)). Up to 0.4 the cluster went on
unless it found a sign of that. Each release added signs: gaps, [stamps](stamps.md), [records of disks](one-record-for-a-disk.md), [keepers' notes](commit-notes.md). Each time
tests found new ways past them, and six were shown on the real processes of 0.4. In 4,400 fresh seeds the simulator excused 78 lost writes. The promise is to refuse when
a write can no longer be proven.

**The decision.** The burden of proof is reversed, and no more signs are added. The voters that neither kept their memory nor stopped cleanly are suspects. If they could have
committed something at once, and no backstop speaks for them, the survey reports a possible loss. `--after-blackout resume` keeps the old behaviour.

## What counts as proof

| Candidate | Verdict |
|---|---|
| A voter kept its memory | Proof |
| A voter's process made its directory, and has never been proven | Proof. We had overlooked this, and two tests in which a rack fails during a promotion then needed a person |
| Rosters deny every quorum among the suspects | Proof. It spares a rack's outage beside a member that has long been down |
| A voter stopped cleanly | Proof, if it then promises nothing for W after each start. Otherwise a power cut could bring its mark back |
| The same without that wait, believing marks only in pairs as row 2 does | Rejected. It costs a restart nothing, but a rack's outage during a rolling reboot would need a person |
| Three that ran alone commit only what has aged | **No proof.** They commit at once whatever a fourth voter holds, even one that they call away. That is the model's `ProofIgnoresTrios` |
| Every voter leaves a mark after 10 s without a majority | Rejected. It would spare a survivor's later reset, but a prototype's rack returned in 2.0 s instead of under 1 s |
| An idle cluster leaves marks | Rejected. Its next write would wait W |
| The boot id has not changed | No proof. A volume can go back under a running kernel |
| An ordinary keeper | No proof. No commit waits for it |
| The log is a restored one that nobody has added to | Proof, since no write is acknowledged before the gap after a restore has aged. Without this, every restore began with a report |

A start that can read only one copy of the metadata allows for a mark on the others. To sit that out would add W to the return of each disk that tears three copies, which is
common in a rack's outage. So the node sits out only if a read failed, and not if the copies were twice read as damaged.

## When voters differ

A voter that would resume says so by the kind of its answer, and the proof is waived only if all do. Such a voter does not sit out, so its mark counts for nothing here.
At first a mark was judged by its voter's present setting, which [lost writes when that changed](bugs/l2880-a-change-of-setting-let-a-mark-hide-a-loss.md). So there is a second kind of mark.

The rule begins at version 5. With a prototype that did not wait for that, three old members and two new ones went on unreported.

## What the recovery keeps

A new era compacts everything, and an honest blackout would then cancel every watch. Two ways to keep the history were weighed:

| Option | Verdict |
|---|---|
| An era whose first entry leaves a gap | It would also serve with members absent. But receipts, backups that follow the log and keepers all take an era for a new history |
| **No era. The voters are told to pass over the doubt, for one end of the log** | Chosen. The cluster then does just what `resume` does. It needs every member and keeper, since one that returned with a commit would halt it |

That alone would bring back [K13](bugs/k13-a-deposed-leader-has-the-same-revisions.md): the kept entries that few disks have may be a deposed leader's, with the revisions of the vanished writes.
To begin an era whenever there are such entries would compact after many busy blackouts, since a leader syncs each batch before it sends it. So an entry before the gap puts just those revisions in doubt.
It counts one revision for each entry, and so may cover a few too many. The voters [save the count](bugs/w2404-a-restart-during-recover-forgets-the-doubt.md) before they go on.

We had thought that to do just what `resume` does needed nothing more. But a recovery also promises things of [receipts](bugs/w2402-a-vanished-records-receipt-was-accepted.md)
and [backups](bugs/l2403-a-backup-of-vanished-writes-was-rotated-out.md), which a test found broken within minutes.

## The numbers

A prototype of 32 lines gave these, on seeds from 88,100,000. Each pair is before and after.

| Climate | Seeds | Silent losses | Refusals |
|---|---|---|---|
| `ragged` | 600 | 20, 0 | 118, 336 |
| `aftermath` | 300 | 25, 0 | 151, 236 |
| `usual` | 300 | 0, 0 | 131, 207 |
| `rack` | 1,200 | 0, 0 | 185, 185 |

After a clean restart, a member was ready in 2.1 s instead of 0.26 s. With three voters, the slowest write of a rolling reboot took 2.05 s instead of 0.02 s.
