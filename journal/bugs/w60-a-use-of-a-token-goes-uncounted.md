# W60: a use of a token went uncounted if its member stopped

**Status: fixed.** This is what was left of [W48](w48-a-token-ended-early-after-a-restart.md), as the author of that fix noted.

**How it showed.** A token with a time to live of 12 s had been idle for 10 s. It was used for a serializable read while there was no leader, and that member was
restarted before one was back. The token was refused 10 s after that use.

**Cause.** A call does not wait for the renewal that it sets off, and without a leader it could not. Until that commits, only the member's memory knows of the
use. A renewal that failed was also not tried again unless the token was used again.

**Fix.** The leader cannot know what a member has answered, but it knows when it *missed* one: a link broke, a member sent no reply for an election timeout, or
the leadership is new. It logs the lease clock's reading of that. A token whose time is up counts again from that reading, once for each renewal. That covers
a member that is cut off from a leader too. A member that stays in touch logs the use itself, and now tries until it has. A new token gets the quarter more
that a renewal gives, which is the time that there is to notice either.

Making calls wait for the renewal was the other lead. It would cost a commit, or W, on each first call, and do nothing for a member with no leader.

Uses that stay unlogged for longer than that one reprieve are [K10](k10-a-member-is-cut-off-for-longer-than-a-token-lasts.md).

**Cost.** No call waits. If a member was missed during its life, an unused token lasts up to about 2.75 times `--auth-token-ttl`, and otherwise 1.5 times as before. A new password
still ends it at once. While a member is away and there are tokens, a busy leader writes two more entries a second. Tokens changed format, in entries and checkpoints.

**Tests.** [`a_token_allows_for_uses_that_no_leader_heard_of`](../../crates/sim/scripts/leases/a_token_allows_for_uses_that_no_leader_heard_of),
`a_token_counts_again_from_when_a_member_was_missed_but_only_once` and `a_renewal_that_fails_is_tried_again_without_another_use`.
