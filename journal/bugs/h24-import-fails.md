# H24: `import` failed on large values, and died of a compaction

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** An etcd had many small keys and then 2 GB of large ones, and every import failed. And `import --follow` exited when etcd
was restarted and compacted before it had connected again, although the runbook says that neither does harm.

**Cause.** A page's size is guessed from the page before, so it asked for thousands of large values at once, which etcd cannot send. And a watch
that was compacted was simply an error.

**Fix.** A page that is refused for its size, or takes too long, is asked for again with 16 keys, and then with one. After a compaction the import
copies everything again, and goes on. An order to finish that came meanwhile still counts.

**Cost.** etcd still builds the large answer once, since its API cannot say how large a range is. During a second copy the import holds both in memory.

**Test.** `a_page_that_is_too_large_is_asked_for_again_until_it_has_one_key`, and `following_outlasts_a_compaction_of_what_it_had_yet_to_copy`.
