# H3134: a write through a member that is far behind times out at a failover

**Status: open.** A check of clients' records found it on real processes, in 3 of 3 runs. Release 0.4 has it too. No fix has been built.

**How it shows.** A member returns far behind, and is sent the log in order. It forwards writes meanwhile. If the leader dies with some under way, those time out after 13 s, while later ones are acknowledged at once.
Nothing is lost, and the answer truly says that the outcome is unknown.

**What helps.** Send clients only to members whose `/readyz` passes.

**Cause.** A member learns the fate of such a write from its own log, once that has an entry of the next leader. This one's log gets there too late. A member that has jumped ahead is not affected.

**Leads.** The new leader could search its log for the member, but that takes a new message. Or the member could jump as soon as a write of its own is in doubt, but a jump can leave it without its state for long. To refuse writes
while it is far behind would fail many calls in every return, to spare a few in a failover.

**Test,** expected to fail: [`h3134_a_write_through_a_laggard_times_out_at_a_failover`](../../bug-tests/open/h3134_a_write_through_a_laggard_times_out_at_a_failover.py).
