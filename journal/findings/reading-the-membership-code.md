# What reading the membership code found

Changes of members, directory ids and away records were read against [the model](../../crates/model/README.md) by
someone who had not written them. The simulator passed on this code, and the rules matched the model's. The faults were in what
the model leaves out: commits that are known after a restart, the memo, old metadata, slow fetches, and members' names. Each was shown by
a failing test before it was fixed. Terms are in [the glossary](../../docs/internals/glossary.md).

| Fault | Why it had been missed | The fix |
|---|---|---|
| A lone voter gained a second, and then lost three copies of its metadata and an old write. Up to the gap its log named only itself, so it asked nobody, cut the rest and led alone. That rewrote history that the other held | The model's disks lose only their last writes without a trace, and it has one copy of the metadata | Other voters past a gap show that the best chain lacks a commit. They are waited for too |
| A node restarted during a refill, and was then sent a learner's history, which lags by the fsync window. That ended before a commit that the node knew of, so it reported two histories and halted the cluster | It needs a restart and a removal within that window, while another learner is being taught | A learner ignores a history that is behind its commit |
| A member started without its mount while another was down. The leader vacated its directory, and could neither commit that nor take it back. Mounting the right disk then did not help | With five voters the lack of a permit held the leader back | A majority of the others must have acknowledged since the other directory appeared |
| A log counted as aged from the time when a recovery chose it, not from when it had been fetched. So a change of voters, or a commit inside one rack, could rest on copies that a power loss could still take | The model ages each entry by itself | Only a proven node's log ages |
| After a crash, the memo knew of a committed configuration beyond the commit in the metadata. The node then offered a history with no configuration in force, and whoever jumped to it kept an old one | The metadata lags by only 100 ms, and the next append corrects both nodes | A committed configuration raises the commit |
| Two voters had one name, as when a new machine takes the old one's. `caulk recover` took the one that answered for both, and refused | Names in tests all differ | A node that is a voter itself stands for no other |

**What failed.** The first fix for the gap waited for the later voters *instead of* the earlier ones. Harsh seed 614 then
reported a loss while a member that had just been removed held the missing entry.

The script for the vacated directory was first written for three voters, and waited with or without the
fix: a remounted disk is unproven, and one witness of three cannot vouch for it. With five it passed either way. It takes four.

The halt, the ageing and the offer are shown on a single node, by handing it messages, and not in a whole cluster.

**Left open.** A gap that also takes the entries of the change leaves no sign of it. And a member that sleeps while all whom
it knows are replaced admits none of the new ones, until it is given their addresses in `--initial-cluster`.
