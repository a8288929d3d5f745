# L6: an old copy or image of one directory forked the history

**Status: fixed.** Found by the review of bbff0a6, and shown by the audit too.

**How it showed.** A member got a copy of its files from before a change of voters. If it had been the only voter, or if a removed member
still ran, the old history went on beside the new, and reads returned overwritten values. And once a copy had run in a directory's place,
mounting the original rolled writes back.

**Cause.** A copy had the id that was on record, so it could deny what its original had promised. And a lone voter asks nobody.

**Fix.** A copy gets a new id, and must be admitted like an empty directory. An image that is put back block by block cannot be detected,
so a change to or from one voter is refused. kubeadm needs such changes, and `--allow-lone-voter-changes` permits them, with
[three lesser guards](../../docs/internals/protocol-members.md#no-change-to-or-from-one-voter). What is left, with that flag and without, is K5.

**Cost.** A member whose files are moved with `cp` takes a few seconds to count again. If half the voters or a lone one start on copies,
the cluster needs `caulk recover`, which keeps everything. Growing from one voter takes the flag, or a backup and a restore.

**Test.** Scripts `directories/a_copy_denies_no_change_of_voters`, `the_original_of_a_copy_is_an_earlier_directory`, and
`members/no_change_to_or_from_one_voter`, `a_lone_voter_asks_all_whom_its_flags_list` and `the_one_voter_that_is_left_may_have_gone_on_alone`,
each with a planted bug. The simulator now puts copies back on any member at any time, and they excuse no lost write.
