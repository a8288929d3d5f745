# Telling a clone from its original

**Problem.** A clone of a member's machine has its machine id and paths, and so passes for the member after a reboot
([K1020](bugs/k1020-a-clone-looks-like-a-reboot.md)). With `--fsync-window 0`, both sides of a partition took writes.

A hypervisor gives a clone a new DMI `product_uuid`. But a false move is costly: three at once, in a rack outage, need a person.

| Option | Verdict |
|---|---|
| Add the UUID to the machine's hash | Every upgrade and rollback is a move. So is every start at which the UUID has become readable, or unreadable |
| A new field in the metadata | It needs a new format, and so protects nobody before `finalize` |
| A file in the data directory | It travels with a pod's volume, so a pod that is scheduled on another node would become a move |
| A salt for the hash, kept by the machine, that changes with the UUID | To lose that file, or to roll back, is one more move |
| **A note of the UUID beside the keepsake. A start that finds another UUID takes its metadata for in transit** | Chosen. No format changes, and whatever is unknown is no move |

The note is replaced only once the node is proven, since until then the disk may drop the save that says it has moved. A crash in between
costs a second move.

We first assumed that a node could read the UUID. The file is for root alone, so the shipped units copy it to `/run` before each start.
`LoadCredential=` would be neater, but we could not rule out that it fails the unit where the file is unreadable, as in a container.

With a new UUID on the clone, the story of K1020's open test ended with the original waiting, and one side taking writes.

**Cost.** A new motherboard, or a restore of a virtual machine under a new UUID, is a move. Firmware that drew a new UUID at every boot
would make each reboot one. We know of none, and tried no real hypervisor: the tests mount a file in the UUID's place.
