# L10: a write vanished although a running machine knew of it

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** Every disk that had a write dropped it or lost it, and the cluster went on with no report. Yet one machine had kept
its power, and knew. Either its disk was failing, and it had only forwarded the answer to the client. Or its disk had lost everything, and
its memo named the write.

**Cause.** A survey asked only what each node's disk showed. A memo counted for nothing without its directory's id.

**Fix.** Forwarded answers carry their sender's commit, and the process keeps the highest. A start keeps the end of another directory's
memo. An answer to a survey has the higher of the two, and a best chain that falls short of it is a loss. A target clears it.

**Cost.** If a leader is wiped with entries that it had not yet sent, its machine stays up, and the others need a survey of everyone, that is now
reported as a loss that may be none. `caulk recover` keeps every write there. The memo, surveys and forwarded batches each have one more field.

**Test.** Scripts `memos/a_memo_knows_of_a_write_that_no_disk_has` and `the_node_that_told_the_client_remembers_the_write`. Planted bugs
`other-memos-are-ignored` and `answers-are-forgotten`.
