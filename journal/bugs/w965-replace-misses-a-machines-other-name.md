# W965: `replace` misses a machine's other name

**Status: open.** It is fixed in part. The fix of [W92](w92-replace-shared-a-machine.md) leaves it, as its author noted.

**How it shows.** `caulk replace` and `keeper add` put a second node on a member's machine without a word, if that is given by another name or address.

**For an operator.** `caulk replace` and `keeper add` do not warn that two nodes would share a machine, if they use different addresses of it.
What helps: Use one address for each machine.

**Cause.** Hosts are compared as they are written.

**Fix.** Hosts are also looked up, for at most 2 s, and two that share an address are one machine.

At first, names that all led to one proxy passed even if two were the same. A test of the fix found that, and names and addresses are now
judged apart.

**Test.** [`w965_replace_misses_a_machines_other_name.py`](../../bug-tests/fixed/w965_replace_misses_a_machines_other_name.py).

**What is left.** A look-up shows only what the operator's name servers say, and misses a machine with two addresses. The nodes could report their
machines' ids, but the new one runs only after the check.

**Tried.** Asking the new host for `/status` at a member's client port, by a script. That recognised a member that listens on `0.0.0.0`. One that listens on its own address
refused the connection, as another machine would. So it was not put into the command, which would then call ports that nobody has named.

**Test,** expected to fail: [`w965_replace_misses_a_machines_second_address`](../../bug-tests/open/w965_replace_misses_a_machines_second_address.py).
