# W34: a grant that outlived its leader promised more time than was left

**Status: fixed.**

**How it showed.** In a script that was written against the fix of [W30](w30-a-lease-ends-before-its-holder-expects.md). A leader was cut off for four seconds,
just after it had sent out a grant of 10 s. The next leader committed that, and began its countdown. The client was then told "10 s", and the lease ended 6.2 s
later. One of 2 s was said to be granted when it had ended already.

**Cause.** W30's fix lies with the leader that answers in its own term. Two other paths answer later: a deposed leader that learns what became of its entries,
and a member that finds its client's write in the log.

**Fix.** A deposed leader does not answer for a grant or a renewal. The member that took a renewal sends it again. One that took a grant finds it in the
log, renews the lease, and only then answers. If the lease has ended by then, the outcome is unknown, as after a timeout.

A reply can also be held up by a network or a paused process. That is [W43](w43-a-paused-leader-promises-time-that-is-gone.md).

**Cost.** A grant that is under way at a change of leader takes one more commit. On a member that cannot read its log just then, it times out.

**Test.** Script `leases/a_reply_that_outlives_its_leader_still_holds`. Planted bug `a-deposed-leader-promises-a-lease`.
