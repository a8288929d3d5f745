# L524: a former lone voter that forgets its growth leads alone

**Status: open.** A test of outages on real processes found it.

**How it shows.** With --allow-lone-voter-changes, n1 gains n2, and both acknowledge a write. n1 loses power. The copies of its metadata that name n2
are zeroed, its log drops more than the window, and n2 is out of reach. n1 serves alone, without the write.

**Cause.** A change of voters is not saved to all four copies of the metadata. So `unheard_by_a_lone_voter` (`health/survey.rs`) has only the flags to
go by, and a founder's list nobody else.

**Lead.** Save a change of voters to every copy, or in a file's name.

**Test,** expected to fail: [`l524_a_former_lone_voter_forgets_its_growth`](../../bug-tests/open/l524_a_former_lone_voter_forgets_its_growth.py).
