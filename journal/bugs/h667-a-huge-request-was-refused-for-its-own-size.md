# H667: a put of 135 MiB was refused by an idle node

**Status: fixed.** Found by a test of large values.

**How it showed.** With `--max-request-bytes 256MiB`, it got `too many requests`.

**Cause.** A request is claimed as it arrives, so its own first 128 MiB used up its address's share.

**Fix.** A claim of 64 MiB or more may go on growing while all others together hold less than that.

**Cost.** None at the default settings.

**Tests.** `one_huge_request_at_a_time_may_grow_beyond_its_share`.
