# S9: a JSON request swelled when it was decoded

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Six requests of 4 MB, from a client with no user, made a node grow by 1.3 GB.

**Cause.** The gateway decoded a whole request before anything was checked, and an empty object takes about a kilobyte once
decoded.

**Fix.** The gateway first counts the objects and values of every request, in one pass that keeps nothing. It refuses a request
with more than the largest transaction could have.

**Cost.** One more pass over each JSON request. Unknown fields count too.

**Test.** `a_request_of_too_many_parts_is_refused_before_it_is_decoded` in `transport/gateway.rs`.
