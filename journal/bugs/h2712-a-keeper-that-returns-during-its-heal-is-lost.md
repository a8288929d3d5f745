# H2712: a keeper that returns during its heal is lost

**Status: fixed.** A test of the fleet's tools found it, at 5d6fa5e9.

**How it showed.** The machine boots between the keeper's removal and the spare's addition, which are 6 s apart. The healer then says for ever that it "runs, and has a disk that works".
`plan` and `apply` exit with 0 and change nothing. With three voters, the one keeper that is left does not count.

**Cause.** `evidence::check` in `heal/evidence.rs` skips that test at `Step::Finish` only for a learner.

**Fix.** Once a keeper has been removed, the healer adds the spare whatever the old one does. Until then `caulk_heal_overdue` is 1, and `fleet status` says that a spare is being taken in.
The healer also no longer takes a removed voter's process, which may have the spare keeper's ports, for that spare.

**Cost.** A keeper that a person removes by hand is replaced too, since the lock still asks for it.

**Test.** [`h2712_a_keeper_that_returns_during_its_heal_is_lost`](../../bug-tests/fixed/h2712_a_keeper_that_returns_during_its_heal_is_lost.py).
