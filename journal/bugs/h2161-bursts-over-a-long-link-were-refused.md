# H2161: bursts of calls were refused on a cluster that was slow but idle

**Status: fixed.** A tester found it in the new [forecast of deadlines](../deadlines-under-overload.md). No release has it.

**How it showed.** Five real members were 150 ms apart, so a put through a follower took 0.31 s, and never over 0.45 s. A client sent 600 a second with a deadline of 1 s, and a burst of 400 more each second.
2,313 of 8,000 were refused. With a deadline of 1.5 s none was. No refused put took effect.

**Cause.** Any call that took a quarter of its time counted as having waited in line. So the time of the distance was divided among the calls under way, and twice as many were expected to take twice as long.

**Fix.** That evidence is enough only if a call of the same kind has just been answered in an eighth of its time, as at the start of an overload. Otherwise refusals begin once calls really take
half of their time, and end below two fifths. The same trial then refused none of 8,000.

**What failed.** Always waiting for the half. At ten times the peak, the model's answers in time fell from 84% to 61%.

**Cost.** A cluster that executes only 1,000 calls a second notices an overload later. At three times that rate, the model answers 92% of the peak in time over 15 s, and not 99%. Quicker clusters lose nothing.

**Test.** `bursts_over_a_long_link_refuse_nothing`.
