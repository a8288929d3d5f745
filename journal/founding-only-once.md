# `--init-if-blank` founds only once

**Problem.** The flag stays in its unit for years. If the disks are ever missing in a way that the keepsake does not show, it founds an
empty cluster, which denies every acknowledged key ([K890](bugs/k890-a-new-machine-founds-a-second-cluster.md),
[W1290](bugs/w1290-a-units-own-mount-passes-for-the-disk.md)). The manual said to remove it, and nothing made anybody do so.

| Option | Verdict |
|---|---|
| Demand a deadline with every use | It closes the bug for the flag, and breaks every installer that has the bare one |
| Infer a deadline from the age of the program, or of a certificate | An upgrade, a renewal or a fresh pull of the image renews it. An old image would refuse a first founding |
| Refuse the bare flag if its note would lie on an overlay | It would also refuse tests and trials that run wholly inside one container |
| **Note in the keepsake that the flag has been used, and refuse the bare flag if that cannot be written** | Chosen. It needs no change to a unit, and protects clusters that exist already from their next start |
| **A second flag with a deadline** | Chosen, for containers. It needs no memory |

A deadline alone is defeated by a clock that is reset to 1970, which is likeliest after just the power loss that loses a mount, and by
somebody who writes 2099. So the flag holds only in the week before its deadline.

The note is made only by a node that runs with the flag, and does not bind `caulk init`: a person who empties every directory may begin anew.

**What is left.** A bare flag in a container whose `/var/tmp` is writable and does not last.
