# Healing a fleet, with no lease and no state

## The problem

caulk mended disks, but not machines. In a trial of 12 clusters, one machine never returned and nothing happened until a person took nine steps. A rack
outage before that stopped 4 of the 12. So a program must replace dead machines at night, and must never be the cause of a loss.

A first build let healers take turns by a lease of 10 s. That fenced nothing: a healer that was paused after its last look could still remove a member
when it woke. It had no test with a partition, and its test of the last copy passed only if somebody had already read the damage.

## The decision

The lock plans a spare voter and a spare keeper for each cluster, which run blank. A healer reads what each leader says, and takes at most one step in a
cluster in each round. The cluster's list of members is the only record of how far a heal has come.

| The cluster has | Next step | Needs |
|---|---|---|
| A voter that its leader has not heard for `after` | Add the spare as a learner | A turn. No hold, no dark rack, no new majority in a rack |
| That, and the spare as a learner | Remove the old voter. With three voters, promote the spare first | The same. The spare has read the whole log back. No other voter has damage |
| Four voters and the spare | Promote it | The spare is not held |
| The spare, and no silent voter, or a dead spare, or a turn too many | Remove the spare, which stays one | |
| A silent keeper, and no silent voter | Remove it, and then add the spare keeper | A turn. No hold, no dark rack |

### Fencing

| Option | Why not |
|---|---|
| A lease | Safety rests on a pause being shorter than the lease |
| The index of the configuration's entry | Each trim repeats the configuration, so a busy cluster would refuse every step. And a member that returns does not change it |
| A hash of the members | It does not show a return, new damage or a hold either |
| **The leader's standing** | Chosen |

The standing is a hash of the leader id, the configuration, the holds, which followers know of no damage, and when each silent member last answered. The last
part means that a member which returns and falls silent again gives another standing. The leader compares it in the same step in which it begins the change.
The cost is one variant of a request, so healing needs format version 4. `apply` names a standing too, if the lock has spares.

A person and a healer make the same move, because a plan gives a dead machine's member to the spare. A drain avoids the spare: a healer with the older lock
would see a spare with nobody to replace, and take it out again.

### Turns

No cluster knows of the others, so no standing can fence the limit on machines. A learner is a claim that all can see, and that can be taken back. A healer
removes a voter only if a survey of the whole fleet, begun after it saw that claim, finds at most `machines` claims. Of one claim too many, the last to be counted
sees all the others. A cluster that cannot be seen counts as a claim on each of its machines that no leader hears.

So the step that cannot be undone keeps the limit whatever the timing. The copying keeps it as long as healers agree on the queue, which is in the order of the
machines' names and has every machine that has been silent for half of `after`. A healer that was paused can add one learner too many, which the next round takes out.
**A keeper has no such claim,** since a cluster has no room for a third. Its turn rests on the queue alone. It copies nothing.

### Whose word counts

Only the leader's says that a member is silent. The healer's own view can only hold a step back. A rack is dark unless half of its machines with members have been
heard for `after`. The first rule asked only whether they were heard now, and would have replaced the machines that boot last when a rack returns.
A rack with [only one such machine](bugs/h3104-a-machine-alone-in-its-rack-is-never-healed.md) is never dark. A healer [adds up](bugs/h3103-changing-leaders-keep-a-heal-from-beginning.md) the words of successive leaders.

### The last copy

`verified` was true of a new learner as soon as it had fetched the log, since its first pass had been over an empty disk. And a spare that had stepped back kept
its `verified` from then. Now a learner begins a first pass anew once it has the whole log, in each tenure. The healer also checks that the learner's own log shows
its present tenure. Fetching makes the other voters read every entry, so damage that nobody had read stops the cluster before anything is removed.

A removal can be held up for hours after that. So the spare [reads everything again](bugs/l3100-a-heal-trusts-an-old-reading.md) just before it.

### Old locks

A heal writes no file. So `status`, `hold`, `release` and `recover` first ask the leaders and correct their copy of the lock, and `plan` and `apply` write that down.
A plan refuses to drop a spare unless the cluster says that it is unused. A heal that begins between that plan and the arrival of its lock is caught
[when the lock is handed out](bugs/h2495-a-new-lock-stops-a-spare-that-has-become-a-voter.md).

## What it costs

These were measured with 40 clusters (360 processes, TLS, 40 machines in 4 racks) under `caulk dev --fleet`, on 32 cores whose load was over 300. A trial of 80 did not start in that load.
The healer ran with `--watch 500ms`, and its CPU time from `/proc` was divided by the rounds that it finished.

| State | Rounds | CPU | For each cluster and round | 1,200 clusters, a round every 30 s |
|---|---|---|---|---|
| Calm, twice | 17 and 16 | 700 and 670 ms | 1.03 and 1.05 ms | 4.2% of a core |
| One rack dark | 16 | 700 ms | 1.09 ms | 4.4% |

The last column is scaled, not measured. A round is one TLS connection and one status for each cluster, and the rest is a pass over the lock, so it grows with the number of clusters.
While steps are being taken, rounds come five times as often, which would be about a fifth of a core. The healer had 31 MB.

That rack then returned without one machine. With `after: 20s`, its 5 voters and 2 keepers had all been replaced 30 s later, and nothing else had moved.

An idle spare had 25 MB, and took 1.5% of a core in redialling. After 30 refusals it now dials once in 30 s, and not once in 1 s. The gain from that has not been measured.

## Wrong guesses

- A blank process was taken to cost nothing. Each spare dialled five peers every second, and was refused after a whole TLS handshake.
- A missing keeper first counted as a claim. One that a person had removed would have held a turn for ever.
- One test killed a machine while the only other cluster had no leader, and expected "waits for its turn". The healer said that the rack was dark, since no leader
  vouched for its machines. That is the safe answer, and the turns now have a test of their own.

## Not done

- With five voters in three racks, the only place for the spare is the keepers' rack. After a heal that rack's outage slows writes, and no plan moves the keepers. A plan could, but
  healers leave a cluster alone while its keepers are to change. So a plan that only adds machines would stop healing until somebody had run `apply`.
- A spare serves once. A second would double the idle processes, and the alert for a used one leaves a person a night to plan.
- Nothing limits how many spares on one machine copy at once, but for that machine's budget for its disk.
- A spare that dies between the old voter's removal and its own promotion leaves four voters and a dead learner. The alerts say so, and a person must plan.
- The spare's own machine cannot be held during its heal.
- Spares are no scrape targets and no endpoints, so a healed voter is neither until the next plan. No check compares a blank spare's settings or certificate with the lock.

## Following the runbook

The runbook's steps for a dead machine, a heal, a blackout, a restore, a new authority, separate authorities and a lost lock were followed by a script on 15 machines, with users, TLS and both revocation lists. The units ran under a small supervisor, and not under systemd. The steps for a restore
were followed on the old site, without shipping. That found [H3111](bugs/h3111-a-spare-keeper-refuses-a-newer-leader.md), and that the steps for a new authority left out `peer-crl-file`.
