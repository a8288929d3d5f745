# A hold is a lease without keys

**The problem.** Two operators each see five healthy members, and each stops one. Writes then take `--fsync-window`, and one more failure stops
them. A check alone cannot prevent that: the cluster must remember the first answer.

| Where to remember it | Against |
|---|---|
| In the lock | Two operators have two copies |
| In a key | Clients see it in ranges and watches, and it takes a revision |
| In the members' memory | A hold is for restarts, which empty that |
| In a new kind of entry | A new format can be used only after `finalize`, and the upgrade itself is what needs holds |
| **In a lease whose id is a hash of the member's address** | Clients see it if they list leases, and could revoke it. It has no room for an owner's name |

Only the lease was built. It needed no change to the server, and it runs out on the cluster's own clock.

**Take first, then look.** No call takes one lease on condition that others are absent. So a run takes its own, reads the others, and then asks
the members how they are. The leader orders all lease calls, so of two runs at least one sees the other. Both may give way; they try again after
a random pause. The members are asked last, because a hold can run out while its machine is down.

**Three ids for each member.** A lease cannot be lengthened, and revoking it to grant it again would leave a gap. With several ids a repeated run takes
a fresh one, and if it is refused it removes only that. More than three runs at once for the *same* machine can displace each other's.

**Moves take holds too.** A cluster of five has four voters between the removal and the promotion, which is one member's stop by another name.

**`--allow-slow`** lowers the bar from four voters to a majority. It is off because each write then takes 2 s by default.

**Keepers excuse only what one hold takes.** With them, three of five write at full speed, so speed alone would let two operators each take a voter, and leave no
spare. So a bare majority passes only if nothing else is down or held: one machine of three, or one rack. All the keepers must stay, since a commit waits for each until it is struck off.

**Alerts.** Each node looks the ids up in its own leases, and exports `caulk_held` with the held member's client address. The rules join that to `instance`. A silence
in Alertmanager would need its address and credentials, and could outlive the hold.

**Cost.** Reading a cluster's holds is three calls for each member and keeper, on one connection. `status` asks only enough clusters to cover every machine, so it can miss
what a killed `hold` left in some. A refusal names those.
