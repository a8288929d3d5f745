# S2612: a refused request put its password into the log

**Status: fixed.** A test of the fleet's tools found it.

**How it showed.** A client encoded the JSON of its login twice, or left a password of digits unquoted. The member logged the decoder's complaint, which quotes the input.

**Cause.** The log got the same reason as the caller.

**Fix.** Of a malformed request, the log has only etcd's fixed words, or else that it was malformed. A request that is refused for its `Origin` or `Host` is logged by the rule that it broke.

**Cost.** Only the caller is told what was wrong.

**Test.** `s2612_no_bytes_of_a_malformed_request_are_logged`.
