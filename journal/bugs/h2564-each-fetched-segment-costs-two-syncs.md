# H2564: each fetched segment costs the log's own write two syncs

**Status: fixed.** The simulator found it, in seed 7011500077 of the `rack` climate at 5d6fa5e9.

**How it showed.** The seed ended as a needless refusal, although all five served and took writes. A wiped member had not fetched its old log within 30 s. That was 450 segments of 2 KiB, on a disk whose
syncs took up to 31 ms. It kept its acknowledgements waiting for up to a second meanwhile.

**Cause.** A job writes several fetched segments at once. But the node then saved its metadata before each was renamed, and synced the directory after each. One write of the log had over 30 such syncs, one after another.

**Fix.** All the segments of one write share one save, which comes before the first, and one sync of the directory.

**Cost.** None is known. With segments of the usual size only five can arrive together, so the gain is smaller.

**Test.** `fetching/h2564_segments_that_arrive_together_share_their_syncs`.
