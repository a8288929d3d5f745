# H733: a survivor's clean reboot needs a person

**Status: open.** Found by a test of the fix of L520, which caused it.

**How it shows.** The rack of two of three voters loses power, and drops its last second. The third is rebooted in good order before they
return. All report a possible loss, where 0.2 resumed. Nothing is lost. Five voters do the same if one was already off.

**Cause.** `leave_one_disk` in `health/drops.rs` doubts the last disk even if its stop mark shows that it dropped nothing.

**Lead.** Believe a disk that stopped cleanly within the best chain (`Answer::has_stopped_within`), and was not left out. That clears a
report, so it must be modelled first. The fix of L520 stays, since that was a silent loss.

**Test,** expected to fail:
[`h733_a_survivors_clean_reboot_needs_a_person.py`](../../bug-tests/open/h733_a_survivors_clean_reboot_needs_a_person.py).
