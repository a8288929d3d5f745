# H8: watches and Lock calls stayed open and silent

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A removed member, and a follower with a full disk, kept their watch streams open and took new ones, but never
sent another event. A Lock call there was never told that it had the lock, so nobody else got it either. The removed member also
answered serializable reads from its frozen state.

**Cause.** A node ended its streams only if its state was behind a commit that it knew of. These nodes learn of no commit, so they
took themselves for members of an idle cluster. So did a node that was cut off.

**Fix.** A node must now show that it is current. While it has streams and its state stands still, it asks for a read index eight
times in a request timeout. If for a whole timeout it has neither applied an entry nor had an answer that its state has reached,
it ends them as unavailable. A member that knows itself removed ends them at once, and refuses serializable reads.

At first a removed member ended them with "no leader", after which etcd's Go client gives a watch up for good: 5 of 15 `etcdctl watch` exited,
though they knew the other members. Only a stream that requires a leader now gets that error, and all 15 go on.

**Cost.** An idle node with watches costs its leader about one confirmation a second. Watches and waiting Lock calls now end in
any outage of over 13 s, also those that do not require a leader. A failover of three nodes, or a rack's outage, ends none. After an outage of 30 s:

- `etcdctl lock` had resumed its watch, and got the lock. With `--user` it exited with "no leader", since it signs in again for each new stream.
- aetcd raised `ConnectionFailedError`. Its caller must watch again from the last revision that it saw.
- etcd3gw's iterator neither ended nor yielded again: that library does not pass on an error of the stream, nor its end. A plain HTTP client beside it
  got the error after 12.5 s, and then the end of the body. etcd3gw 2.7.0 is just as silent after a restart of etcd 3.5.1.

**Test.** The scripts in `crates/sim/scripts/watches`, and the two tests of a removed member in `api/tests.rs`.
