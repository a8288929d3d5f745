# W60: a use of a token goes uncounted if its member stops

**Status: open.** This is what is left of [W48](w48-a-token-ended-early-after-a-restart.md), whose fixer noted it.

**How it shows.** A token with a time to live of 12 s had been idle for 10 s. It was used for a serializable read while there was no leader, and that member was
restarted before one was back. The token was refused 10 s after that use. Its client has to authenticate again. Nobody gains access by this.

**Cause.** A call does not wait for the renewal that it sets off. Until that commits, only the member's memory knows of the use.

**Leads,** not tried. A call could wait for the renewal, but then a serializable read would need a leader, and the first call with a token a commit.
Or each election could restart tokens as it does leases. That would cover this story, but not a member that is cut off from a leader that lives on.

**Test,** expected to fail:
[`w60_a_use_of_a_token_goes_uncounted`](../../bug-tests/open/w60_a_use_of_a_token_goes_uncounted.py).
