# S34: the gateway's errors quoted the whole request

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client with no user put a string of 3 MB where a JSON request has a boolean, and did not read the answer. After 21 such
requests the node had grown by 1,024 MB.

**Cause.** The parser's error quotes the string, escaped. The gateway escaped that again and sent it twice, which made 42 MB. An error is
charged, but unlike an answer it cannot be refused. [S8](s08-unread-refusals.md) was the same mistake in gRPC.

**Fix.** The gateway cuts the text of every error at 500 characters, and `/admin/` that of a malformed request at 300. After 60 such
requests the node has now grown by 94 MB.

**Cost.** None.

**Test.** `a_json_error_does_not_quote_all_of_its_request` in `api/tests.rs`.
