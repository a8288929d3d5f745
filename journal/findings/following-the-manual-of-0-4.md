# Following the manual of 0.4

An operator who had not seen caulk followed the rewritten manual word for word, and read the source only after something had gone wrong.
The program was 5d6fa5e9, on a busy machine.

## The set-up

Twelve machines in three racks were network, mount and process namespaces on one bridge. Each had its own host name, boot id, `/etc/caulk`,
`/var/lib` and `/run`, and ran as the user `caulk`. A script stood in for `systemctl`, and ran the units' `ExecStart` lines. A power cut killed a
machine's processes and emptied its `/run`, but its disk, which was in memory, dropped nothing. The fleet had two clusters of five voters and one of three, TLS, power-safe
keepers, shipped backups and healing after 30 s. The single cluster had three voters on loopback.

A writer put five keys a second into each cluster, and noted those that were acknowledged. After each procedure they were read back.

## What was run

| Procedure | Acknowledged writes that were missing afterwards |
|---|---|
| The README's first commands, getting started, the demo, and a fleet on one computer | No writer ran. The greeting survived |
| A heal and the steps after it, a dead machine by hand, a drain, an emptied disk, the loop for maintenance | None |
| A blackout from which all return. One with a machine gone and a disk emptied, through `fleet recover` | None |
| A blackout with one write ruined on every disk, through step 6 | 19, from the ruined write on. The plan gave up 20 entries |
| A new authority, and separating the authorities | None |
| A restore of one cluster to a time, and of all from the shipped copy | Only those after the printed moments |
| One cluster: a new disk, `caulk replace`, `waiting` and its recovery | None |
| One cluster: `lost`, its recovery, and `caulk aside` | 19, which the plan had listed |
| One cluster: taking, following and verifying backups, and a restore to before a deletion | Only those after that moment |
| Users, and a recovery with the secret | Not checked, since the writer had no password |

`systemd-analyze verify` objected only that `/usr/bin/caulk` was not installed.

## What stopped or misled

| What happened | Cause | What changed |
|---|---|---|
| `fleet heal --wait` exited 0 with "Took 0 steps" beside a dead machine, so step 1 after a heal passed before the heal had begun | It said nothing of a member that had been silent for less than half of `after`, which is 15 minutes by default | Without `--watch`, it names the machine and exits 1 |
| `fleet apply --found --wait` exited 1 at once if a member's port was not open yet. The manual's writer had seen this | Only the founding was retried, and not the look before it | It waits for them. One silent machine thus delays the other foundings by `--wait` |
| A healed machine came back and stayed. The next plan made it the spare, on the same ports and a new directory. Its removed member still ran there, `render` had nothing to start, and `status` said that all was well. The next heal made that process a voter on its old directory. Then `status` and `apply` exited 3, and warned against the restart that cured it. The manual also said to delete that directory | Handing out the lock file restarts nothing, and a spare counted if anything of its cluster answered at its port | The runbook says to restart the machine first. `status` notes that such a cluster has no spare |
| With users, `fleet hold` and `fleet backup` failed with "user name is empty", despite the administrator's certificate | A fleet's members do not take a certificate's name for a user without `client-cert-auth` | A section on users in fleets.md |
| With users in every cluster, a healer that had only the administrator's certificate healed nothing, though the manual offered that | It must ask another cluster whether the spare's machine is held, which needs a user. A first trial passed, because only one cluster had users | That section requires `CAULK_USER`, with which the heal and a drain succeeded |
| After a drain, handing out the lock file failed on the drained machine, and its member kept running | The step had taken the machine out of the fleet | The step stops it first |
| A restore to a time ended 1.4 s before that time, and the backups lacked the deletion | The members were stopped sooner after it than `changes` | The runbook says to find the deletion first |
| `fleet status` exited 1 after a restore | The new clusters had no backup yet, as it says | The runbook says so |
| `fleet recover` names no keys | | The runbook points to `caulk recover` |
| After `caulk replace`, `caulk status` said to bring the member back | The old client URL was still among the endpoints | The runbook says to update them |

The healer still takes a removed member for the spare. A refusal was written and dropped: that heal loses nothing and leaves five voters, whereas a refusal would leave four until somebody came.

The three changes to the program each have a test on real processes. These were left as they are:

- Just after a rack's outage, `fleet status` said "0 of 3 clusters take writes" beside "0 stopped". It had asked during the elections.
- With a certificate of a former authority, it calls every cluster stopped, and mentions `fleet recover`. Its first advice is to check the certificates.
- `fleet release` of a machine that nobody holds says that it has released members.
- `fleet restore` put keepers on machines that were not power-safe, for lack of others, and did not say so. `status` did.
- As machines were retired from three small racks, plans left keepers beside two voters. `status` says to move them, but only more machines would let a plan do that.

## What was not run

Real systemd, the package, `cargo install` and `cargo xtask test`. Disks that drop syncs, and the test of a disk. Kubernetes, Prometheus, `--adopt`, `--forget`,
`--from-etcd` and `--shard`. A restore on new machines or without a lock file, a revocation list, and `heal.env`: the heals with users were run by hand.
Of the wrong lock files, only one from before a heal. Of the refusals of `caulk recover`, only a changed plan, a cluster in service, and a caller who is no administrator.
