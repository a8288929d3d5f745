# W406: a keeper acknowledged a batch that it could not read back

**Status: fixed.** Found by a test of keepers on real processes. Release 0.2 has it.

**How it showed.** With `--max-request-bytes 256MiB`, an entry of 259 MiB rested on keepers. The voters dropped it, and `recover` gave it up.

**Cause.** Any envelope could be written, but none of 256 MiB or more could be opened.

**Fix.** That bound now applies only where nothing else limits a garbled length. On a shelf, the file does.

**Cost.** None.

**Test.** Storage's `a_batch_of_over_256_mib_is_read_back`.
