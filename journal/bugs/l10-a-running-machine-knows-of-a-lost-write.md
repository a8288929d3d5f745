# L10: a write vanishes although a running machine knows of it

**Status: open.**

**How it shows.** A node whose disk is failing forwards a write and answers its client. The other four lose power and drop the
write, and the cluster goes on. In a second story three drop it, and the fourth loses its log and metadata, but not its memo.

**Cause.** A survey does not ask what commits a process has passed on. A memo is ignored once its directory's id is gone.

**Lead.** Let a survey's answer carry the highest commit that the process passed on. Let such a memo raise `written_at_least`,
in `recollect` in `health/boot.rs`. That has not been tried.

**Tests,** expected to fail:

- [`l10_a_memo_knows_of_a_write_that_vanishes`](../../crates/sim/open-bugs/l10_a_memo_knows_of_a_write_that_vanishes)
- [`l10_the_node_that_told_the_client_forgets_the_write`](../../crates/sim/open-bugs/l10_the_node_that_told_the_client_forgets_the_write)
