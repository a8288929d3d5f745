# H103: the JSON gateway refused base64 with line breaks

**Status: fixed.** A test of the clients found it.

**How it showed.** A put whose key or value came from Python's `encodebytes` got 400, `invalid base64`. etcd stores it.

**Cause.** Go's decoder skips CR and LF, and ours does not.

**Fix.** A request that fails to decode was already tried again without its unknown fields. That second try now also drops line breaks from fields of bytes.

**Cost.** None for other requests.

**Test.** `line_breaks_are_skipped_in_base64_and_kept_in_text` in `api/transport/gateway.rs`.
