# H1122: a fourth voter that could not save its vote cost a rack a term

**Status: fixed.** The simulator found it, in `unruly` seed 51120725 of commit 91402f91.

**How it showed.** Three healthy voters of one rack, with slow disks and a window of 5 s, took no write for 30 s.

**Cause.** Just before the rack's 10 s of patience ended, a fourth voter granted a pre-vote, and then failed to save its vote. A candidate asks for no
trio in its first real vote, and slow disks stretched that to 6 s. The trio's votes began to age only in the next term.

**Fix.** A rack's three who have waited out their patience expect a fourth vote for one election timeout, and then ask for their trio in the same term.

**Cost.** They may be named although a very slow fourth vote is on its way.

**Test.** Script `racks/a_fourth_that_fails_its_vote_costs_a_rack_no_term`.
