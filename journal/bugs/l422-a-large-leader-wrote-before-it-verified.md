# L422: a large leader took writes that `recover` gave up

**Status: fixed.** Found by a test of storage, repair and loading.

**How it showed.** Three voters with 700 MB were restarted, with one value ruined on every disk. The leader acknowledged over 350 writes before it came to that value, and `caulk recover` gave them all up.

**Cause.** Above 600 MB, a leader that had started from its index took writes while it read its values.

**Fix.** A leader takes no write until it has read its checkpoint and the log after it, at any size.

**Cost.** After a restart of every member, the first write waits for the whole state. In earlier runs under load, reading that took 10 to 28 s for states of 0.5 to 8 GB, where the first write came after 0.3 to 3.1 s.
A larger state may miss promise 5. An outage of one rack leaves warm members, and pays nothing.

**Test.** Scripts `index/a_cold_leader_takes_no_write` and `index/the_state_is_read_before_the_first_write`. Planted bug `cold-leader-writes-at-once`.
