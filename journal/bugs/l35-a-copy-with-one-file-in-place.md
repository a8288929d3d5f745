# L35: a copy kept its id if one file was left in place

**Status: fixed.** Who found it was not recorded.

**How it showed.** As in [L6](l06-an-old-copy-forks-the-history.md), but the directory was rolled back with a tool like `rsync`, a few seconds
after its backup. The node kept its id, and went on with a removed member, without an acknowledged write.

**Cause.** A directory counted as a copy only if no file of its metadata was in place. But one of those rests for up to 4 W, and such a
tool leaves it alone.

**Fix.** One file that is a copy is enough. The first save under the new id writes all four, and if that is cut short, the newest file that is
in place gives the id. Files that are overwritten in place, as by `cp` into a directory that was not emptied, are still K5.

**Cost.** To replace one `meta-*` file by a copy of itself now costs what a whole copy does.

**Test.** Script `directories/a_copy_may_leave_a_resting_file_in_place`, with planted bug `one-file-vouches-for-a-copy`, and
`one_file_that_is_a_copy_costs_the_id_even_if_the_first_save_is_cut_short` in `crates/storage/src/tests/identify.rs`.
