# H39: a member that kept restarting stopped all commits

**Status: fixed.** The review of bbff0a6 listed it as a suspicion. Who reproduced it was not recorded.

**How it showed.** One member lost power five times a second, over links of up to 80 ms, or 30 times a second over links of up to
25 ms. The other four took no write for as long as that lasted. Mere crashes did the same over slower links.

**Cause.** Each recovery changes everyone's nonce, and each start its own. That ends the round, and the leader discards all
acknowledgements (R4). No round lasted for a round trip.

**Fix.** A node heeds four new recoveries of a peer in a row, and then one in two election timeouts. It heeds four times as many new nonces. Other
such messages are dropped, which is as safe as any loss of a message.

**Cost.** From its fifth start in a row, a member waits up to 2 s before it can recover.

**Tests.** Scripts `away/recoveries_in_a_row_do_not_end_every_round` and `away/crashes_in_a_row_do_not_end_every_round`.
