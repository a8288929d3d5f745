# L524: a former lone voter that forgets its growth leads alone

**Status: fixed.** A test of outages on real processes found it.

**How it showed.** With --allow-lone-voter-changes, n1 gains n2, and both acknowledge a write. n1 loses power. The copies of its metadata that name n2
are zeroed, its log drops more than the window, and n2 is out of reach. n1 serves alone, without the write.

**Cause.** A change of voters is not saved to all four copies of the metadata. So `unheard_by_a_lone_voter` (`health/survey.rs`) has only the flags to
go by, and a founder's list nobody else.

**Fix.** No copy that names a lone voter may rest once the cluster grows. The next save writes all four, and a lone voter with no metadata reports a loss.

**Cost.** One full save, which a power cut within W can tear in every copy.

**Tests.** [`l524_a_former_lone_voter_forgets_its_growth`](../../bug-tests/fixed/l524_a_former_lone_voter_forgets_its_growth.py).
