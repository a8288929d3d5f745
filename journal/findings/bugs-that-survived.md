# Planted bugs that survived

At 0785927 a reviewer planted bugs of their own, and some passed every test. These four concern rules that the simulator
can see. Each needed a rare run of faults to do harm, so the simulator now checks the rule itself. Counts of crashes are
from seed 0 of the usual climate, at about 3b71da7.

## A vote that is not saved

A vote usually comes with a new term, and saving the term saves the vote too. So forgetting to save shows only if the
term came first, the voter then crashed, and a second candidate of that term reached it. The oracle now demands that a
step which casts a vote syncs, and that a node which stays proven casts only one in a term, even across a crash.
`vote-not-saved` is caught after 23 crashes, and `vote-forgotten-in-a-crash` after 460.

## A lease clock that runs while there is no leader

The simulator checked only that a lease lasted its TTL. One that was charged for an outage still did. Leases are now
judged by a clock that stops while no node leads, or while a leader has long committed nothing.
`lease-clock-runs-without-a-leader` is caught after 254 crashes, and `lease-clock-runs-without-commits` after 3,006.

## A serializable read that goes back in time

Such a read may be stale, so any committed revision used to pass. But a node promises never to show an older revision
than it has shown before. The simulator now holds each process to that, and catches `serializable-read-goes-back` after
246 crashes.

**The check found a real bug at once** (harsh seed 604, and 2 more in 2,000). A node that lags forwards its reads to the
leader. A leader that had just been elected answered from a state that was one revision older than the node had already
shown, and the node passed that on. It now asks again. `forwarded-read-goes-back` takes the fix out, and is caught after
27,877 crashes.

## A commit notice that is accepted from any term

This one does no harm. A leader sends a short notice of its commit ahead of a forwarded answer. A follower ignores a
notice from a later term than its own, because in its own term it could still follow a stale leader who lacks the entry.
But that case cannot arise:

1. A notice is sent only if the commit has moved since the last append to that follower, and a new leader sends each
   follower an append first. A leader moves its commit only to entries of its own term. So the notice names one of those.
2. A follower ignores a commit that is not in its chain.
3. A node whose chain has an entry of some term has reached that term.

So a follower in an earlier term ignores the notice anyway. We wrote a check for a commit that is learned from a later
term, and with the bug planted it did not fire in 100,000 crashes. An assertion of the first step held for 175,000. We
deleted the check, since it could not fail.

Our first check was wrong. It demanded that a node which knows of a commit be in at least the term in which the oracle
had first seen it. But a deposed leader can rightly commit its own entry later, by acknowledgements that were delayed.
We think that is why it fired on correct code, and did not trace those seeds.

## Three more, once members could change

These survived a run at a0d5c1f. Each now has a test that catches it every time.

| Bug | Why it survived | Its test |
|---|---|---|
| `any-directory-votes` | Since d817383, an earlier directory that hears of its replacement stops serving. In the script it now does so before its vote could count | `only_the_named_directory_votes`, in which it has not heard |
| `wiped-node-denies` | A wiped disk is now another directory, whose denial is ignored anyway. The rule still matters for a named directory that has lost the end of its log | `row_4_three_who_may_have_acked_may_have_been_a_quorum`, which was there already |
| `forwarded-read-goes-back` | It needs a new leader that has missed a commit, and a read in the moment before it commits. Seven minutes of random seeds did not meet that | The script `regressions/a_forwarded_read_does_not_go_back` |

## The whole list at release 0.2

The list had last been hunted in full at 123 bugs, and had grown to 294. **In the end all 294 were caught,** 60 by random seeds and
234 by a named test, 12 of those on real processes. It was not one run: the shares ran on a busy machine, at commits from 98b5f4e9 to
7942c920, most of them at the first. Each test passed with no bug planted. So do the first 250 seeds of the usual climate at 7942c920,
which cover every catch in that climate.

**Six had escaped the scripts that were written for them.** Those still passed, so nothing had noticed. None showed a bug in caulk.

| Bug | Why it survived | What catches it now |
|---|---|---|
| `a-failed-disk-takes-the-commit` | With the bug the nodes wait for the wiped disk, in place of reporting the loss. The script's verdict called both a correct refusal | The same script, which now prints the status |
| `damage-passes-for-a-drop` | Since [L51](../bugs/l51-two-misplaced-writes.md), blank space alone denies nothing while a voter is absent, as one was in the script. If all five answer, the bug loses a write in silence | The new script `row2a_not_for_a_write_that_all_three_have_ruined` |
| `old-messages-pass-for-new` | The edit had become harmless. It lengthened a silence that `caulk recover` now waits out, so the scripts only grew slow | The same scripts. The edit now takes the rule out |
| `one-sided-recovery` | Not traced. Its script had lost it once before. Another test of the survey did catch it | `row_3_during_a_change_waits_for_both_sets_of_voters` |
| `unnamed-entries-age` | Not traced. Its script counts milliseconds | `in_a_trio_an_entry_ages_only_with_metadata_that_names_it` |
| `first-entry-after-a-pause-is-undated` | Not traced | `the_time_is_saved_ahead_of_the_first_entry_after_a_long_pause` |

The last three are unit tests of the rule itself, which no other rule can cover for. Their scripts stay, but no longer guard it.

**Random seeds missed thirteen at first,** in 3,000 to 8,000 crashes. Seven only needed more, or another try at a later commit:

| Bug | Crashes | Bug | Crashes |
|---|---:|---|---:|
| `no-nonces` | 3,318 | `never-back` | 4,421 |
| `old-term-commits` | 4,103 | `short-disk-deletes-to-the-trim` | 8,691 |
| `permits-ignored` | 4,198 | `permits-dropped-early` | 10,893 |
| `stamp-is-ignored` | 4,284 | | |

The other six now name a test. **We do not know whether random seeds still find them:** none had more than about eight minutes on a few cores.

| Bug | Crashes that it once took | Its test |
|---|---:|---|
| `four-answers` | 110 | Those of row 3 of the survey |
| `no-floor`, `no-heads` | 78,760 and 12,848 | Those of row 4 |
| `no-pin` | 2,589 | The script `a_large_state_is_fetched_after_its_log` |
| `votes-again` | 229,067 | `a_recovered_node_votes_only_in_a_later_term`, which is new |
| `lease-clock-runs-without-commits` | 3,006 | The new script `a_lease_is_not_charged_for_a_lone_voters_pause` |

The last has become almost harmless among five, since a leader with no majority now stops the clock. In eight stories of freezes, partitions and
bad disks or links it ended a lease at most 0.51 s sooner. A lone voter always has its majority, and there the lease ended as soon as the node thawed.
Why `four-answers` has become so much harder to find was not traced.

## The whole list at 91402f91

Of 330, 315 were caught as they stood, in shares on a very busy machine. None of the other 15 showed a bug in caulk.

| Bug | Why it survived | What catches it now |
|---|---|---|
| `aged-logs-are-not-saved`, `aged-logs-go-with-the-memo`, `only-logs-show-an-image` | Version 3 reaches the same verdicts without those rules, probably by its stamps | Twins of their scripts at version 2 |
| `a-departing-member-holds-calls` | At version 3 the member learns of its removal in time anyway, unless a voter is down | Stories with a voter down, and at version 2 |
| `old-era-gives-way-in-silence` | A node now allows for its slow clock | A script in which the clocks are corrected first |
| `candidate-forgets-rack-stalls`, `restless-voters-waste-terms` | Other dice. 7 of 16 other rhythms catch the first, and 3 of 15 the second | Three more rhythms in each script |
| `no-gap`, `lock-has-two-holders` | The first edit had become harmless at version 3, and the second no longer built | The same tests, with new edits |
| `no-lane-for-costly-writes` | Not traced. Its hostile trial passed | A new unit test of the lanes. Nothing is known to catch the bug's second edit alone |
| `permits-dropped-early`, `stamp-is-ignored` | Random seeds had only five to eight minutes on a few crowded cores | Tests that were there already |
| `trim-below-unverified-checkpoint`, `bulk-entry-hides-earlier-changes` | The same, and no unit test of their crates caught them | New unit tests |
| `recover-waits-for-no-keeper` | Not traced here | Nothing did at that commit |

We do not know whether random seeds still find those four.
One share of the random seeds was ended before its run with no bug planted.

## Those added since

22 that were new or rewritten ran at c6b479e7, and 21 were caught, `recover-waits-for-no-keeper` among them. Random seeds did not find `lease-clock-runs-without-a-leader` in ten minutes
on a very busy machine. It now names the scripts of leases, which catch it. Six more were caught at a03d5f35. The rest of the list was not run again.

## The whole list at release 0.4

**All 472 ran, and in the end all were caught.** It was not one run. Most ran at 5d6fa5e9, and about 50 at 7339badd, which has the release's rules, on nine cores of a very busy machine.

**The last two were planted by hand,** and their new tests fail with them and pass without.

| Bug | Why it survived | What catches it now |
|---|---|---|
| `revision-falls-after-a-recovery` | The edit was harmless, and passed 6,000 crashes and every script. An era begins 4,000,000 terms on, which counts as 244 leaps. So the rule for gaps hides the state from the era's first entry until the jump, and no read is served before that entry. We had wrongly suspected that the simulator did not record the answer | A new edit, which lifts both rules after a forced recovery. In the script `no_read_comes_before_the_jump`, a follower loads its state before the leader, and the bug has it answer at revision 2 after 3 |
| `verified-without-the-log` | We had guessed that the rule for learners covers for it. It does not: a wiped member is still a voter in the configuration. No script can ask who is verified. Why the test on real processes passed, in its one run, was not traced | The same edit, and `crates/sim/tests/verified.rs`. It holds back the repair of a wiped member, and of a damaged voter, for longer than the scrubber's first pass |

**The first one led to a flaw in caulk.** A node's headline is not subject to either rule. In that script, with no bug planted, the follower says that it has caught up, at revision 2, until the jump.
By our reading of the server, a process that has shown no higher revision puts that into the header of `Status` or `MemberList`. We have not seen it on real processes.

**Fourteen more had escaped their tests,** and random seeds missed four in about four minutes of a core each. None showed a bug in caulk.

| Bug | Why it survived | What catches it now |
|---|---|---|
| `slow-idle-leader-is-hurried`, `makes-way-for-a-newcomer`, `saving-member-is-given-up`, `trio-with-a-newcomer`, `incarnations-are-not-rationed`, `deserted-leader-is-followed`, `restless-voters-waste-terms`, `the-stamp-of-a-trim-is-skipped` | Other dice. Each script catches its bug at some timings only | One more timing in each. The next change of the node may undo that |
| `keeps-after-a-stop`, `old-damage-ends-a-round`, `a-backfill-always-yields` | Not traced. Other timings did not help | New unit tests of the rules |
| `on-keepers-outlasts-a-clean-stop` | Both voters of its script stop, and the edit matters only if one does | A unit test that was there already |
| `a-trio-calls-nobody-away` | The edit had become harmless | The same script, with a new edit |
| `a-failed-segment-is-installed` | Not traced | A new script. It shows that the file is installed, but no harm from that |
| `stale-read`, `old-term-commits`, `short-disk-deletes-to-the-trim` | Random seeds. **No unit test of consensus had guarded the first two,** which are rules of Raft itself | New unit tests |
| `no-repair-journal` | Random seeds | A unit test that was there already |

`a-trim-hides-a-leap` outlasted the limit of 12 minutes, and was caught by running one of its script's stories by hand. The runner's pass with no bug planted ended only for the 35 of the server and the lab, and for 25 of the others.
For the rest we rely on the ordinary runs of those tests and seeds.

### One build for most bugs

A build for each bug was the cost, so the runner now gives most bugs a switch in one shared build, and hunts them side by side. An edit of a type, a constant or a signature still needs a build of its own. These times are from that busy machine.

| Way | CPU seconds for a bug of consensus that one script catches |
|---|---|
| A build each, without optimisation | 13 to build, and 12 for the script |
| The shared build | About 350 once, and then only the script |

Our first shared build kept the settings for quick builds, and its simulator ran at half speed: 12.1 s for three seeds, against 6.4. It now has the usual optimisation.
A hunt also stops at the first test that fails. A wide filter still costs minutes, so name the one script.
