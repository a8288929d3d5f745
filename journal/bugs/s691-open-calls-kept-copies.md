# S691: observers and waiters kept what they had read

**Status: fixed.** A test of the client port's guards found the observers. Reading every use of `Account::charge` found the rest.

**How it showed.** With 1,000 observers of an election, one put of a key with a name of 1.3 MB made the node grow by 1,288 MB for good. And 500 calls that waited for locks kept 738 MB of values that had since been replaced.

**Cause.** An open call copied by a charge that is never refused. A waiter kept the key ahead of it, which shares its memory with the value.

**Fix.** An observer keeps a SHA-256 of the key, and a waiter drops it. Whatever else an open call copies is claimed first, by `Backend::claim_copy`: a lock's name, a candidate's value, and the key at which a
`RangeStream` goes on. The observers now leave 14 MB.

**Cost.** An address that has used up its 128 MiB of requests gets `too many requests` for a copy of over 4 KiB.

**Tests.** [`s691_observers_keep_a_long_key`](../../bug-tests/fixed/s691_observers_keep_a_long_key.py), [`s691_waiters_keep_replaced_values`](../../bug-tests/fixed/s691_waiters_keep_replaced_values.py), and `a_long_name_is_not_copied_without_room`.
