# H662: renewals waited for commits that age, so Patroni lost its primary

**Status: fixed.** Found by a test with real clients.

**How it showed.** Patroni gives each of five members 2 s. While two were down, every renewal took just over 2 s, so it demoted its primary.

**Cause.** A renewal without an entry was executed in a batch, and its reply waited for every earlier entry. So while commits were slow it
got an entry, and took W.

**Fix.** It no longer goes through a batch, and waits only for a majority to confirm the leadership after it came. Its answer must hold
whichever proposed entries survive. So the committed state must show that an election restarts the lease, the speculative store must still
have the lease, no unapplied entry may grant that id anew, and both stores must permit the caller. The header has the committed revision.

**Cost.** None. The first renewal after an election still needs an entry, and takes W while commits age. So does every write, which a client
with a timeout of 2 s must retry ([K1064](k1064-a-slow-write-outlasts-patronis-timeout.md)).

**Tests.** Script `leases/renewals_are_quick_while_commits_age`, which also shows that two of five renew nothing.
