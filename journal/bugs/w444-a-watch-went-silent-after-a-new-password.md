# W444: a watch went silent for good when its user got a new password

**Status: fixed.** A test with etcd's own clients found it.

**How it showed.** After a change of password, or `auth enable`, programs on aetcd, python-etcd3 and etcd3gw got no error and no further event.

**Cause.** The watch was cancelled, and its stream left open. etcd sends such a message only when the client asks, so these libraries drop it.

**Fix.** The stream ends after that message, for a lost permission too. It ends with the reason, or as `UNAVAILABLE` if it has other watches, so
that clients resume those. etcd3gw and etcd's grpc-proxy pass on neither ending, which no server can mend.

**Cost.** The other watches of that stream must be resumed.

**Tests.** `a_stream_that_loses_one_of_its_watches_ends_as_unavailable`, and the two tests of open watches beside it.
