# W2340: Status showed a revision that reads hid

**Status: fixed.** A script for a planted bug that had survived found it, at e3709ef8.

**How it showed.** After a forced recovery, a restarted member said that it had caught up at revision 2, although a client had been told of revision 3. That lasted about 100 ms, until the revision jumped.
The server puts that revision into the headers of Status and MemberList. Reads of keys waited, as they should. It was seen only in the simulator.

**Cause.** Reads ask whether the state may be seen, which it may not while a jump of the revision is due. The summary from which the server makes its own headers did not ask.

**Fix.** A member has not caught up until its state may be seen. Until then Status is `UNAVAILABLE`, as after any start.

**Test.** The script `no_read_comes_before_the_jump`, and the planted bug `status-shows-a-hidden-revision`.
