# W486: `plan --write` wrote a lock that nothing could read

**Status: fixed.** Found by a test of the fleet's commands, and by a test of bad input.

**How it showed.** After a corrected host name, or a corrected `retire`, `plan` exited 0. Every command then refused the lock, and so did
every member that restarted. A lock with the highest serial made `plan` panic.

**Cause.** The lock was checked only when it was read. A cluster that had lost all its members was not selected for placing. A new member
could go to a machine that an old one had yet to leave.

**Fix.** One check serves reading, planning and writing. A cluster loses only the members that must go, and a plan that would leave it short
is refused. A machine is taken until its member has left.

**Cost.** With no other machine free, the first move must finish before the second is planned.

**Tests.** [The corrections](../../crates/fleet/tests/planning/corrections.rs), and [the random histories](../../crates/fleet/tests/planning/histories.rs).
