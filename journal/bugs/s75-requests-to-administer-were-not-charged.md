# S75: requests under `/admin/` were not charged

**Status: fixed.** Suspected from a reading of the code, and then reproduced.

**How it showed.** Twenty unfinished bodies of 60 MB for `/admin/recover` grew a node by 1.2 GB. Twenty finished ones did too, and deposed the leader.
It takes an administrator. But until authentication is turned on, that is every client on loopback of a node that checks no certificates, and with `--allow-plain-text` anybody.

**Cause.** These routes read their bodies by themselves, outside the pools, and decoded them on the node's thread.

**Fix.** A body is charged to its source as it arrives, and refused with 429 beyond that share. One is decoded at a time, on another thread.
A request has at most 65,536 chunks of a checkpoint, since an empty one takes twenty times its text.
At most 64 KiB of it may be escapes, or other than printable ASCII. A test of the fixes had grown a node by 760 MB with one string of DEL bytes, which the decoder's error quoted with six bytes for each.

**Cost.** `caulk recover` is refused while other requests from its address fill that address's share. An administrator is still trusted, and can halt a member with one small request.

**Tests.** `an_administrators_bodies_are_charged` and `a_request_for_recovery_cannot_have_millions_of_chunks`, in `api/listener_tests.rs`, and
`an_error_does_not_swell_with_the_string_that_it_quotes`.
