# H2712: a keeper that returns during its heal is lost

**Status: open.** A test of the fleet's tools found it, at 5d6fa5e9. No fix has been tried.

**How it shows.** The machine boots between the keeper's removal and the spare's addition, which are 6 s apart. The healer then says for ever that it "runs, and has a disk that works".
`plan` and `apply` exit with 0 and change nothing. With three voters, the one keeper that is left does not count.

**What helps.** Stop the removed keeper until the healer has added the spare.

**Cause.** `evidence::check` in `heal/evidence.rs` skips that test at `Step::Finish` only for a learner.

**Lead.** Skip it too for a keeper that reports its removal, or let `apply` add a missing keeper.

**Test,** expected to fail: [`h2712_a_keeper_that_returns_during_its_heal_is_lost`](../../bug-tests/open/h2712_a_keeper_that_returns_during_its_heal_is_lost.py).
