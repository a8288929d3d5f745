# W965: `replace` misses a machine's other name

**Status: open.** The fix of [W92](w92-replace-shared-a-machine.md) leaves it, as its author noted.

**How it shows.** `caulk replace` and `keeper add` put a second node on a member's machine without a word, if that is given by another name or address.

**Cause.** Hosts are compared as they are written.

**Lead.** To resolve them would show only what the operator's machine sees, and would miss a machine with two addresses. The nodes could report their machines' ids, but the new one runs only after the check. Neither was tried.

**Test,** expected to fail: [`w965_replace_misses_a_machines_other_name.py`](../../bug-tests/open/w965_replace_misses_a_machines_other_name.py).
