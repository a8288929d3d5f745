# H1123: a slow leader of three made way before it had taken a write

**Status: fixed.** The simulator found it, in `unruly` seed 51122974 of commit 91402f91.

**How it showed.** Three healthy voters of one rack, with a window of 5 s, took no write for 30 s.

**Cause.** They elected a voter with a slow disk. While its first entry aged, it made way for a quicker one, whose votes and first entry had to age too.

**Fix.** A leader that has a trio does not make way for slowness until it has led for over 2 W.

**Cost.** A slow leader stays those seconds longer. The hand-over still pauses writes when it comes.

**Test.** Script `away/a_slow_leader_of_three_takes_writes_before_it_makes_way`, whose put took 16 s.
