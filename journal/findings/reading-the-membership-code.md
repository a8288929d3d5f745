# What reading the membership code found

Changes of members, directory ids and away records were read against [the model](../../crates/model/README.md) by
someone who had not written them. The simulator passed on this code, and the rules matched the model's. The faults were in what
the model leaves out: commits that are known after a restart, the memo, slow fetches, and members' names. Each was shown by
a failing test before it was fixed. Terms are in [the glossary](../../docs/internals/glossary.md).

| Fault | Why it had been missed | The fix |
|---|---|---|
| A node restarted during a refill, and was then sent a learner's history, which lags by the fsync window. That ended before a commit that the node knew of, so it reported two histories and halted the cluster | It needs a restart and a removal within that window, while another learner is being taught | A learner ignores a history that is behind its commit |
| A member started without its mount while another was down. The leader vacated its directory, and could neither commit that nor take it back. Mounting the right disk then did not help | With five voters the lack of a permit held the leader back | A majority of the others must have acknowledged since the other directory appeared |
| A log counted as aged from the time when a recovery chose it, not from when it had been fetched. So a change of voters, or a commit inside one rack, could rest on copies that a power loss could still take | The model ages each entry by itself | Only a proven node's log ages |
| After a crash, the memo knew of a committed configuration beyond the commit in the metadata. The node then offered a history with no configuration in force, and whoever jumped to it kept an old one | The metadata lags by only 100 ms, and the next append corrects both nodes | A committed configuration raises the commit |
| Two voters had one name, as when a new machine takes the old one's. `caulk recover` took the one that answered for both, and refused | Names in tests all differ | A node that is a voter itself stands for no other |

**Two wrong guesses.** The script for the second fault was first written for three voters, and waited with or without the
fix: a remounted disk is unproven, and one witness of three cannot vouch for it. With five it passed either way. It takes four.

The first, third and fourth are shown on a single node, by handing it messages. None was carried through to a lost write
in a whole cluster.
