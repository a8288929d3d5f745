# H2262: a forgotten term makes an old tail count

**Status: fixed.** Found by harsh seed 9200411001, with `--keepers power-safe`, at 7339badd. Release 0.3 has it. No write is lost.

**How it shows.** n3 of three voters is down. It has at most one copy of its metadata, and the end of its log is ruined. n1 and n2 commit beyond that end. Then n1 loses power and the end of its
own log. n2 has kept running and has every write, and yet a possible loss is reported. Without any one of the three kinds of damage, the cluster goes on. Keepers play no part.

**Cause.** A lone copy of the metadata may lack the node's last term, and a ruined header names none. So `read_tail` gives the ruined part the highest possible term. Bounds are compared by term first, so
row 4 takes that bound to be beyond every log, wherever it ends.

In the seed, n3's bound ended at offset 49,152, and n2 knew that entry 128 was committed, which ends at 49,664. Every later leader has that entry, and writes only beyond it. So the answers
showed that n3's ruined part held nothing that n2 lacks. That sets this apart from [K3](k03-a-loss-that-may-be-none.md), where the disks cannot tell.

**Why the oracle did not excuse it.** It does excuse the plain story, as a majority that lost the ends of their logs. But in the seed, n3's ruined part lay beyond a dropped write. Since the fix of
[L2041](l2041-a-lone-copy-hid-the-writes-after-a-jump.md), a node with a lone copy reads on past such a gap. The oracle's `shows_its_end` stopped there, and so held that n3 could tell where its log ended.
Release 0.3 stops there too, so this form of the story is new. It is part of the cost of that fix.

**Fix.** From version 5, such a node also tells a survey an offset beyond which it has acknowledged nothing of any term. If that is no later than a known commit of the best chain, it denies.
A commit that the best chain lacks would have to follow that commit.

- The offset covers every bound that the unknown term displaced, every byte that is not blank, and every missing segment. So it also covers the writes after a hidden jump.
- The rule does not apply in a blackout. Blank space then shows nothing, and under `--after-blackout resume` such a tail may be the only reason why a real loss is reported.

The model has no offsets, so the rule rests on that argument and on the simulator.

**Cost.** None is known.

**The oracle.** We had hoped to delete `hides_an_end_past_a_hole`. It [has to stay](../findings/changes-to-the-tests.md#the-end-of-a-log-with-a-lone-copy-of-the-metadata), because the same tail beyond every known commit is a real doubt.

**Tests.** Script `regressions/a_forgotten_term_makes_no_old_tail_count`, and `row_4_a_tail_of_an_unknown_term_counts_just_if_it_ends_after_every_known_commit`. Planted bug `an-unnamed-tail-always-denies`.
