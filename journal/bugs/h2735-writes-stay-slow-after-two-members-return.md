# H2735: writes stay slow after two members return

**Status: open.** The work on [catching up](../catching-up.md) left it, and a test of suspected bugs showed it on real processes, at 5d6fa5e9.

**How it shows.** Two of five voters, on disks of 20 MB a second, were killed or paused for 60 s under 8,000 writes a second. After their return every write took 2 s for another minute, while both said `serving`.

**What helps.** Run keepers, or give clients deadlines of over 3 s.

**Cause,** by reading. `Laggard::way` in `catch_up.rs` chooses `InOrder` whenever a majority keeps up, even if that majority must wait for each write to age.

**Lead.** Let a member that would end slow writes acknowledge new entries first. An earlier shortcut of that kind [cost a vote that was soon needed](h1860-a-shortcut-costs-a-vote-that-is-soon-needed.md).

**Test,** expected to fail: [`h2735_writes_stay_slow_after_two_members_return`](../../bug-tests/open/h2735_writes_stay_slow_after_two_members_return.py).
