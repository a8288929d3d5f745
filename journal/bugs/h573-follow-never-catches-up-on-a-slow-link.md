# H573: follow never catches up on a slow link

**Status: fixed.** Found by a test of the operator's tools.

**How it shows.** On a link of under 1 MB/s, `backup follow` falls ever further behind after one burst of writes,
although the link has room to catch up.

**Cause.** `Source::after` gives up on a page after 2 s, even while bytes arrive, once for each endpoint. It forgets
what patience the last page needed.

**Fix.** `Session::unless_silent` limits the silence, and not the whole call. After a slow page, `follow` tries the next member, whose link
may be quicker.

**Test.** [`h573_follow_never_catches_up_on_a_slow_link.py`](../../bug-tests/fixed/h573_follow_never_catches_up_on_a_slow_link.py).
