# H697: the first batch of a flood could still depose the leader

**Status: fixed.** The fix of H340 left it, and it is one way for the hostile trial `large-puts` to fail.

**How it showed.** A leader that was busy with small writes took 400 to 600 ms over its first large batch, and was replaced.

**Cause.** It asked for more time only in the appends that followed that sync.

**Fix.** When writes of over 16 KiB each that wait for a batch come to 512 KiB, and no flood is known, the leader first sends an empty append that asks for the time. The batch is made in the next step.

**What failed.** Sending that append from `Leader::propose`, or leaving it for the next step to send, changed nothing: a step's messages leave at its end, and by then it has made room for the batch on the disk.

**Cost.** One step and one message to each follower, when a flood begins. A large batch of small writes is still not announced.

**Tests.** Script `away/the_first_large_batch_deposes_nobody`, and the planted bug `flood-is-not-announced`.
