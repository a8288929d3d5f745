# H51: one read error damaged a checkpoint

**Status: fixed.**

**How it showed.** In one usual seed of about 3,000, once the oracle had stopped excusing every report that followed a failed read. A lone voter's disk failed one
read in twenty. It took its only checkpoint for damaged, failed to read it at the second look too, and reported a certain loss.

**Cause.** Blocks of the log and of the metadata were tried again after an error. A checkpoint's manifest, which every read of a chunk needs, was read only once.

**Fix.** Manifests and chunks are tried three times. Errors that outlast that still count as damage, until a later look finds the chunk intact.

**Cost.** A bad sector in a checkpoint takes three times as long to give up.

**Test.** Script `regressions/one_read_error_loses_no_checkpoint`.
