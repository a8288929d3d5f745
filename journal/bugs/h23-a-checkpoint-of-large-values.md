# H23: a checkpoint of very large values was never fetched

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** With `--max-request-bytes 64MiB`, a cluster held 17 values of 42 MiB. A new member asked for the checkpoint
for ever.

**Cause.** A fetch asks for 16 chunks or more, whatever their size. The answer was one message, and longer than a link accepts.

**Fix.** An answer takes no further chunk once it has 16 I/O units (`read_response`, in `tasks.rs`). The member asks again for the rest.

**Cost.** None with usual values, of which a fetch asks for two units at most.

**Test.** [`a_checkpoint_of_large_values`](../../crates/sim/scripts/catching_up/a_checkpoint_of_large_values), a scale model. The
program that first showed it on real processes passed too, and is deleted: it took a minute and 3 GB.
