# H2735: writes stay slow after two members return

**Status: fixed.** The work on [catching up](../catching-up.md) left it, and a test of suspected bugs showed it on real processes, at 5d6fa5e9.

**How it showed.** Two of five voters, on disks of 20 MB a second, were killed or paused for 60 s under 8,000 writes a second. After their return every write took 2 s for another minute, while both said `serving`.

**Cause.** `Laggard::way` in `catch_up.rs` chose `InOrder` whenever a majority kept up, even if that majority had to wait for each write to age. An earlier shortcut had
[cost a vote that was soon needed](h1860-a-shortcut-costs-a-vote-that-is-soon-needed.md).

**Fix.** From version 5, such a member jumps to the commit. A proven member that lacks only what it skipped votes as soon as it is asked. [The decision](../members-that-kept-their-power.md) has the options and the figures.

**Cost.** Until it has the state, the member says `repairing` and serves no watches. If it has the longest log at an election, it leads for a moment and hands over, which takes a second election.

**Tests.** The scripts `catching_up/writes_are_quick_when_two_that_*` and `members_that_have_skipped_vote_at_once`, with the planted bugs `a-member-that-returns-never-skips` and `a-skip-costs-a-vote`.
On real processes, [`h2735_writes_stay_slow_after_two_members_return`](../../bug-tests/fixed/h2735_writes_stay_slow_after_two_members_return.py).
