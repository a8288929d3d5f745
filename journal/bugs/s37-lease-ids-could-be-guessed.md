# S37: a user could work out the ids of others' leases

**Status: fixed.** Who found it was not recorded.

**How it showed.** A user with no role was granted one lease, and found root's next among 8,192 guesses. Whoever knows the id of a lease that has no
keys may revoke it, or attach a key of their own so that its holder can no longer use it.

**Cause.** An id was the XXH3 of its entry's offset, with one seed for a whole leadership. XXH3 can be run backwards.

**Fix.** Each lease has a seed of its own: a SHA-256 of the offset and the leader's nonce.

**Cost.** One hash for each grant. As in etcd, leases still have no owner, and a user who may read the keys of all may list them.

**Test.** [`s37_a_user_guesses_the_id_of_anothers_lease`](../../bug-tests/fixed/s37_a_user_guesses_the_id_of_anothers_lease.py).
