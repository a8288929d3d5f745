# W30: While commits age, a lease ends too early, or far too late

**Status: fixed.** Who found it was not recorded.

**How it showed.** With three nodes answering, a renewal takes W. If a fourth node then returned, the lease ended up to 1.75 s
before its holder expected, since etcd's clients count from the reply. And a lease of 10 s that nobody renewed lasted 27 s.

**Cause.** The countdown began when the entry was proposed, and only a quarter of an election timeout allowed for the reply. The
lease clock stopped half an election timeout after a tick that was not committed, so with commits that take W it stood still most of
the time.

**Fix.** When the reply to a grant or renewal leaves late, the leader renews the lease once more, and until then does not end it
(`proposer/promises.rs`). The reply keeps its whole time to live. Taking the delay off it would have made etcd's client give up
on more leases. The clock may run up to W beyond the committed ticks, but only while a majority confirm the leadership, so a leader that is cut off
or paused still stops it as soon as before.

**Cost.** A renewal that takes over an eighth of an election timeout is two entries, and not one. While ticks are late, the leader asks for
a confirmation with each.

**Test.** The three scripts in `crates/sim/scripts/leases`.
