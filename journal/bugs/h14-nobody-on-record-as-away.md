# H14: two members were down, and neither was on record as away

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A member died, and 5 s later the leader. The other three ran for a minute. Two of them then lost power and
returned whole, and waited for ever.

**Cause.** A record that was begun for one member ended only if a leader called that very member away. The new leader named the other.

**Fix.** It ends if the member is silent and the leader calls anyone away. A leader that names another misses two, and a record of
either is enough. Safety never depended on who is named, only on the record's having aged.

**Cost.** None.

**Test.** Script `away/a_record_that_is_begun_ends_under_the_next_leader`.
