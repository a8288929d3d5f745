# S6: streams kept their request uncharged

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client with no user opened gRPC health watches with a service name of 2 MB, and the node grew by 1.5 GB in 9
s. Observers of an election kept three times their name.

**Cause.** The claim on a stream's request ended when the request was handed to its function, which kept it. Observers and lock
waiters made their watches without the claim that the Watch service makes, and a Lock call that was given up went on with no claim
at all.

**Fix.** `Call::stream` claims the request until the stream ends. The claim on a watch is made where every watch is created, in
`Backend::create_watch`. A queue charges the copies of its name and value for as long as it lives, and runs in its source's turns.
The keys that an observer or a RangeStream keeps between messages are charged too.

**Cost.** A waiting Lock call counts for about 2 KiB more of its source's requests, and for one watch.

**Test.** `a_stream_is_charged_for_its_request_until_it_ends` in `api/tests.rs`, and the two tests of charges in
`api/queue_tests.rs`.
