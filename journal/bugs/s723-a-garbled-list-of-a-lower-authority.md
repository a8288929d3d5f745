# S723: a garbled list of a lower authority let a revoked certificate in

**Status: fixed.** Found by a check of clients' records against every promise.

**How it showed.** A certificate that an intermediate authority had revoked could write again once that list had a flipped bit, came from
another authority of the same name, or was zeros behind a good list.

**Cause.** Only the lists of trusted authorities were verified, and the others were matched by name. The PEM reader passes over whatever
lies outside its blocks.

**Fix.** `check_issuers` verifies such a list with the key in the caller's chain that signed the certificate. A PEM file with a zero byte,
or half of a block's frame, is garbled.

Its first form also demanded the key of a root above the trusted authority, and so refused valid callers.

A node also remembers whose lists the file has had, and refuses the callers of an authority whose list has gone. To demand a list from every
authority would need no memory, but would shut out, in an upgrade, everybody whose file has only the root's.

**What remains.** After a restart, a file that has lost one whole list, or whose damage is in that list's issuer's name, looks like one that never had it.

**Tests.** `a_garbled_or_forged_list_of_a_lower_authority_admits_nobody` and `a_file_that_loses_a_whole_list_admits_nobody_of_that_authority`.
