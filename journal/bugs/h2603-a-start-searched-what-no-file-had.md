# H2603: a start searched every word of what no file had

**Status: fixed.** A test of heavy damage found it.

**How it showed.** With all the segments of a 2 GB log cut to nothing, a start computed for 18 s before it fetched anything.

**Cause.** A search tries a header at every eighth byte. It passed over missing segments, but not over the part of a segment that is cut off.

**Fix.** Every search passes over a block that is one byte over and over, since a header begins with hashes. That covers cut, unreadable and zeroed
stretches with one rule. The same start fetches after 1 s.

**Cost.** None. A stretch of random bytes is still tried word by word.

**Test.** `h2603_a_search_tries_each_block_once_where_the_log_is_cut_off_or_zeroed`.
