# H2617: a first start called a tail torn, and the second did not

**Status: fixed.** The random test of second starts found it, once in tens of thousands of cases.

**How it showed.** A disk had lost all its metadata, a write in the middle of its log, the next segment, and the contents of the last. The first start told its peers that its tail was torn, and the next that it was not.

**Cause.** Without metadata, a start reads the tail at several places, since the log may have jumped. One place was torn, and another had no end. It saved that nothing bounds its log, and a start that finds that saved reads no tail.

**Fix.** A tail without a bound is not called torn at the first start either. A tear only ever takes a doubt away, so this errs towards a report.

**Cost.** None that a restart did not have already.

**Test.** `a_first_start_that_finds_no_end_to_the_log_calls_nothing_torn`.
