# W3108: no restart was advised for a unit with a new directory

**Status: fixed.** Random runs of the fleet's commands found it.

**How it showed.** After a restore by hand and `plan --adopt`, the keepers got new directories on their old ports. The old processes ran on, and `apply` exited with 3. A replaced member did the same in the place of a new spare ([W2711](w2711-a-removed-member-passes-for-the-new-spare.md)).

**Cause.** `render systemd` said nothing of a unit that had changed.

**Fix.** It prints `systemctl restart` for such a unit if its process runs on another directory, and the leader of the lock's cluster does not list that process. So a wrong lock cannot have it empty a voter.

**Cost.** The advice is printed once, and only if the leader answers. `fleet status` and the healer go on naming the process.

**Test.** `a_unit_is_to_be_restarted_on_a_new_directory_only_if_its_cluster_does_without_it`.
