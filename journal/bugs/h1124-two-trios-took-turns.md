# H1124: two trios took turns with every heartbeat

**Status: fixed.** The simulator found it, in `unruly` seed 51124210 of commit 91402f91.

**How it showed.** One healthy voter had a slow disk, and an unhealthy one slow links. The leader turned from one to the other twenty times a second. No
roster aged, and no write was taken for 30 s.

**Cause.** A leader's patience covers the slowest member of the trio that it asks for, and who keeps up is judged by that patience. So each choice undid the other.
A voter that is replaced is distrusted for a while, but only some of the ways to choose a trio heed that.

**Fix.** Until something commits, a leader does not go back to the trio that it has just replaced for 4.7 s, unless the new member's connection breaks. Safety does
not depend on which trio is asked for.

**Cost.** If that member falls silent at once, writes wait up to so much longer.

**Test.** Script `away/two_slow_voters_do_not_take_turns_in_a_trio`, where the trio changed 31 times.
