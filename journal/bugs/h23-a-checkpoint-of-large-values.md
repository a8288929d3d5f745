# H23: a checkpoint of very large values is never fetched

**Status: open.**

**How it shows.** With `--max-request-bytes 64MiB`, a cluster holds 18 values of 38 MiB. A wiped member asks for the checkpoint
for ever.

**Cause.** A fetch asks for 16 chunks or more, whatever their size. The answer is one message, and longer than a link accepts.

**What was tried.** Bound the answer's bytes, in `read_response` in `tasks.rs`. A trial of that made the reproduction pass. It
was not tested further, or kept.

**Test,** expected to fail:
[`h23_a_checkpoint_of_large_values_is_never_fetched.py`](../../bug-tests/open/h23_a_checkpoint_of_large_values_is_never_fetched.py).
