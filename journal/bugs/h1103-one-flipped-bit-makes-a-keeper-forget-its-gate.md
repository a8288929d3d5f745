# H1103: one flipped bit makes a keeper forget its gate

**Status: fixed.** A check of the promises on real processes found it.

**How it showed.** A keeper of a quiet cluster had been restarted. After a blackout on honest disks, one flipped bit in its state made the
cluster report a loss.

**Cause.** A shut gate was saved in one copy, and a quiet keeper never saved again.

**Fix.** Every change to what a keeper knows of its runs is saved in both copies.

**Cost.** One more sync as a keeper starts, stops or shuts its gate.

**Test.**
[`h1103_one_flipped_bit_makes_a_keeper_forget_its_gate.py`](../../bug-tests/fixed/h1103_one_flipped_bit_makes_a_keeper_forget_its_gate.py).
