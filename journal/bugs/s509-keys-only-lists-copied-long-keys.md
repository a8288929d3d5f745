# S509: a burst of keys-only lists took gigabytes

**Status: fixed.** A test of the ports' guards found it.

**How it showed.** Three keys had names of 1.3 MB. 500 lists of them with `keys_only`, sent at once, made the leader grow by over a gigabyte and stand still for up to a second.

**Cause.** An answer is charged after it has been made, which is safe only while it shares the store's memory. `keys_only` copied each key, and so did any read of a record whose value lies apart.

**Fix.** A key of over 256 bytes is shared.

**Cost.** None known.

**Test.** `a_long_key_is_not_copied_into_an_answer`.
