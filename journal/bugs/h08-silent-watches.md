# H8: watches and Lock calls stayed open and silent

**Status: fixed.**

**How it showed.** A removed member, and a follower with a full disk, kept their watch streams open and took new ones, but never
sent another event. A Lock call there was never told that it had the lock, so nobody else got it either. The removed member also
answered serializable reads from its frozen state.

**Cause.** A node ended its streams only if its state was behind a commit that it knew of. These nodes learn of no commit, so they
took themselves for members of an idle cluster. So did a node that was cut off.

**Fix.** A node must now show that it is current. While it has streams and its state stands still, it asks for a read index eight
times in a request timeout. If for a whole timeout it has neither applied an entry nor had an answer that its state has reached,
it ends them as unavailable. A member that knows itself removed ends them at once, and refuses serializable reads.

**Cost.** An idle node with watches costs its leader about one confirmation a second. Watches and waiting Lock calls now end in
any outage that outlasts the request timeout, also those that do not require a leader. etcd's Go client resumes a watch by itself.

**Test.** The three scripts in `crates/sim/scripts/watches`, and `a_removed_member_refuses_serializable_reads` in `api/tests.rs`.
