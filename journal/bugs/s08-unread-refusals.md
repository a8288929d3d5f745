# S8: unread refusals piled up

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client with no user called a path of 15,000 characters 4,000 times on each connection, and never read its
socket. Each connection held 210 MB.

**Cause.** An answer was charged through its body, and a gRPC refusal has none: it is all headers, for which HTTP/2 has no window.
The refusal also quoted the whole path.

**Fix.** The headers of every answer without a body, and the trailers of every stream, carry a charge until they have been sent. A
refusal cannot itself be refused, so once a source has three quarters of the pool of calls, those of its connections whose sockets
are full are closed. The path is cut at 200 characters.

**Cost.** One header of such an answer is not compressed.

**Test.** `a_source_that_never_reads_its_refusals_loses_connections` in `api/listener_tests.rs`.
