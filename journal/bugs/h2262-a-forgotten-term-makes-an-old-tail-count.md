# H2262: a forgotten term makes an old tail count

**Status: open.** Found by harsh seed 9200411001, with `--keepers power-safe`, at 7339badd. Release 0.3 has it. No write is lost.

**How it shows.** n3 of three voters is down. It has at most one copy of its metadata, and the end of its log is ruined. n1 and n2 commit beyond that end. Then n1 loses power and the end of its
own log. n2 has kept running and has every write, and yet a possible loss is reported. Without any one of the three kinds of damage, the cluster goes on. Keepers play no part.

**For an operator.** A loss that is none is reported if a majority have damage at the ends of their logs, even if one of them was behind, provided that it has also lost most of its metadata.
What helps: `caulk recover`, which keeps every write.

**Cause.** A lone copy of the metadata may lack the node's last term, and a ruined header names none. So `read_tail` gives the ruined part the highest possible term. Bounds are compared by term first, so
row 4 takes that bound to be beyond every log, wherever it ends.

In the seed, n3's bound ended at offset 49,152, and n2 knew that entry 128 was committed, which ends at 49,664. Every later leader has that entry, and writes only beyond it. So the answers
showed that n3's ruined part held nothing that n2 lacks. That sets this apart from [K3](k03-a-loss-that-may-be-none.md), where the disks cannot tell.

**Why the oracle did not excuse it.** It does excuse the plain story, as a majority that lost the ends of their logs. But in the seed, n3's ruined part lay beyond a dropped write. Since the fix of
[L2041](l2041-a-lone-copy-hid-the-writes-after-a-jump.md), a node with a lone copy reads on past such a gap. The oracle's `shows_its_end` stopped there, and so held that n3 could tell where its log ended.
Release 0.3 stops there too, so this form of the story is new. It is part of the cost of that fix.

**Lead,** not tried. In `row_4_may_be_acked`, let an answer deny if its term is unknown and its bound ends no later than a known commit of the best chain. That relaxes a rule which guards against
silent loss, so the model must check it first. Three things need care:

- An `AckBound` limits the offset only of entries of its own term. The node would have to promise that for every term.
- A lone copy may hide a jump, and then the offset is too low. Today the unknown term can mask what is left of L2041.
- After a forced recovery, a later leader need not have an earlier era's commit.

The usual seed 1151 came to meet this form too. The oracle [now reads the tail as the node does](../findings/changes-to-the-tests.md#the-end-of-a-log-with-a-lone-copy-of-the-metadata), which widens an excuse for a refusal.
So random seeds count both forms under that excuse and its ceiling, and only the two scripts fail for this bug.

**Tests,** expected to fail:

- [`h2262_a_forgotten_term_makes_an_old_tail_count`](../../crates/sim/open-bugs/h2262_a_forgotten_term_makes_an_old_tail_count) is the plain story. It fails in the same way at release 0.3.
- [`h2262_the_old_tail_lies_beyond_a_dropped_write`](../../crates/sim/open-bugs/h2262_the_old_tail_lies_beyond_a_dropped_write) is the seed's. Release 0.3 takes a target in it. Its `unwrite` does not tell the oracle that the disk dropped a write, so after a fix it will need another way to do that.
