# S14: one address's tails made others' writes fail

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** One address opened 32,768 tails of an idle log. Nearly every write from another address was refused with "too
many requests".

**Cause.** Only ordinary unary calls waited for their source's room in the node. Tail, RangeStream, KeepAlive, Observe, Lock,
Campaign, changes of members and probes went straight in.

**Fix.** Every request that a call makes now passes `Backend::ask`, which takes room for it unless the call holds some. It does so
in a task of its own, so that giving a call up frees no room early, and an unread stream keeps none. A page that its stream has
not yet come for is charged as an unread answer, and a renewal under way as a request. A page
counts with its values. One that finds no room is read again once there is some, so that a record which wakes many tails ends none of them.
Renewals, and the clean-up of a lock's
queue, may also use a reserve of 256, so that a flood of writes from their address does not end a lease.

**Cost.** One more task for each such request. An address with over 6,144 idle tails on a node holds up its own writes, and probes
on the client port wait with the other requests of their address.

**Test.** `streams_locks_and_probes_stay_within_their_sources_room_and_renewals_have_a_reserve` and
`a_page_counts_with_its_values_and_one_that_finds_no_room_is_read_again_later` in `api/tests.rs`.
