# What an operator sees of keepers

**The problem.** A keeper is a member that serves no keys. Every tool that lists, probes or counts members could take it for a voter, and every new step is one that can be left half done.

| Question | Chosen | Otherwise |
|---|---|---|
| `keeper add` before the keeper runs | It goes on record, the command prints its flags and waits, and the leader takes every later step. So a kill or a timeout leaves nothing to undo | To refuse would forbid one order of the two steps. To return at once would let a script stop a voter too early |
| The first keeper of three voters, which cannot count alone | `add` returns once it answers, and says so | To wait would hang the script before its second `add` |
| `remove` of a name that is not there | It succeeds, and lists those that are left | The cluster remembers removals by address only, so a second run cannot be told from a mistyped name. Stopping a keeper by that mistake costs only speed |
| `/readyz` | It always fails, and `/readyz/keeper` is for restarts | Balancers send clients by it, and it is promised to pass only on a voter |
| The error for a call | `UNAVAILABLE` | Clients go to their next endpoint for no other code |
| A dead keeper in `caulk status` | A warning | `degraded` has meant that a voter is missing. `fleet status` does count it, since it looks for dead machines |
| `caulk dev` on an old directory | It has the keepers that it was made with | Adding them needs `finalize`, which is never automatic |

**In a fleet,** keepers are a list of their own in the lock, with units of their own. With one unit for each cluster and machine, a fleet of six machines could not retire one:
the voter would have no place but the keeper's. They are placed after all the voters, and by default only as far as there is room, so that no file is refused for them.

A keeper goes in a rack whose loss leaves four voters, or all three, and the second in another such rack if there is one. Three voters in three racks have none. Apart, the
keepers would then be missing in two racks' outages of three, and together in one, so they go together. A voter that moves keeps out of the keepers' racks, so that retiring a machine still moves only its own members.

**Under Kubernetes.** A real API server, controller manager and scheduler (1.34.3) ran on `caulk dev`, and the leader and one more voter were killed for a minute. Each rollout
bound 100 pods to a machine that was only an object. This was one run of each, on a busy machine and in memory, so only the ratio says anything.

| | Three rollouts before | Three meanwhile | Elections lost |
|---|---|---|---|
| No keepers | 1.0, 1.2, 0.9 s | 23.8, 21.7, 21.4 s | 0 |
| Two | 0.8, 0.9, 0.7 s | 0.9, 0.7, 0.9 s | 0 |

**Memory.** The aim was 20 MB. With `cargo build --release`, an idle keeper had 18.9 MB resident, of which 2.5 were its own. Standing in at 8,000 writes a second it had 27.7 MB, of which
8.4 were its own, and five threads. The rest is the program's pages, which all nodes of a machine share.
With the packaged program at 36537306, two idle keepers had 13.7 and 14.0 MB. Standing in for 20 s on an overloaded machine, with 8,000 writes a second offered and 7,446 made, they peaked at
19.9 and 20.6 MB, and had 19.2 and 19.8 MB just after. So the aim is met when idle, and missed by 3% at the peak of that one run.
