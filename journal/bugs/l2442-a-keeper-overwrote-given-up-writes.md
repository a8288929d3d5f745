# L2442: a keeper overwrote the only copy of writes that were given up

**Status: fixed.** A test of keepers and blackouts on real processes found it, at 5d6fa5e9.

**How it showed.** `caulk recover` ran while the backstop was down, and gave up 138 to 166 writes that only it had. It returned, said nothing, and overwrote them within seconds.

**Cause.** A keeper that entered an era treated what that left out as released.

**Fix.** It copies those entries to an `aside-given-up-*` file, and logs that, before it saves the era. Their shelves are not filled again until then.

**Cost.** A keeper with no room for that file does not count until it has room. It still answers surveys and fetches.

**What is left.** Entries on a shelf that cannot be read at that moment are not set aside.

**Test.** The two scripts `l2442_*`, and the planted bug `a-keeper-sets-nothing-aside`.
