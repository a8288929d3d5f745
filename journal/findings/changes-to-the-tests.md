# Changes to the tests

When a fault test fails, we fix the system. A test that is itself wrong may be replaced only by one as strict, and
someone who did not write the change checks it. This is the record of every change that could make a test accept more,
oldest first. The first table ends at 0785927.

The verdict is the checker's. **Sound:** the change was right. **Tightened:** the change was needed but accepted too
much, and was narrowed. **Undone:** the old test had been right.

Most rows are about [the simulator](../simulator.md), whose checker is the *oracle*. It *excuses* a loss or a refusal
that [the disks force](../excuses.md). A node *doubts* an entry if its disk cannot rule out that it acknowledged it. A
log's end is *hidden* if damage has made it impossible to find. An *injured* disk is one that the test has damaged, and
a disk *lies* when it drops a synced write. The *fair phase* follows the faults, and demands service. In [the rack
drill](../rack-drill.md), the *doomed write* is one whose every copy will be ruined. A node's *bound* is its
`acked_at_most`. W is the fsync window. [Seats](../seats.md) and the *knock* by which a new machine asked for one,
[eras](../eras.md), and [loans, stays and greetings](../stale-memos.md) belong to the design of that time. Other terms
are in [the glossary](../../docs/internals/glossary.md).

| The change | Why the old test was wrong | Verdict |
|---|---|---|
| Oracle: a hidden end is judged from the bytes, and comes back with an older disk | Where the damage fell does not say what a node can tell | Sound |
| A failed read hid a node's end until it served | A failed read is damage | **Tightened.** It excused a refusal that outlasted the error. Now only while it lasts |
| A tear with no word of fill is damage, and any lost entry past the commit excused a refusal | Such a tear looks like a flipped bit | **Tightened.** Some node must still record the entry, or a majority be unable to rule it out |
| The memo is lost once recovery has begun | The memo's rule lets an unproven node forget its bound | **Tightened.** A restart loses it, a reopened disk no longer does. Added to the limits |
| Going on is excused when some dropped a write and the rest lost it, also below the trim point or behind failed reads | Those disks look the same as if it had never been written | **Tightened.** It covered one drop and three ruined copies, which recovery must refuse, and once given it covered every later entry. Now neither. Added to the limits |
| Three more refusals: old metadata, a tear with no `synced_to`, a `synced_to` that came back | The recovery rules give `lost` on that evidence | Narrow, and counted apart. Added to the limits. The last could be closed, at W for each cut. No excuse now covers a report that names a committed entry |
| An entry is owed until some node has heard of its trim; a node with no metadata may take an uncommitted trim | The rule for trimming allows both | Sound |
| A winner whose last entry is not yet written is not checked | A lone member writes it a step later | **Tightened** to one member |
| A torn repair may cost an entry past the end of the log | A boot may cut a discarded entry on purpose | **Tightened.** A tear that shortened the log excused itself. The end before it counts too |
| Nor need it spare an entry in a block that could not be read | No reader could have had those bytes | Sound |
| That holds until the entry is mended, and not only until its node serves | A node can serve without meeting the block (seed 3109038) | Sound: it ends as soon as the disk shows the entry |
| A node also doubts an entry that it had written whole, that its disk then took back, and up to which it has saved its bound | Its memo had shown it that entry. With a majority in doubt, no node can tell this from a commit of which the others dropped their copies, so any safe system refuses | Sound. Alone on 64ab23f, it passes the six seeds in question and still fails the three whose refusals were needless. It trusts a saved bound only as far as the node truly wrote, and only until it serves |
| A node witnesses only as far as its log ended when it was last proven | The oracle took a recovery's target, which the node may never have written, for its log | Sound: a `synced_to` still counts, and so does all that a proven node answers for |
| A node doubts an entry of which it has a ruined copy, also past a gap | The system has counted those since 964c849, and must | Sound: it is judged from the bytes, and a majority must still doubt |
| A torn entry counts as destroyed once damage has hidden its fill | It then looks finished and ruined | **Tightened.** A wipe or an older copy counted too, though it leaves nothing to mistake |
| A `synced_to` that names a cut entry is excused on any node whose disk has lied since it served | A memo can bring that `synced_to` back at a later start, when there is no fault to note it | Sound: the `synced_to` must be on the disk, and the entry uncommitted and gone. A `synced_to` that is not lowered before a cut still fails on honest disks |
| A rack outage need not end if a survivor was still filling in a jump, and no running node has some entry | With slow links the outage struck that early. No system can serve without the entry, and fewer than three are healthy | **Tightened.** The returned node, which knows no trim point until it has a target, made trimmed entries count as lacking |
| A ruined header beyond a dropped write counts as dropped | It is, byte for byte, damage to unwritten space | Sound: the disk must have lied first |
| Only a node that has recovered is barred from voting, and only while the leadership lasts | With W = 0 a node need not recover; a term that all forgot can be won again | Sound. The planted `votes-again` is still caught, but only by seed 7,385 |
| Clients send less while there is no leader, and idle episodes are shorter | It was not wrong, only slow | **Undone** |
| A run ends as excused once a majority is proven without a write that is already excused | An old leader went on with no election or commit, and its read was called stale (seed 4632) | Sound, by a second reader: it only ends a run in which that loss was already excused |
| A failed disk is not damage that lasts through a step | It can reopen and fail again in one | Sound: a failed disk can save no vote |
| The fair phase has fast links and jobs | It was not wrong: with 1 kB io units the system moved less than the clients wrote, but it need not have | **Undone.** It hid an endless election, and [more faults](../slow-transfers.md) |
| Jobs are fast in the fair phase if a pin is 8 kB, the log is trimmed, and bursts come faster than jobs (one seed in 45) | It was not wrong: we had not shown that no system could be quick enough, and [one can](../slow-transfers.md) | **Undone.** Stricter: the exception is gone, and nothing has taken its place |
| The scrubber's jobs are no later than others | It was not wrong | **Undone.** It hid a pass that never ended |
| A node doubts an entry that its own tear has left looking like damage | The tightening above overlooked that node. In a lone member, six bytes of fill were left in a header; one or two cannot be told from flipped bits | Sound: the entry must show no word of fill, and a majority must doubt |
| A commit is sampled after each input, with its era, and kept while the disk is failed | The checker missed commits, or put them in the wrong era | Stricter |
| The planted bug `memo-outlives-failed-sync` was removed | The simulated disk loses such writes at once, so no seed can see it | Sound. With it planted, the script `a_failed_sync_is_a_power_loss` fails. It is back since 8b3e9dc, whose check catches it |
| The recovery table's unit test: a node without its manifest may have the missing chunk | It demanded a needless `lost` | Sound. The old case is kept with a wiped node, and a script shows that the hope ends |
| Chaos: a `lost` for an unacknowledged entry is counted apart | The recovery rules give `lost` when an entry that some node finished has no copy | Sound: it must be uncertain and past every unharmed log, and all writes are read back. Added to the limits |
| Chaos: a rack outage waits W before it demands service | It was not: a safe system can pass it | **Undone.** The survivors now [remember the drop](../permit-serials.md), and the simulator has a stage for it |
| The test of a vote during a repair has smaller io units | The node became unproven, which bars its vote anyway | Stricter |
| The tests of forced recoveries wait for a node to apply the log | A serializable read may be stale | **Tightened.** What a forced recovery gave up must not show before the wait either |
| Rack drill: a doomed write that was not acknowledged no longer ends the drill | It hid every other cluster's result | Sound: the drill still fails |
| Rack drill: the cut may be late by half the outage, not a quarter | It was not: the kills were slow | **Undone.** A quarter again, timed after the kills, which are now one system call |
| Rack drill: a permit held before the cut excuses no refusal, nor does silence with all five back; a write sent and acknowledged in the outage fails | It passed needless refusals as right ones, and did not look at the outage | Stricter |
| Rack drill: four copies of the metadata, not three | The format changed | Stricter: more nodes must recover |
| Against etcd: no unpadded base64, no reused id of a compacted watch, no `ignore_value` after a deletion to the end | etcd 3.5.1 refuses, differs and panics | Sound. All three are in `docs/operating/compatibility.md` |
| The oracle looks for missing metadata also when a disk has failed | A node that loses its metadata while it runs reads its log only when it opens the disk again, and may have written a trim since (seed 5099953) | **Tightened.** The old check was wrong. But the new one allowed any trim that anyone wrote while that disk was failed. Now only one that is intact on it |
| The old machine goes for good only once a majority of the others is proven, for which the two get up to four more turns | A node that had crashed in mid-recovery needed the old machine's word, and no seat moves without a leader. One member of three was healthy (seed 5165482) | **Tightened.** The old test was wrong. But the old machine came back whenever too few were proven, and that hid a real bug: on 67afea0, seeds 5143229 and 5166355 passed with this change alone. Now the cluster must first do without it for 30 s. It comes back only if too few serve, and each of the rest lacks a target or some of its log, and has no two witnesses. Those two seeds fail again there, and 5165482 passes |
| An excused refusal whose report names a committed entry is watched for the full 30 s | It was judged 1.3 s after its disk's reads had stopped failing, by a shortcut meant for reports that are right (seed 6003862) | **Tightened.** The old check was wrong: the report was put right after 5 s. But any report that was too wide got that time. Now only after a read has failed |
| The old machine is lent again only after 30 s without it (the tightening above) | As above | Sound, by another reader. It takes a waiting node's word that it has damage, and does not ask whether a peer could have mended that |
| The rack is struck only once all five serve | It was not: one case is beyond help, and that has its own row above | **Undone.** It also put off the strike in the older stage. Without it, 4,000 seeds pass and two meet that case |
| The tests of an interrupted `recover`, and the simulator's, finish the search before they force the recovery | A forced recovery is no longer given sooner | Sound: the same members are fenced and told, the same history is expected, and the search counts towards the simulator's 30 s. **Tightened:** in the tests on real processes, a search that never ended hung instead of failing |
| After an excused refusal, a seed and a script's `verdict` also run a `recover`, which must keep every commit | It was not wrong, only silent about what follows | Stricter. No script's expected output changed |
| The test of a second machine that waits for the seat | It is new, and replaces none | Sound: the newcomer stays blank and the first machine is still led. But it no longer guards the fix that it came with: with `heard_at` for `seat_used_at` it passes, now that a knock must also be kept up |
| Rack drill: the doomed write is timed from the cut | A late start of the measurement before it made it late too | Sound: the moment meant is the same, and a write that fails still fails the drill |
| The simulator's wait of W before a rack outage was removed, and put back for disks that were wiped or copied | | No net change. The new stage comes after that wait |
| Storage's unit tests: a repair over an unreadable block fails, and an entry with another in its padding is an unchained entry | They demanded the loss of the neighbours, and of the other entry | Stricter: both must now survive |
| The tree's unit test has byte strings for keys | Pairs do not reach the new comparison of prefixes | **Tightened.** It lost the keys that have no spelling, as leases' have none. Now it runs with both |
| The peer fuzzer seals its edits with the node's own checksum | Its copy had the old version's seed, so every edited message was dropped unread | Stricter |
| The script of a late job also damages an entry before the checkpoint | Its set-up was a race: the node wrote the checkpoint again before the manifest came, so no job was ever held | Sound, and as strict: with the bug planted again, so that the job creates its file, the script fails |
| Going on is excused from the first entry that is traceless, even if an earlier one is not | A node whose reads were failing made an intact entry look gone, and that hid the later ones (seed 8031449) | Sound: each entry must pass the same two conditions as before, and going on without the earlier one is still a violation. The exceptions are the old ones: it was trimmed with no checkpoint left, or its commit rests on the traceless entry |
| A word of fill must lie wholly in the file | The oracle's stand-in for a missing byte happened to complete one (seed 8145253) | Sound: no node can read a byte that is not there. A file only loses its end, so testing the word's last byte is enough |
| Rack drill: the doomed write connects four seconds beforehand | Connecting on a busy machine used up part of the second that was meant for the write | Sound: it is sent at the same moment, once, and a failure still fails the drill, as it did in the last run of 600 clusters |
| Rack drill: the nodes' budget is 90% of their disk, not 60% | It was not wrong. It follows caulk's default, against which clients' writes now count | Sound: that is a setting of the system. The caps on disk and link, and every limit, are as they were. Nothing but a comment ties the two numbers together |
| Rack drill: the power is cut in one call, while the last look at the nodes may still be going on | A slow look made the cut late | Sound, by another reader. A node that is cut before it answers is taken to have been serving, which can only make a right refusal count as needless. The rest of that commit is stricter |
| The three tightenings above: the bounded search in the tests on real processes, the tree's two kinds of key, and striking the rack before all five serve | As above | Sound, by another reader. Each only adds a case or a bound, or takes away a wait |
| The script of recovery from three witnesses now shows the wiped node still `recovering` after a second | A blank node now waits W after its target, on purpose. The script's times are unchanged | **Tightened.** The old output was out of date, but the new one no longer showed that n5 serves while n4 is down. Now it looks again W later |
| The test of a chunk in an unnamed file waits until no log holds the value | It assumed so once all had heard of the trim. A node that had not yet deleted its log let `recover` keep everything without the search that the test is about | Sound: the wait is bounded and comes before any fault, and every demand is as it was. It makes sure that the chunk is the last copy |
| A refusal is excused if a majority cannot tell where their logs ended and their memos cannot be confirmed: some member has recovered or lost its memory before, or W is 0, or there is one member | It demanded that a wiped node's memo be believed, which [rewrites history](../stale-memos.md) if the memo is stale. The new excuse is wider than the system needs, so three scripts in `stays/` demand the recoveries in between, and one seed in sixteen now attacks the memos | **Tightened.** The old test was wrong: two tests on real processes rewrote history by it. But the excuse also counted nodes whose memos agree with their disks, which borrow nothing. Now it does not. It is still wider than the system needs, since one recovery anywhere opens it for the rest of a seed; it excused 3 of the first 4,000 |
| The script of recovery from three witnesses shows the wiped node serving after a second again | A blank node no longer waits W. That is the script's first and stricter output | Stricter: the same times, and service is demanded W sooner |
| Five machines: the recorder no longer compacts while `bench` runs beside it | `bench` compacts only behind its own watchers, and counts one that is cancelled as a failure. The recorder compacted to 1,500 revisions ago, a third of a second, and the first run ended with 4 watchers behind. Faults, limits and checks are unchanged, and `bench` still compacts every 10 s | Sound: a watch from a compacted revision must be cancelled, so the old test demanded a wrong answer. The flag skips one call and no check. Reads at old revisions race with compaction less often in that run; every other test still compacts |
| The oracle looks for new entries when a node lengthens a segment or writes past its end, and after a disk has lied | Zeros completed an entry whose write had been cut short, and the oracle said that nobody had written it (seed 9095565). An entry still counts only if its checksums hold and its parent is known | Sound: it reads the same bytes by the same rules, at more moments |
| The oracle looks again at where a log ends, after a boot that has made an entry intact on an injured disk | It had judged by the fill in a torn repair, which the boot then completed from the journal; the next segment was gone (seed 9077775). The test of the bytes is the same, and a boot that completes nothing earns no excuse | Sound: the disk must be injured, the boot must add an entry, and the bytes must then show no end |
| The excuse for memos that cannot be confirmed ends when all have served together for a while, and one seed in sixteen then wipes a majority in place | It hid real needless refusals, for followers never heard each other's stays | Stricter. The excuse still holds in other seeds from their first recovery on, and always with W = 0 |
| `an_ack_bound_falls_to_the_target` waits for its two events, not for 750 ms each | Greetings made the election 200 ms quicker, so the entry that was to be dropped unacknowledged was committed, and `lost` was right. With its fix taken out the script still fails | Sound: the faults and the expected output are the same, and an event that never comes fails it. The reader did not repeat the run without the fix |
| The oracle joins the writes of one step even where a segment was filled and then written in it | That segment was listed twice, which parted an entry that spanned it: "nobody ever wrote it", of an entry that the trace shows written and synced (2 seeds of 2,000, once batches were built by background jobs). Only exact repeats are dropped, and an entry still counts only if its checksums hold and its parent is known | Sound, by two readers: only identical bytes at the same offset are dropped |
| A restart in mid-recovery excuses a hidden end only if the node has lost its metadata too | It was not wrong, but the node now leaves its bound in the memo's place | Stricter: it only adds a condition to two excuses |
| Rack drill: the entry to lose is written before the load begins, and the drill waits for it. That cluster's load is at most 100 writes a second, not 500 | It was sent one second before the cut, and on a machine where a write takes longer the loss was never staged. The lighter load keeps it within the 8 MB that a start verifies | Sound: nothing promises a write within a second, and the verdict that accepted either outcome is gone. The price is a lighter load on those few clusters, and an entry that is no longer among the very last; the tests on real processes have that case |
| Rack drill: a wiped node has 60 s to serve *after* the time that a whole log takes at its share of the budget (100 s for 2 GB) | It allowed about 70 s in all, and 2 GB at 22 MB/s take 90. Every other node has 60 s, as before | Sound: at its share of the cap no node can write 2 GB in 70 s, though the cap is pooled and it might borrow. The extra time follows from the plan, goes to wiped nodes alone, and does not touch the limit on the cluster's first write |
| Rack drill: of several outages only the last is watched until all is verified. The others end at the full rate, or across machines after 32 s | Verifying takes minutes, and no limit was ever set on it. Damage that has not been found now carries over | As strict: verification never decided the verdict, and the watch still outlasts the 30 s. But the time to verify is now measured for one outage of a run, and a figure must say so |
| Rack drill: from the second outage on, a node of the rack that is `repairing` at the last look no longer ends the drill | Its scrubber may just have found a bit flipped in the last outage. It is noted, and the cluster must recover all the same. Survivors must still be serving | Sound: that was a condition for starting, not a check, and the outage is harder for it |
| Tests on real processes: a disk forgets the time before its node was stopped, not the time before it was reaped | It had not failed. But on a busy machine the reaping could use up the window, and the disk would keep the write that it was to forget. Disks now forget a little more | As strict: no check has changed, and all that was forgotten before still is. Checked by the reader who had suggested it |
| The excuse for a tear on a disk with no metadata holds whichever of the two came first | The bytes are the same, but the oracle looked only after damage, and not after an honest power loss (seed 15317720). The test of the bytes is unchanged | Sound: the disk must still be injured, have no `synced_to`, and show a gap before an entry that was never committed |
| An entry that the cluster was already excused from keeping may be cut, a refusal that follows is right, and a forced recovery need not keep it | Its committing entry was traceless, so recovery rightly cut it. More damage came before the next election, which would have ended the run as excused, and the oracle found an entry gone with no fault to blame (seed 16822890, with more damage than usual). Only entries from that excuse on are covered | Sound: the oracle already let history be rewritten from that entry on, so it could not demand a copy. Earlier entries are judged as before, and the excuse ends with the next commit |
| The oracle reads a write before a failed sync spoils it | It never knew of those entries, and so did not see a tear before their end on a disk that then lost its metadata. An entry still counts only if its checksums hold | Sound: it learns only of entries that a node really wrote, by the same rules, and marks none as dropped or destroyed |
| Rack drill: a node that stayed down has its 60 s *after* the time that the values written meanwhile take at its share of the budget (47 s, after 283 s at 8,000 a second) | A watch that lasts until all is verified leaves it 1.3 GB behind, and at its share of 20 MB/s that alone takes over 60 s. Two such nodes were nine tenths done when `rack-outage --clusters 4` failed at 3668ec2. The time follows from the plan, and counts values only | Accepted. The old demand was wrong: a fixed time for work that grows with the drill's own watch, and no document promises it. The new time follows from the plan, is under a second for a node that returned with the rest, and touches no limit on writes. But it is a longer limit set after a failure, and the cap is pooled, so it is not shown that no system could have met the old one |
| Three planted bugs (trust-the-disk, stale-memo-believed, loans-judged-alone) follow the code that they edit, and the test of a node that is wiped twice passes on what the first start really remembers | The lines that they replaced are gone | The same bugs: the first still drops only the test of W, the second believes every loan, the third each loan that is confirmed by itself. The test is stricter: the same demands, now with W = 0 too |
| Rack drill: it fails if the bystander's p99 is over twice its usual, or one of its calls fails. The drill's own test passes `--bystander-limit 0` | It only measured | Stricter by default, by another reader. With 0 it demands what it did before, so no test run checks that limit: only the drill does |
| Soak: probes say what else stalled during each gap | It was not wrong, only silent about causes | As strict, by another reader: every gap still counts. But the conditions differ. A thread on each processor wakes, and another syncs a block on the nodes' disk, up to 200 times a second. Their effect on gaps was not measured, so runs from before d4fdbcc are not like for like |
| The simulator has `--climate harsh` | It adds to the usual one, and replaces raising the chances by hand | As strict, by another reader: the oracle is unchanged, and a usual seed draws the same numbers. `cargo xtask test` runs no harsh seeds |
| The unit test of a branch that may be dead also starts the named history inside that branch | It missed a forced recovery that dropped commits | Stricter, by another reader: one more case, and the same demand |
| The oracle looks for a hidden end also after a tear or a failed sync, and not only on an injured disk | Either can spoil a block and leave no word of its fill. A lone member cannot tell that from an acknowledged entry that rotted, since the `synced_to` lags (seed 31052355, harsh seed 42039460) | Sound, by another reader: the bytes must still show no end, and a majority must be in doubt. A tear with fill in its header's block, or in the payload of a header that checks, earns nothing on an uninjured disk. That is by reading: no planted bug takes a visible tear for damage |
| A forced recovery may keep the wrong one of two branches, if it says that it might, and no disk present has a `synced_to` or a header of a committed entry above it | It took a `synced_to` on the committed branch for proof. A `synced_to` shows that an entry was written, not that it was committed (harsh seed 42056223) | Accepted, by another reader. The old check was wrong: [no forced recovery can be sure](../excuses.md). Tightened as that reader asked: a checkpoint on the other branch is no excuse. It still takes the forced recovery's word that no member knows of a commit there |
| A survey may act on an uncommitted trim that was written *after* a member's wipe, if a committed entry below it has no copy left | It allowed that only for a trim written before the wipe, and no disk shows which came first (harsh seed 43013417). It demanded a refusal here, and service in `a_trim_that_only_a_wiped_node_knew_of`, where the disks say the same | Accepted, by another reader, but **it accepts more**. One demand had to go, and refusing in both would have been safe too. Going on guesses at no write: a checkpoint must hold the entry's effect, and a leader had already chosen to trim it. Clients see only that the log's history ends one trim early. Added to the limits. It could be stricter: it takes any point up to the highest trim ever written, without looking for that entry on a disk, and any member without metadata, whatever its bound |

## On real processes, when racks and changes of members were added

| The change | Why | Verdict |
|---|---|---|
| The recorded clients, and three helpers of the fault tests, use the load's gRPC client in place of tonic | There were two. A call that was never sent now counts as refused. A lease's renewal has 1 s in all, where it had 1 s to begin and 1 s to be answered | As strict. More errors count as refusals, which must have had no effect |
| Both kinds of watcher share one check of order. The recorded ones are still compared with the final history | There were two | Stricter: the recorded watchers gain the check of order |
| The rack drill's proxies run outside its nodes, so under `--no-labels` a call to a dead node is accepted and closed, where it was refused | [They must outlive the cut](../silent-failures.md) | As strict. Either way a peer learns at once that the node is gone |
| The rack drill's judge counts survivors and members with readable metadata | Members may be down beforehand. With two survivors it is meant to decide as before | As strict with two survivors. See [the review](reviewing-the-changed-tests.md) |
| The old tests of the rack drill and of chaos pass `--no-labels` | The defaults now have labels and silence, and have tests of their own | As strict. Limits, seeds and the chances of each fault are the same. Chaos gains hostile clients |
| The three tests in `faults/replacement.rs`, and that of a wiped machine at a new address after a forced recovery, move a member through etcd's calls. A second machine with a member's name must now stay out even when that member is down | Seats are gone | Stricter |
| The test of an interrupted `init` founds with the configuration that the nodes' answers make | The request changed | As strict |

## In the simulator, during an interrupted `recover`

| The change | Why | Verdict |
|---|---|---|
| Of the machines that lose power then, those that would complete a majority of the voters keep their synced writes. Just as many lose power as before, and seeds with fixed members are unchanged | The test always meant that no whole quorum forgets, but it counted machines. With two voters among six machines, both dropped their last second, which [the limits](../../docs/operating/limits.md) allow to lose commits (harsh seeds 84900642, 83309746 and 84009046 at 643cc39) | Sound |

## In the simulator, when an older copy is put back

| The change | Why | Verdict |
|---|---|---|
| A member that has been the lone voter is wiped where it would have got an older copy back. Seeds with two or more fixed members are unchanged | That is [beyond what caulk assumes](simulating-members.md#a-copy-from-when-there-was-one-voter) | **Tightened.** The fork is real, but an old image is outside what caulk assumes, so the test asked too much. An earlier change took no copy of *any* disk after there had been one voter, and is undone |

## In the simulator's rack climate, during a change of members

| The change | Why | Verdict |
|---|---|---|
| Before each cut of a rack's power, and not only before a series of them, the test asks whether that rack may hold every voter, and if so spares it. Nothing more is excused, and seeds with fixed members are unchanged | Labels protect writes only if they name two racks or more. The last voter outside the rack was removed while its switch was dead, after the test had asked (rack seed 92801932 at a0d5c1f) | Sound. It spares the rack from when such a change is announced, which is a little early |

## In the simulator, before the first commit

| The change | Why | Verdict |
|---|---|---|
| The oracle asks whether a finished entry is gone before it asks whether all metadata was lost. Neither excuse has changed | Only the first allows a report to be certain, and the second hid it when both applied. A lone voter had finished its first entry, which then rotted (harsh seed 61318661 at 9979170) | Sound. Nothing was committed, and the excuse keeps its conditions |

## In the simulator, for a removed member

| The change | Why | Verdict |
|---|---|---|
| A node that can no longer be a voter may report the loss of a commit, if damage took that from every voter of a set that it was in. The cluster must serve all the same | Damage cut a removed member's log back to when it was the only voter, and took its metadata. The cluster refuses it, so it cannot learn better, and a report is its only safe answer (harsh seed 61430602 at 9979170, script `members/a_removed_founder_falls_back_and_refuses`) | Sound. It covers only the report of a node that can no longer be a voter, of an entry that damage took |

## In the simulator, for recycled segments

| The change | Why | Verdict |
|---|---|---|
| The oracle counts a recycled segment's old headers as blank space, as it does the fill | They now show that a write never finished | **Tightened.** It finds them by itself, from the file's name and bytes. But a tear that it sees nothing blank in can excuse a refusal, and it looked only within the entry, as the node did. So it excused the node's mistake. It now looks at all of the entry's last block. A tear that really spares no old header is still excused, and [is counted](../recycling-segments.md#refusals) |
| The ledger joins writes that overlap, and not only those that adjoin | A block can be filled and then written in one step | Sound. All the pieces are read from the disk after the step, so they agree where they overlap. The ledger can only come to know more entries |

## In the simulator, for voters that do not know that they were replaced

| The change | Why | Verdict |
|---|---|---|
| One rule replaces the excuses for a removed member and for a trim that only a learner heard of. A passing report of a commit is allowed if damage took it from all of a set of voters, none of them has heard that it is trimmed, and neither they nor the reporter have any record that they were replaced. It is stricter, since a removed member's report now needs that last condition. It is looser, since the reporter may still be a voter. The cluster must serve all the same | A voter's log fell back to when it was the only one, and the other voter was out of reach (`members/a_founder_falls_back_and_reports_until_it_is_answered`) | **Tightened.** Some other node must have a copy or know of the trim, and the reporter must not |
| No older copy is put back if half of some replaced voters would then deny the change, or on a lone voter. That replaces "never on a member that has been the lone voter". Such a member now gets copies from after its growth, and some members of larger clusters are wiped instead. Seeds with fixed members are unchanged | Harsh seed 205013026 at f22e012 is [a real fork](simulating-members.md#a-copy-from-when-there-was-one-voter), and is not fixed. An old image is beyond what caulk assumes (`members/which_older_copies_are_put_back`) | It leaves out a fault that forks the history, and no more than the limits now state |
| A trim that only a removed member has heard of no longer makes a refusal needless. The entry must still be gone from every voter. With fixed members nothing changes | A lone voter's disk forgot a trim, the learner that knew of it was removed, and an entry below it rotted (harsh seed 201031038 at f22e012). We could not script it, since a node hears of a trim again unless its newest checkpoint is later. The seed passes with this change alone | Sound. It is a refusal, the limits state it, and `caulk recover` is still judged |

## In the simulator, after a forced recovery has given up commits

| The change | Why | Verdict |
|---|---|---|
| Every failure that clients were told of in the history that was given up is forgotten, and not only the store's own errors. Entries that both histories share were judged before, and nothing changes if `caulk recover` keeps every commit | A write was in a deposed leader's branch. It was sent again, found no leader, and failed. Every disk that knew of the later leader was then lost, and `recover` kept that branch (harsh seed 330115004, just before 084d474). Any error can follow such a second sending. There is no script | **Tightened.** It also forgot failures from before the histories parted |

## In the busy machine

Its limit, its checks, its load and its faults with nine clusters are as they were.

| The change | Why | Verdict |
|---|---|---|
| It is measured in about 15 parts, each of whole cycles of the disks' stalls, and prints each. A length that does not divide is rounded up | It printed nothing for ten minutes | Sound. A gap that spans two parts counts in full |
| The final terms are read before the starving ends, and not just after. All clusters are read back at once, and not in turn | So the count is of the starved time. The checks took minutes | **Undone** for the terms, since a starved node may not answer. Reading back at once is no easier |
| With fewer than nine clusters, two more threads spin for each that is missing | One node beside one thread was hardly starved | Stricter |

## When recoveries began to fetch more at a time

| The change | Why | Verdict |
|---|---|---|
| The script `a_refill_leaves_fill_in_its_gaps` has an I/O unit of 1 KiB, in place of 4 KiB. Its expected output is unchanged | The refill now ended before the power loss that must interrupt it. The script still fails if a refill's new segments get no fill | Sound. We put the bug back, and it fails |

## In the simulator, after [raising the odds](simulating-members.md#raising-the-odds)

Seeds with fixed members are judged as before.

| The change | Why | Verdict |
|---|---|---|
| A report of loss is judged by each set of voters that may be in force, and passes if it fits the reason of any. No reason has changed | The oracle chose one set's reason before it looked at the report. One set had an outranked majority, and the report was of the other's directories. There is no script | Sound |
| After a wipe, an uncommitted trim may count if an entry below it is gone from the voters, and not only if it is gone from every machine | The only copy was on a node that is no voter, for whom nobody waits (`members/a_trim_counts_though_a_learner_has_a_copy`). A checkpoint must still stand for the entry | **Tightened.** During a change it must be gone from the old voters and the new |
| The messages that the network has held back are delivered before the members count as settled, and again afterwards as before | One of them may be a request for a change, which its leader rightly carries out | Sound. Its client was told that the outcome is unknown, or has gone. A repeated request is dropped |
| Once a copy has been put back while its member had directories unmounted, those are mounted again only where a copy could be put back | The copy and its original have one id, so each is an older copy of the other. Two seeds mounted one from before a change of voters, beside a removed member that still ran, and **forked the history**. [The limits](../../docs/operating/limits.md#what-caulk-assumes) forbid that, and the simulator already left it out for copies (`members/a_directory_with_a_twin_is_an_older_copy`) | **Tightened.** Only a directory with the same id stays unmounted, and only if it is too old |

## In the simulator, after [the release's long runs](long-runs.md#before-the-release)

| The change | Why | Verdict |
|---|---|---|
| When a node starts with only one copy of its metadata, the oracle looks at its disk again to see whether that shows where its log ends. No excuse has changed | It had forgotten damage that came while the node served, since the memo normally makes up for that. Harsh seed 1119001008 at 596e682 (`regressions/old_metadata_makes_unnoticed_damage_count`) | Sound. The same damage to a stopped node was judged so already, and it excuses only a refusal |
| After a wipe, an uncommitted trim may also count if damage took every copy of an entry that only the last committed trim covers | Nobody had saved that that trim was committed, so the log broke off at the entry. The limits state this case. Harsh seed 1107101598 at 596e682; there is no script | **Tightened.** It did not check that the other voters are unaware of that trim. The seed still passes |
| The clock by which leases are judged also runs on from when a leader *applies* a commit | A new leader's state caught up seconds after its last commit, and its own clock began only then. Both leases lasted their TTL from when they were asked for. Usual seeds 2015500248 and 2018200474 | Sound. Time without a leader still does not count |
| Mounting the twin of a restored directory counts as a silent drop, as putting a copy back does. **This can excuse a lost write** | It is an older copy. Harsh seed 2118900722 | Sound. It is judged as any older copy is |
| A ruined entry counts as hidden by a drop also if later damage to the metadata makes it so. **This can excuse a lost write** | The oracle looked only when the entry was ruined, so the order of two faults decided. Harsh seed 2116100973 | Sound. The same bytes were excused already, after the other order |
| A member on an earlier directory is not among those who must show a write, if no disk knows that the directory was replaced. **This can excuse a lost write**, and still only one that some disk silently dropped | That directory then passes for the one on record, and truthfully denies the write. Harsh seed 2115501361 | **Tightened.** It spared every member that had ever been remounted, even for what it wrote on that directory afterwards. The seed still passes |
| Before the first commit, a voter whose disk went back in time has forgotten the members if it ever lost its metadata | Harsh seeds 2109100215 and 2119400665 | Sound. Nothing was committed |
| The excuse for a gap before an intact entry also holds for a copy that was put back | Its memo counts that entry as perhaps acknowledged. Harsh seed 2121902255 | Sound. It excuses only a refusal, after which `caulk recover` must keep every commit |
| A node that starts with no metadata is judged by what its disk shows then, and by the memo that it once left on that machine | Harsh seeds 2121501961 and 2114002803 | Sound, for the same reason |

The seeds of the last seven rows are at 52771b4. Those changes have no scripts.

## In chaos, for two voters

| The change | Why | Verdict |
|---|---|---|
| After an excused report of loss, chaos wipes the harmed disks and demands a write within 30 s, as before. If none comes, and it has wiped one of only two voters, the cluster must report an uncertain loss, and `caulk recover` must bring it back with every acknowledged write | Seed 3892224660 at bdfd46f had three members, of which one was being removed and added again. One voter of two is no majority that could admit an empty disk, as the limits say. The seed passes, but does not fix the timing that led there. A run of 1,584 such changes in clusters of three took the new step once, and passed | **Tightened.** The old step was wrong: one voter of two is no majority, so nothing promises service. But the new one also spared a removal that was only announced, where three voters can go on. Now it does not |

To check that, we made chaos wipe a voter at every such outage in clusters of three. Of 77 wipes, 41 ended in a report of loss, and
of 76 after the tightening, 39. `caulk recover` ended each of those, and no check of a record failed. Two clusters of the first run
failed in another way. The wipe came 50 ms before a removal's Switch, and the leader still counted the wiped voter as alive. That
left two voters with one disk, and a report of loss. A wipe just after the Switch does the same, so we only added it to the limits.

## In the test of an unfinished page of changes

`an_unfinished_page_is_left_out_and_the_next_file_may_go_on_from_before_a_damaged_end` staged a crash by finishing a page and then cutting it. Since [W220](../bugs/w220-a-lost-end-of-the-changes.md) that
is a lost end. So the test also puts back the `archive.extent` that such a crash leaves. No assertion changed.

## In the test of users and tokens

| The change | Why | Verdict |
|---|---|---|
| It waits until the restarted leader serves, before it fills the log | It called that node before the new process had opened its port, and once was refused | Sound. No assertion or fault has changed. The filling no longer overlaps the restart, which now has a limit of its own, of 30 s |

## With the fixes since 64323ed

The verdicts are from reading the difference, unless they say what was run.

| The change | Why | Verdict |
|---|---|---|
| Oracle: a serving node may lack an entry that it listed as missing, if its checkpoint stands for the entry, it is still fetching, and no damage took the entry from its disk | That is [H5](../bugs/h05-a-lagging-member.md)'s rule. The final audit still demands every entry | **Tightened.** The last condition was waived once a process had ended during a repair, which hid [W39](../bugs/w39-damage-passed-for-skipped.md), and for good after a remount. Now it is waived only until the node serves, and only if its disk has lied or it is on an earlier directory |
| H4's program of a full member writes larger values, and fails once a healthy disk has stayed nearly full for 10 s | It took 91 of its 180 s on a quiet machine | **Tightened.** It passed with the fix undone, since the pin lapsed by itself just within those 10 s. Its pins now last 20 s, and it fails without the fix |
| The lab has patient clients beside those that give up after 1 s | Those were never answered while commits must age | Stricter, but a patient one's lease can run out in the lock's queue, which the tests that allow no failed call would have counted. Now that counts only if the lease ended early. **Tightened:** the impatient ones were spared too |
| S33's program puts a node back to an image, where the node used to be down for `auth enable` | That is now refused ([S50](../bugs/s50-a-stranger-takes-one-node.md)) | Sound. We undid the fix, and it fails |
| The test of a long absence removes the absent node first. The test of a card that could be forged removes 16 more members | The same, and an honest card now proves itself | Sound. The absent node's disk and memo are as they were, and no assertion has changed |
| The programs of H5, H17, H20, H23 and H25, and the other one of H4, became scripts and unit tests | They took up to minutes | Sound, as scale models. The 30 s are no longer measured on real processes by those programs |
| The scripts of H9, H10, H14, H15, H22, H26, H32 and L31, and the programs of H6, H7, H18, S30 and S35, are no longer expected to fail | Their bugs are fixed. What is left of H32 has a new script | Sound. No command or expected output of a script has changed. H7's and H18's programs are stricter |
| `only_a_learner_has_heard_of_a_trim` makes 13 puts, not 14 | A learner saves less often, which changed the run's dice | Sound. The expected report of loss shows that the case is still reached |
| A revocation counts as in time for an import while the keys are written, and no longer until the file has its name. An export advises a bump of 20, not 14 | The last look at etcd now comes before the file's end (W33), and leases count (W35) | Sound. A new test revokes leases that look as if they had run out |
| The test of flips leaves out `repair-reserve` | It is new, and is never read before it is written | Sound. Every earlier file is still covered |
| Unit tests of watches, of the cost of permissions, and of the pool of streams | They follow new types, and a pool that was halved | Sound. The bounds are the same or lower |
| The audit takes two samples for one spell of damage only if they share a kind, files or disk | A node was repaired, voted, and then its disk failed, which is not counted as a find | Sound. A vote during damage that lasts still fails |
| The audit's storm of outages in CI deals five kinds of round, each at least once | It was not wrong | Sound. One of its two rack outages gave way to aftershocks and rot |
| The simulator's seeds and the model's take a new course, with clean stops, starved fetches and new episodes | New rules | Sound. Every weakened variant of the model still has a counterexample |
| The oracle lost the excuses for a `synced_to` that came back and for a report after a failed read. Slow transfers are demanded with any size of pin, and service of two of three that ran alone. Chaos and the rack drill excuse less | Their bugs are fixed | Stricter |
| `rack-waits-for-learners` became `rack-waits-for-those-it-hears`, and six other planted bugs have new patterns | Their code has changed | Sound. All 171 apply, and compile. We did not hunt them again |
| Oracle: the lease clock gets W beyond its last commit only while its leader hears from a majority | Any leader got it | **Tightened.** It is stricter, except that W came on top of the time for which a leader was busy. Now that time uses it up. While the members change it is as before |
| Oracle: another directory's memo excuses a refusal only for what was proven on that machine since it last lost power, and only while the node is there or still recovers | Either machine's counted, for all that the node had ever been proven to hold | Stricter |
| The programs of H6, H7, H18 and S30 repeat a put of their set-up, or take a change of members as done if the status shows it. H37's writes once, and waits for the line in the log before it asks for the status | On a busy machine an answer was lost, or came early | Sound. What they judge, and the limits for it, are unchanged |
| S39's program is refused a read of the keys, where it was refused a count | A count is now served ([H43](../bugs/h43-a-paged-list-was-refused.md)) | **Tightened.** Nothing measured the memory of that count any more. Now it makes both |
| S48's program is no longer expected to fail. S49's still is, with another attack | The first attack of S49 now fits | Sound. S48's also checks every value. That first attack has only a unit test, so its memory is not measured again |
| The test of shedding fills the pool of requests and that of streams in turn, and not at once | Both together are now over an address's limit | Sound. No assertion has changed |
| The audit notes every 10 s who is not ready | To show what a slow repair lacks | Sound. The limit and the verdict are as before |

## With the fixes since f870d5fd

| The change | Why | Verdict |
|---|---|---|
| The scripts that recover one voter and a blank node, while others go on, leave that node its `old-flags` | `caulk recover` now refuses if the flags name a newcomer ([L41](../bugs/l41-recover-went-on-with-two-of-five.md)) | Sound. The recovery still takes place, no output has changed, and the refusal has its own script |
| `fill` writes values of 284 bytes, not 300. The fixtures of version 1 are written anew, with a trim at offset 240, not 224 | Each entry's header has 8 more bytes ([L40](../bugs/l40-a-power-loss-hid-an-old-era.md)) | Sound. A put's batch is as long as before. We hunted the 59 planted bugs again that the simulator's scripts and tests must catch, and 58 were caught. The next row has the other |
| `an_outage_in_the_middle_of_a_change` looks again after 30 s more | It no longer caught `one-sided-recovery`, already at f870d5fd. A learner is waited for too, for as long as the script looked | **Tightened.** It catches that bug again |
| The two scripts of a slow leader pause for 8 and 9 ms between calls, not 10 | The same. Their output has a delay in milliseconds, and the voters of an election | Sound. With each pause from 6 to 12 ms, only such details differ. They fail if a slow leader stays, if its successor makes way too, or if it tries again at once |
| The planted bug `old-era-without-a-leader-gives-way` ignored an entry's time as well as the saved one | Either can now show that an old era went on | **Undone.** Two scripts catch it with the saved time alone ignored, which is harder to see |
| The scripts of H47, H48 and K7's power loss are no longer expected to fail. H60's is H48's with 400 keys | Their bugs are fixed | Sound. No expected output has changed. H48's also delays every checkpoint |
| After a revocation, the test of the log's permissions skips a tail's empty pages before it demands the denial | A tail now gets those ([W47](../bugs/w47-a-tail-that-missed-nothing-was-trimmed.md)) | **Tightened.** It would have waited for ever while a revoked reader got empty pages. Now none may pass the record that is appended afterwards |
| Oracle: an append may be refused because its receipt may have been given up | That is [W45](../bugs/w45-an-append-followed-a-record-that-was-given-up.md)'s rule | Sound. Only if the receipt is trimmed, and there has been a forced recovery |
| A unit test of `recover`'s count now expects a refusal where a flag lists a learner that was removed | That machine may have been added again ([L50](../bugs/l50-recover-misread-the-flags.md)) | Sound. The old expectation was the bug. Without that flag it must still go on. A second reader agrees: the old input now demands a refusal, and the old result is still demanded of a current flag |
| W41's program waits until its lister has been cut off, and only then probes | The probe's answer could take the place of one of the lister's, so that nothing was staged | Sound. Both conditions of its set-up, and what it judges, are unchanged. A second reader agrees: only their order is new, and each has its own wait |
| L42's program also tries `--without-memory`. Other tests pass a new argument or field | New code | Sound. No assertion is gone |
| The three tests that were tightened or undone above: the outage in a change, the planted bug, and the log's permissions | Whoever checks a change and then changes it needs a checker too | Sound. The script keeps its first look and adds one. The planted bug removes less of the rule. The permissions' loop skips fewer pages, and still demands the denial |
| The four tightenings of d792c645, above | | Sound. Each only takes an excuse away, or adds a check |
| The audit's `forgotten-election` puts the disks back to the last moment before the cut, and not to before the restart | A cut now waits for W ([H22](../bugs/h22-a-cut-outlives-its-metadata.md)), so the old moment was more than W before the power loss, and nothing was staged | Sound. The three still forget the cut and the election, the other two only their metadata, and the power still fails within W. What is judged is the same. In its author's runs it broke P1 and P32 on bbff0a6 in two runs of two, as the old one did ([L7](../bugs/l07-forgotten-terms-are-used-again.md)) |
| The audit demands that `--accept-loss` keeps as much as the dry run, and has a scenario in which `recover` asks for a branch | [L42](../bugs/l42-recover-gave-up-more-than-the-dry-run.md). No scenario made it ask any more | Stricter. Both only add checks, and the pattern matches what the command prints |

The other changes since 0785927 are in [the review](reviewing-the-changed-tests.md).

## With the fixes since 663746cd

**Looser** marks a change that accepted more than its fix needed. All seven have since been narrowed:

| What was looser | Now | Verdict |
|---|---|---|
| A node without a leader may serve without skipped entries | The 4 s begin afresh with each process. They cannot be the rule's 5 s, since a clock may run fast | Sound |
| Scripts without the reserve | All have it, and the setting is gone. The two that failed with it now pass unchanged: the disks of 300 kB would do at 295, and not at 290. Two others expect another detail: a wait of 34 ms for 30, and n2's vote for n3's. `recover_warns_of_what_replaced_directories_held` now says that n1 leads, and expects the same | Sound |
| K12's excuse | A commit in memory or a whole checkpoint rules it out too, and so does a header that names the later leader's parent. Trimmed entries were never owed | Sound |
| No check after `accept-few-copies` | What is given up must end at an entry that is gone | Sound |
| Two leaders that leave each other out | That test is back | Sound |
| No test failed if `recover` stopped asking for room | The three scripts run the real command | Sound |
| No test showed that a node uses H100's arithmetic | Script `loading_makes_up_for_what_the_clients_take`, and planted bug `loading-has-no-head-start` | Sound |

These are the changes as they were first read.

| The change | Why | Verdict |
|---|---|---|
| Oracle: a node that had no leader may serve without skipped entries up to its commit, and not only up to its checkpoint | That is [H60](../bugs/h60-a-vote-waits-for-a-large-checkpoint.md)'s rule | **Looser** than the rule, which asks for 5 s without a leader. The oracle asks for one step, and no node has a leader as it starts. It excuses no lost write: ruined entries still count, and the final audit demands every entry |
| Scripts run without the reserve for a segment, unless they ask for it. Seeds and real nodes always have it | Its calls to the disk change the course of a story ([H54](../bugs/h54-a-full-disk-cannot-replace-a-segment.md)) | **Looser.** The scripts of full disks no longer run what is shipped. We ran all 411 with it. The oracle found nothing, and six differ: three in a detail, one misses its staging, and the next row has two |
| With the reserve, a healthy disk fills in `a_full_member_fills_no_other_disk`, and a write is late in `a_slow_member_holds_back_no_long_queue` | | Both were near their limits before. The first passed with each disk of 289 kB or more that we tried, and with the reserve from 301 kB. The second fails at 3 of 19 other moments without the reserve, and at 2 with it. We did not find out why ([H65](../bugs/h65-the-brake-filled-the-room.md)) |
| The budget's test of a raised job no longer asks for a lower priority too | A job is now raised by a flag ([H83](../bugs/h83-a-leader-waited-for-the-budget.md)) | **Tightened.** Nothing showed any more that a raise never lowers a job. Now `a_raise_never_lowers_a_job` does |
| The test of a node's progress in loading has a slow disk | A leader no longer waits for the budget | Sound. No assertion has changed. It asked for the scrubbed bytes in a later status than the one that showed the loading, which could be too late on a busy machine. Now it takes both from one |
| Oracle: a page may leave out the records that it names as lost, and their receipts are contradicted | Those are [L44](../bugs/l44-recover-drops-earlier-records.md)'s gaps | Stricter. The trim used to excuse them and all before them. Only a gap that the plan printed counts, and a first plan that keeps the history may make no intact entry unreadable |
| Oracle: a change to users or tokens may be refused for its authentication | Scripts now have tokens | Sound. Only scripts send those, they print the answer, and a refused one must still have had no effect |
| The simulator's operator waits before it plans a forced recovery | So does the command ([H78](../bugs/h78-a-short-freeze-through-a-recovery.md)) | Sound. Both get the time from the same code. The wait itself is written twice, and the command's had no test. Now it has `recover_waits_for_ten_election_timeouts_if_a_member_may_be_frozen` |
| The scripts of H32, H54, H60, H77, H78, H79, H80 and W59 are no longer expected to fail. K11's is H54's with several segments | Their bugs are fixed | Sound. No limit or expected output has changed. H54's asks for the reserve, and H60's and W59's go on further |
| The programs of H70, L44 and W60 became scripts and unit tests | Their bugs are fixed | Sound. H70's and L44's demand more. W60's stand in for the read on a member by its absence, so that case no longer runs on real processes |
| S49's program reads in transactions that write, and H55's stages a missed secret. Both are still expected to fail | Their first cases are fixed | Sound. The limits are the same. But the 398 MB of S49's plain reads are not measured again: that fix has only unit tests |
| The test of a card that could be forged uses a copy of the disk from 27 removals before | A member that is away now believes the card, which is asserted first | Sound. The refusal is demanded as before. Only a read showed that n3 had its last secret when it was killed, and that could come before the secret's entry. Now a key is put, and then read on n3 |
| The test of a lease that etcd loses during an import demands the error that names its key | It passed on any failure of the import ([W68](../bugs/w68-import-believed-a-list-of-leases.md)) | **Tightened** |
| `a_removal_holds_until_the_peer_welcomes_this_node` is gone | Its last step was the bug ([S46](../bugs/s46-a-removed-member-serves-a-deleted-user.md)) | Sound. Its successor keeps the step of a peer that forgets, on real links |
| A pass of the scrubber must take under half the interval, and with the usual log over 2/5 of it, not 2/3 | Two passes must fit ([H86](../bugs/h86-the-scrubber-missed-its-interval.md)) | Stricter. The lower bound is the same part of the planned time |
| Two tests of a lone restored member give it a list of itself | A start with no list is refused ([W70](../bugs/w70-a-restore-made-a-cluster-of-each-member.md)) | Sound. The members and the assertions are the same, and the refusal has its own test |
| The test of flips leaves out `segment-reserve` | It holds no data | Sound. Another test shows that its bytes never appear in a segment |
| The fixtures of version 1 are written anew, and the store's sample has two more entries. The unit test of a node that an election waits for learns the commit first. Other tests pass a new argument or field | New formats and code | Sound. No assertion is gone. The case of a tail that is not committed has a new test |
| The script of W42's guard was staged again | It passed without the guard | Sound. It is new since 663746cd, so nothing older was given up. We did not take the guard out again |
| Five planted bugs have new patterns, and six are new | Their code has changed | Sound. All 180 apply. We hunted `lease-counts-from-its-entry` and `outdated-metadata-is-taken-back` again, and both are caught |
| Oracle: `recover` may make an intact entry unreadable if nothing shows where a later leader began, and no metadata has the entry as committed | The disks would be the same if that leader had replaced it ([K12](../bugs/k12-a-record-that-nobody-knows-to-be-committed.md)) | The old check did demand the impossible there, and L54's case is still demanded. **Looser** in two ways. It takes commits only from the metadata, where the plan also has those in memory, checkpoints and trims. And it takes a leader for unnamed if its first entry is damaged, although that entry's header may name its parent |
| Oracle: that check is skipped after `accept-few-copies` | That flag asks for the log before a gap to be trimmed | **Looser** than the flag, which gives up nothing after the last gap. Only one script says it, and that one reads the record after the gap. No seed does |
| Oracle: a node may serve without skipped entries up to its commit only if it was last seen with a leader 4 s ago or more | The rule asks for 5 s, and a clock may run fast ([H60](../bugs/h60-a-vote-waits-for-a-large-checkpoint.md)) | **Tightened** for a node that keeps running. Still **looser** for one that restarts: the time that it was down counts, so after 4 s down it is excused from its first step |
| Scripts run with the reserve, apart from six that say `no-reserve` | It is what is shipped | **Tightened.** No expected output or limit has changed, and the six run as they did before there was a reserve. Two of them are those that fail with it, above, so those two limits are not shown for what is shipped |
| S49's program, still expected to fail, overwrites 300 MB under watches that nobody reads | Its reads in transactions that write are fixed | Sound. The limit is the same 512 MB. The old load is no longer measured on a real process. The script `a_forwarded_write_is_charged_for_its_view` shows only that such a read is charged |
| The test of two leaders that leave each other out is gone. In its successor the four still list the fifth | That is what a real split leaves ([W71](../bugs/w71-one-replaced-disk-reported-a-loss.md)) | The assertions are the same, and the new case is the harder one. **Looser** in that the mutual case has no test now. It went for the length of the file, and was not wrong |
| The test of a peer's word of a removal gives terms as well as indexes | They are now compared by both ([S46](../bugs/s46-a-removed-member-serves-a-deleted-user.md)) | Sound. The four steps and their results are the same, in one term. A new test has a shorter log of a later term |
| `row2a_what_is_acknowledged_is_named_for_good` waits 310 ms, not 330 | With the reserve it passed without its rule | Sound. No expected output has changed, and it passes at every 10 ms from 290 to 360, so the change hid no failure. Its author saw it fail without the rule at six of seven other timings. We did not take the rule out again. It still counts milliseconds, so only the planted bug `unnamed-entries-age` shows whether it guards anything |

## With the fixes since ffe4582b

| The change | Why | Verdict |
|---|---|---|
| The load's watchers have not stopped while a lone endpoint is applying entries, for up to 120 s | `far_past_saturation_load_is_shed_in_bounded_memory` failed twice with ten watchers behind. A node begins a watch only once its state has reached the highest revision that it has shown, and serves none while it is loading. The test gives the watchers no other node | The old check was wrong: it failed a follower that applied entries steadily, behind a slow link. The logs of the two failures were not kept, so that this was their cause is an inference. The new check still fails a node whose replication stops, and silenced watches on one that is current. At first it went by the revision in the status, and failed that steady follower too: that is the highest revision that the node has shown, which stands still meanwhile. The applied index was tried through a proxy that put it in that place. **Looser** only in that a lone endpoint's watchers may be silent while it applies entries. They must still get every event |
| The audit: a write is not given up if `recover` kept a later version of each of its keys, from a write in doubt that nobody had seen | It took the last acknowledged write for lost, because an unanswered one had overwritten it. That had version 3, and version 4 of the same creation was kept | Narrower than to raise the revision that counts as kept, which would let one key vouch for another. The record that showed it now holds, and fails again if that value is missing, or has the older version, another creation or another writer. The self-test has a 29th error for it. An unseen deletion of the last key would still raise a false alarm |
| The audit's orders to a faulty disk have two more fields, and a node that cannot decode its orders ends | From c0c41b2f on it could not, and took them for none | Stricter. The fields agree with `Faults`. Runs of the audit in between show nothing about faults that are ordered in this way |
| The simulated full disk, and that of storage's tests, allow a write that only completes a file's last block | A real file system has that block already ([H99](../bugs/h99-a-full-disk-cannot-mend-a-short-segment.md)) | Sound. Writes are of whole blocks, so only a file that ends within one is affected. A resize is refused as before |
| Six scripts of a wrong recovery cut n1's power before its disk is replaced, where they crashed it | Its memo named n4, and `recover` now refuses ([W73](../bugs/w73-recover-went-by-flags-that-showed-nothing.md)) | Sound. Only the memo differs, and no expected output has changed. The refusal has its own script |
| L41's program also deletes n2's memo | The same. Its control, that a plan is made with three endpoints, failed | Sound. With the memo, it would be refused without L41's fix. The control and the verdict are the same |
| H95's program became three scripts | It depended on timing ([H95](../bugs/h95-recover-keeps-more-log-than-fits.md)) | We ran it again: it shows the bug at ffe4582b, and not with the fix. **Looser** in that the scripts use the simulator's operator, so no test fails if the command stops asking for room |
| H100's program became two unit tests | It passes in 10 to 13 s of its 15 ([H100](../bugs/h100-a-follower-loads-slowly.md)) | We ran it again, with the same outcome as H95's. **Looser** in that the unit tests have only the arithmetic. H71's program passes without this fix, so no test shows that a node uses it |
| S49's program awaits ten large puts before it overwrites them, and is no longer expected to fail. A new one is | The small put overtook the large, whose value stayed as data within the quota ([S49](../bugs/s49-one-address-fills-several-pools.md)) | Sound. The counts, the sizes and the 512 MB are the same, and it now asserts that the state is small. We measured 557 MB before the fix, and 412 after |
| H99's script and S77's program are no longer expected to fail | H99 is fixed, and so is that case of S77 | Sound. Only their comments have changed |
| A script fails if an answer takes ten simulated minutes | It could wait for ever | Stricter |
| A test of checkpoints expects an error where it expected `None`. The authorities of the tests of TLS end in 4000, not 4096. The fixtures of version 1 are written anew | New code and formats | Sound. No assertion is gone |
| An attacker tries its first connection again after 500 ms | `idle_on_metrics_port` failed once, because 55 of 10,000 connections were never made. Those that the node has closed come back and keep its queue full, and the kernel sends only nine SYNs in 30 s | Sound. All must still connect within 30 s, and no limit has changed. The cause is inferred: with 60% of SYNs dropped the old attacker fails in that way, and the new one does not. With all dropped, it fails |
| `a_directory_that_another_has_stood_in_for_gets_that_ones_memo` expects the last memo at a new path, where it expected none | That was the bug ([W90](../bugs/w90-the-memo-of-another-path-was-not-read.md)) | Sound. What the old line guarded is now a test of real processes, in `other_paths.rs` |
| The oracle takes the end of a lone voter's log for hidden if it has no metadata. Two scripts get another excuse for the same refusal. `a_lone_voter_asks_nobody_whom_its_log_has_removed` crashes n1, where it cut its power | Without its memo, such a voter must now refuse ([L70](../bugs/l70-a-lone-voter-served-an-old-segment.md)) | Sound. The third script's output is the same, and its node still has only the log to show the removal |
| Four scripts of a lone voter in `tail/` wait 4 s after its start, not 2 | It now waits for W after a power loss, as larger clusters do ([why](../after-a-blackout.md)) | **Tightened** to 2.5 s. No expected output has changed |
| W77's program became a script | It is fixed, and the program depended on timing | The script also demands that a revocation that stands ends the watch |
| Two tests of a large revision in pieces speak HTTP/2 | Over HTTP/1.1, JSON's pieces must now be joined ([W102](../bugs/w102-a-json-response-spanned-chunks.md)) | Their assertions are the same. A new test bounds what is joined |
| The tests of the gateway's statuses and of alarms give their node a cluster | A blank node now refuses MemberList and Alarm ([W101](../bugs/w101-a-header-was-made-up.md)) | The same requests and statuses |
| The simulator's clients take a record for lost also if its gap was trimmed past | They accepted "in history" for it ([W100](../bugs/w100-a-lost-record-was-in-history.md)) | That verdict is now wrong, and "contradicted" right |
| The tests of old certificates expect a blank node's refusal of Status, where they expected its answer | The same | Those words too come only to a client whose certificate was taken |
| The simulator's operator runs the real `recover`, and its copy is gone. A run is killed after so many requests that change something, as before | [Commands without I/O](../commands-without-io.md) | Sound. No script's output and no deadline has changed. The real command's waits now count against the same 60 s |
| The simulator's operator reboots the members that kept their addresses, if most have moved, no disk names the members, and `recover` finds too few | That refusal is right, and names this way out ([W91](../bugs/w91-the-order-of-endpoints-chose-the-voters.md)) | Sound. Service must still return within the same 60 s |
| `records_before_a_lost_entry_are_kept` reads the flipped record on n2 too | It counted on n2's scrubber to pass there within 10 s. That was luck, which [L71](../bugs/l71-a-restart-discarded-the-last-copy.md)'s earlier checkpoint ended | Both must still repair it in that time, and n2 must now answer rightly too |
| The simulator's clients accept [a gap in the revisions](../revision-gaps.md), and "compacted" inside one. They draw old revisions on both sides of it, with the same dice as before. The wall clock starts in 2027 | Revisions were consecutive | Sound. A gap is a violation in the climate `unruly`, and in `rack` unless the members change |
| The audit keeps the revisions that a watch accounts for as spans | It kept only the last million of each, so across a gap it would have excused a key that had vanished | Sound. It is stricter |
| `a_bump_beyond_the_clock_is_obeyed` expects its revision at the start of a gap | A restored cluster's first start leaves one | Sound. The number is the same, and still exact |
| The oracle knows that a running node may open its disk on one copy of the metadata | Harsh seed 71004140 at ffe4582b. The node lost three copies, and then took a second look. With two others that had lost their terms, the refusal was K3's | The node must also have saved that its term may be old. Script `a_second_look_finds_one_copy_of_the_metadata` |
| The oracle does not count a flip in an entry that a node has skipped as damage that it must repair before it serves | Seed 26640749280145 at e3295650. The entry's bytes lay beyond a dropped write, so the node had never counted it as held since, and its checkpoint stood for it (R9) | Only for entries that the node said it lacked, after a dropped sync, and only until it lacks nothing. That seed passes with this change. It has no script |
| The simulator founds with the real `init`. One draw in ten of a change of members is a run of the real `replace`, where it was a removal | [Commands without I/O](../commands-without-io.md) | Sound. No script's output has changed |
| `a_member_that_is_not_found_counts_as_removed` is two tests, one in `admin` and one in `cli` | The meaning of a gRPC error and what follows from it are now in different crates | Sound. The same two errors, and the same outcomes |
| `keys_on_p_521` and `a_self_signed_client` expect those certificates to be accepted, where they expected advice | etcd accepts them ([H130](../bugs/h130-certificates-that-etcd-accepts.md)) | Sound. They now also expect refusals: of another key's signature, of a self-signed certificate that is not listed, and of one for another use. `a_weak_key` has the advice at a start |
| `no_log_is_given_up_unasked_for_a_checkpoint_that_the_others_cannot_store` keeps the disk of the node that remembers full, until the others' are | It first shows that the disks alone lack writes, and that node now saves its state at once ([L71](../bugs/l71-a-restart-discarded-the-last-copy.md)) | Every assertion and limit is the same |
| The simulator's operator restarts a member at its address on record, if it had moved and the cluster went on without it (rack seed 2289) | Only `recover` or `replace` admits a new address, and the member's status says so | Sound. Every member must still serve within the same 60 s |
| `a_refill_leaves_fill_in_its_gaps`, `an_ack_bound_falls_to_the_target`, `power_loss_during_a_refill` and one line of `row_4_beside_another_directory…` end in a wait for the wiped disk, not in service | [L61](../bugs/l61-a-late-mount-gave-up-the-only-copy.md) | **Tightened.** The three scripts also run with `survives=all`, and expect what they did. Their bugs would give `lost`, which goes before that wait. Each script runs again with `survives=all`, and then has its old output |
| `loss_that_is_ruled_out` ruins n1's metadata, where it wiped it. In `records_before_a_lost_entry_are_kept` and `forgotten_terms_outrank_no_commit` one node keeps its power, and the latter has the default setting. `an_old_directory_undoes_no_commit` runs with `survives=all` | The same: they would wait before they reached their subjects | **Looser:** [see below](#the-second-reading-since-778d5a8a) |
| The oracle excuses a wait for a directory after a blackout, and a refusal for an intact entry past a finished one that is gone. It no longer excuses a lost write if two voters hold a later one, or a directory that had it is not mounted | L60 and L61 | Sound. Stricter about lost writes, and looser about refusals |
| `a_loss_that_has_been_ruled_out_is_not_reported_again` ruins the leader's metadata, where it wiped its disk | L61, as for its script | Sound. Its assertions are the same |
| `caulk-lab chaos`, and the audit's `catastrophe` and `outage_while_admitting`, run `recover` if four unproven members (or all of fewer) wait for just those whose directories the round replaced | L61 | **Tightened.** `catastrophe` excuses a lost write only if the plan says that it gives some up. Chaos and `outage_while_admitting` then demand every acknowledged write, as before |
| The oracle takes the end of a log for unknown if its disk went back by more than W | [L62](../bugs/l62-an-image-that-peers-could-recognise.md) | Sound. It excuses a refusal only with a majority of such ends, and no lost write |
| `older_images_of_three_disks` lets its writes age, and expects a report of loss and then a `recover` that keeps every write. It expected service | L62: the disks are those of three that ran alone, and lost a write | **Looser** about service, as L62 chose. This is a new refusal, for disks that break the assumption about W |
| `an_old_copy_of_one_disk_ends_a_loss_with_no_recovery` crashes the five, where it cut their power. A second test cuts it, and needs `recover` | L61 | **Looser** about service, as L61 chose. Both demand every write |
| Four scripts in `forced_recovery/` name another voter of an early election. `a_gap_is_dropped_in_turn` makes its disks drop every sync | The leader's new note uses up dice. By chance, one disk kept the gap | Sound. Nothing else in their output has changed |
| `a_slow_member_holds_back_no_long_queue` stops delaying jobs once writes are slowed | With the new dice the leader stalled, and the write was never taken. That went with the late jobs, and with each of seven other starting times | **Looser:** [see below](#the-second-reading-since-778d5a8a). The brake, the writes and the time that they get are the same |
| The oracle excuses a refusal for an uncommitted entry past a gap, after a blackout, on a disk that drops syncs | Seed 1220 failed: the disk had dropped half of a cut, which leaves the same bytes as L60 | Sound. It came after that failure, and excuses no lost write |
| `row_4a_a_vacant_voter_is_awaited_only_while_it_holds_nothing` is now `..._whatever_it_holds`, and expects a wait in both cases | L63 | Sound. It is stricter about safety |
| `ceilings/usual` has lines for the two new excuses | L61 and L62 | Sound. No other ceiling has changed |

## The second reading since 778d5a8a

It went by the differences up to a86c9a29, and gave the verdicts above. No test's name is gone, and the fixtures of version 1 are the same bytes.
The simulator and the model have no new excuse for a lost write. They have more for refusals: on the 1,500 fixed seeds, the two new ones may cover 169.

- **`a_slow_member_holds_back_no_long_queue` got an easier workload after it failed.** The old script was run at ten starting times. It fails at one before L60 to L62, and at two after.
  The old script was wrong. Once 128 writes are queued, a job makes each batch, and here a batch holds two writes. The script made every job late by 250 ms on average,
  so the write took 4.4 s, whatever the brake did. With 20 seeds of the dice, the old script fails once and the new one never. Without the fix of H65 both fail every time.
- **Two scripts in `directories/` stage less.** In `an_old_directory_undoes_no_commit` the write is no longer left on one disk, and in `forgotten_terms_outrank_no_commit` it is no longer seen to be acknowledged.
  With the planted bug `no-epochs` the second still fails. The first passed, because only one of its two terms was forgotten.
  It now has a window of 4 s that holds both, and fails with that bug. The second now reads the write before the power loss, which shows that it was committed.

These changes had not been listed.

| The change | Why | Verdict |
|---|---|---|
| Three scripts and H26's found their clusters at version 1 | Version 2 draws other dice | Sound. It keeps their course. The three pass at version 2 too, but for a wait of 28 ms in place of 34 |
| Two thirds of the seeds found at version 2. Three in 32 begin with a new kind of blackout | New rules | Sound. Each fixed seed takes another course, and every kind of fault must still be met |
| The fresh seeds come from a hash of the sources | To repeat a failure | Sound. A rerun cannot pass by luck, and finds nothing new |
| The simulator's check that "a search never ends" went with its copy of `recover` | The real command has its own timeout | Sound, but a command that ignored its timeout would hang the seed, and not fail it |
| Four tests of the revision after a recovery or a restore count ten microseconds as one, and pace their writes | Revisions have 14 digits | Sound. Each must still be above all that was used |
| The audit gives `replace` the flag `--adopt` at an address that was used before | The runbook asks for it there | Sound. At a fresh address it has no flag |
| Hostile trials run side by side, on eight cores each | CI's time | Sound. Their limits are the same, and the attacker has as many threads, though fewer cores |
| The tests of upgrades run twice, once from the real 0.1 | Version 2 | Stricter. Every assertion is still there |
| Tests that need root say so, and CI runs from a schedule | | Stricter. Its three filters cover every test, and doctests, lints, alerts, the audit and `bug-tests` are stages. A test that cannot be staged fails there. Only the new tests from 0.1 are left out, in a clone without history |
| H88's test expects all three to wait for the lost disk, and then runs `recover` | L61: two lose power, and the third its disk | **Looser** about service, as L61 chose. The wiped member must still join the new cluster, and now also serve the backup's key |
| From a little before the simulator stages an image that peers could recognise, its disks drop every sync | Harsh seed 910802953, and usual seeds 69551050944648 and 910900249, rewrote history at 299f0fdb. Each disk had honoured three syncs in ten, so it returned with old metadata and pieces of a newer log. That is no image, and they cannot recognise it | **Looser:** the workload was narrowed after those failures, though such disks break the assumption about W. The oracle is the same, and two cases that come close are fixed (L80, L81). The wider workload still loses a write, as K5 says |

## With the rack outage, rosters and large states

A second reader went by the differences from c49639e3 to e82c00a0, and ran nothing. No change excuses a lost write that was not excused before. Two excuse a revision that is used twice.
The ceilings, the audit and the older programs in `bug-tests` are the same. A † marks a change that had not been listed. Changes that were later taken back are left out.

| The change | Why | Verdict |
|---|---|---|
| The model forgives a second leap to the same term, if most voters have lost their terms and none has the first | `Roster` seed 5,113,145 and `SkipsHistory` seed 69,756. Nothing is left that could show the first leap | **Looser,** after those failures, and for every variant. The condition is narrow, and it forgives no lost write. But the revisions may then be used twice. That needs a bug's page, a place among the limits, and a test that is expected to fail. Nothing counts how often it forgives |
| After an excused lost write, seeds no longer judge the revisions in a deposed leader's entries | Usual seed 1370 met [K13](../bugs/k13-a-deposed-leader-has-the-same-revisions.md), which no recovery can prevent. Its own script still fails | **Looser,** by K13. At first it passed every entry of an earlier leadership. It now passes only those that were written when the loss showed. It has no ceiling of its own |
| The oracle lets a wiped member serve without entries that its earlier directory had, if its checkpoint stands for them | That is the new rule of R9 | Sound. What is ruined on the new directory counts as before. With no leader it is allowed less than other members. The checks for lost writes are the same |
| The oracle lets a node strike out a trio that alone holds a commit, if its floor reaches that commit. It also demands that three elect no sooner than W after their term began | Rosters. At version 1 the first is as it was | Sound, and the second is stricter. A node denies only targets from its floor on, and those reach the commit. The planted bug `no-trio-floor` guards that |
| The oracle judges a leader that goes on in its term by its log before that step | It may propose in the same step, before anything is written | Sound. The earlier end is no later, so it can only find more that is lacking |
| The seeds' check that a follower's recovery forces no election allows one transfer out of a rack that holds a majority. If it finds no leader, it waits one timeout | Harsh seeds 9200042 and 10151 met such a transfer, which the recovery had not caused | **Looser** for leaders in such a rack. A forced election that a node outside wins passes too. It would be as strict if it let the leader move before the power loss |
| Seeds that upgrade at times first leave three or four alone, and cut power during the conversion | To convert permits and away records. Those seeds take another course | Stricter |
| † Seeds draw indexes, cold leaders, a stock of segments and scaled units. They damage indexes, and compare the states that come of them. A notice that asks for a bug report fails a seed | New parts | Stricter. The fixed seeds must meet six more kinds of event. Scripts keep no stock unless they ask, so that they stage what they did |
| The model's variants with rosters have seeds of their own | New rules | Sound. No seed of an older variant has changed |
| † With rosters, the model tears no roster from its term. It skips one check of an outage if the three are the leader's trio. Two new variants may refuse with a trio on record | A roster is saved with its term. The variants are designs that were only tried | Sound. Older variants are judged as before. The new S7 is stricter |
| `failover`'s `one-returns-damaged` no longer moves the leadership into the rack. `leader-returns-damaged` is the old scenario | The cluster now places its leader, and `move-leader` overrides that | **Looser** under the old name, so its figures do not compare with earlier ones. The test in `drills.rs` runs both |
| Its limit is 2,700 ms for 1,000, and that of `leaders-rack-silent` 4,700 for 400. † The old scenario's is 4,700 for 1,000 | The old limits date from before commits had to age, and no build has met them since | **Looser,** as [L1's fix](results-of-0-1-promises.md#what-a-fix-cost) chose. They are new limits, and not the old ones met. No test judges them. `rack-silent` keeps its 400, and [the results](results-of-0-1-failover.md) show the old limits |
| † `failover` demands that the leader before the failure is the one that it saw after founding | It no longer always names the leader | Sound, but it also passes if it sees none both times |
| † The rack drill asks at most 500 returning nodes a second for their status | Thousands of questions a second slowed the recovery | Sound. The clients time the first write and the full rate. The time to be whole can only come out later. But the machine has less to do, so compare two builds only with the same lab |
| † The rack drill watches whether the full rate lasts, and when returning nodes serve watches | New figures | Stricter. Its outcomes, its damage and its test of the full rate are the same. A fall, or a full rate that never returns, fails it only with `--must-last`. A node that serves no watch does not |
| The rack drills of `drills.rs` pass `--lasting 3s` | The default is 30 s, and they never watched that | Sound. No assertion was removed, and one drill has more |
| The script `loading_makes_up_for_what_the_clients_take`, the two unit tests of `head_start.rs` and the planted bug `loading-has-no-head-start` are gone. The two scripts `catching_up/a_loading_follower_*`, three planted bugs and three tests of the schedule replace them | They demanded that a loading read ahead of the budget, which [starved the log](../a-follower-returns.md) | Stricter about bytes, and **looser** about time. The old unit test demanded that clients do not slow a loading. On a full disk they now do: beside clients who take 90%, it gets 10%. That part of [H100](../bugs/h100-a-follower-loads-slowly.md) is back, by choice. The test of the refund takes for granted that the disk has room |
| Two tests of the schedule expect the scrubber to get two thirds of what is left, where they expected half | That is the new rule | Sound. The other shares are the same |
| H26's link is slower, 1,500 ms for 1,100 | With other dice its script had begun to pass | **Not as strict.** It now fails because a survey never ends over such a link, and not because of trimming. That fault is unexplained, and needs a page of its own. [H26](../bugs/h26-trimmed-faster-than-fetched.md) needs a script that fails for its own reason |
| H101's script moved from the open bugs to `regressions/scattered_flips_on_a_slow_disk`. `holes_that_are_filled_out_of_order_cost_no_neighbour` demands a single use of the journal | H101 is fixed | Stricter. The commands are the same |
| † Two scripts of K5 moved from the open bugs to `recovery/` | L80 and L81 are fixed | Stricter. They stage the same, and then also read the write |
| `one_long_outage_does_not_hurry_a_rack` looks a second time, 1.5 s later, for writes to be taken | Three that have lost their leader now elect by votes that age after the repair, where permits aged during it ([why](../rosters.md#what-it-costs)) | **Looser** in time. It records a real cost of rosters. The returning node must serve as early as before |
| That script and `a_lease_counts_from_its_reply` tell n1 to go on leading | It would leave its rack, and they would no longer stage their cases | Sound. The lease's bounds are the same, but hold only if the leader stays |
| `permits_age_while_two_nodes_are_repaired` runs at version 1, and seven more scripts have a copy that does | Only version 1 has that rule. The copies keep its other rules tested | Sound for version 1. Version 2 has the cost above |
| The planted bug `any-log-denies` is left to the survey's unit tests, and `unaged-return` to the scripts of version 1 | With rosters no script catches the first. The second is in version 1's code | The second is sound. The first is **looser:** the scripts of row 2a no longer show that rule. Copies of all seven at version 1 do not catch it either |
| † Other planted bugs follow lines that have moved | | Sound. Only H100's is gone |
| `a_former_voter_is_waited_for` and `a_second_look_finds_one_copy_of_the_metadata` found their clusters with `verify-full` | Each needs its damage to be found by the start itself, which now leaves commits for later | Sound. Their expected output is the same. Neither shows what the default start does with that damage |
| `damage_before_a_checkpoint_is_not_skipped` waits until n5 holds the entry, and not for 5 s after it is proven | It is now proven sooner, and had not fetched the entry that the script goes on to ruin | Sound. That wait only stages the case, and the expected output is the same |
| `row2_three_serving_nodes` looks after 500 ms, not 1 s | At 1 s the leader is just noticing that two are gone, so the line changed with every draw of the dice | Sound. The node must recover sooner, and the last look is at 3 s as before |
| In `a_huge_batch_puts_a_failover_off_by_12_s_at_most`, two followers suspect the leader, and not three | The third has voted by then | Sound. The times are the same, and the write must still be acknowledged |
| `a_slow_leader_makes_way_once` prints 25 ms for 34 | Other dice | Sound |
| † `a_slow_clock_is_not_blamed_for_a_late_commit` and `many_finds_of_old_damage_hold_up_no_write` look for "alone", and not for "permits" | The leader's words have changed | Sound. With the old words they could not fail |
| † The unit tests of records and quorums follow the new types | Rosters | Sound. Every assertion is still there |
| In the store's test of watches, the stand-in for the log serves a catch-up that begins at the very revision of a compaction | It took that for trimmed, which the real log does not. Only a cold store sent a watcher there | Sound. No assertion changed |
| The healthy nodes in the tests of `caulk status` say that they are loaded | A leader that takes writes and is not loaded is now reading its values, which is trouble | Sound. No assertion changed |
| Version 1's shape of `Skipped` names `Spans`, a transparent wrapper of the same list. † Version 2's shapes have changed | The set is now used elsewhere too. Version 2 has rosters and indexes | Sound for version 1, whose pinned bytes are the same. Sound for version 2 only because no release has it |
| † The tests of a fleet, and of a response too large to forward, each have one more assertion | | Stricter |
| A node may skip a ruined entry that it was writing as it crashed, and that its memo does not have | Usual seed 5: the node crashed between the write and its memo, the block went bad, and the next start cleared it as lying past its log. It later served from a checkpoint that stands for the entry | **Looser,** narrowly. It infers the memo and does not read it. Lost copies are recorded as before, so it hides no lost write |
| H101's script is an expected failure again, and its ordinary form runs at version 1 | With rosters the first write comes after 31 s, and the limit is 30. H101 is open again | **Looser:** a real regression at version 2 is now an expected failure. The limit and the load are the same |
| The rack climate has a ceiling of 10 for voters on directories that were not admitted, where an unlisted excuse has 3 | The 200 fixed seeds met it 5 times, and had met it never. Of 1,500 fresh seeds, 12 met it at c49639e3 and 18 at c51da35d, and 137 and 138 met any excuse. So about 2 are to be expected | **Looser,** and raised after a failure. It counts refusals, not lost writes |
| The usual climate has a ceiling of 8 for a refusal over a write that was torn before its end, where an unlisted excuse has 3. Four other ceilings are lower | The fixed seeds met it 3 times at c49639e3, and then once and 4 times on two commits a few changes apart. Those four seeds were not traced | **Looser** for that refusal. Stricter for the others, among them a lost write |
| In `from_the_last_release::a_cluster_that_is_half_upgraded_returns_from_outages`, no new watch goes to the wiped member that runs 0.1 until it is ready. Other calls do, and so do watches to the wiped member that runs this tree | 0.1 keeps them waiting for 2 s, and the test's log has about 2 s of history, so they were rightly told that it was gone ([H195](../bugs/h195-a-wiped-member-keeps-watchers-waiting.md)). The load, the retention and the checks are the same: no watcher may be cancelled or behind. **Narrower** by that one case, which no change of ours can mend. Not checked yet | **Looser** by one case: users can still meet that cancellation on a wiped member of 0.1. The checks are the same |

## With keepers

A second reader went by the differences from ab440465 to 939015e1. The older ceilings, and what version 1 pins, are the same. Without keepers, no change excuses a lost write that was not excused before.
With keepers one does, which is the first row. A † marks a change that had not been listed.

| The change | Why | Verdict |
|---|---|---|
| † The oracle lets a bare majority commit and elect at once with keepers. It excuses the loss of such a commit if they had only just begun to, and enough voters for a blackout have lost power since. The model's S8 forgives the same | R16, and [K1](../bugs/k01-every-disk-drops-a-write.md) | **Looser** with keepers: that write could not have been acknowledged before. "Since" has no end, which hid [L151](../bugs/l151-a-reboot-ended-a-report.md). An election is not timed once any keeper has heard of its term, whether or not it counted |
| † The oracle excuses two more refusals: no keeper vouches for a majority, or a keeper knows of a finished entry that is gone. With the first it also allows a wait for a disk | The price of keepers | **Looser** with keepers. The first excuses only a report with that cause. Its ceiling is 39 of 100 seeds, so those test little after it |
| † With keepers, the blackout climate allows that report if the last voters ran on keepers, and among three voters one for two tears. A rack outage need not end with one node back if its three ran on keepers | The same. That climate had only five voters | **Looser** with keepers. `recover` must then keep every commit. Neither count has a ceiling |
| † The model's `ReportingKeepers` may refuse if any unproven node has a roster with no run left, where it took two voters away | The variant now has the rule that was built | **Looser:** one such node is enough, where the rule takes a majority. The new L20 and S8 are stricter. No older counterexample has changed |
| † The tests of the proposer's timer, gap and distance are now the pacer's. The test of when to nap is gone | [The beat](../the-beat.md) replaced the gap | The figures are the same. **Looser** in two places: naps have no test of their own, and waiting clients are judged by their share of time on the beat, and not by when it is tried again |
| † Tidy's check of the metrics in alerts also looks in the fleet's backups | They write two metrics of their own | Sound. The name must still be there in quotes |
| † `a_job_that_is_raised_leaves_its_queue` adds a second raise that is never due | A job may now have several | Stricter. The assertion is the same |
| † In scripts with a budget, checks and reads for peers are charged to it too | So they are on a real machine | Stricter. No expected output changed |
| † Seven planted bugs follow their lines | The code moved | Sound. Some now also break the keepers' share of their rule, and their suites are the same |
| † `failover` takes its watch in two windows, `old-pages` reads at least one page of each list, and the rack drill allows nothing for ageing if there are keepers | New figures | Sound, and the last is stricter. The older limits are the same |
| † S85's program moved from the open bugs to the fixed ones | S85 is fixed | Stricter. It is the same program |
| † Unit tests follow new fields and signatures, and version 2's pinned rosters have keepers | | Sound. Every assertion is still there, and no release has version 2 |
| `away/a_slow_leader_that_nobody_can_replace_stays` names other voters for the same leader and term | The beat changed when messages are sent, and so which votes come first | Sound. It still shows one leader and one term throughout |
| H101's script is an ordinary one again, `regressions/scattered_flips_and_a_lost_leader` | H101 is fixed | Stricter. Its commands and limits are the same |
| In `chaos --keepers`, after the forced recovery that follows the outage of a majority and both keepers, an append may be refused because its receipt is trimmed and may have been given up | Seed 114. That refusal is documented, and the simulator allows it, but the lab took it for a contradiction | **Looser** by that one answer. That holds for the rest of that cluster's life, and not only for the round. |
| The audit's P4 lets a node with damage have the role `keeper`, beside `follower` | A keeper on a full disk reports damage, and never votes or leads | Sound. As strict for voters, and a keeper's votes are still counted |
| The fleet's tests load only the voters among the scrape targets. Retiring a machine may change a cluster that has only a keeper there. A fleet file's `backups` is no unknown field. The first cure for slow writes is keepers | Fleets have keepers and backups | Sound, with more assertions on keepers |
| The simulator's operator gives an empty directory to a member that reports two histories, if it missed a `recover` that kept nothing and counted other voters | Harsh seed 911003709 at c49639e3. Two of three were wiped, all had new addresses, and the third was down. It rightly halted and kept its data, and the run called that a needless refusal. `the_only_whole_member_misses_a_recovery_at_new_addresses` tells it | **Looser,** narrowly, after a failure, and also without keepers. It then destroys the only whole copy, whose loss the operator had accepted. Any other report of two histories still fails the seed |
| The test of replays and the fuzz targets have keepers in a third of their seeds | Keepers | Sound. No assertion changed. `caulk-sim` does the same by default, so to replay an older seed takes `--keepers never`. The older fixed seeds and the fresh ones have no keepers |
| After a catastrophe in `chaos`, a `caulk recover` that stops because it has found more damage counts as a report of a loss | `--keepers`, seed 305: of three copies of the checkpoint, one was removed, one wiped and one flipped. The nodes waited for the wiped disk before any had read the flip, and the test took that for a repair | **Looser** by that one outcome. A report was always allowed there, and no write may follow it. Nothing checks that the damage was real, and the new branch has never run |
| `chaos` accepts that refusal of an append after every forced recovery, and not only after that one | Seed 8 on a busy machine: the appender was held up until its receipt had been trimmed | **Looser,** after a failure, and now also without keepers. The refusal is the documented one, and any other is still a violation. Every acknowledged write is still read back |
| The stories in `faults/trimming.rs` allow a trim 100 segments of log, and not 120 s | A trim needs about a state's worth of log. On a busy machine the load wrote only 35 segments in 120 s | Stricter on a quiet machine, which writes 100 in about a minute. **Looser** in time on a busy one. It bounds what the rule for trimming bounds, and the assertions are the same |
| The simulator's check that writes are quick with keepers counts a crowded leader's beat, when it asks whether a quick write can be told from one that has aged | In usual seed 9003188 at e3194de7, W was 75 ms and the beat 80 ms, with all five up too. Each batch committed at once | The limit is the same. A few more seeds skip the check |
| In the rack climate, a loss to damage may be reported if the outage struck every voter | Rack seed 9007071 with keepers: all three voters shared a rack, and each disk was damaged. Of five, an outage never takes all | **Looser** for three voters only. A silent loss, or one to dropped syncs alone, still fails |
| A simulated keeper that does not know every voter is restarted before it must count | Usual seed 9005178 with keepers: it had never heard of the leader, and simulated links carry no cards | **Looser:** the simulator does not show that a card mends this |
| With keepers, a blackout may end in a report if some voter was running on them, or if two tears among three voters look like damage | That climate cuts the power over three heartbeats, and had only clusters of five | Only for seeds with keepers. `caulk recover` must then keep every commit |
| The last field of `BatchHeader` has a new name in version 1's shapes | It was renamed for the beat | As strict. Its type and its place are the same |

## With the fix of L170

From here on, a second reader went by the differences from bec10c4d to fe8d4028. The ceilings, the audit and the older programs in `bug-tests` are the same. A † marks a change that had not been listed.

| Change | Why | Verdict |
|---|---|---|
| The oracle and the model excuse a lost write that rested on keepers only if no voter outlived the outage. Its expected failure is now five ordinary scripts | [L170](../bugs/l170-a-survivors-reboot-hid-a-loss-on-keepers.md) | Stricter. The oracle goes by what happened to the machines, and not by what they saved. It still excuses the loss if each survivor's process was dead until its reboot |
| `trusting_disks_from_now_on_forgets_no_keeper` runs `recover`, as its twin for other settings does | It demanded that three go on whose records, being void, could not show that any keeper had survived. `trusting_disks_from_now_on_reports_no_less` loses a write that way | **Looser** by that report, and sound: its twin shows the loss that going on would hide. The wait for the keepers and the write's return are still demanded |
| The model's variants of `ReportingKeepers` have new seeds | Their schedules now reboot survivors | Sound. Each must still give a counterexample, and six variants are new |
| The fleet's rolling restart starts `caulk-next`, and not a link to the same program. It then finalizes, and every cluster must be at version 3 | The test rolled no new program | Stricter. "Finalized 0" is now checked before the roll. The last blackout is now in the made-up version 3, and no longer in 2 |
| The fresh seeds of `chaos` and of the property tests come from the hash of the sources, as the simulator's do | They were drawn anew on each run, so a failure went away on the next, and two runs of one commit differed | One run is as strict. Many runs **cover less,** since the hash is only of the crates that the simulator runs: a change to the server or the commands draws no new seeds |
| The hostile trials that write much take turns on the whole machine again, as in 0.1 | Four at once shared one disk. `large-puts` failed so, which was [H340](../bugs/h340-a-flood-of-writes-deposed-each-leader.md) | **Looser** than four at once, after a failure. No limit or load changed. H340's fix does not end every election under such a flood, so this change is needed too |
| † A trial fleet's power cut stops every process before it kills any | Killed one by one, the last members went on with their keepers, and the blackout needed a person | **Looser.** The test now stages only an exact blackout. The product does need `caulk recover` after a ragged one, as [the limits](../../docs/operating/limits.md#what-keepers-cost) say |
| † The simulator and the model give a share of their stories with keepers to the reboot of survivors | L170 | Sound. The older stories are drawn less often, and seeds with keepers take other courses |
| † The planted bugs of H202 and L153 follow their lines | The code moved | Sound. Each still brings back the same fault |
| † Tidy looks for the open bugs in `known-issues.md`, and counts all of the README's words | The list moved | As strict. The README must link to it |
| [The test of an unfinished page](#in-the-test-of-an-unfinished-page-of-changes) puts the older extent back | W220 | Sound. A crash leaves that one, and a new test demands a failure with the newer |

## After the hunt of every planted bug

| Change | Why | Verdict |
|---|---|---|
| `a_leader_remembers_its_commit_when_its_disk_dies` and `a_commit_outlives_a_failed_sync_and_a_restart` end with `status` | Their verdict was the same for a report of the loss and for a wait for the wiped disk, so they [no longer caught their bug](bugs-that-survived.md) | Stricter. No line was changed or removed |
| † Four planted bugs are left to new unit tests. `old-messages-pass-for-new` drops one check, and no longer raises the limit that it uses | Later fixes had hidden them from the scripts | Sound, since tests were only added. That last bug is narrower than it was |
| The first pass of `dist-test` leaves out two more stories, which steer a disk or make it forget | The shipped program has no faulty disk, so both failed there and said so | As strict. They still run in its second pass, and in CI |
| `a_node_without_its_state_does_not_take_authentication_for_off` waits until the wiped node has its cluster's id, not until it is other than blank | It failed once in `dist-test`. A node that is still opening its disk is not blank either, and has heard nothing of authentication. `recover` then failed for too few members. With that step repeated 15 times on two crowded cores, 8 of 64 runs failed so, and none of 48 after the change | Sound. No assertion changed. It waits for the joining that it always meant to |
| In the test of S85's bursts, a connection that is past the share may be asked to leave in the middle of its burst | The test waited for calls that the client had rightly stopped sending, in 6 runs of 160 on a busy machine. It then passed 200 of 200 | Every call that reaches the node must still be answered, the first nine connections must take all theirs, and the same three must leave |
| In the test of S85's bursts, a connection that is past the share may be asked to leave in the middle of its burst | The test waited for calls that the client had rightly stopped sending, in 6 runs of 160 on a busy machine. It then passed 200 of 200 | **Looser** for the last three connections, after a failure, and sound. Every call that reaches the node must still be answered, the first nine must take all theirs, and the same three must leave |

## The limits of `caulk-lab failover`

Four limits were older than [L1's fix](../bugs/l01-three-disks-drop-a-write.md), so the default run has failed with every build since, release 0.1 among them. No test judges them.
[The runs](../stale-limits-of-the-failover-drill.md) are on their own page. The second reader finds all four sound: each follows from the window, and matches the manual.
They are new limits, and not the old ones met. P36's 200 ms for a silent rack holds only with keepers.

| The change | Why | Verdict |
|---|---|---|
| `rack-silent` may take 3,500 ms, and not 400. With keepers it keeps its 300 | The 400 rested on standing trios, which 1246ed35 deleted. Release 0.1 promises 3.5 s, and takes 3.1 s at best, also with `--survive-power-loss-of rack` | **Looser,** and as strict as the promise. It is the limit of `two-followers-silent`. Not checked yet |
| With no cure, `leader-and-follower-silent` may take 5,500 ms, and not 3,500 | The election takes one window, and the write now takes another. Release 0.1 takes 7.1 s | **Looser** by one window, and within the 6 s of the documents. With a cure it is as it was. Not checked yet |
| With no cure, the p99 of `followers-come-and-go` may be 950 ms, and not 50 | Three no longer commit at once, so a write waits until a paused follower runs. Release 0.1 has 823 ms | **Looser** by one cycle of the pauses. The documents allow a window. With a cure it is as it was. Not checked yet |
| With no cure, a partition that leaves only an election among three may take 6,000 ms, and not 4,000 | As for the second row | **Looser** by one window, for those shapes alone. The others keep 4,000, which found [H301](../bugs/h301-a-trio-went-ahead-of-a-fourth-voter.md). Not checked yet |
| `recover_waits_for_ten_election_timeouts_if_a_member_may_be_frozen` waits for the id too | It had the same wait, and had not failed | Stricter. Its assertion is the same |
| `rack-silent` may take 3,500 ms, and not 400. With keepers it keeps its 300 | The 400 rested on standing trios, which 1246ed35 deleted. Release 0.1 promises 3.5 s, and takes 3.1 s at best, also with `--survive-power-loss-of rack` | **Looser,** and as strict as the promise. It is the limit of `two-followers-silent` |
| With no cure, `leader-and-follower-silent` may take 5,500 ms, and not 3,500 | The election takes one window, and the write now takes another. Release 0.1 takes 7.1 s | **Looser** by one window, and within the 6 s of the documents. With a cure it is as it was |
| With no cure, the p99 of `followers-come-and-go` may be 950 ms, and not 50 | Three no longer commit at once, so a write waits until a paused follower runs. Release 0.1 has 823 ms | **Looser** by one cycle of the pauses. The documents allow a window. With a cure it is as it was |
| With no cure, a partition that leaves only an election among three may take 6,000 ms, and not 4,000 | As for the second row | **Looser** by one window, for those shapes alone. The others keep 4,000, which found [H301](../bugs/h301-a-trio-went-ahead-of-a-fourth-voter.md) |

## The first fixes after release 0.2

The verdicts are those of second readers, who wrote none of the changes.

| The change | Why | Verdict |
|---|---|---|
| Oracle: no excuse covers a commit that a disk still has, or that was reported lost. The excuse for voters that went dark together is gone | It argued as the protocol does, and hid L400 and L401 | Sound, and stricter. No excuse for a lost write was added or widened |
| Model: a trace is read from the disks, any counted keeper's copy is one, and a report is owed for every vanished commit that rested on keepers | The same | Sound: every old trace is still one |
| The climate `ragged` has ceilings of its own | It is new | Sound. No old ceiling moved. With keepers it allows 16 of 200 seeds the old excuse of a write that its whole quorum dropped |
| The climate `blackout` accepts a refusal for which no keeper vouches, even if none was needed. L20 spares the keepers. Two scripts became open bugs, and the unit test of the last three to recover is gone | They demanded the exception that lost writes (L400) | **Looser** about service, and listed as H410. `recover` must still keep every commit. A seed with keepers now ends at the first such refusal, so repeated blackouts go largely untried |
| A wait for a disk is allowed once any keeper has been harmed | A blank keeper no longer answers for its disk (L402) | **Looser** than needed: any harm counts, to any keeper, for the rest of the run. It should last only while that keeper is blank or unread |
| A refusal is excused for a vanished entry that was reported lost. Two scripts of tears expect that excuse | A report now outlasts its evidence (L405) | Needed, but **looser**: it trusts the node's report, and covers every later index too. The entry must still be gone |
| `loss_that_is_ruled_out` ends its doubt with a block that can be read again, not with ruined metadata | It demanded that a report end with its evidence | Sound. The same service is demanded, and a new script has the lost metadata |
| A refusal is not timed while a node retries its disk | That disk may have the entry | Slightly **looser**: the check that no write passes during a report is off for that time too. The deadline is the same |
| `a_stop_on_keepers_that_comes_back_hides_nothing` expects a possible loss that does not name b | The rule for keepers reports it | Slightly **looser** in what is named. Writes must still stop, but any such blackout is now reported, so `keeps-after-a-stop` must be shown to be caught |
| Unit tests of keepers await every keeper, and doubt each that does not vouch | Four disks were not enough (L401) | Sound, and stricter |
| Seven planted bugs and nine variants of the model are gone | Nearly all only widened the exception for blackouts | Sound for four planted bugs. **Looser** for `kept-after-a-leap`, `kept-report-forgotten` and `survivors-save-nothing`: their code stays, to protect voters of release 0.2, and no planted bug guards it |
| Five planted bugs are planted at other lines | The code moved | Sound: each is the same mistake |
| Three counterexamples of the model have other seeds | The rules changed the schedules | Sound: these must fail. The seeds that must pass are the same |
| Three scripts expect a member that lacks the older log not to be ready | They demanded L420 | Sound, and stricter |
| Scripts no longer expect a cold leader to write or to end a lease. One has a crash for a power loss | They demanded L422 | Sound. The lease's limit is the same. A cold read is no longer scripted after a power loss |
| The job that reads the values is no longer starved for two election timeouts | That was done only where writes did not wait for it, and now all do | Timing **eased**, by the old condition. Long cold spells are left to the scripts |
| `an_index_of_another_era_is_not_believed` has a power loss for n3's crash | News of the era raced the load | Workload **changed**, with the same demands. The order after a mere crash is no longer scripted |
| Archives: a torn extent refuses `latest`, an unreadable backup fails the pruning, and flaws are sought in the whole folder | A torn extent can hide a lost end | Sound, and stricter |
| The test of a backup of another history first removes the good backup | A restore now passes over the stranger, and would use the good one | Sound: the stranger must still not be joined |
| A tail meets the other history at the old address | Its endpoints must now be of one cluster | Sound: the assertions are the same |
| A test is ended after 15 minutes, or 60 in the simulator | A hang never failed | Sound, and stricter |
| Watches that lose their permission must also end. Shared test code moved, or took new fields | The interfaces changed | Sound: no assertion was dropped |
| The tests of HTTP/2's filters moved to `frames.rs`, and that of `read_ahead` went with its function | W500 and H501 | As strict. `in_turns`, which replaces a part of that function, has only the hostile trials |
| The test of an expired authority asks one verifier at two times | Nothing is reloaded at an expiry now (S503) | As strict |
| The tests of joined watch messages, and the comparison with etcd, expect the watch's own position | They demanded the headers of W440 | As strict, and the old ones were wrong |
| The simulator lets `Created` and `Compacted` echo a client's own start | W440 | Stricter on the whole. But `is_echo` loosens the check for uncommitted revisions, and passes if no watcher matches |
| The test of the known issues passes over the section "Without a test" | That section links to fixed bugs | Not read by a second reader. The other sections are checked as before |
| The simulator judges a transaction's "compacted" by its last range, and not only by its last step | The script of H575 reads before it writes | As strict: that revision must have been trimmed or compacted |
| In `a_loss_that_has_been_ruled_out_is_not_reported_again` the entry returns, where its mark was ruined | It demanded that a report end with its evidence, which is L405 | Sound, with the same assertions. It is now `a_loss_that_has_been_mended_is_not_reported_again` |
| W565's test waits until `peer-hints` is written | The file is written a second after a change | Slightly **looser:** a restart within that second still forgets the URLs |
| A program in `bug-tests` that misses a step is reported as not staged, and not as a pass | It looked like evidence | As strict. It still fails nothing |
| The test of made-up tokens counts the renewals that reach the node, and not the tokens that are noted | It demanded W750 | The node's bound is the same 1,024. Up to 65,536 may now wait in the port. Not read by a second reader |
| The 40 rack seeds with keepers may have 10 refusals for lost memos and ends, and 8 for lost terms, where each was 3 | Those ceilings came from counts that were 0 by chance. Of 400 such seeds, 0.2 has 18 and 13, and the fixes have 17 and 13. These are the usual margins over 0.2's rates | Sound, though **looser.** They excuse refusals, and no loss |

## With H529 and H640 to H646

No second reader has checked these.

- Three scripts have new output, with the same stories and limits. In two, only a delay or the voters differ. In `a_member_that_skipped_an_entry_is_no_witness_for_it`, other members have found
  the damage by the first status. Still no write is taken, and the loss is reported.
- H529's timed program on real processes is replaced by a script, whose limit is half of that program's.
| The simulator excuses a refusal after a blackout in which at most one disk has the newest commit and dropped nothing | L520's price | Looser for refusals only. Not read by a second reader |
| `consent_names_one_plan` and `recover_waits_for_ten_election_timeouts_if_a_member_may_be_frozen` name their absent voter as gone | `recover` now asks for that (K8) | As strict. The second also checks the refusal |
| The pinned shapes leave out a flattened field | A member's report to `recover`, which is JSON, gained the stamps | Postcard cannot encode such a field. Not read by a second reader |
| Three scripts in which four disks drop syncs run at version 2, with the same output | At version 3 that is reported (L520) | As strict for the rules that they guard. Not read by a second reader |
| In `a_change_beyond_a_gap_is_not_forgotten`, n1 also says that it is damaged | Its last copy of the metadata is now a newer one (L524) | It still waits. But the metadata now tells it of n2, so the script guards less |
| A ragged clean shutdown may need a person only before version 3, or if a keeper lost power | H411 is fixed | Stricter |
| The new refusal "all disks but one dropped writes" may cover 138 usual seeds, and 16 ragged ones with keepers | It is the price of L520. It covered 96 and 5, while waits for a wiped disk fell to 48 | Sound. They are the first ceilings of a new refusal, which excuses no loss. The ceiling of those waits fell from 147 to 78 |
| That refusal excuses only a report of dropped syncs | It excused any report, and a wait | Stricter. It still covers two liars beside honest laggards |
| After a catastrophe that waits for a wiped disk, `chaos` makes a dry run first, and stops if every node then reports a loss | Seed 3922229977 ruined the start of both remaining checkpoints. Only `recover` read them, all five reported the loss, and the test accepted a plan that kept nothing | Sound: it is the verdict that an earlier report gets. A second reader rejected a further clause, which passed a recovery that left every node lost, and that is gone |
| Eight scripts that demand a quick write after a failure run at version 2, and are expected to fail at version 3. `writes_stay_quick` and L15 to L17 first have the gates opened, or wait for that. The audit reports the pause as not as worded, up to 4 s, or 6 s with the leader | The gate (H830) | **Looser.** New scripts bound the pause at 3.3 s, or 5.4 s with the leader, and demand quick writes after 5.5 s |
| Scripts that commit on keepers first `announce-stop`, and so do three in four of the staged outages. Three scripts of rules that the gate hides run at version 2 | Their commits would have aged instead | The same demands. Two scripts that change the settings no longer need `recover` |
| The climate `blackout` accepts no refusal for want of a keeper at version 3, and L20 takes the keepers too | H410 is fixed | Stricter |

## With L850 to L852, H733 and K5

| Change | Why | Verdict |
|---|---|---|
| `chaos` and the audit delete `drops-syncs` at each power cut. So do six in seven of the simulator's usual and harsh seeds, at each start | They choose afresh which disks drop syncs, and would soon have every blackout reported | Their demands are the same. They do not cover the record, which scripts, the other seeds and a bug test do |
| The simulator excuses a report after a blackout of a quorum whose disks had all gone back before | L850's price | A new refusal. It excuses no loss |
| No node may blame a disk that has never gone back | It found H854 | Stricter |
| "All disks but one dropped writes" no longer covers an honest disk that lags by less than W. It covers one whose end is ruined, or two that are torn | The old excuse was too wide, and L852 has a price | Stricter for laggards, and **looser** for damage. It excuses no loss. Its usual ceiling stays at 138, since it covers 106 of the fixed seeds |
| The ragged seeds, and the usual ones with keepers, have a ceiling of 12 for that refusal | 49 of 1,500 fresh ragged seeds met it before these fixes, and 52 after. So do 9 of 300 usual ones with keepers. The default of 3 in 100 held by chance | **Looser,** for refusals only |
| K5's open script cuts its two witnesses off, where they crashed | The old story is fixed, and is now a regression test | As strict |
| In `a_member_that_skipped_an_entry_is_no_witness_for_it`, other members have begun to wait by the first status | More writes of the memo gave it other dice | Still no write is taken, and the loss is reported |

Two seeds with keepers that had failed were traced at 63ba9146, and pass since keepers have gates. Usual seed 9200029 was H535: one voter was wiped, and another moved back to an
old memo, while both keepers ran. Blackout seed 9400023 was H410's report, beside a torn entry that the oracle gave as its first reason.

## With the keepers' gate, and the fixes beside it

A second reader gave these verdicts, but for the last two.

| Change | Why | Verdict |
|---|---|---|
| L850's program first moves the leader away | Half of L851's fix blamed honest disks, and was undone | **Looser.** The script of that half is now expected to fail |
| The refusal after a blackout of disks that had dropped writes before may cover 16 usual seeds, and not 12 | None is recorded | **Looser,** for refusals only |
| The gate's new bounds | H830 | Sound for followers: a pause of 3.3 s, and quick writes after 5.5 s. With the leader the pause may be 5.4 s, which is **looser** than the 3 s that were accepted |
| Two scripts crash the keepers before those lose power, and one has every disk drop its syncs | Keepers that run on shut their gates, and vouch | Sound. The write is still on the keepers alone, or on no disk |
| The oracle tells from its own faults which disks had dropped syncs before | It took the nodes' word for that | **Tightened** to an earlier outage. It covers such a disk whether or not it was caught |
| W539's program on real processes is replaced by a script | W539 is fixed | **Tightened.** The script's write had aged on three voters. Now only the keepers have it |
| The open tests of K7, K8, S77, H55 and W796 have harder stories, and W527's machine also forgets its cluster | The old stories no longer show those bugs | Sound: the demands are the same |
| The tests of S49, S698, S800, W525, W560 and W793 were rewritten as regression tests | Those are fixed | As strict, or stricter. W793's accepts a wait for the clock, as its text always did |
| The simulator's operator names every absent machine as gone, and accepts old access | `recover` now asks for both | As strict. Only scripts and tests on real processes cover those questions |
| `three_elect_at_once_and_are_quick_after_five_seconds` bounds the pause at 3.3 s, and not 5.4 s | H1121 | Stricter. Writes must still be quick after 5.5 s |
| An answer that is 300 ms old is expected to get a margin of 500 ms, and not 300 | H941 | As strict |
| Ceilings for want of a keeper's word fell from 96 to 45, and from 39 to 28 | The gate | Stricter |
| Eleven planted bugs are planted at other lines | The code moved | Sound: each is the same mistake |
| `chaos` waits until the keepers count, and `writes_stay_quick` allows one election | The gate had loosened both | Made as the second reader asked |
| Three scripts of clean stops on keepers run at version 2 | The gate hides the rules that they guard | Each has a twin at version 3, as the second reader asked |
| H895's script expects the report of loss from the two nodes that can write | H895 is fixed | The read-only node runs no survey, so it never reports one. **Looser,** and a second reader found that right |
| H622's program of room that returns in steps is replaced by a script | H622 is fixed, and the program takes 47 to 84 s | The same story, but no longer on a real file system. The program passed before it was removed |
| H622's program of short keys has a quarter of its sizes | It took 99 s on a busy machine | Slightly **looser:** rounding gives 18% more disk than is stated, and not 3%. It still fails without the fix, in three runs of three, and the full size passed with it |

## With the fix of L1000

`keepers/a_keeper_vouches_only_for_the_run_that_stopped` left it to chance whether each disk drops the write, and with other dice a keeper kept it. The script now has every disk drop every sync. What it expects is the same.

## When CI took on harsh seeds, split links and chaos with keepers

[A second reader](reading-the-tests-of-the-last-fixes.md) checked these and the next five sections, and lists changes that they leave out.

| Change | Why | Effect |
|---|---|---|
| CI runs 100 harsh seeds, and 40 with keepers | None failed of 1,000 fresh ones of each kind, from 51000000 on, at 91402f91 | Stricter. Their first ceilings are the usual margins over the rates of those runs. Each excuse for a lost write has the default of 3. One covered 2 and 5 of the 1,000 |
| A third of the clusters of `chaos` have split links, unless `--no-labels` is given | W500 | Stricter. A seed's faults are the same |
| The 750 ms or so that a write may take with keepers count from the end of a delay that the simulator itself gave the leader's batch | Harsh seed 871321 at 847d2ff7. The gates were open, and commits took 8 ms. But 3% of jobs wait up to ten times as long as usual, and the job that makes the next batch was held from about 42.6 s to 43.33 s. The seed passes there with this change alone | **Tightened.** Any late batch, on any node, started the whole limit afresh. Now only the present leader's excess delay is added |
| After a blackout, `chaos --keepers` accepts a wait for the disk of a keeper that it wiped or replaced in that round | Seeds 3 and 17, two clusters of 34. [L402](../bugs/l402-a-blank-keeper-answered-for-its-disk.md) made that wait the rule, and chaos knew it only for voters | **Looser** by that refusal, which the simulator already allows. It goes by what the test did to the disk. `caulk recover` must then keep every write |
| If `chaos` has excused a report after a blackout, and has wiped the disk that caused it, that same report may stand | Seed 12 with keepers: of three voters, only the leader had two entries, and one was flipped. Since [L405](../bugs/l405-a-report-ended-with-its-evidence.md) a report outlasts its evidence. Clusters without keepers could fail so too | **Looser,** for a refusal. A wipe after a blackout already needed `caulk recover`, which must still keep every write |

These tests had been loosened before release 0.2, and were looked at again. None more could be restored.

| Test | Why it stays |
|---|---|
| Images are staged only on disks that drop every sync | K5 is open |
| The model's repeated leap, and a deposed leader's revisions | K13 is open |
| `chaos` accepts the refusal of a trimmed receipt | K874 is open |
| The fleet's blackout is exact | It follows holds, which open the gates, and H831 is open. H410's program has a ragged one |
| The half-upgraded outage sends no watch to a wiped member of 0.1 | The fault is in 0.1. Members of 0.2 and of this tree get them |
| The Kubernetes test allows failed calls | Its outage takes a majority |
| Tests that expect `recover` (L61, L62, H88), the limits of `caulk-lab failover`, and `one_long_outage_does_not_hurry_a_rack` | They record what a fix costs, and no bug |
| A simulated keeper that lacks a voter is restarted | The simulator still has no cards |

## With the fixes of S983, H102 and W1060

| Change | Why | How strict |
|---|---|---|
| S698's program wants its paused backup whole, and not given up. The unit test of H980's rule is gone, and its program stays | S983: such a backup moves to the disk | The bound on memory is the same. The tests in `services/spool.rs` cover the error |
| A test of the table of pseudo-headers expects an authority back as `host` | H102 | As strict: it compares the whole frame |
| `lease-clock-runs-without-a-leader` is planted at another line | W1060's fix would undo the old edit | The same mistake: an election takes an election timeout from each lease |

## Commits on keepers

The oracle ceased to count a commit as resting on keepers once a fourth voter had it, or it was four fifths of W old. Its loss could then be excused. Now it cannot, until it has surely aged. That is stricter.

## With incarnations

| Change | Why |
|---|---|
| W796's test lets the first machine rejoin before it is paused, and needs a write on the second machine's side | It needed one on the first machine's side, which now rightly refuses. It still fails without the fix. **Tightened:** it discarded the answer to one put, and no test kept the old story |
| `nor_if_those_who_saw_it_leave_are_wiped_too` lets a third member hear of the move, and wipes it too | The moved disk now waits for that one, which the test checks |
| `a_member_that_returns_with_more_of_the_old_history_sets_it_aside` names its stopped voters in `--gone` | They are behind proxies (W1023) |
| `memos/three_that_move_unseen_cannot_vouch_for_each_other` runs at version 2 | At version 3 the three cannot recover unseen. Its results are unchanged |
| `memos/a_disk_that_recovered_elsewhere_outdates_its_memo` starts n4 too | A moved disk needs a third peer. Its results are unchanged |
| `regressions/a_second_look_finds_one_copy_of_the_metadata` slows n5's link for a second | Its story needs n2 to search before n5 does, which was left to chance. Its results are unchanged |
| `catching_up/a_member_that_skipped_an_entry_is_no_witness_for_it` has other states in its results | Its timing changed, which showed L1022. No write is taken, as before |

## With the fix of H1103

`keepers/a_keeper_counts_only_when_no_disk_can_show_its_gate_shut` now names put b as the first that is lost, and not c. A keeper's extra save redrew how much each disk drops. The loss must still be reported.

## With the fix of H1146

The clients of `h1146_leases_end_in_a_storm_of_sign_ins` now bring different passwords, which is the case that stays open. As it was, it passes, but
depends on timing. A unit test counts the runs of bcrypt in its place.

## With the fix of W933

A leader no longer appends the new version while somebody is cut off. So `a_version_that_is_not_committed_does_not_count` cuts it off just after the append, and no longer
before the call. For the same reason, seeds that crash a member during `finalize` first wait for that append. Both would otherwise pass without reaching their case.
The script still catches the planted bug `uncommitted-version-counts`.

## With the fix of H1261

The node of `a_call_that_requires_a_leader_fails_at_once_without_one` had only just started, so the test demanded the bug. It has now heard no leader for 2 s.
## With the fixes of W1190 and L969

- The oracle has a new excuse for a refusal, `MoveUnheard`, which is [H1242](../bugs/h1242-a-moved-disk-waits-beside-a-wiped-one.md). It excuses no lost write, and `caulk recover` must then keep every commit.
- `memos/a_disk_that_recovered_elsewhere_outdates_its_memo` now ends in that wait, and a recovery. A copy at version 2, which has no moves, demands the old ending.
- `l969_only_members_of_0_1_lose_power` is stricter: no write may be taken, the disk must be named, and the key must come back.
- The planted bug `aged-logs-go-with-the-memo` now saves empty aged logs, since the fix of L1240 removed the branch that it took.

## With the fix of L1109

`drops/a_clean_stop_or_a_person_clears_a_disk_that_was_caught` mended a cache after the outage, and expected no report. That was the bug. It now mends it before, and a new script demands the report otherwise.

## Three right reports that `chaos` called needless

It failed 3 of 53 runs of eight clusters at c6b479e7, on an overloaded machine. Each time the cluster reported a possible loss as R5
demands ([K3](../bugs/k03-a-loss-that-may-be-none.md)). The faults and seeds are as they were. Each change is **looser,** for refusals only:
the loss must not be called certain, and `caulk recover` must then keep every acknowledged write.

| Seed | What happened | Change |
|---|---|---|
| 3, without labels | A blackout wiped two disks, and left noise in an unfinished write on a third. The round meant to harm only a minority | A blackout that harms a majority may report an entry that no unharmed node has |
| 19658357 | Of three that ran alone, one came back as a copy, one had dropped entries, and one had a torn write. A log without the last save of its metadata cannot rule out a misplaced write | That copy of the metadata, if it is torn, counts as damage to its disk. The round inspects the three disks before they return |
| 32300971 | Two of three voters were unproven, and reported a loss that was excused. The test wiped the harmed disk, and demanded that the report end. Since L405 it must not | With fewer than five voters, an unproven majority may keep such a report |

The first guess about the second seed was a tear that left no blank space in the log. The bounds that its disks gave disproved that.
That round was then played 298 times with a copy and tears in each. 22 reports were excused, and lost no write. 19 were not, and showed two more cases, which are now excused too.
Both remaining logs may have dropped entries that their metadata names. And a leader that was cut off may have other entries at those indexes. With both, 153 such rounds passed, 19 of them through `caulk recover`.

## With the fixes of H1171 and H1174

`s49_one_address_fills_several_pools` is expected to fail again, with the same load and limit. The three unit tests of counting and holding back waiting events went with that code.
Two cases in `services/spool.rs` begin with more free room, which a bearable backup now needs to reach the disk. They expect the same errors.

Most seeds delete `drops-syncs` before each start, which now comes too late for that outage. So the oracle excuses a refusal there too, if the disks have ever had the file. That is looser, for refusals only. No ceiling changed.
A second reader found both scripts right, and noted that only the ceiling and one script would now catch a node that never left the record.

## Against failures by chance

[Their causes](tests-that-failed-by-chance.md) have a page.

| Change | How strict |
|---|---|
| H55's programs kill nobody until n1 and n2 are proven, and accept an addition whose answer was lost | The verdicts are the same. The open one still shows its bug, so n3 still leaves before a leader logs a secret |
| L850's program pauses each member of a rack in turn for four writes, so that the other must acknowledge them | The verdict is the same |
| L734's program has a new story | Stricter. It is staged, fails on any write without the disk, and demands the key once the disk is back |
| A new cluster is used once all its members count. SIGSTOP waits for the stop. A disk is filled by steps. Each program has its own `/dev/shm`, where libfaketime names a lock by process id | Only the stage is set. None of these races was seen to fail |
| The programs of L42, L520, L850, S77 and W62 run `caulk recover` once the members that it needs report the loss, and not just one | The same |
| Before a blackout or a flurry, the audit deletes `drops-syncs` and restarts those members, if a majority has it | The demands are the same. This restores what deleting the file did before L1109 |
| The audit's blackout accepts K3's report: on every member, not certain, naming only disks that forgot, and beyond the log of every other | **Looser** by that refusal, which P2 demands and `chaos` already accepts. `caulk recover` must keep every write, and the blackout is dealt again. So a storm still passes only if a blackout ends without a person |

## A second reading of the changes from c6b479e7 to 10b26317

Somebody who wrote none of them read each. **None can newly miss a lost write or a wrong answer.** Three accept more refusals: the audit, `chaos` and the oracle.
Each then runs `caulk recover`, and still fails if an acknowledged write is gone. No ceiling changed. The reader ran programs of `bug-tests`, but not the
simulator, the audit, `chaos` or the planted bugs.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| The audit accepts K3's report (c258ba87) | Yes. It forbade a report that P2 demands | **Looser** by that report, twice in a row at most. Any other report still fails, and the 30 s still run from the start |
| The audit mends caches beforehand (c258ba87) | Yes, since L1109 | Yes |
| `chaos` accepts three more reports (10b26317) | Yes. Its faults could harm more disks than it allowed for | **Looser,** and wider than its cases: see below. A loss that is called certain still fails |
| The excuse `MoveUnheard` (b3bf9ba7) | No. The product now waits where it served, which is H1242 | **Looser.** It needs a disk that really moved, whose metadata says so, and a majority with voters on other directories. It covers no report of loss, and at most three seeds of a run that has ceilings |
| `a_disk_that_recovered_elsewhere_outdates_its_memo` (b3bf9ba7) | No, likewise | **Looser** at version 3, though a report of loss still fails it. The copy at version 2 is as strict as before |
| The staging of `bug-tests` (b0e43a3d) | Yes. They raced, and L734's no longer reached its case | Yes. L734's is stricter. A fault just after `init` now needs a program that does not use `found()` |
| L969's program (b3bf9ba7) | It was weak: a cluster that never served would have passed | Stricter. It also passes if n4 starts 5 s late |
| W1111's program (94691db4) | Yes. The memo outlived the reboot, and hid the bug | Stricter. The other tests of that commit are new, or keep their inputs |
| The cut during `finalize` (f2c578e6) | Yes, after the fix, since nothing would be appended | Yes. The script's results are unchanged. That step of the seeds no longer crashes a member between the call and the append |
| A call that requires a leader (ad018669) | Yes. It demanded H1261 | Yes. It expects the same error, and a new test covers the start |
| H1146's program (9ba27aa8) | No. Its case was fixed | Its load and verdict are the same, with harder passwords. The fixed case now has only a unit test |
| The planted bugs `finalize-asks-only-voters`, `aged-logs-go-with-the-memo` and `short-disk-deletes-to-the-trim` | Their code had changed | They plant the same faults. The text that each planted bug replaces occurs exactly once |
| The mark of H1115's seed is gone (de39de99) | No. It was out of reach | Stricter: no fresh seed may fail |

Two conditions in `chaos/refusal.rs` could hide a needless report of a possible loss:

- `is_deposed` takes any unharmed node with a lower term for a leader on a branch of its own. It does not check that its entries differ, so that node may hold the very entry.
- `noise_leaves_a_doubt` accepts any reason for the report, and nothing limits how many rounds end in it.

## With [the removal of versions 1 and 2](../one-protocol.md)

[A second reading](#a-second-reading-of-that-removal) follows the table.

| Change | Why | Is the new one as strict? |
|---|---|---|
| The scripts in `version_1`, the three `without_stamps`, the twins at version 2 of three keeper scripts and one memo script, and `one_of_a_racks_three_is_enough_at_once` are gone | Each ran a deleted version, and all but `permits_age_while_two_nodes_are_repaired` have a twin at version 3 | Five planted bugs needed a script at an old version. Three new scripts and two unit tests catch them at version 4 |
| Five scripts of `upgrades`, `version_1_has_no_gaps`, `units_are_scaled_only_after_finalize`, the programs of L521, L734, L969, W564, W795 and W1025, and ten planted bugs are gone | Their rules are | |
| Six keeper scripts take holds first | The gates must be open for what they show | Five have the same limits. `a_racks_switch_dies_first` allows 4.5 s, and not 3 |
| `one_of_a_racks_three_is_enough_if_it_had_the_leader` allows 3.6 s, and not 0.6 | The gates are shut in that outage | **Looser** |
| In the two scripts of a branch that comes back, three disks drop syncs, and not four | Four are reported | The branch is still on a majority |
| `a_mark_that_comes_back_denies_no_commit` ends in a report and `recover` | The same | The wait that it shows is unchanged |
| `three_that_move_unseen_cannot_vouch_for_each_other` takes no write alone | The three cannot recover unseen | It shows less |
| The test of a second start sees stamps and testimony, but for a lone member's torn end | It ran at version 1 | Stricter |
| W563's and W801's programs compute the revision that 0.1 would take. H55's has a stranger answer `recover` | They ran 0.1 | The same verdicts |
| The model's early variants have rosters, and new seeds | Permits are gone | `ObeyStale` has no counterexample now. The others of rules that remain all have one |
| Seeds at an old version have no excuse for a keeper that cannot vouch, and keepers also run the old program | Version 3 has gates | Stricter |

### A second reading of that removal

Somebody who wrote none of it ran twelve of the changed scripts, in their old and their new form, on the simulators of 0.3 and of this release. The old forms ran
without their old version. **The twelve new forms pass on 0.3 too, and the twelve old forms fail on both.** So each change follows from version 3, and none hides a
regression. Times differed by 50 ms at most. Two changes had left something unguarded, and each has a new test.

| Change | On 0.3, at version 3 | Is the new one as strict? |
|---|---|---|
| `a_racks_switch_dies_first` allows 4.5 s | The old form takes 5.1 s | As version 3 allows: the write takes 4.23 s. `one_of_a_rack_whose_switch_died_first_is_enough` has the story without holds |
| `one_of_a_racks_three_is_enough_if_it_had_the_leader` allows 3.6 s | The old form takes 3.54 s | As version 3 allows. It takes 3.59 s now |
| Five keeper scripts take holds first | Without holds, the first write takes 2.1 to 3.2 s | Their limits are the same. They now show announced failures only |
| `a_slow_leader_makes_way_once` expects 33 ms, and not 27 | 33 ms | Yes. That is a measurement in a message, and no limit |
| `a_mark_that_comes_back_denies_no_commit` | A report | Yes. It still demands the wait, and the write |
| `three_that_move_unseen_cannot_vouch_for_each_other` | The three take no write | As version 3 allows. It would fail if they took one, or if the cluster went on |
| Three disks drop syncs in the scripts of a branch that comes back | Four are reported | **It was looser.** The commit was no longer on one disk alone, where `caulk recover` had once given it up. `row5_recover_keeps_the_commit_when_four_bring_back_a_branch` has that again |
| `permits_age_while_two_nodes_are_repaired` is gone | No write is taken at that moment | Version 3 never had what it showed |
| The test of a second start passes over a lone member's torn end | Not run | Yes. It allows only that the first start sees one and the second does not, and the one rule that reads this needs two other members |
| Ten planted bugs are gone, and three have new names | Not run | Yes. The code that the ten changed is gone. Seven were of permits, and three of older programs |
| The model's `ObeyStale` has no counterexample | Not run | **It was looser.** With the rule taken out of caulk, all 194 unit tests of consensus passed. `a_request_with_an_old_nonce_changes_nothing` now fails, for the planted bug `stale-requests-are-obeyed`. Whether safety still needs the rule is not known |

The reader did not check the ported programs of `bug-tests`, or the model's other new seeds.

## With the fixes of L1401 to L1405 and K1001

| Change | Why |
|---|---|
| The excuse `OneHonestDisk` covers an unproven voter that lacks any commit, and not just an aged one | L1401 makes that report due. It excuses a refusal, and no lost write |
| `a_blank_keeper_does_not_answer_for_its_disk` and two unit tests expect a wait for the blank keeper, where they expected `lost` | That is K1001's fix. No write is taken in either case |
| K1001's script is replaced | It demanded a report of a write that no disk shows. The new one demands that no report is made and taken back |
| `power_loss_during_a_refill` restarts its nodes once more | One more save makes its planned power loss strike n3, which it had never reached. The expected output is the same |

A second reader, who wrote none of this, checked those four, and each change to the simulator's `oracle`, `world` and `lib.rs` since release 0.3.
**No excuse for a lost write is wider.** The rules that grant one are unchanged, `broken_promise` has two more violations, and a late keeper must now show the loss.

| Change | What the second reader found |
|---|---|
| `OneHonestDisk` | **Looser**, for refusals only. It still needs a blackout and two disks that really dropped, and `caulk recover` must then keep every write. It excused 20 of 400 `ragged` seeds with keepers |
| The blank keeper's script and unit tests | As strict. Nothing is written while they wait, and the script still ends with the write read back. A keeper on its own disk that cannot vouch is still reported |
| K1001's script | The oracle still fails a report that ends without its write. The old script no longer meets that check: nothing is reported, and its write is lost under the excuse for K1, as it is with no late mount. Neither new script loses a write, so only seeds cover that form |
| `power_loss_during_a_refill` | As strict, by reading. The old bug gave a report, which would outlast the added restart. The script's second half is unchanged |
| A disk that the simulator warns may be on record, though it never went back | **Looser** for such disks, and for refusals only. Only `aftermath`, the study and scripts warn any |
| The oracle lets a node blame any disk that has gone back, also to an old image | Not new, and so it missed [L1571](../bugs/l1571-recover-put-an-old-image-on-record.md). That has a script |
| The lease clock after a renewal, and the two open bugs that are counted | **Looser**, as the next section says. Neither touches a write |

## With [the nineteen failing seeds](../failing-seeds.md)

| Change | Why the old test was wrong | Is the new one as strict? |
|---|---|---|
| `unruly` counts H647 and H1502, and goes on | It was right, but failed changes that had nothing to do with them | **Looser** by those two bugs, each known by how it shows, and under a ceiling. Scripts still fail for them |
| The oracle's lease clock runs on after a renewal that was taken, as after a commit | It failed a lease of 2 s that lasted 4.7 s, under a leader that took renewals throughout | **Looser** by one overrun after each such renewal. Time in which no renewal was taken still does not count |
| A wait for a move to be heard passes if a report is due too | The survey gives no verdict while it waits | As for the wait after a blackout. No write may pass, and `caulk recover` is judged as before |
| Announced stops are finished before quick writes are demanded | It stopped two voters while a third was still expected to go | Yes. The limits are the same |
| The ceilings of refusals leave more room | 37% of redraws passed one by chance | **Looser** for refusals. Those of lost writes can no longer be raised by the command |
| `chaos` accepts that a report begins earlier once it has wiped the harmed disks | A report begins where the best log ends, which the wipe can lower. That fits the one round of 297 staged blackouts that failed. It is from reading, and was not staged again | Yes. No unharmed node may hold any of the entries, as for the first report, and `caulk recover` must keep every write |
| CI runs only the programs of fixed bugs | An open one that broke failed CI | `cargo xtask bug-tests` still runs both |

Somebody who wrote none of these read the code of each, and ran nothing. None touches the judgement of a lost write or of a key's value.

- H647 is recognised broadly: any write that takes 30 to 60 s while a healthy member has the slowest disk. Another bug of that shape would be counted as H647, but a hang still fails.
- H1502 is recognised only while commits go on under a leader whose links are that slow.
- The oracle's lease clock still never outruns real time, so a lease that ends before its time to live still fails.
- `chaos` passes the earlier report only if every unharmed node answers and lacks its entries.

## With the fixes to `caulk recover`

| Change | Why the old test was wrong | Is the new one as strict? |
|---|---|---|
| A refused write may have no entry in any branch, and a forced recovery no longer excuses one that takes effect | It allowed [W528](../bugs/w528-a-failed-write-takes-effect-after-recover.md) | Stricter |
| The program for W528 takes an unknown outcome for Alice | It needed the refusal that was the bug | Yes. It fails if she is refused and then holds the lock |
| Receipts are compared apart from their stamps, and no append may follow one that was given up | A receipt now names its era | Stricter about appends. The stamp has unit tests of its own |
| The simulator's operator no longer empties the disk of a member that an interrupted run has halted | The command now lets it rejoin | Stricter |
| The audit waits for every lease to expire only if none lasts 30 s | In one draw of four it gave a script's lease of 40 s only 30 | It was looser for such scripts. See below |

A second reader checked these.

- The audit again waits for those leases, for 30 s more than their time to live. All else is still due within 30 s. With that wait forced, every script that has such a lease passes.
- The program for W528 is as strict about that bug. It would also pass if Alice's call failed for another reason, so the scripts `calls/w528_*` pin her answer.
- A receipt is matched by its index and the 64 bits that a stamp leaves, and the stamp must be well formed. No seed checks that it names the right era. The script `k874_*` does, by what is taken and refused.
- P31 now allows the lifting of fences and nothing more. The audit still demands that `recover --accept-loss` refuses a cluster that takes writes and has no halted member.

That reader also found a test that W528's fix had broken, and changed it. This change has had no second reader yet.

| Change | Why the old test was wrong | Is the new one as strict? |
|---|---|---|
| When a leader is killed or cut off, the audit takes an unknown outcome for a guarded write that had no effect, and whose guard's key changed. P12 says so | It demanded the refusal that is W528, and `failover` broke on one call | **Looser** by those calls. Plain writes, and every call in a clean restart, must still be answered |

## With [one record for a disk](../one-record-for-a-disk.md)

| Change | Why the old test was wrong | Is the new one as strict? |
|---|---|---|
| The oracle fails a silent loss for which the manual promises a report | It excused every commit that all disks had dropped | Stricter |
| A disk that the run itself has put on record may be blamed, and excuses a report that says so | No run had done that | Yes. Only `aftermath`, the study and one script do it |
| `chaos` and the audit delete the cache's copy of the record too, and each node has a cache of its own | The copy would bring the file back | Yes. Each round still chooses afresh which disks drop syncs |

## With [founding only once](../founding-only-once.md)

| Change | Why the old test was wrong | Verdict |
|---|---|---|
| In `blank_members_never_found_anew_while_another_has_data`, the four wiped members get an empty cache | Their notes would refuse the founding before the fifth member was missed | Sound. The test is of the rule that every member must answer, and the notes would hide a break in it. Every check is kept |
| The program for H821 deletes the notes before each successor is founded | Its second successor reuses the first one's paths, which the flag now refuses | Sound. That is the manual's step, and only staging. The notes play no part in a halt, and the judgement is unchanged |

## With [the harder drills](../harder-drills.md)

| Change | Why the old test was wrong | Is the new one as strict? |
|---|---|---|
| The rack drill's disks keep their journals only for the 4 s before anything fails | Each write was first read from the real device, which no real node does | The damage is the same, and too short a window still loses writes. The real disk has less to do |
| The drill warms up for 11 s or 30, and not 8. Its usual p99 ends 4 s before the cut, and the caps go on 3 s before that is measured | The usual p99 was up to twenty times too high | Stricter, since the limits are multiples of it |
| A returning node is verified only if it lacks no log. The first such moment counts, and the watch also waits until it acknowledges, votes and is ready | A wiped member passed at once | Stricter |

## With the first full run after these fixes

| Change | Why the old test was wrong | Is the new one as strict? |
|---|---|---|
| A keeper must show a loss only if its disk names the commit that was given up, or a later one | In `ragged` seed 85 with keepers, at 717934eb, no voter had entries 79 to 84, and a keeper named 84. The cluster fetched those from the keepers. What it lost was 88 and 89, of which no disk knew | Yes. That loss is K1, which a1487ebf excused too |
| The fleet's test expects the made-up version after `finalize`, and not 4 | That version is now 5 | Yes |
| The ceilings of refusals were set afresh by `cargo xtask ceilings` | Every seed has been redrawn | See above. No ceiling of a lost write rose. `ragged-with-keepers` gained a line of 3, which is what such an excuse gets without a line |

The audit's new excuse for an unknown outcome was read by somebody who did not write it. It applies only after a leader has failed, to a guarded write that had no effect and whose key did change.

## With a memo on a member that was added

In seed 1414 of `usual`, a lone voter had grown to two, both lost their disks, and the founder got a new address. The newcomer's memo counted the old one,
so `recover` refused, and said that a reboot ends that. The product was right. The script is `a_newcomers_memo_has_the_old_address`.

| Change | Why the old test was wrong | Is the new one as strict? |
|---|---|---|
| To clear memos with old addresses, the simulator's operator reboots every machine that has not moved | It took only founders to have stayed, so it never rebooted a member that was added, and called the refusal needless | Yes. It still does so only after that refusal, if no disk names the members and no majority has stayed. Added members now count towards that majority, so it does so in fewer cases. Service must still return |

## With the fix of L1600

| Change | Why |
|---|---|
| The check that a node repairs its damage before it serves treats damage that leaves neither a segment nor any readable metadata as a wipe | In harsh seed 8000620191 at 0751f3d6, faults removed a node's only segment and ruined all its metadata. It began a new directory, and rightly served once a checkpoint stood for what it skipped. The oracle took entry 1 for damage to that directory. Harsh seed 869 without keepers failed in the same way. No excuse for a lost write changes. Script `regressions/a_directory_that_damage_has_emptied_is_a_new_one` |

Somebody who wrote none of them read three more changes, and found each as strict: which keeper must show a loss, the emptied directory, and the reboot of added members. With L1404 planted again,
the same four `aftermath` seeds fail under the old check of keepers and the new.

## With the interval tree of watchers

| Change | Why |
|---|---|
| `a_pass_counts_the_keys_that_a_watcher_is_only_compared_with_and_their_length` became `a_pass_counts_only_the_keys_that_a_watcher_watches_and_their_length` | A watcher is no longer compared with keys outside its range, so those take one pass. The new test asks that, and that many or long keys within the range still take several |
| `prefixes_of_many_lengths_cost_a_key_few_look_ups` became one case of `a_key_is_compared_with_few_ranges_however_alike_they_are` | The map of lengths that it counted is gone |

Somebody who wrote neither read both, and found each as strict. The first still has the old case of 1,500 watchers, and the second still has ranges of many lengths, with exact answers.
The drill's bound on previous values was lowered from 6 events a read to 3 after a run on a stale program, and is 6 again.
The oracle now lets a read of the log be contradicted if its receipt is not genuine, as it does an append. No simulated client had sent one with a receipt.

## With leaders in the smallest racks

| Change | Why |
|---|---|
| `writes_pause_for_three_seconds_and_are_quick_after_five` is `writes_pause_for_one_window_and_are_quick_after_five` | Stricter: 2.4 s in place of 3.3. The wait that follows is 0.9 s longer, so that the second put comes at the same time after the failure |
| The simulator's check that a follower's recovery forces no election | It allowed one transfer out of a rack with a majority. It now allows one into any smaller rack |
| Both scripts of H1502 have syncs of up to 400 ms | With 200 ms the bug is fixed, and that story is now a script that must pass |
| `retiring_a_machine_moves_only_its_members` | **Looser:** up to five of the other 1,100 or so clusters may get another leader. Nothing else of theirs may change. [The reason](../a-lost-rack.md#what-failed) |
| The limits of `caulk-lab failover` | `rack-silent` has 2.4 s in place of 3.5. `--cures keepers` had limits from before the gates, which it could not meet ([H830](../bugs/h830-keepers-stand-in-only-after-five-seconds.md)). They are now **looser,** at 2.4 s, 2.5 s and the limits without keepers. `--cures power-safe` has the old ones, tightened to 0.2 and 0.3 s |

Somebody who wrote none of these read them, and two scripts whose expected output had changed.

- **The limits for keepers are looser,** from 0.3 and 0.5 s. H830 is still open, and its scripts keep the old promise. But `one-returns-damaged` with ordinary keepers now has only the limit that it has without any.
- **The check of a follower's recovery is looser** in racks of two, two and one. Any one election that the rack of one wins now passes for a transfer, and that member campaigns first.
- **`a_slow_leader_that_nobody_can_replace_stays`** is as strict. Only the order of two votes differs.
- **`a_leader_with_a_slow_link_makes_way`** no longer shows that the second former leader knows its successor. It learns that only after 9 s, since the successor needs its nonce, which waits behind its queue.

With [H2161](../bugs/h2161-bursts-over-a-long-link-were-refused.md), `a_call_that_would_miss_its_deadline_in_a_slow_line_is_refused_at_once` has a deadline of 10 s in place of 16. Its answers take 5 s, and none is quick,
so they must take half of the deadline.

## After writes moved to their own thread

- **The final audit** stopped a node while the write that deletes a half-fetched optional checkpoint was in flight, and then found that file damaged (seed 506 of `usual`, without keepers).
  It now waits while a node has a write pending *and* inspection finds damage. It does not wait for entries, so what a node has applied must still be on its disk.
- **`a_blackout_in_which_three_disks_drop_syncs_needs_no_person`** asked that no staggered blackout need a person. Since [L1401](../bugs/l1401-a-voter-that-went-dark-first-vouched-for-the-end.md) a tenth to a quarter do, by design, and its four seeds had missed those.
  It now has the honest disks go dark last, and there asks the same. A second test has the old order, and accepts a report only if the oracle finds that a single disk shows the end.
- **`point_in_time`'s wait for `backup follow`** ended once the latest state could be restored. Once that was a full backup, three revisions ahead of the changes, and the test then asked for a revision in between.
  It now also waits for the changes.
- **A fleet's trial could not listen at its start,** once. Its addresses follow from a hash of its folder, so we estimate that two trials share them in one run of a hundred. That is the likely cause, but was not confirmed.
  Each trial now claims its subnet, and takes another folder if that is in use.
- **Chaos let any three of five disks forget during a removal,** and then asked for writes. With seed 286392282 the removal ends first, so that they are three of four voters, and the protocol prescribes a report.
  That report is now counted, if it is uncertain, has one of those two reasons and lies beyond the other nodes' logs. `caulk recover` must then keep every acknowledged write. A second reader accepted a draft that had only the first reason.

## A voter that turns into a learner

The oracle lets a message leave only if a proven node's memo backs it. In seed 1298 of `usual`, a voter that was being removed acknowledged entry 345, and became a learner in the same write.
That write stores no such memo, so the oracle objected. But the disk held the entry's bytes, and the metadata named it. The trace shows both synced before the message left.

In the one step in which a node ceases to be proven, the oracle now reads the disk's metadata, and asks of it what it asks of a memo. All other steps are judged as before.
The script is `in_flight/a_voter_acknowledges_with_the_write_that_makes_it_a_learner`, whose three stories each fail under the old check.
## With power-safe keepers

- **The model took a report on any node's disk for a trace of a commit,** even on one that had never been a member. No survey asks such a node, so seed 724 of `MovingGates` failed
  with a lone voter and no keeper in use. A report is now a trace only on a voter of the best chain.
- **The oracle forbids the silent loss of a write that rested on keepers,** unless a keeper that ran with `--power-safe-disk` has had a sync undone or an image put back. That is
  [K1900](../bugs/k1900-a-keeper-breaks-its-declaration.md). Only scripts and `--keepers falsely-safe` do so.
- **A quarter of the seeds with keepers now declare them power-safe,** and spare those disks drops and images. With such keepers alone, `blackout` staggers most of its outages, no keeper's
  restart excuses a refusal while all disks are sound, and a bare majority must be quick without warning.

## A second reading of the changes that came with numbered writes

Somebody who wrote none of these read them.

| Change | Verdict |
|---|---|
| Chaos's `three_of_four_forgot` | **It was looser than it had to be.** Its second reason is what R5 prescribes when three of four voters are caught. But it asked only that a change had been requested, so it also excused five voters whose removal had not begun, or whose promotion was over. Some node must now show four voters, or a change under way |
| `point_in_time` waits for the changes too | As strict. It adds a condition within the same time limit |
| H26's link is slower, at 2.5 s for 1.5 s | As strict. The script is expected to fail, and guards no promise. The bug is still there, and no longer shows in every seed at 1.5 s |
| The oracle fetches previous values that were left in the log | As strict. It uses the call that the server uses, fails if that fails, and then compares every event as before |
| The oracle lets a read of the log be contradicted | As strict where it matters: only for a receipt that is not genuine. A genuine one that is refused still fails |
| The study "three drop, over 1 s" accepts a report | **Weaker, because the product promises less** since [L1401](../bugs/l1401-a-voter-that-went-dark-first-vouched-for-the-end.md). To restore the old check would bring that silent loss back. A report passes only if the oracle finds from the disks that one shows the end, and the report gives that reason. The old demand holds where the honest disks go dark last |

**`writes_pause_for_three_seconds_and_are_quick_after_five` holds for 6 of 10 seeds,** and that shows no fault. In three, a put "took 10ms". The script measures in steps of 5 ms, and the one that was traced took 5.2 ms,
behind another batch. In the fourth the gates opened 5.22 s after the partition, and the script asks at 5.16 s. They take 3 s and W, beside the time to suspect a voter and a wait for a heartbeat. The script was left as it is.

## After milestones

- **Searches for a value in a node's files** missed the long ones that [milestones](../milestones.md) divide, which are one in 100 in the lab and one in 500 in the audit. A check that a value is absent would then have passed
  for nothing. The lab's, the scripts' and the audit's searches now find a value either way.
- **`old_log_is_written_once`** writes values of 4,920 bytes in place of 5,000, so that with their milestones its entries are as long as before. Its limits are the same.
- **`lengthening_completes_an_entry`** needs blocks that are all zeros, and so now has `compression=none`.
- **The simulator and chaos** now draw `--compression`. In the simulator a third of the clusters compress and a ninth have `none`, and every third member keeps the default.
## A voter that turns into a learner

The oracle lets a message leave only if a proven node's memo backs it. In seed 1298 of `usual`, a voter that was being removed acknowledged entry 345, and became a learner in the same write.
That write stores no such memo, so the oracle objected. But the disk held the entry's bytes, and the metadata named it. The trace shows both synced before the message left.

In the one step in which a node ceases to be proven, the oracle now reads the disk's metadata, and asks of it what it asks of a memo. All other steps are judged as before.
The script is `in_flight/a_voter_acknowledges_with_the_write_that_makes_it_a_learner`, whose three stories each fail under the old check.
## After keepers were sent notes of commits

- **`keepers/the_first_commit_after_a_leap_does_without_keepers`** expects a report, which needs open gates. Those were open only if the election after the blackout happened to choose n4 or n5, which are then
  cut off: in three of eight seeds. The notes drew another leader. The script now waits for 3 s after the cut, and has the old ending in all eight.
- **The oracle fails a silent loss of which a keeper knew,** if that keeper has been at hand ever since. A keeper's end was always on its disk, and may now be only in its memory. Seed 31 of `aftermath` with keepers
  restarts one within the same instant. The check now asks what it did before of a keeper that has restarted, which is its commit and its entries. Of one that has kept running it also asks the notes.
- **`power_safe/no_write_waits_when_two_followers_fall_silent`** asked that three single puts take under 10 ms beside a load, and times them in steps of 5 ms. One that waits for the load's batch takes 10.
  That failed in two of eight seeds without backstops, and in two of six with them. It now asks for under 15 ms. A put that had to age would take 2 s.

## The capped disk tells how much is free

The rack drill's returning nodes ran on a disk that could not tell, unlike any real one. Such a node makes every late segment on its own thread, since it must
know that the entries fit. The cap now passes on what the device says. Its rates, the load and the judge are as before. A node that knows of free room also keeps
the log from before a jump for longer, and so recycles less. [The comparison](../catching-up-beside-clients.md) has this disk on both sides.
## A second reading of the changes that came with power-safe keepers
- **The oracle takes an old milestone for blank space,** by its own reading of the format: only at the start of a block, and only that of the file's last place.

Somebody who wrote none of these read them.

| Change | Verdict |
|---|---|
| The oracle reads the metadata of a voter that turns into a learner | **It was looser than it had to be.** It held for every step that ends a node's proof, and reads what the files show, synced or not. A step with a failed sync is now judged by the memo alone again |
| Chaos's `three_of_four_forgot` asks for four voters or a change | Stricter. It only adds a condition |
| A broken declaration excuses a write that rested on keepers | As strict without the flag, and with a true one. The promise for one rack or three machines is checked before it |
| Safe disks are spared drops and images | As strict for ordinary keepers, which three quarters of those seeds still have |
| A keeper that has restarted is asked only for what it had synced | As strict. Before the notes, its end never passed its commit and its entries |
| `the_first_commit_after_a_leap_does_without_keepers` waits 3 s more | Its put no longer tests that rule, since the leap's first commit has aged by then. Gates had already put the rule out of its reach. `power_safe/the_first_commit_after_a_leap_ages_all_the_same` now guards it |
| Three puts may take under 15 ms, for 10 | **Looser by one step of its clock.** It still fails a put that waits the 10 ms after which keepers are fed |

**A gap remains.** The oracle counts a refusal as correct when no voter has a commit, even if a backstop does or should. So no seed could have shown [L2102](../bugs/l2102-a-new-backstop-missed-some-writes.md).
| Searches for divided values | As strict. They find all that they did. None finds a compressed value, so a check that a value is absent needs a cluster without `lz4`, which all have. The searches of `bug-tests` and of the rack's doomed entry are unchanged, and their markers lie in short entries or at the start of a batch, where no milestone is |
| `old_log_is_written_once` | As strict. The entries have the same length, and the limits and the output are the same |
| `lengthening_completes_an_entry` | As strict. Its leader lays out the same bytes as before, and the output is the same |
| An old milestone is blank | As strict in its rule: the same block had the fill before, and a node must still take a dropped one for unwritten. But the oracle has always let a tear that shows nothing blank count as damage, and more tears are now of that kind. So it could not notice [H2120](../bugs/h2120-tears-hide-in-recycled-blocks.md) |

## A leader that is mostly deaf

`unruly` failed seed 83 by [H1940](../bugs/h1940-a-leader-that-is-mostly-deaf-stays.md). It now counts that exact failure as an open bug, as it does H1502, and goes on with every other check. That is looser about promise 5, and excuses no lost write.
The bug's own script still fails.

## A second reading of five checks

| Check | Verdict | Then |
|---|---|---|
| H1940's counting | Too wide: deafness to one healthy member sufficed | It must be deaf to all that hear it |
| The deadline of 10 s in `a_call_that_would_miss_its_deadline...` | Looser: the last call exceeded the room 1.8 times, and not 1.2 | Fewer calls are added |
| The excuse for a false declaration | Too wide: any keeper that had ever gone back excused any such loss | It must go back after its declaration, and after that commit |
| `check_message` | Still accepts metadata that is written and not synced, in a step with no failed sync | Left |
| The model's traces | Looser than its comment: a former voter's report counts as no trace, and one keeper's going back excuses every entry | Left |

## Leaders after a fleet's rolling restart

`a_fleet_loses_nothing_through_outages...` asked that no machine lead more than two of three clusters. Each of those now has its only rack of one on the same machine, where [its leader belongs](../a-lost-rack.md).
The test now asks that this machine lead all three.

## A trio that stalls keep in force

The check with one member away asks that no trio be left within 30 s. Seed 780 failed that by [H2063](../bugs/h2063-brief-stalls-keep-a-trio.md), and that exact failure is now counted as an open bug.
That is looser about the trio. Writes and the record are still demanded, and no lost write is excused.
A second reader found that it could also hide a pause of up to 60 s, so a write must now have come in the first 30 s. Any trio that stays in such a seed is still put down to this bug.

## A backlog that is bounded in seconds

An idle leader whose followers do not answer now appends a quarter of an I/O unit, where it appended half. No check is looser for any of the following.

- Four scripts need such a leader to append 2 KiB, and so now have I/O units of 8 KiB. They are `a_trim_counts_though_a_learner_has_a_copy`, `a_trim_that_a_wiped_node_may_have_committed`,
  `an_unbounded_term_outlasts_a_power_loss` and `k898_*`. Their outputs are unchanged. `a_leader_without_a_majority_keeps_its_log_short` now expects one put to be written, and not two.
- `a_leader_that_finds_too_little_room_is_replaced` waits 6 s before its first put, and not 3 s. A silent voter now counts as having room for 5 s, so the earlier put was taken and later acknowledged, and the story no longer had a leader that refuses everything.
- Two scripts of slow leaders print another delay and another set of voters.
- A quarter of the `unruly` seeds keep the full load, where all had a twelfth of it.
- No seed is counted under H1502 or H2063 any more, so `the_simulator_knows_a_far_leader_that_commits_too_late` is gone. H647 counts only if there was an election, and H1940 only if there was none. So `the_simulator_takes_no_hang_for_an_open_bug` fails after 30 s, and not 60 s.
- The open test of H1940 passed at its one seed by chance, and now tries seeds until one fails. That of H1502 has slower disks, and its former story is now a script that must pass.

## Two more stories need the faulty disk

The first pass of `dist-test` now leaves out `a_quiet_cluster_whose_disks_all_go_back_to_one_instant_keeps_its_last_write` and
`a_blackout_that_takes_a_rack_back_into_its_recovery_is_reported`. Both make a disk forget, which the shipped program cannot do. That is as strict: they still run in
the second pass, and in CI.
## Overtaken guards in the failover drill

`caulk-lab failover` allowed no failed call. But since the fix of W528 [some guarded writes must end in an unknown outcome](../overruled-writes.md#what-it-costs-in-a-failover-under-load), so it missed whenever the leader went silent.

**It is now looser by those calls,** in the scenarios that kill or silence the leader. It shows them in a column of their own, and they are still among the failed calls. It proves four things of each, and any other failure is still a miss:

1. The call was a guarded write, and its error was `possibly due to previous leader failure`.
2. It was sent before any write had been acknowledged in the present term. So it was under way during the change of leader.
3. The first change to its key after its guard was another write's. A read and a watch show that.
4. It had no effect. From then on, any sight of its value is a wrong answer, where before that was allowed.

A clean restart of the leader, and a failure of followers, still allow no failed call. No limit on a pause has changed. A second reader went through those four proofs, and found them sound. The drill is still looser than it was.

`caulk-lab cliffs deadlines` became stricter. It divided the answers by 15 s even if its client had needed longer to send, which overstates them. It now divides by the time taken, and says how much was sent.
## A directory that is mounted again

Seed 9100401054 of `ragged` said that n3 served without an entry. R9 allows that after 5 s without a leader, except on a new directory. n3 was on the directory on which it had last served, but the oracle
took it for new, since an empty one had been mounted in between. It now asks whether this is that same directory. No excuse for a lost write changes. The script
`a_directory_that_is_mounted_again_is_not_new` fails in the same way under the old oracle.

With the fix of [H2260](../bugs/h2260-voters-asked-each-other-for-what-only-a-keeper-had.md), three members of `a_member_that_skipped_an_entry_is_no_witness_for_it` are waiting at its second look, where they were
still recovering. No write is taken then, as before, and the same loss is reported.

## Both backstops are waited for, and their shelves have heads

Since [L2440](../bugs/l2440-one-of-two-backstops-had-no-writes.md), a commit waits for the slower of two backstops. `one_adds_no_round_trip` had two, and its mean rose from 3.8 to 4.08 ms, against a bound of 4 ms.
That is the fix's cost. The script now has one backstop and the same bounds. `two_add_only_the_slower_of_their_syncs` has two, with **a looser bound** of 4.25 ms, which a second round trip (5.4 ms) would still break.

`l2261_a_keeper_releases_nothing_that_every_voter_has_skipped` no longer reached its fault. Its link took longer than a fetch may, so a millisecond decided whether the voters skipped the gap or surveyed again, and the
heads moved that millisecond. The link is now half as slow, and the gap four times as long. Its demands are unchanged, and it still catches `skipped-entries-are-released`.

The unit test `what_a_forced_recovery_gave_up_shows_no_loss_in_the_next_era` demanded that a keeper say nothing to an earlier era, which was [L2441](../bugs/l2441-a-keeper-was-deaf-to-voters-that-dropped-an-era.md).
It now demands that the keeper's only reply tells of its era. The oracle took a commit for backed if any keeper had heard of it. It now looks for the entry's bytes on the disk of a backstop.

## The drill did not find the entry that it was to ruin

`rack-outage` ruins every copy of one entry in its doomed clusters, which must then refuse. It looked for that entry in the newest 64 MiB of segments. A node now keeps up to ten empty segments ready beyond its log, so
with a log of 300 MB the drill found nothing, left the entry intact, and called the cluster's recovery a violation. It now searches until it has found the entry. No verdict has changed.
Two such clusters on one machine went on before this change, and report the loss after it.

## A copy of the metadata from before a jump

`regressions/old_metadata_hides_no_write_after_a_jump` leaves a node with only the copy that rested through its jump, a little over W later. Since [H2560](../bugs/h2560-no-log-is-deleted-while-terms-change.md)'s fix, that copy has
been rewritten by then, and the old log deleted. The script now puts the old copy back, and keeps the old segment by a rename that fails. Its expected output is unchanged, and it still fails with the
edit of the planted bug `a-lone-copy-hides-a-jump`. A second reader found it as strict on that condition. It no longer shows that this state arises by itself.

## A proven member votes without the state at once

The oracle let a node serve without a checkpoint for what it lacks only after 4 s without a leader, which mirrored the rule's wait. [That wait is gone](../members-that-kept-their-power.md) for a node that
was proven before the step, so the oracle drops it for such a node too. It still demands that each lacking entry is committed, was never ruined on that disk, and that the directory is not new.
That a node which owes a witness's check still waits is now shown by the script `a_member_that_owes_a_check_does_not_vote_at_once`, and no longer by the oracle. No excuse for a lost write changes.

**A second reading found the check weaker than that.** It looks only at entries that a status has listed as damage, and a proven node that lacks only what it skipped now lists none. For such a node, the product's own
`is_only_behind` therefore decides whether the check applies. That function has its unit test and three planted bugs, and the script `a_member_that_has_skipped_and_is_damaged_casts_no_vote`. The oracle's checks of winners and of
lost writes are unchanged. To close the gap, the status would have to name the skipped entries.

## A term that only a status had

In the usual seed 28000041 a candidate's sync failed, so its new term reached neither its disk nor a peer. Its status never falls, and went on showing that term while it recovered in the one before.
The oracle took the status's term for the one whose vote the recovery had spent. After a crash the node campaigned in it, which is safe, and the oracle called that a second vote.
It already passed over such a term while the process ran, and now does not carry it into the next process either. As within a process, that also forgets a vote that was synced, if the disk failed later in the same term.

## A status in the middle of a repair

`catching_up/a_member_that_skipped_an_entry_is_no_witness_for_it` prints each member's state while four of them still fetch and survey by turns. Since [H2564](../bugs/h2564-each-fetched-segment-costs-two-syncs.md)'s fix,
three are fetching at that moment, where they had been surveying. The same four are damaged, no write is taken, and the same loss is then reported.

## The stated disk after a forced recovery

The simulator's check of the stated disk took the rate of writes from the oracle's commits, which stand still after a forced recovery. So fresh seed 212287455979523 of the usual climate failed: it wrote steadily after one,
and none of that was in its sum. The check now follows the leader's log there. The sum and the 30 s are unchanged, and that seed takes the same course and passes. Nobody else has checked this change yet.

## The audit's orders for a faulty disk

Since 47b0e6e3 the orders had one more field than the audit sent, so a node ended as soon as a scenario steered its disk. None of those scenarios is in CI.
The audit now sends that field. It also counts a call that was refused with `too many requests` under P111 as well as P11. No check is looser.

## Restores and foundings that are now refused

- Two tests of `fleet restore` expected it to choose between two clusters of one name by itself, which is [W2482](../bugs/w2482-a-restore-prefers-an-abandoned-restore.md).
  They are `a_lost_site_comes_back_from_what_was_shipped_and_its_return_harms_nothing` and `a_lock_from_before_a_restore_neither_hides_the_restored_cluster_nor_gives_its_ports_away`.
  Each now demands the refusal, and then the same result as before with `--serial`. **Tightened:** the second reader saw that no test was left in which
  a second restore must succeed without that flag. The latter test now demands it with the newest lock, and the seeded test of shipping with and without a lock.
- The tests that found a fleet with `backups` make that folder first, as an operator now must. No assertion changed.
- The random test of damaged folders also restarts its follower at random, so that it meets both kinds of numbers. Its stories and checks are the same.

## A restore without a lock guessed by other names

`a_cluster_is_restored_to_a_moment_beside_its_old_directories_and_only_with_consent` failed in 2 of 32 runs. Without a lock file, `fleet restore` looks for the old members where the fleet file would put them.
Placement goes by the machines' names, and the test's second file names them by their random addresses. So with two machines in each of three racks, the guess can miss all three voters of a cluster.

The test now has one machine in each rack, where any names give the same places. Its assertions are unchanged, but its cluster `a` no longer has room for keepers. It passed 32 of 32.
The limit is real for users too: with no lock file and renamed machines, the command may not find a cluster that still runs. It always says that a person must keep the old site off.

## Tests that assumed a timing

Each of these failed only on a starved machine, by its staging. A second reader compared them, and three were then made stricter again. What is still looser is below the table.

| Test | What it assumed | What it does now |
|---|---|---|
| `a_flag_that_was_left_founds_nothing_more…` | It waited for the machine's note, which hid [W2610](../bugs/w2610-init-if-blank-founded-twice.md) | It runs once without waiting, and once after the finished note |
| `a_busy_clusters_catches…`, `the_record_outlasts_a_wipe…` | That ten puts take less than the window, that one of their stamps names the machine, and that no election comes before its return | It stages the drop until all three hold, and waits until every voter counts before the blackout |
| `a_page_at_an_old_revision_reads_little_of_the_log` | That the first write is answered within 2.5 s | It counts the age of a revision in writes |
| `a_large_put_over_slow_links_deposes_nobody` | That the proxy wakes on time. It never made up lost time, so the link was slower than stated | The proxy goes by deadlines, and the put must take 6 s |
| Every story that begins with a landmark | That a node which serves has a leader | It waits for one |
| `binary_values_on_new_connections_are_kept_under_tls` | That a handshake takes under a second | The lab's client allows it the call's own limit |
| `reads_wait_for_as_long_as_the_line_moves…` | That two timers which are due at different times fire apart. A reader whose own timer fires just as room is freed can pass one other | It runs on a paused clock, like its neighbour |
| Three tests of the lab's proxy | That no read is interrupted | They read again |
| `a_script_reads_the_plan_and_accepts_it_by_name` | That the survey is over once two members are waiting | It waits until all five report the loss |

The two tests of the record no longer meet, by chance, a drop that goes uncaught across an election, or a blackout while a voter is away. The first is a known issue. The others no longer
fail for delays that nothing promises to avoid: a second for a handshake, or the time until the first leader. Old pages still fail if the host stops the lone node for 3 s, since sending
refused calls again would hide a list that stalls it.

That test then [failed in CI once more](../schedule-of-the-tests.md#a-drill-that-failed-only-in-ci). It now sends a refused write again, but only before any list runs, and it takes half of the queue. A second reader found it as strict about pages.

## A blackout now needs proof

[The default after a blackout](../proof-after-a-blackout.md) is now a report. Tests that expect a blackout to resume keep their demands under `--after-blackout resume`. So do those that expect a report
for some sign of loss, since the default's report would satisfy them even if the sign were overlooked.

| Tests | Change |
|---|---|
| 87 scripts | `resume` is added to the line that founds the cluster. No expected output has changed |
| The lab's tests in which every voter loses power, and 20 programs in `bug-tests/fixed` | The voters run with `resume`. No assertion has changed |
| `caulk-lab chaos`, the audit, the simulator's study of stamps, the seeds that look for planted bugs, and the fixed seeds of `usual`, `harsh`, `blackout`, `ragged` and `aftermath` | They run with `resume`, and their ceilings are unchanged. `rack`, `drill` and `unruly` run with the default |
| The scripts of K1, K13 and K853 | They now expect the report, and are in `scripts/proof` |
| The oracle | Under the default it excuses a refusal after a blackout, and no silent loss but for an old image, a false declaration or a lone voter. An entry that had a copy at such a report is owed from then on, so a later report that names it is no needless refusal |

The default has its own scripts, 450 fixed seeds, and `faults/proof.rs` on real processes. These checks of it are looser or thin:

- The oracle lets a watch be told "compacted" from any revision that the product put in doubt. Only scripts bound that.
- It excuses a report whenever too few voters have proof, even after clean stops or beside a whole backstop, and the seeds under the default have no ceilings. Only scripts show that no person is needed.
- An image, a false declaration or a lone voter at any time in a run turns the new check off. The old checks remain.
- `fresh_seeds_keep_the_promises` runs under `resume` only, no seed runs at version 4, and the audit has no scenario for the default.

## An entry that was cut short, and then jumped over

Seed 1101 of `usual`, without keepers, said that n3 served without an entry that had been ruined on its disk. n3 had crashed while it wrote that entry, and had never acknowledged it. The oracle already lets a node
skip such an entry if its memo lacks it. But it asked that at every step, by where the log ended, and n3 jumped far past the entry before it served. It now asks once, at the first step after the damage.
An entry that is ruined again is judged afresh. No excuse for a lost write changes.

## After the index got a twin, and jumps took the stock along

- `any_flip_cut_or_misplaced_block_ends_the_file_at_its_section` now deals each harm to both files, and demands the same of that. It also deals it to each alone, and then demands that nothing is lost.
- In `a_fetched_checkpoint_gets_the_space_of_the_files_that_wait`, n2 now writes to a recycled segment after its jump, where it had made a new one. The script still demands that files wait, and then that none do.
- `a_job_that_is_raised_while_it_waits_goes_on` now waits on the thread that made the claim, and sets the flag on another. A claim belongs to its thread.
- The oracle reads from a segment's name which fill it has. It shares no code with the storage for that.
- A disk can forget that a segment was carried ahead, and yet keep the new file that was made in its place. The node then uses the first by name, and salvages from the other. The oracle read the last,
  and so said that a node served without an entry that it had. It now reads the first too, and aims its damage there.

## A member that was away

[These changes](../a-member-that-was-away.md) make a member quicker, so some stories no longer reached their moment.

- `a_learner_is_promoted_once_it_has_the_state` kept two backfills from ending by making all jobs of a checkpoint's priority late. A backfill now ranks higher, so it holds their fetches. Its output is the same.
- `a_directory_that_is_mounted_again_is_not_new` relied on a slow link to keep n5 from having the state. It now has a small budget too. Its output is the same.
- `the_end_of_a_target_is_left_to_the_others` guarded a wait that is gone, as did its planted bug. `the_end_of_a_target_is_fetched_at_once` tells the same story and demands the opposite.
- In `a_refill_leaves_fill_in_its_gaps` n2 was done before the power loss that should come halfway. n1 now writes no checkpoint for it, so n2 has only gaps in its log, and no unfinished checkpoint to report as damage.
- `a_jump_takes_the_stock_along` now shows more segments ready, since a jump deletes old log sooner.
- Two unit tests state constants that have changed: the priority of a backfill, and the time over which a rack's nodes read their newest log.

## The half-upgraded cluster's blackout

`a_cluster_that_is_half_upgraded_returns_from_outages` ends with a power loss of all five. From version 5 the default reports that, so from there the story runs under `--after-blackout resume`, with the same demands.

## The end of a log, with a lone copy of the metadata

Since [L2041](../bugs/l2041-a-lone-copy-hid-the-writes-after-a-jump.md), a node with one copy of its metadata does not take a hole for the end of its log, but reads on after its last intact entry. The oracle still stopped at the hole.
In the usual seed 1151, a torn power loss left such a node with no sign of an end after that entry, and two other voters had lost their ends too. The oracle called their report needless.
At a start with a lone copy, it now looks for the end in both places, by the same test of what the disk holds. That explains only a refusal.
A first version set `end_hidden`. A second reading showed that this could also take away a sign of a lost write, before the start or after a later power loss, so it was withdrawn.

The seed is most likely a case of [H2262](../bugs/h2262-a-forgotten-term-makes-an-old-tail-count.md): its leader kept every write.

**Second reading, with the fix of H2262: sound, and it cannot be deleted.** It needs a lone copy at the start, an intact entry past `synced_to`, and no visible end after that entry. If that tail reaches beyond every known commit,
it may be a committed entry, and the report is right. The excuse is wider than the product only for a tail before a known commit, outside a blackout. It was not narrowed to that, because the oracle knows which entries were committed,
but not which of those commits a survey hears of. A script guards that case instead. `end_blurred` is read in three more places. One excuses a refusal, `is_pointed_to` then demands a report, and `can_deny` is false of a node with a lone copy anyway. So it excuses no lost write.

The rest of the fix of L2041 adds a refusal, and so an excuse for it, `has_bytes_past_a_hole`. It is the last of the excuses for unknown tails, and is only for a voter that has lost its term and whose disk shows a whole block of other bytes past blank space.
With the voters that were already unsure, those must be a majority. It sets nothing that another check reads.

**Its second reading: it excuses no lost write, but is wider than the product.** The product refuses on such bytes only outside a blackout, and only beyond every known commit, and the excuse asks neither. It is also counted
under the label of voters that lost their memos and their ends. It has not been narrowed yet, since that needs a long run. A test of row 4 guards the condition on the commit, and nothing but that label's ceiling guards the one on blackouts.

**A later start.** In the usual seed 136301719456875, a voter started with no metadata and saved that its term may be old. It then lost power, and its last block became unreadable. Its next start had several copies,
and so the oracle stopped at an earlier hole, while the node read on after its last intact entry, as it has since the first fix of L2041. That block could be of any term and lay beyond every known commit, so the report was right.
The same excuse now also takes `hides_an_end_past_a_hole` for a voter that has lost its term. That too explains only a refusal. The script is `regressions/a_lost_term_stays_lost_through_a_second_start`. A second reader agreed that the report is right, and that the change excuses no lost write.

## A restart during `caulk recover`

The script of [W2404](../bugs/w2404-a-restart-during-recover-forgets-the-doubt.md) crashed the voters 1 s after the command, when they had copied the doubtful entry. With the fix they have yet to go on by then, so the report returns.
One story therefore waits until the entry is copied. Another keeps the 1 s, and runs the command again. Both make the old demand of the watch.

## A backup of the last revision before a gap

`a_backup_of_a_revision_that_a_blackout_took_is_kept` demanded that such a backup is deleted. It may hold the only copy of a lease or a user, so the test now demands that it stays, and that the one before it goes.

## Progress after a watch's own event

`progress_is_told_only_to_quiet_watchers_and_never_while_one_starts_in_the_future` demanded progress at the revision of the watch's last event, which is [W2700](../bugs/w2700-a-clean-stop-repeats-a-go-watchers-last-event.md).
It now writes another key first, and makes the same demands. The planted bug `no-last-progress` is now caught by a test of the store, since the watches of the story on real processes no longer need that message.

`a_lost_node_fetches_a_manifest` cuts a checkpoint at its manifest. Footprints have made the first chunk one block longer, so it cuts one block later.

Five programs changed as they moved to `bug-tests/fixed`. Each still fails on the program from before its fix, and a second reading found none weaker.

- W2702's names gRPC's C++ library as its user agent, and also demands that other clients are confirmed as before.
- W2705's watches a prefix, which the key's own revision cannot vouch for.
- W2711's runs `fleet heal` and demands its reason, in place of waiting a minute for a heal that must not come.
- W2713's demands both the refusal and the warning under `--allow-slow`, where either used to do.
- W2738's waits for the full disk to be reported, in place of a fixed time.

## Neighbours that blur a quiet prefix

In `a_watch_outlasts_a_clean_stop_in_which_its_neighbours_become_more`, and in the expected failure of W2900, the neighbours are now deleted too. Puts alone no longer blur the prefix, so neither would have staged its case. A second reader found them as strict.

## Tails have places of their own

`streams_locks_and_probes_stay_within_their_sources_room_and_renewals_have_a_reserve` demanded that Tails take their address's room, which was [H2733](../bugs/h2733-idle-tails-take-the-room-of-their-address.md).
It no longer has a row for them. `tails_that_wait_in_the_node_leave_their_source_all_its_room` demands their new bound exactly, also once they have been given up. A second reader found that sound.

The programs that showed H1067, H1173, H2732 and H2733 on real processes were deleted with their fixes, because a member that its machine stalls for seconds would fail them. That is looser.
Each bug now has a script or a unit test that counts, and its file gives the result on real processes.

## After long syncs were told from narrow disks

`a_slow_majority_is_kept_busy_and_is_never_given_much_more_than_the_horizon` demanded rounds of about 2 s from a majority whose least round trip is 1 s. That limit is the cause of [H2526](../bugs/h2526-long-syncs-starve-a-needed-voter.md).
The case now has a round trip of 300 ms, and up to 6 rounds in 50 may be probes, which are shorter. Its other three cases are the same.

The round trip of 1 s has moved to `a_majority_with_long_syncs_is_given_most_of_what_it_can_write`, beside two longer ones. It demands a rate, which the old test did not, and **allows rounds of 5.5 s where 2.4 s were allowed.** That is looser, by design. A second reading noticed that this entry was missing.

## The excuses under the default

Five of about 8,300 seeds under `--after-blackout report` were excused for a lost write: harsh 932002425, and usual 912000444, 912001378, 912001990 and 912002026. All five ran the old program throughout, at version 3, where the rule has not begun.
But the excuse did not say so. A second reader found that none of these changes widens an excuse for a lost write. The one for seed 932003685 was wider than it had to be. It now needs a listed keeper that has never known a commit.

| Check | Change |
|---|---|
| A lost write under the default | **Stricter.** It has one of four excuses of its own: no version 5 yet, an image, a false declaration or a lone voter. An image must have been put back after the entry was written, and a lone voter must be one that a recovery could find in force. Before, either excused any loss in the whole run |
| A finalization that the disks dropped | **Stricter.** It excuses nothing once every member has been at version 5 for W |
| A false declaration | **Stricter,** in the oracle and in the model. The keeper that went back must have got as far as the lost entry |
| Bytes past a hole | **Stricter.** They excuse a refusal only outside a blackout, and only beyond every commit that a voter knows. The excuse has its own name and ceiling, and is tried last. `hides_an_end_past_a_hole` is counted with it, and is still not held to the commit |
| Ceilings | **New** for `aftermath`, and for the fixed seeds under the default |
| A segment's name | The oracle took a recycled segment's origin for its directory's id. It now reads the id |
| Every commit ends on a block boundary | **Added, and taken out again.** Seed 21 of `unruly` showed that it is no rule of the protocol. It had been the argument that [L2041](../bugs/l2041-a-lone-copy-hid-the-writes-after-a-jump.md) leaves nothing, so that remainder is among the known issues |

Four harsh seeds failed by the oracle's fault. Each change accepts a refusal that was right, and none excuses a lost write. Their scripts are in `regressions`.

| Seed | Why the refusal was right | Script |
|---|---|---|
| 932000938 | The voters' log ended in a deposed leader's entry. A learner had the next index, but the commit before that had no copy | `a_learners_copy_past_a_lost_entry_ends_no_report` |
| 932003685 | No leader had reached the keepers yet, so their disks looked like unmounted ones. The oracle allowed that wait only for a keeper that had come to harm | `a_keeper_that_no_leader_has_reached_is_awaited` |
| 932004418, 932004930 | A disk that had really dropped syncs was on record when a second outage began. The oracle knew of a record only if it found the file at the next start | `a_disk_on_record_counts_when_a_sync_fails` |

Two more seeds failed while these changes were tried. Both changes are **looser, for refusals only.**

- Usual 31350086 met [K3](../bugs/k03-a-loss-that-may-be-none.md): the only copy of a node's metadata named an entry that it had rightly cut. The oracle now counts that with the entries that were finished and are gone. K3's script still fails, by that excuse.
- Harsh 953000099, with `--keepers always`, demanded that two of a trio resume although one had an unreadable last entry of which no running node had a copy. The third may have had that, aged and committed. The demand now needs a copy of all that was ruined.

A second reader found that neither excuses a lost write, and that both are wider than the evidence forces. The first never checks that the entry was rightly cut. The second also lapses for a ruined entry of a stale term. Neither has been narrowed.

The simulator tells `caulk recover` that a keeper which is down has a closed port, even if it has no power. Only a script with a frozen keeper meets the new refusal, since seeds and chaos never do.
The simulated operator names every keeper in `--gone`, and now also those that were removed, which an old disk may still list. Three seeds in 900 had failed for that.

Since [W3000](../bugs/w3000-a-slow-ordinary-keepers-writes-were-given-up.md), `caulk-lab chaos` names its keepers in `--gone`, and the audit names those that it has switched off. Both then demand what they did before.
`keepers/old_images_of_all_five_are_reported` is **looser by that fix.** It demanded a report while one keeper was down. It now demands a wait for that keeper, with no write, and then the same report. So does the unit test `a_keeper_shows_up_old_images_of_all_five`.
Since [H3002](../bugs/h3002-a-keeper-asked-only-once-who-the-members-are.md), a keeper on an empty directory learns who the members are, and so says `serving` in four scripts. The voters still wait for its disk.

A reading of release 0.4 named three more looser checks of losses and refusals, which were left.

- After seed 9100003159, a wait for a keeper's disk was also accepted where the cluster had another reason to refuse. A person is needed either way, and it excuses no lost write.
- The model takes a former voter's report for no trace of a commit. No survey waits for such a node, so no rule could rely on it.
- A check of promise 2 goes by the words of two reports. To reword either fails a script, and to reword the one about dropped syncs also fails the fixed seeds.

## The fleet's open bugs

Eight programs moved to `bug-tests/fixed`: H2710, H2712, H2714, H2716, W2717, W2718, W2719 and W2740. Five of them now wait longer for the right outcome, 90 s or 30 s, since a busy machine must not fail them.
Without their fixes that outcome never comes.

`a_heal_stops_at_a_change_that_somebody_else_has_made` demanded that a voter's heal waits for a keeper that is leaving, which is [H3113](../bugs/h3113-a-voter-dies-while-a-keeper-is-leaving.md).
It now demands that it waits for a change of voters, and that a keeper's heal waits for the leaving keeper.

"A backup may be slow, but not be missed", in `deploy/alerts-test.yml`, gives its two clusters a target each. Without one they would now be gone ([W3110](../bugs/w3110-four-alerts-stayed-silent.md)).

## After huge deletions got prefaces

| Change | Why |
|---|---|
| The expected failure of H961 is replaced by the script `h961_writes_pass_a_huge_deletion` | It had one large put on a disk that hung for 15 s stand for a huge deletion. The new one ends a real lease whose names need 20 s |
| The program of H2730 is deleted | It counts elections, which a stalled machine can cause too. A second reader saw it pass unchanged, once. **Looser:** that script narrows a link, so nothing tests a preface on slow disks, or its wait for segments |
| The clients of H1146's program now give up after 5 s and try again | That is the case which stays open. With patient clients, 329 leases ended before the fix, and none after |
| `a_lease_outlasts_the_wait_of_its_renewal` no longer demands that a lease ends within 30 s while renewals wait | That limit was the rest of W2020. **Looser** for a dead holder, whose lease must now end within two minutes, and within 11 s of the last word. Stricter for a live one, whose renewal may wait for a minute |
| Seeds with the smallest I/O unit give a preface to any deletion of three keys | So that faults meet prefaces. The oracle demands each whole preface within its entry's trim unit |

## An ordinary keeper beside a misplaced backstop

`usual` seed 912000185 and `harsh` seed 932000674 at 1a98dae7 failed the demand that a bare majority is quick with keepers. In both, the only power-safe keeper shared a rack with a majority, and so could not stand in.
By R16 the ordinary one then does not either, or a blackout would need a person in spite of the backstop. **The demand contradicted that rule, so in that layout it now asks only that writes go on.** Every other layout must be quick as before.
`backstops/an_ordinary_keeper_does_not_stand_in_beside_a_misplaced_backstop` shows what the rule is for. The blackouts in those seeds had nothing to do with it.

## What a member may lack when it serves

The check "serves, and has not repaired" looked only at entries that a member's status had listed as damage. A proven member that has jumped lists none, so most jumps went unchecked. **The oracle now also notes the holes of a member that is repairing
and lists none.** Each must be filled when it serves, or be a commit that its disk has never held.

**One case is looser.** A new directory must have a checkpoint for whatever it lacks when it first serves. In `usual` seed 912003244 a directory had been refilled as a learner, and so had had the state and all the log. It then lost power,
skipped later commits like any other member, and voted. R9 allows that, and its old directory had never held those entries. So a directory now counts as new only until it has once lacked nothing up to the commit at which its
predecessor was emptied. A second reading added that bound.

**So is a second.** In a `rack` seed, a power cut struck the write of an entry whose sync never returned, and damage then ruined it. The member had not acknowledged it, and later skipped it like any other commit. The oracle allowed that
after a crash, and now also after a power loss, for entries beyond where the log ended when the member was last proven. That has had no second reading.

## Open bugs in `unruly`

Under a mostly deaf leader, promise 5's time began again without limit. Now that fault is ended once H1940 is recognised, and a write must follow within 15 s. H647 is no longer recognised if the new leader has committed for as long as a call may take.
Each is looked for once, when the 30 s run out. Both checks are stricter.

## The stated disk after a forced recovery

The rate of writes was taken from the end of the leader's log, so an era that began further on counted as a burst, and raised the stated size for the rest of the run. It is now taken from the commits of one era at a time.
Once histories have parted with no forced recovery, only revisions are judged, and this check ends like the others.
