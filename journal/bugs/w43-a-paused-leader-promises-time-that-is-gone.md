# W43: a leader that had been paused promised time that a lease did not have

**Status: fixed.** Found by a test of the clients.

**How it showed.** A leader proposed a renewal of 3 s, and was stopped before the acknowledgements came. The others elected another. Resumed
after 5 s, it answered "3 s" for a lease that had ended. After 2 s it said the same, and the lease ended within 2 s. Grants did likewise. So did a
follower that was paused, or whose link stalled, while the leader's answer was on its way.

**Cause.** The old leader read the acknowledgements before the news of the next term, and so answered in its own, which
[W34](w34-a-late-grant-promises-too-long.md)'s fix trusts. The further renewal that makes up for a late reply could never commit. And the member
that had the client passed on an answer of any age.

**Fix.** That member now judges the age (`calls/lateness.rs`). The leader says for how long after the request came it is known to have led:
until it drafted the entry, or asked for a confirmation that has since come. If that moment is longer ago than a lease's grace, a quarter of an
election timeout, the member renews the lease again before it answers.

That also covers a leader that fails as it answers a slow grant, before its further renewal is out. Its successor is elected after the moment that the answer
tells of, since a quorum confirmed the old leader then. That is the first election since the entry, so it restarts the lease in full. Until then the old leader
has spared it.

Where a round trip always takes longer than that, no answer would ever do. So the next attempt asks for a margin
([W59](w59-a-far-member-promises-too-long.md)). The client port [judges it once more](w69-a-sync-held-up-a-time-to-live.md). A reply can still be held up on its way
to the client. Only a client that counts from its request is safe from that.

**Cost.** A grant or renewal whose answer is late takes another commit, and two more if it is always over an election timeout late. While one has waited
over a sixteenth of an election timeout for its commit, the leader asks for a confirmation that often. There is a new kind of forwarded response.

**Test.** Scripts `leases/a_leader_that_was_paused_promises_no_time_that_is_gone` and `leases/a_follower_passes_on_no_promise_that_was_held_up`.
