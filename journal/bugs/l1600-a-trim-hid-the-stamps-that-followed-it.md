# L1600: a trim hid the stamps that followed it

**Status: fixed.** Found by the simulator, in ragged seed 8000610382 at 0751f3d6. Release 0.3 has it.

**How it showed.** Five voters dropped their last second. The stamps on one disk caught the other four, but the survey caught only one, and went on without an acknowledged write.

**Cause.** An answer has one stamp for each voter, which was the one that said most. A survey passed over it if it was in or before a committed entry that states the
configuration, or in any such entry. A trim is one. The later stamps, which could be read but said no more, were never sent.

**Fix.** A stamp is read by the configuration before its entry. A disk tells of a stamp from after the newest configuration that it knows, if it has one.
[The design](../stamps.md#which-stamps-can-be-read) has the options, and what is still not read.

**Cost.** While a real change of the configuration is uncommitted, a stamp from after it is sent in place of an earlier one that may say a little more.

**Tests.** Scripts `drops/the_stamp_of_a_trim_is_read` and `drops/a_stamp_before_a_trim_hides_no_later_one`. Planted bugs `the-stamp-of-a-trim-is-skipped`
and `a-stamp-hides-a-later-one`. Model `stamp_places.rs`.
