# L421: members vouched for entries that they had skipped

**Status: fixed.** Found by a test of storage, repair and loading.

**How it showed.** The last copy of some older log was wiped. One member missed it at once, but writes were taken for over 30 s more.

**Cause.** The others had skipped those entries too, and so served, and gave the survey a target. They missed the entries only when their own backfills came there.

**Fix.** A member seeks first the lowest place that it has had to refuse a peer that surveys. To do so after every refusal would scatter the holes of members that refill side by side.

**Cost.** A fetch out of order now and then. The loss is still found only when the first backfill comes to it.

**Test.** Script `catching_up/a_member_that_skipped_an_entry_is_no_witness_for_it`. Planted bug `a-survey-raises-no-doubt`.
