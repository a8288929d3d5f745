# W18: `inspect` calls read-only files damaged

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** On whole files that could be read but not written, `caulk inspect` reported damaged metadata and no entries. An
operator who was looking for the last copy of an entry was told that this disk had none.

**Cause.** It opened files as a node does, for writing, and took the error for damage.

**Fix.** It opens them read-only. If it cannot open one at all, it fails and names the error, and says nothing of damage.

**Cost.** None.

**Test.** `inspect_needs_no_right_to_write` in `crates/lab/tests/operator/commands.rs`.
