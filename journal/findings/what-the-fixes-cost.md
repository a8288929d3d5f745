# What the fixes since 0.2 cost

One cluster's latency, peak rate and CPU are [about those of 0.2](measuring-the-fixes.md#one-cluster), and so is the pause when only its leader fails.
The price is paid in outages. Keepers stand in seconds later, and caulk stops in more of the cases in which the disks cannot rule out a loss.
[600 small clusters](measuring-the-fixes.md#600-small-clusters) probably recover more slowly, which was not traced to any fix.

Each figure below is from the file that its row links to, and most were never measured alone. Those files also have the smaller costs.
W is `--fsync-window`, 2 s by default.

## What now needs a person, or waits

A *report* is one of a possible loss, which takes `caulk recover`. A *wait* lasts until the absent disk returns, or a person runs that.

| Case | Outcome | For the fix of |
|---|---|---|
| In a blackout four of five disks drop syncs, or three beside a dead voter, or two of three voters | A report, in 40, 38 and 40 of 40 [simulated blackouts](../stamps.md#remembering-the-disks-that-were-caught) under load, although nothing is lost | [L520](../bugs/l520-a-blackout-under-load-loses-writes-in-silence.md), [L851](../bugs/l851-a-running-node-knew-no-new-stamp.md) |
| Three drop syncs, and the others' logs end in damage or tears | A needless report, in 58 of 300 seeds, and in 4 of 160 before | [L852](../bugs/l852-damaged-ends-corroborated-each-other.md) |
| A blackout of four disks that are on record, or of all of fewer | Always a report, even if none drops anything | [L850](../bugs/l850-disks-that-were-caught-were-believed-again.md), [L1109](../bugs/l1109-a-cache-that-is-mended-during-a-blackout-hides-a-loss.md) |
| Two outages of three voters within 5 s, in which four disks drop syncs | A report ([H858](../bugs/h858-two-outages-of-three-need-a-person.md)) | [L851](../bugs/l851-a-running-node-knew-no-new-stamp.md) |
| A blackout takes the keepers while their gates are open, as they always are before `caulk finalize` | A report ([H831](../bugs/h831-a-blackout-finds-the-gates-open.md)) | [L400](../bugs/l400-a-staggered-blackout-lost-kept-writes.md) |
| A keeper dies for good, or is wiped, in a blackout of the voters | `caulk recover` | [L401](../bugs/l401-a-late-keeper-had-the-only-copy.md), [L402](../bugs/l402-a-blank-keeper-answered-for-its-disk.md) |
| The evidence of a reported loss is destroyed | The report stays | [L405](../bugs/l405-a-report-ended-with-its-evidence.md) |
| A half-upgraded cluster has a blackout | It waits and reports by the new rules. A member that restarts meanwhile is no witness ([H1115](../bugs/h1115-restarted-members-are-no-witnesses-before-finalize.md)) | [L521](../bugs/l521-a-half-upgraded-cluster-does-not-wait-for-a-disk.md), [L734](../bugs/l734-an-upgrade-carries-on-the-verdict-of-0-1.md), [L969](../bugs/l969-an-older-majority-recovers-by-its-own-rules.md) |
| A disk has a new machine, container, path or run directory, while two of five voters are down | A wait ([H1192](../bugs/h1192-a-moved-disk-waits-beside-two-healthy-members.md)), also with a window of 0 ([H982](../bugs/h982-moved-honest-disks-wait-for-absent-members.md)) | [W796](../bugs/w796-a-member-and-its-image-both-count.md), [W892](../bugs/w892-a-moved-image-is-trusted-at-once.md) |
| A disk moves like that beside one wiped voter of three, or two of five | A person ([H1242](../bugs/h1242-a-moved-disk-waits-beside-a-wiped-one.md)) | [W1190](../bugs/w1190-a-member-without-its-disk-hears-of-a-move.md) |
| Older members lose power, and an upgraded voter cannot hear them all | A wait | [L969](../bugs/l969-an-older-majority-recovers-by-its-own-rules.md) |
| Both survivors crash just as a rack of three fails | A wait for a second of the three | [K5](../bugs/k05-an-image-looks-like-a-power-loss.md), in part |
| A rack's switch fails three times in 20 s before its power does | That wait, now also if the leader is outside the rack | [H643](../bugs/h643-a-leader-that-kept-freezing-held-up-a-rack.md) |
| A member missed a recovery, and its clock stood still | It can halt, and needs an empty disk ([H981](../bugs/h981-an-absent-member-whose-clock-stood-still-halts.md)) | [K7](../bugs/k07-slow-clocks-hide-an-old-era.md), in part |
| A recovery is rehearsed on a copy, within reach of the live cluster | That can halt, whatever its token or window ([H1193](../bugs/h1193-a-rehearsal-on-an-old-copy-halts-the-live-cluster.md)) | [W525](../bugs/w525-two-sides-of-a-split-never-halt.md), [W984](../bugs/w984-another-window-hides-the-new-era.md), [W1021](../bugs/w1021-a-replaced-majority-never-halted.md) |
| A cluster is founded anew in another's place | A file must be deleted first, or a lone founder restarted | [W791](../bugs/w791-an-empty-cluster-serves-until-it-is-called.md), [W527](../bugs/w527-a-founder-without-its-disk-founds-again.md) |
| `recover` cannot hear a voter or keeper that matters, or would undo a change of access | It needs `--gone` or `--accept-old-access` | [K8](../bugs/k08-voters-that-nothing-names.md) and [S870](../bugs/s870-recover-undoes-a-revocation.md) in part, [W539](../bugs/w539-recover-at-new-addresses-passes-over-keepers.md), [W1023](../bugs/w1023-a-hang-up-passed-for-a-stopped-voter.md) |
| A backup's time is far ahead of the clocks | Its restore needs `--bump-revision` | [W793](../bugs/w793-a-restore-by-a-slow-clock-lowers-the-revision.md) |
| A cluster is restored to fewer machines | Backups stop while the old ones are half of the endpoints | [W461](../bugs/w461-a-backup-saved-another-cluster.md) |

## What is slower, or refused sooner

| What | Cost | For the fix of |
|---|---|---|
| A failover with keepers | [Seconds more](#the-keepers-gate) ([H830](../bugs/h830-keepers-stand-in-only-after-five-seconds.md)) | [H410](../bugs/h410-a-blackout-with-keepers-needs-a-person.md), [H536](../bugs/h536-a-stall-and-a-power-cut-tear-all-metadata.md) |
| The first write after every member has restarted | It waits for the whole state. In earlier runs that took 10 to 28 s for 0.5 to 8 GB, and the write 0.3 to 3.1 s | [L422](../bugs/l422-a-large-leader-wrote-before-it-verified.md) |
| `/readyz` of a wiped member, and `caulk replace` | They wait for all the log. In earlier runs that took about 200 s for 2 GB, and readiness 13 to 23 s | [L420](../bugs/l420-a-refilling-member-was-ready.md), [W762](../bugs/w762-replace-returned-before-the-log-was-copied.md) |
| The first answer after a blackout | W later if the cluster was once restored or recovered, and 10 s if a learner never started | [W523](../bugs/w523-an-unset-clock-makes-the-revision-fall.md), [W792](../bugs/w792-a-successor-shows-a-gap-that-has-not-aged.md), [L522](../bugs/l522-a-new-learner-is-not-waited-for.md) |
| A disk on record | It counts W later after a clean stop, or an outage of over 10 s | [L857](../bugs/l857-a-stop-mark-excuses-a-caught-disk.md), [H859](../bugs/h859-a-later-reset-of-a-caught-disk-needs-a-person.md) |
| A clean stop | Up to 6 s beside a stalled client, 5 s more if waiting locks cannot be withdrawn, and 2 s more for the last of three | [H752](../bugs/h752-a-clean-stop-cut-off-the-ports-calls.md), [H446](../bugs/h446-a-stop-left-a-waiting-lock-in-the-queue.md), [H733](../bugs/h733-a-survivors-clean-reboot-needs-a-person.md) |
| | On a full disk, with the last copy of the state, it waits for room | [W526](../bugs/w526-a-clean-stop-on-a-full-disk-discards-the-state.md) |
| A hold that needs keepers, or a removal that leaves them a bare majority | W more | [W731](../bugs/w731-a-hold-counts-on-a-hung-keeper.md), [L1102](../bugs/l1102-a-removal-on-keepers-leaves-a-write-on-three-disks.md) |
| A failover beside slow or failing members | A silent voter is given up after up to 5 s, and an election can be 4 s later | [H640](../bugs/h640-a-slow-disk-caused-election-after-election.md), [H642](../bugs/h642-two-failing-members-kept-the-leadership.md) |
| Replacing a leader that fails within a message of 512 KiB | 1 to 1.5 s | [H644](../bugs/h644-a-large-put-on-a-slow-link-deposed-the-leader.md) |
| An idle leader | A sudden sync of over 150 ms can depose it | [H529](../bugs/h529-a-silent-idle-leader-costs-a-second.md) |
| A dead holder's lease | It ends 4.5 s later with syncs of 500 ms, and up to a third later beside a slow clock | [H941](../bugs/h941-late-renewals-took-several-commits.md), [W797](../bugs/w797-a-fast-clock-ends-a-lease-early.md) |
| A client whose machine has gone | It keeps its connection, watches and waiting lock for 15 minutes | [H943](../bugs/h943-a-long-cut-left-watches-silent.md) |
| A keeper under load | Ten messages a second, and not two, with a sync for each | [L1000](../bugs/l1000-an-honest-keeper-showed-no-loss.md) |
| A tight disk | It refuses writes while a checkpoint's room is still free, and gives up trimmed history sooner | [H622](../bugs/h622-very-short-keys-fill-the-stated-disk.md), [H1041](../bugs/h1041-new-log-crowds-out-a-fetched-checkpoint.md) |
| A repair on a nearly full disk | Up to 11 s later | [H1292](../bugs/h1292-a-fetch-fills-the-disk-before-old-log-is-deleted.md) |
| A backup that is read slowly | Up to the state's size in disk space and writes | [S983](../bugs/s983-slowly-read-backups-keep-old-states.md) |
| One connection | 4,032 streams and waiting locks, and not 4,096 | [H664](../bugs/h664-waiters-kept-a-holder-from-unlocking.md) |
| Many addresses after an overload | They get `too many requests` sooner | [H695](../bugs/h695-many-addresses-were-never-shed.md) |
| Forwarded lists, and reads past a huge deletion | The first share a limited rate, and the second take turns | [S692](../bugs/s692-forwarded-lists-deposed-the-leader.md), [S690](../bugs/s690-reads-past-a-large-deletion.md) |
| JSON requests, and writes to a recycled segment | Each request is parsed into a tree, and each write gets one more pass. Neither was measured | [W508](../bugs/w508-a-request-was-read-otherwise-than-by-etcd.md), [W893](../bugs/w893-a-value-imitates-an-old-header.md) |
| An authority without `CA:TRUE`, and a list with another cluster's endpoint | They are refused | [S503](../bugs/s503-a-listed-certificate-signed-anything.md), [W460](../bugs/w460-replace-turned-to-another-cluster.md) |
| A fleet's ports | None goes to another cluster, so a range can run out | [W482](../bugs/w482-a-port-passed-to-another-cluster.md) |
| A change of members | Without users, adding a member or a keeper takes two more reads, of which one lists all leases | [W1113](../bugs/w1113-a-restore-brings-back-a-keepers-hold.md) |
| A storm of sign-ins | While sign-ins wait, a member's memory has quick hashes of up to 256 passwords | [H1146](../bugs/h1146-leases-end-in-a-storm-of-sign-ins.md) |
| An upgrade | `caulk finalize` waits for one more heartbeat | [W933](../bugs/w933-finalize-counts-a-member-that-has-just-hung.md) |
| RequireLeader | A member that starts without a leader refuses calls that require one 1.5 s later | [H1261](../bugs/h1261-a-restarted-member-said-no-leader-at-once.md) |
| `caulk recover` after a jump | The member first searches its older log. With 75 MB of that, the command took 2.3 s. It may ask for `--keep` | [W1280](../bugs/w1280-recover-gives-up-the-log-from-before-a-jump.md) |
| Large lists in JSON | An answer of 4 MiB or more is read once more before it becomes JSON | [S1200](../bugs/s1200-lists-in-json-had-a-third-copy.md) |

## The drill

Each row is `caulk-lab rack-outage --clusters 4` on 32 cores that ran nothing else, in turn with 0.2. No run lost a write.

| Commit | Runs | First write | The same on 0.2 | Full rate | The same on 0.2 |
|---|---|---|---|---|---|
| 50120299 | 3 | 0.29 to 0.66 s | 0.18 to 0.42 s | 2.01 to 2.51 s | 2.01 to 2.52 s |
| 7afc8f6d | 1 | 0.14 to 0.18 s | 0.18 to 0.23 s | 2.00 to 2.51 s | 2.01 s |
| 04b48964 | 1 | Up to 0.20 s | Up to 0.21 s | Up to 2.51 s | Up to 3.51 s |
| fac96d17 | 1 | Up to 0.33 s | Up to 0.24 s | Up to 3.03 s | Up to 2.51 s |
| a03d5f35 | 1 | 0.16 to 0.35 s | 0.19 to 0.21 s | 2.01 s | 2.01 to 2.51 s |

One run of 50120299 missed the limit on the lasting p99. The run of 7afc8f6d met it, with 15.2 ms, where 0.2 had 15.9.
That of 04b48964 had 17.3 ms, against 27.3. One of its clusters later fell to 0.9 of its rate for a second, which was not traced.
That of fac96d17 missed the limit, with 30.7 ms against a usual 13.1. 0.2 had 20.7 ms, against a usual 30.7. That was not traced either.
That of a03d5f35 met it, with 16.3 ms, where 0.2 had 16.1.

The outages that now need a person are in [stamps](../stamps.md). Each bug's file has its own fix's cost.

## The keepers' gate

[The gate](../the-keepers-gate.md) ends the quick failover with keepers. The last column has the medians of [three runs](measuring-the-fixes.md#failover) on a quiet machine.

| With keepers | 0.2 | Simulator | Real processes |
|---|---|---|---|
| Two followers fall silent: the pause | 15 ms | Under 3.3 s | 3.1 s |
| The leader and a follower do: the pause | 0.17 s | | 3.2 s |
| A rack of three loses power, and one returns: the first write | 0.08 s | Under 2.4 s, or 5.2 s with an election | 2.2 s |
| Three voters are restarted in turn: the slowest write | 70 ms | Under 40 ms | 25 ms |

Each of those restarts takes W longer.
