# L12: no way to survive every disk dropping a write

**Status: fixed.** Found by the review of bbff0a6.

**How it showed.** A write that all four or five of its disks dropped in one power cut vanished unreported, whatever the flags.

**Cause.** That history leaves the same disks as one in which the write was never sent. Only an acknowledgement that takes W avoids it.

**Fix.** `--survive-power-loss-of all` commits nothing before it has aged. It is not the default, because locks and leases would be
slow. So the default keeps this limit, as K1.

**Cost.** With the flag, every write takes W. Members compare the setting in their handshake, whose format changed.

**Test.** Scripts `racks/with_all_a_write_survives_four_that_drop_it` and `with_all_a_lone_voter_ages_its_writes`. An eighth of all
seeds draw the setting, and no lost write is excused in those. Planted bug `all-means-three`.
