# H187: lists at old revisions got few pages, and waited for seconds

**Status: fixed.** It was found by measuring large states beside etcd. Release 0.1 has it too.

**How it showed.** Eight paged lists at revisions 10 s old, over 100,000 keys of 2 kB with 3,000 writes a second, got a quarter of etcd's pages.
Single pages took over 5 s.

**Cause.** There were three. Every view was weighed as a whole state, and only four were kept, so eight lists kept evicting each other's. Each list first tried for a view of its whole
range, one list at a time. And where that was too large, each page scanned the log since its revision.

**Fix.** A view is weighed by what has been replaced since it was made. A paged read gets a listing early, and its pages go backwards from that by links that all lists share.
[The journal](../pages-at-old-revisions.md) has the design and the figures.

**Cost.** While such lists run, up to 32 MiB of links, and eight more threads with 4 MiB each.

**Tests.** `a_page_at_an_old_revision_reads_little_of_the_log` in `crates/lab/tests/drills.rs`, and the last two in `tests/store/old_revisions.rs`.
