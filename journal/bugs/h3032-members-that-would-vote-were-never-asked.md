# H3032: members that would vote if asked were never asked

**Status: fixed.** A test of [jumps](../members-that-kept-their-power.md) on real processes found it, twice in two runs.

**How it showed.** Two proven members had jumped, under `--recovery-budget 100KB`, and a third was recovering. The two with the state died, and one of those returned after a power loss. No write was taken for 35 s, until the fifth returned.

**Cause.** The one that returned needed a serving witness before it could campaign. The two that had jumped would serve once a candidate asked. Otherwise they did so after 5 s without a leader, but only within half an election timeout of
having fetched something. Their sources were dead or had no target, so nothing came.

**Fix.** A member that would vote if asked serves after 5 s without a leader, whether or not its repair gets on. That gives it nothing that any candidate's question would not. The condition stays for members that are unproven,
are surveying or owe a check, since two of those could otherwise keep vouching for each other and hide a loss.

To serve at the first survey, with no wait, was not chosen. After an ordinary rack outage the returning members would then ask it, as a witness, for what it lacks.

**Cost.** None that we know of. The stop still lasts for those 5 s.

**Tests.** [`members_that_would_vote_are_witnesses_unasked`](../../crates/sim/scripts/catching_up/members_that_would_vote_are_witnesses_unasked), and the planted bug `a-member-that-jumped-waits-to-be-asked`.
