# H462: `follow` saved nothing while one member was cut off

**Status: fixed.** A test of the backup tools found it.

**How it showed.** With authentication on and one of three voters cut off, a `follow` that had to connect again saved nothing, while the other two took writes.

**Cause.** Signing in is a write, which then takes just over 2 s, and it shared a patience of 2 s with the fetch. That doubled only if every endpoint was slow,
and the member that was cut off refused at once.

**Fix.** Connecting, signing in and fetching each have a limit of their own. That for a fetch doubles if any member that can be reached was too slow.

**Cost.** A silent member costs 3 s in place of 2. One that falls silent just while it signs the follower in costs up to 32 s.

**Test.** `follow_signs_in_while_writes_are_slow_and_one_endpoint_refuses_at_once`.
