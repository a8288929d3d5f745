# H821: a forgotten machine of a retired cluster halts its successor

**Status: fixed.** A test of the fix of [W527](w527-a-founder-without-its-disk-founds-again.md) found it. No release has it.

**How it shows.** A cluster is retired, and `--init-if-blank` founds another at some of its addresses, on purpose. One forgotten old machine boots,
and every new member halts. Each is advised to start on an empty directory. If all do, they found an empty cluster.

**Cause.** The rule took in every process that had shared in a founding by the flag, and every lone member with the flag, however old its cluster.

**Fix.** Only a process that itself founded alone halts, and only until a voter is added. Its advice is to restart on the right disk, or as it is,
and to keep the directory.

**Cost.** An empty cluster that was founded in error serves on if it was restarted, or has several founders, as in 0.2. That is part of
[W791](w791-an-empty-cluster-serves-until-it-is-called.md). A deliberate lone successor can still be halted in its first run, since the evidence is
then the same as in W527.

**Test.** [`h821_a_forgotten_machine_halts_its_successor`](../../bug-tests/fixed/h821_a_forgotten_machine_halts_its_successor.py).
