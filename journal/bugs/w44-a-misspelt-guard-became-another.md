# W44: a misspelt guard in JSON became another guard

**Status: fixed.** A test of the clients found it.

**How it showed.** A transaction with `"result":"NOT_EQUALS"` or `"target":"mod"` was run as if it had said `EQUAL` or `VERSION`, and
overwrote a key although its guard was false.

**Cause.** The gateway told its decoder to ignore unknown fields. With that option it ignores unknown names in enums too.

**Fix.** The decoder is strict. If it refuses a request, the gateway takes out the unknown fields, and tries once more.

**Cost.** A request that is malformed, or has unknown fields, is parsed twice. A misspelt sort order, filter or permission is refused too.

**Test.** `an_unknown_field_is_ignored_and_an_unknown_name_in_an_enum_is_refused`.
