# S12: watches of many lengths froze a node

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A client watched 9,999 prefixes of as many lengths, and deleted 2,000 keys of 10 kB. The node's thread was busy
for 10 s, and the leader was deposed.

**Cause.** A changed key costs one look-up for each length of prefix that is watched, and no budget counted those. Nor did the
budget count the length of the keys that were compared, or the keys of a large revision that a watcher is compared with and does
not want.

**Fix.** The index files a range under at most 64 bytes, so a key costs at most 65 look-ups. Watchers that share those bytes are
candidates, which a pass counts. It now counts each KiB of their keys as a further look, and charges a watcher that begins a large
revision for every key that it will be compared with.

**Cost.** Very many watchers of ranges that agree in their first 64 bytes get their events later.

**Test.** `prefixes_of_many_lengths_cost_a_key_few_look_ups` in `watch/index.rs`, and
`a_pass_counts_the_keys_that_a_watcher_is_only_compared_with_and_their_length` in `tests/store/watches.rs`.
