# W2485: without saved changes, an empty successor passed for the latest

**Status: fixed.** A test of the backup tools found it.

**How it showed.** A cluster was founded empty beside the backups of its predecessor. Once its revision had passed the old one, `fleet restore` took it. Before that, the refusal asked for a revision, and refused that too.

**Cause.** Folders of full backups had a choice of their own, which lacked a check.

**Fix.** `archive/choice.rs` chooses for every folder and command. A revision is accepted if only one cluster has it. A cluster that was saved after its successor's last state is no longer passed over.

**Cost.** If the clock was set back between two clusters of one folder, `latest` is refused until it has caught up. A revision works.

**Test.** `without_changes_an_empty_successor_is_not_the_latest_either_and_a_revision_chooses` and `a_cluster_that_went_on_after_it_was_replaced_is_not_passed_over`.
