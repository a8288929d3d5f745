# H751: a denied renewal cost a client its other leases

**Status: fixed.** Found by a test with real clients.

**How it showed.** etcd's Go client renewed 500 leases, and its user lost the permission for 450. About 40 of the other 50 ended too.

**Cause.** The first denial ended the stream, and dropped the answers behind it. The client sent the same renewals on each new stream.

**Fix.** The stream goes on answering. It ends with the denial once its requests end, or it has had nothing to answer for 100 ms.
To answer a denied renewal with a time to live of zero would be simpler, but would say that the lease's keys are gone while they are there.

**Cost.** A client that keeps its side open hears of a denial 100 ms later. One whose stream never rests gets no answer for that lease
until the lease has ended.

**Test.** `a_denial_ends_a_stream_only_after_its_other_renewals_are_answered`, in `api/renewal_tests.rs`.
