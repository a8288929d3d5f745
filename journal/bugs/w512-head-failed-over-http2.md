# W512: HEAD failed over HTTP/2

**Status: fixed.** A test of the client port with curl found it.

**How it showed.** `curl --head` of `/livez` ended in PROTOCOL_ERROR.

**Cause.** The body was sent all the same. In HTTP/1 the library leaves it out.

**Fix.** `Responder` leaves it out, and keeps its length.

**Cost.** None.

**Test.** `head_gets_no_body_in_http2`.
