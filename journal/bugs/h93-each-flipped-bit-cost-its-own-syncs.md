# H93: each of thousands of flipped bits cost its own syncs

**Status: fixed.** Found by a test of the core.

**How it showed.** Three nodes lost power. One returned with 6,000 flipped bits in 1 GB of log, and could not vote until it had repaired them. On a busy machine whose
syncs took 3 ms, writes stopped for about a minute.

**Cause.** The repair waited for syncs. Each damaged MiB cost a save of the metadata. Each hole that lay over 32 KiB from the next was fetched by itself, and went through the
repair journal by itself, as did each stretch of bad padding.

**Fix.** The scrubber reports up to 8 MiB at once. While six holes or more are known, one request spans gaps of up to 512 KiB. Bad padding shares the journal's syncs.

In one run of each, with 3 ms added to every sync, the node was whole after 23 s and 2,870 syncs, in place of 49 s and 7,760.

A repair still takes longer the more damage there is, and twice that log with twice the flips would take over 30 s on that disk. Promise 4 bars the node from voting meanwhile, and
the 30 s of promise 5 begin when it is healthy. The audit counts them from its start, so that is [H101](h101-thousands-of-flips-on-a-busy-disk.md).

**Cost.** Such a repair fetches intact entries too: 844 MB in place of 464 MB in that run, and at most the whole log. The node's thread reads up to 8 MiB at once.

**Test.** `many_scattered_holes_share_their_requests` in `crates/consensus/src/repair/tests.rs`, and `bad_padding_in_many_places_is_repaired_together_and_costs_no_entry` in
`crates/storage/src/tests/many_holes.rs`.
