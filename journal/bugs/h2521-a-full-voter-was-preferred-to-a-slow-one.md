# H2521: a full voter was preferred to a slow one

**Status: fixed.** A test on a starved machine found it in release 0.4. It also made `chaos_with_keepers_breaks_no_promise` fail now and then.

**How it showed.** One voter was down, one was full, and a third was slow. In 12 of 20 starved runs no write was taken for 30 s. Many were refused with `database space exceeded`, although three voters had room.

**Cause.** Whenever the slow voter was silent in its disk, the leader took it to be gone. It then asked for a trio with the full one, which cannot commit, and each change had to age. It also counted too few disks with room.

**Fix.** Each follower has [one standing](../a-backlog-in-seconds.md#the-standing). A trio is made of voters with room if there are enough, and a silent one is not given up for a full one.

**Cost.** If a voter is cut off without its connection breaking, and the rest have too little room, writes time out for 5 s before they are refused for that reason. It was 1 s.

**Tests.** [`a_slow_third_voter_is_not_given_up_for_a_full_one`](../../crates/sim/scripts/away/a_slow_third_voter_is_not_given_up_for_a_full_one), the planted bug `silent-voter-has-no-room`, and
`a_full_follower_does_not_let_the_backlog_outgrow_a_slow_one` on real processes.
