# W508: an ambiguous request could widen a deletion, or name another lease

**Status: fixed.** A test of odd bytes beside etcd found it.

**How it showed.** A `oneof` with two deletions kept the first one's `range_end`, which etcd drops. Of `range_end` and `rangeEnd` in JSON, caulk could take the one that etcd does not. `"lease":9.007199254740993e15` named the lease that ends in 992.

**Cause.** The decoders merge, choose and round, each in its own way.

**Fix.** Such requests are refused: the first in `Outline`, and the others in the gateway's `prepare`. Both spellings with one value still pass, and so does a float of up to 15 digits.

**Cost.** Every JSON request is now parsed into a tree first, as only those with unknown fields were. That was not measured.

**Test.** `two_members_of_a_oneof_are_not_merged`, `a_field_in_both_spellings_must_have_one_value` and `a_number_is_never_rounded`.
