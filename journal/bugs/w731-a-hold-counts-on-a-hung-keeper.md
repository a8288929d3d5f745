# W731: a hold counts on a keeper whose disk hangs

**Status: fixed.** That needs version 3. Found by a test of the fix of W722.

**How it showed.** A keeper's disk hangs in a quiet cluster of three. `caulk fleet hold` says that no write will be slow, and each then takes
2 s.

**Cause.** `holds::proven` asks only the voters to have stored the hold's entry.

**Fix.** A hold has the leader open [the keepers' gates](../the-keepers-gate.md), which takes a sync on each. The command waits until the leader no longer
says `opening_gates`. By then a keeper whose disk hangs has ceased to count.

**Cost.** A hold that needs the keepers takes W longer.

**Test.** Program `w731_a_hold_counts_on_a_keeper_whose_disk_hangs`.
