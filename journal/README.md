# The journal

Why caulk is as it is. Each file is one decision: the **problem**, **how we knew**, the **options** with their numbers,
**what failed** (our wrong guesses too), and the **decision**. A figure is from the time of its decision, and a commit
is named by its hash. For caulk as it is now, start with [the overview](../docs/internals/overview.md).

The entries assume that you know Raft and etcd, and these six things.

- caulk is built for one outage. A rack loses power, and with it three nodes of five. They come back damaged, on disks
  that may have dropped their last fsyncs. W is the longest that a disk may forget: 2 s by default.
- So a node that lost power is not believed until its peers vouch for it, and a commit normally needs four nodes.
- When an acknowledged write may be gone, the cluster refuses to go on, and reports `lost`. A refusal is *needless* if
  the disks could have shown that nothing was gone.
- The reference load is 8,000 writes a second on 100,000 keys, with 2 GB of log. The reference machine runs 45 nodes on
  a disk of 1 GB/s. A *target* or a *limit* is a figure that we set ourselves beforehand, and an *aim* is one that we
  hoped for.
- Two commits are often named. c72f318 is [the baseline](baseline.md), from before any work on speed. 0785927 is the first
  design, complete and tested: it had fixed members, and no racks, users or upgrades.
- Many figures are from a machine that was busy with other work. "A load of 80" is its load average, on 32 cores. A
  simulator's seed replays only on the commit at which it was found.

## Agreeing on disks that forget

- [Write our own consensus core](own-consensus-core.md)
- [Commit on four nodes, or on three with a permit](four-node-quorums-and-permits.md)
- [Settling elections that need every vote](split-votes.md)
- [A slow node gives its peers more time](overload.md)
- [Suspecting a silent leader early](quick-suspicion.md)
- [A leader that is too slow to serve](starved-nodes.md)
- [One slow machine](one-slow-machine.md)
- [From three windows to one: kept terms, inherited entries and the leader's place](three-windows-to-one.md)
- [Racks, and members that were already down](racks.md)
- [The pause when a rack is lost, and where the leader is](a-lost-rack.md)
- [A leader whose own link is slow](a-leaders-slow-link.md)
- [A backlog in seconds, and one standing for each follower](a-backlog-in-seconds.md)
- [Permits and away records, on metadata that has four copies](records-in-several-copies.md)
- [Rosters in place of permits and away records](rosters.md)
- [Keepers: quick writes on a bare majority](keepers.md)
- [Every majority is cleared, awaited or reported](cleared-awaited-or-reported.md)
- [Stamps, by which one disk proves that another dropped syncs](stamps.md)
- [One record of dropped syncs for a disk, and what each sign of a loss costs](one-record-for-a-disk.md)
- [After a blackout, the cluster goes on only with proof](proof-after-a-blackout.md)
- [What a refusal keeps, and when it comes](what-a-refusal-keeps.md)
- [One owner for recovery's evidence](one-owner-for-evidence.md)
- [A keeper's gate](the-keepers-gate.md)
- [The moving gate: keepers on power-safe disks](the-moving-gate.md)
- [A note of each commit for the keepers](commit-notes.md)
- [Backstops, which close K1 beside one power-safe disk](backstops.md)
- [A backstop is proof only if it is whole](a-whole-backstop.md)
- [A keeper's disk, and how a leader feeds it](a-keepers-disk-and-feed.md)
- [The consensus core, in parts that own their state](core-in-parts.md)
- [The replica in parts](replica-in-parts.md)

## Members

- [The members are in the log](members-in-the-log.md)
- [A member counts on one directory only](directory-ids.md)
- [Telling a clone from its original](telling-a-clone.md)
- [`--init-if-blank` founds only once](founding-only-once.md)
- [Trying a new certificate before it is needed](rehearsing-certificates.md)
- [Moving a member: `caulk replace`, and who may connect](moving-a-member.md)
- [Upgrades: one version in the log, and a stamp on every message](upgrades.md)
- [Migrating a cluster of version 1 or 2 in place](migrating-in-place.md)
- [Old programs beside 0.5: two things that were left](old-programs-beside-0-5.md)
- [One protocol: the rules of versions 1 and 2 are deleted](one-protocol.md)

## Repair, and the way out of a refusal

- [Repairing a log that is being trimmed](checkpoints-and-pins.md)
- [Sets of ranges that stay cheap under heavy damage](sets-of-ranges.md)
- [Keeping a transfer ahead of the writes](slow-transfers.md)
- [`caulk recover`: the way out of a refusal](forced-recovery.md)
- [What a cluster may conclude after a blackout](after-a-blackout.md)
- [How far the revision jumps after a forced recovery](revision-after-recovery.md)
- [Skipping revisions after a blackout](revision-gaps.md)
- [Which branch a forced recovery keeps](which-branch-to-keep.md)
- [Keeping what a forced recovery gives up](given-up-writes.md)
- [What a client is told when its write was overruled](overruled-writes.md)
- [Telling which history a trimmed receipt is of](receipts-and-eras.md)
- [Commands that the simulator can run](commands-without-io.md)
- [Eras: putting two forced recoveries in order](eras.md)
- [Restoring members apart](restore.md)
- [Restoring to a point in time](point-in-time.md)
- [Restoring from etcd's own snapshots](etcds-snapshots.md)

## Designs that we gave up

- [Loans: trusting a wiped node's memory of its log](stale-memos.md)
- [Permit serials: peers remembered that a permit had been dropped](permit-serials.md)
- [Deleting loans and permit serials](deleting-loans-and-serials.md), and what that cost
- [Believing a clean stop in a new container](a-new-container.md)
- [Seats: how a member moved to a new machine](seats.md)

## The disk

- [Telling a torn write from a corrupt one](torn-or-corrupt.md)
- [Recycling segments, so that the log is written once](recycling-segments.md)
- [Should a leader send a batch before it has synced it?](sending-before-the-sync.md)
- [Numbering the writes](numbered-writes.md)
- [The log is the same bytes on every node](one-layout-for-every-node.md)
- [Four copies of the metadata, one of them at rest](metadata-copies.md)
- [Deleting goes on through restarts](deleting-through-restarts.md)
- [Verify the newest log at a start, and the rest later](lazy-verification.md)
- [Scrub to a deadline, and read each entry once](scrub-pacing.md)
- [File systems that copy on write](copy-on-write.md)
- [Direct I/O, and a plain `fdatasync`](direct-io.md)

## Many nodes on one machine

- [Sharing a machine's disk without a daemon](machine-budget.md)
- [A rack outage on a disk that is short of bytes](recovery-short-of-bytes.md)
- [A rack outage on a disk that is short of syncs](recovery-short-of-syncs.md)
- [Thousands of nodes start at once](many-starts-at-once.md)
- [The fewest reads, syncs and round trips before the first write](the-least-that-a-return-needs.md)
- [The stale limits of the failover drill](stale-limits-of-the-failover-drill.md)
- [Where the time goes before the first write after a rack outage](first-write-after-an-outage.md)
- [Acknowledging before the repair, and a shorter start](acknowledging-before-repair.md)
- [A new directory votes once it has the state](new-directories.md)
- [Load the leader's state first](loading-the-leader-first.md)
- [A follower returns without starving the writes](a-follower-returns.md)
- [How fetched bytes and a cold state come in](how-fetched-bytes-come-in.md)
- [Sparing a healthy neighbour during a recovery](the-neighbour.md)
- [Timers, the allocator and peer links](threads-and-links.md)
- [Finding peers while DNS is down or behind](names-and-callers.md)
- [A fleet is two files, and has no controller](fleets.md)
- [Power-safe machines in a fleet](power-safe-machines.md)
- [A port stays one cluster's](former-ports.md)
- [What an operator sees of keepers](keepers-for-operators.md)
- [A hold is a lease without keys](holds.md)
- [A command pins its cluster](pinning-the-cluster.md)
- [Healing a fleet, with no lease and no state](healing.md)
- [Restoring a fleet, and shipping its backups](restoring-a-fleet.md)
- [Saying what the next rack outage would stop](the-next-rack-outage.md)
- [Separate authorities, and a log of who did what](separate-authorities.md)
- [Keeping what was shipped](keeping-what-was-shipped.md)
- [One index of a folder of backups](one-index-of-a-folder.md)
- [Who a member is, when its flags do not say](identity-and-flags.md)

## Keys and clients

- [Entries record effects, and history lives in the log](history.md)
- [Trim units that grow with the state](scaled-units.md)
- [Serving from a local index, before the values are read](local-index.md)
- [Reading an old revision without reading all that was written since](reading-old-revisions.md)
- [Many lists in pages, each at an old revision](pages-at-old-revisions.md)
- [Thousands of watchers of one prefix](watch-fan-out.md)
- [An interval tree finds a key's watchers](watch-index.md)
- [Reads of a few keys at an old revision wait in a line](old-reads-of-single-keys.md)
- [Previous values are fetched far ahead](previous-values-ahead.md)
- [Watchers that resume, and Tails, share their reading of the log](shared-catching-up.md)
- [Callers that wait cost nothing, and are served in turn](idle-and-costly-callers.md)
- [Costly client tasks move to relief threads](relief-threads.md)
- [A watch's header is its own position](watch-headers.md)
- [A quiet watch keeps its place without a message](quiet-watches.md)
- [Lease renewals are logged, on a clock that stops](leases.md)
- [Most renewals of leases need no entry](renewals-without-entries.md)
- [Renewals under overload](renewals-under-overload.md)
- [A huge deletion gets a preface](prefaces.md)
- [Calls that would miss their deadlines are refused](deadlines-under-overload.md)
- [A write outlives its leader](writes-in-flight.md)
- [A token is a random number, and the log says whose it is](tokens.md)
- [A request is checked against the state that it runs on](where-permissions-are-checked.md)
- [A B+tree of our own](tree.md)
- [One table of calls, and gRPC framing of our own](client-port.md)
- [Bounding answers that nobody reads](unread-answers.md)
- [Sharing a node fairly between its clients](fair-shares.md)
- [Keeping out web pages and other local users](browsers-and-local-users.md)
- [Load balancers, proxies and compressed calls](proxies.md)
- [Clients take turns on the node's thread](turns-for-clients.md)
- [The log's messages overtake forwarded requests](log-before-forwarded-traffic.md)
- [Bounding what a request may cost](metering-requests.md)
- [Keeping bulk work off the node's thread](pauses-for-bulk-work.md)
- [A quota that counts memory, and lifts itself](quota.md)

## Replacing etcd

- [Moving from an etcd that is in use](moving-from-etcd.md)
- [Reading etcd's settings, and founding without `caulk init`](etcds-settings.md)
- [When to tell a client that there is no leader](require-leader.md)

## Speed and cost

- [The baseline is c72f318](baseline.md)
- [How long a batch waits](batching.md)
- [Taking needless work out of a write's path](latency.md)
- [Background writes must not stall the log](writing-the-log.md)
- [Writing fewer bytes to disk](disk-bytes.md)
- [A quicker replay, and how often to write a checkpoint](replaying-at-a-start.md)
- [Batches and wake-ups on a crowded machine](crowded-machine.md)
- [One pacer, and a beat where others want the machine](the-beat.md)
- [What seemed to cost more than in 0.1, and what did](costs-since-0-1.md)
- [Compression](compression.md)
- [Milestones, so that large values are written once](milestones.md)
- [One thread for a node, to save CPU](cpu-per-write.md)
- [One task for a connection, and none for a call](one-task-for-a-connection.md)
- [A lane past the `h2` crate](a-lane-past-h2.md), which we did not keep
- [Other programs bring no beat](other-programs-bring-no-beat.md)
- [A wider window for far members](a-window-for-far-members.md)
- [Each service beside etcd, and landmarks for the log service](each-service-beside-etcd.md)
- [What is still slower than etcd](what-is-still-slower-than-etcd.md)
- [Profile-guided optimisation](profile-guided-optimisation.md)
- [Relieving the leader's thread at saturation](saturation.md)
- [Memory while a large checkpoint is written](large-state-memory.md)
- [Values that the allocator rounds up](allocator-rounding.md)

## Checking

- [The simulator judges by reading the disks](simulator.md)
- [Which losses and refusals the simulator excuses](excuses.md)
- [Keepers only take excuses for a lost write away](simulating-keepers.md)
- [Judging what the clients of real processes saw](checking-real-clusters.md)
- [A real etcd as the judge of compatibility](comparing-with-etcd.md)
- [A shorter manual, and how it was checked](the-manual.md)
- [A benchmark that checks every answer](checked-load.md)
- [The rack drill: a fair share of a machine, and an outside judge](rack-drill.md)
- [Judging whether the full rate lasts](the-full-rate-lasts.md)
- [Harder drills: fewer members down, private shares and a disk that slows](harder-drills.md)
- [One planner for catching up](catching-up.md), with [the shortcut that was taken out](catching-up-shortcut.patch)
- [Members that kept their power skip, and keep their votes](members-that-kept-their-power.md)
- [Catching up beside the clients](catching-up-beside-clients.md), with [scrubbing after the backfill](scrubbing-after-the-backfill.patch), which gained nothing
- [The first seconds of a returning node](the-first-seconds.md)
- [Moving fewer bytes on a full machine](fewer-bytes.md), with [fewer checkpoints](fewer-checkpoints.patch), which lost
- [Where the time goes in a rack outage](where-the-time-goes.md)
- [What a returning member's vote waits for](what-a-vote-waits-for.md), with [the experiments](what-a-vote-waits-for.patch)
- [A member that was away votes once it has stored the state](a-member-that-was-away.md)
- [Why a full machine falls below its rate](full-machine-trace.md), with [the experiments](full-machine-trace.patch)
- [Sharing the disk by what it really gives](sharing-the-disk.md), with [the design that lost](sharing-the-disk-two-loops.patch)
- [What a full machine meets, and what it still misses](what-a-full-machine-still-misses.md), with [urgent loading](loading-urgently.patch), which lost, and [one thread fewer](one-thread-fewer.patch), which was not enough
- [Testing failures that are silent](silent-failures.md)
- [An outage when two members are down already](two-members-down.md)
- [One schedule for all the tests](schedule-of-the-tests.md)
- [Nineteen failing seeds, and a CI that fails only for a reason](failing-seeds.md)
- [Testing under Kubernetes](testing-under-kubernetes.md)

## Bugs

[One file for each bug](bugs/README.md), fixed or open.

## Findings

These are diaries, not decisions.

- [What the simulator found](findings/simulator-bugs.md), and [every long run](findings/long-runs.md)
- [Two refusals that the oracle wrongly called needless](findings/two-harsh-seeds.md)
- [Twelve reports of a loss that was none](findings/twelve-false-losses.md)
- [Open faults of 0.5 that have no test](findings/open-without-a-test.md)
- [Planted bugs that survived](findings/bugs-that-survived.md)
- [Release 0.2 as a user gets it](findings/the-packages-of-0-2.md)
- [A fleet loses a rack, on release 0.4](findings/a-fleet-loses-a-rack.md)
- [A fleet loses a rack, on release 0.5](findings/a-fleet-loses-a-rack-on-0-5.md)
- [Returns on a quiet machine, 0.4 against 0.5](findings/returns-on-a-quiet-machine.md)
- [Release 0.4 as a user gets it](findings/the-packages-of-0-4.md)
- [What the simulator found in the rules for members, directories and racks](findings/simulating-members.md)
- [Full logs on separate machines](findings/full-logs-on-separate-machines.md)
- [Bugs in reading the end of a damaged log](findings/reading-the-tail.md)
- [Bugs in `caulk recover`](findings/forced-recovery-bugs.md)
- [What the checks on real processes found](findings/what-real-processes-found.md), [a check of 0.2 from outside](findings/checking-0-2-from-outside.md), [one of the faster starts](findings/checking-the-faster-starts.md), [one of keepers](findings/checking-keepers.md), [one of the release](findings/checking-the-release.md), and [one of 0.4](findings/checking-0-4-from-outside.md)
- [What reading found that the simulator had not](findings/what-reading-found.md), and [what it found in the membership code](findings/reading-the-membership-code.md)
- [What a fresh reader found in the latest changes](findings/reading-the-latest-changes.md)
- [Looking for a way round a permission](findings/ways-round-a-permission.md)
- [What following the runbook found](findings/following-the-runbook.md), [the manual of 0.4](findings/following-the-manual-of-0-4.md), and [the fine print that the manual leaves out](findings/fine-print.md), and [that of setting up](findings/fine-print-of-setting-up.md)
- [Tests that failed by chance](findings/tests-that-failed-by-chance.md), and how their races were found
- [Changes to the tests](findings/changes-to-the-tests.md), each with its checker's verdict, [a review of those since 0785927](findings/reviewing-the-changed-tests.md), and [one of those since 0d3632f8](findings/reading-the-tests-of-the-last-fixes.md)
- [Gaps in the hour's soak](findings/gaps-in-the-soak.md)
- [Every run behind the results of 0.2](findings/measuring-0-2.md)
- [Members that return, measured on a quiet machine](findings/measuring-the-return.md)
- [A lost rack, measured beside 0.3](findings/measuring-the-lost-rack.md)
- [Every run behind the results of 0.4](findings/measuring-0-4.md)
- [What the fixes since 0.2 cost](findings/what-the-fixes-cost.md), and [every run that measured them](findings/measuring-the-fixes.md)
- [What the fixes since 0.4 cost in a rack outage](findings/the-rack-outage-after-0-4.md)
- [The results of 0.1](findings/results-of-0-1.md), and [earlier ones](findings/earlier-results.md)
