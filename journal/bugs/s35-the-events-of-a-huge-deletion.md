# S35: the events of a huge deletion took over 512 MB

**Status: fixed.** Who found it was not recorded.

**How it showed.** A client watched a prefix, and two million keys under it were deleted by one request. The node grew by 672 MB, where the threat
model allows 512.

**Cause.** A watcher is given a whole revision in one message. Each event took some 250 bytes however short its key, and the message was
encoded whole, once for each watcher.

**Fix.** An event now only refers to the change's records, and gets etcd's form as it is encoded. A message is encoded 256 KiB at a time, as
its client takes it, in gRPC and in JSON. No error comes between those pieces. The same run now takes 280 to 320 MB, and the deletion alone 270.

**Cost.** In a message of over 256 KiB the events come before the other fields. A watcher that reads such a revision from the log still needed all
of it in memory, which was [S48](s48-a-watch-of-one-past-deletion.md).

**Test.** [`s35_the_events_of_a_huge_deletion_take_too_much_memory`](../../bug-tests/fixed/s35_the_events_of_a_huge_deletion_take_too_much_memory.py), and
`a_huge_revision_is_encoded_in_pieces_that_make_one_message_and_no_error_comes_between_them` in `api/tests.rs`.
