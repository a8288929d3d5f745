# H53: a failover during a huge batch could take over 30 s

**Status: fixed.**

**How it showed.** In a review of the fix of [H20](h20-one-huge-entry.md). A leader that fell silent during a huge batch was suspected after 12 to 18 s.
A failover on three nodes then takes three times W. With the 5 s that promise 5 allows for W, that adds up to as much as 33 s.

**Cause.** The time that the leader's warning buys was randomised as an election timeout is, by half of itself.

**Fix.** The random part is the usual one, half a second on a quiet machine.

**Cost.** A leader whose huge write takes 13 to 18 s now always loses its place. Before, it sometimes did.

**Test.** Script `away/a_huge_batch_puts_a_failover_off_by_12_s_at_most`.
