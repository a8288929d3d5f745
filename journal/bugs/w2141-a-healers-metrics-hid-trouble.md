# W2141: a healer's metrics said that all was well when it could not heal

**Status: fixed.** A tester found it. No release has it.

**How it showed.** A spare died just after the old voter had been removed. The cluster stayed at four voters, while the metrics said that it had a spare and that nobody was overdue.
And a healer that reached nobody, as with an expired certificate, said the same of every cluster. The alerts go by the most hopeful healer, so it would have silenced the others' word on spares too.

**Cause.** Only members and keepers could be overdue, and a spare counted as left unless its machine was known to be silent.

**Fix.** A spare that its cluster lists is not left, and can be overdue. A healer says nothing of a cluster whose leader it has not heard. If it has heard none, its time is 0, so that `CaulkNoHealer` fires unless another sees more.

**Cost.** `CaulkNoHealer` also fires once every cluster has had no leader for five minutes.

**Tests.** `a_spare_that_dies_in_use_is_reported` and `a_healer_vouches_only_for_what_it_has_heard`.
