# L420: a member that lacked the older log was ready

**Status: fixed.** Found by a test of storage, repair and loading.

**How it showed.** Disks were replaced one by one, each after `/readyz` had passed on all. If the leader changed meanwhile, or ran 0.1, the last step destroyed the only copy of the older log.

**Cause.** Only the leadership that had admitted a new directory held it back, and from memory.

**Fix.** A member says `counts`, and passes `/readyz`, only if its own log is complete, even if it leads. `caulk status` and the fleet go by `counts`. A leader no longer remembers who is new, and goes by each
acknowledgement, which covers a follower of 0.2. To tell a new directory from one that was away would need a new format, and the second is no copy either.

**Cost.** A member that was wiped or long away votes as soon as before, but is ready only after its backfill. Earlier measurements put that at about 200 s for 2 GB at the usual share, where the first
wiped member of five was ready after 13 to 23 s.

**Test.** Script `catching_up/a_wiped_member_is_not_ready_whoever_leads`. Planted bug `ready-without-the-older-log`.
