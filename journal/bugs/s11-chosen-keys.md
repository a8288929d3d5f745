# S11: chosen keys inflated checkpoints

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** 64,000 keys of 8 bytes, chosen by their hashes, made a checkpoint of 263 MB instead of 1.3 MB, on every member.

**Cause.** A chunk ends after a key or lease whose hash is small, and is padded to a block. It had no least size, and the hash has
no secret, since all members must cut alike.

**Fix.** No hash ends a chunk of under a quarter of the usual size. Beyond that the chance is a third higher, so the usual size
stays.

**Cost.** Checkpoints are cut elsewhere than before, so members that repair each other's must all have this change. Old ones are
still read.

**Test.** `chosen_keys_do_not_make_short_chunks` in `checkpoint.rs`.
