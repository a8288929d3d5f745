# W507: a password that is not UTF-8 stopped working after a move from etcd

**Status: fixed.** A test of odd bytes found it.

**How it showed.** Root's password had been typed on a Latin-1 terminal. After a restore, etcdctl got `error unmarshalling request`.

**Cause.** `password` is a `string` in etcd's protocol. prost checks those for UTF-8, and etcd does not.

**Fix.** The generated types have every password as bytes. The JSON gateway's descriptors keep it as text.

**Cost.** None. Names of users and roles must still be UTF-8, and `restore` refuses a snapshot with another, saying so.

**Test.** [`w507_a_password_that_is_not_utf8`](../../bug-tests/fixed/w507_a_password_that_is_not_utf8.py).
