# Believing a clean stop in a new container

## Problem

One of three voters is dead. Another is stopped with SIGTERM, and started in a new container whose `/dev/shm` is empty. It has no memo, so it is unproven, and its one
witness is not enough. Nothing is written until the dead member returns, though no machine lost power. etcd goes on.

## Options

`crates/model/src/new_container.rs` tells two stories with three voters, each under 100 orders of the messages. In both, a disk comes back with the mark of a clean stop, and without a write that it has acknowledged since.

| Story | If a mark proves its node | As caulk is |
|---|---|---|
| B and C restart, commit a write with A, and their volumes drop their last W | The write is lost in 100 of 100 | They wait for A, and nothing is lost |
| B's volume is imaged while B is stopped. Later A and B commit without C, and the image is put back | The same | The same |

The rest is argument, and was not modelled.

| Also require | |
|---|---|
| That the kernel's boot id is that of the stop | It rules out a power loss of the machine. But both stories can happen under a machine that stays on, as in [W11](bugs/w11-a-run-dir-on-a-disk.md) |
| That the node is quiet for W after it has withdrawn its mark | It ends the first story, but not the second |
| That the leader vouches for it | The leader may have been deposed without knowing it, by B and C together |

## Decision

No rule changes. A new container on its own volume and one on a snapshot of that volume can see the same bytes under the same boot id, and volumes are often
imaged while their node is stopped. So the wait stays, as a case of [K2](bugs/k02-the-absent-node-may-have-the-only-copy.md).

To avoid it, mount a folder of the host's memory as `--run-dir`, as `deploy/statefulset.yaml` does. A volume on a disk is not enough, since the memo then lies in the container's `/dev/shm`.
