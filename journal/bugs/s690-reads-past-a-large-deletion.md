# S690: a few reads past one large deletion took a gigabyte

**Status: fixed.** A test of the client port's guards found it.

**How it showed.** One entry deleted keys whose names had 120 MB. Eight calls of `Log/Check` at a time, for the entry before, made the node grow by 1,320 MB.

**Cause.** A job reads whole entries, and cannot know beforehand that it will meet such a one. Each had two copies of it, and a third once decoded. `Backup/Changes` also encoded its page before
it had room for the answer, and JSON made three more copies.

**Fix.** One rule, in `storage/bulk.rs`, for every job that reads history: the log service, backups, old revisions, watches that catch up, and searches for a write. Before it reads an entry of over 4 MiB, or
decodes more than that of one, it takes the node's one turn, and keeps that to its end. It then has one copy. The log service decodes no changes, and a page is encoded straight into its answer. The node grows by 161 MB.

A budget of bytes would let several smaller ones run together, but a job may need more while it holds some, and two could wait for each other.

**Cost.** Such jobs run one after another. While the log has a bulky entry, only two reads of the log run at a time, so that those which wait leave threads for others.

**Tests.** [`s690_reads_of_the_log_pass_a_large_deletion`](../../bug-tests/fixed/s690_reads_of_the_log_pass_a_large_deletion.py), and `a_large_answer_is_decoded_in_small_parts_and_comes_out_the_same`.
