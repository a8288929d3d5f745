# H2733: idle Tails take the room of their address

**Status: open.** A test of clients and their libraries found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** With 7,000 Tails, that address's puts took 0.3 to 2 s. With 15,000, all but 256 ended as "too many requests", and a read took 7 s. With 4,000, a pause of 5 s ended 1,856. As many watches cost nothing.

**What helps.** Keep to a few hundred Tails on a member.

**Cause,** by reading. `ask_apart` in `api/services/room.rs` holds one of an address's 6,144 places while a Tail waits for a record. Those that queue count as late,
so `Admitted::leave` in `node_room.rs` shrinks the room to 256. An idle Tail is never prompt enough to give any back.

**Lead.** Let a Tail wait outside the room, as a watch does.

**Test,** expected to fail: [`h2733_idle_tails_take_the_room_of_their_address`](../../bug-tests/open/h2733_idle_tails_take_the_room_of_their_address.py).
