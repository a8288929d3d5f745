# H2600: the work of a repair grew with the square of the holes, or worse

**Status: fixed.** Tests of heavy damage and of old clusters found it, in four forms.

**How it showed.** Nothing was lost, but members spun.

| Trigger | Before | After, on a busy machine |
|---|---|---|
| A power cut in a backfill, with half of the fetched blocks landed | Steps of 9 to 100 s, and not ready after a minute | Ready after 3.3 s |
| Three members return with 18,000 flipped bits each, under load | Steps of up to 30 s, and writes paused for 19 s | No step or pause of a second |
| A member has missed 2,500 elections | Not ready after 40 s | Ready after 3 s |
| `caulk recover` over 4,000 unreadable old entries | It gave up after 75 s | It succeeds |

**Cause.** The holes were a list that was derived afresh from the whole log for each entry that came or went, and each question about
them read all of it. Subtracting the gathered entries copied the list once for each of those. A backfill also asked for only 16 holes
at a time, and saved the metadata, which lists every range, once for each hole.

**Fix.** [Sets of ranges](../sets-of-ranges.md) whose operations look only at what they touch. A backfill asks for whole stretches, and the holes of one reply share a save.

**Cost.** None that we could measure.

**Tests.** `h2600_work_grows_in_proportion_…` count the ranges that are visited for 2,000 and for 20,000 holes.
`the_holes_are_what_is_not_held` compares the sets with a naive count. `the_small_holes_of_a_long_backfill_share_requests` and
`the_skipped_holes_that_one_reply_fills_share_one_save` cover the rest.
