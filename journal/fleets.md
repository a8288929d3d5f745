# A fleet is two files, and has no controller

**The problem.** Every command knew one cluster. Running only 40 took 200 files of settings and nine scripts. A dark rack gave 30
paragraphs, none of which named the rack, and two rolling restarts left 15 of the 40 leaders on one machine.

## Who acts

| Option | For | Against |
|---|---|---|
| A controller that watches and acts | It mends at night | It needs a store that outlives the outage, and it must take silence for death. A rack that returns in a minute would have cost hundreds of copies |
| Commands that log in to machines | One step fewer | Every site already has a tool for that, and rules for it |
| **A file, a lock, and commands that speak only to members** | Nothing new has to stay up, and each change is reviewed as a diff | A person must copy the lock and run `apply` |

Only the last was built. Progress is kept in the clusters: each step of `apply` looks first, so a run can be killed. The lock records only what
the members cannot tell. Blank members look the same before a founding and after the loss of every disk, so founding needs `--found`, and the
lock is marked both before it and after it.

## Placement

Each new member goes to the machine with the fewest that the rules allow, and a hash breaks ties so that a machine has many partners. A member
moves only off a retired machine, or out of a rack that has a majority. A solver could pack unequal clusters better, but a small change to the
file could then move anything.

A busy machine may share no cluster with an idle one, so leaders are passed along chains of clusters, as in a matching.

For 1,200 clusters on 134 machines this gives 44 or 45 members and 8 or 9 leaders each. It took 0.3 s, of which 0.14 s was CPU, on 32 cores with a load of 150.
With 2,400 keepers as well it took 0.17 s three times, nearly all CPU, at a load of 23. Retiring one machine then moved its 45 members and 18 keepers, and no others.

## Status

Silent members are put down to the largest thing that they share: the way there, a rack, or a machine. Two things were wrong at first.

- Just after a rack was cut, 3 of 11 clusters were said to need a person. They were waiting out `--fsync-window` for a permit. A cluster that waits
  although most of its members are proven now gets a second look.
- Asking 55 members took 0.31 s of CPU. Nearly all of that was P-384. With the trial's certificates on P-256 it took 0.13 s. The rest was
  the key exchange, where a node goes by its own preference, whatever is offered first. Without that offer it takes 0.045 s.

These are for 800 idle clusters, 4,000 processes with mutual TLS, under `caulk dev --fleet` on one machine of 32 cores, with the data in memory. The two
builds ran in turn, three times each, and every answer was right. The slowest figures on the left are mostly from one run that had to wait for its host's CPUs.

| | P-384 offered (23f907f) | Not offered (21f07b2) |
|---|---|---|
| `apply --found`, with about 650 leaders to move | 32 to 61 s | 13.8 to 14.2 s |
| `status`, healthy | 1.2 to 1.9 s | 0.6 to 0.9 s |
| `status`, 8 s after one rack of four was killed | 1.4 to 1.7 s | 0.7 to 0.9 s |
| `hold` of a machine with 30 members | 0.6 s | 0.3 s |

With 1,200 clusters the machine started no more processes after about 5,400.

### At full size, and with a silent rack

The limit is 5 s for 6,000 members, and the aim 2 s. 140 clusters with keepers ran on 134 addresses, and one rack was paused with SIGSTOP. Their answers were
recorded, and copied to 1,200 clusters under other ports and ids. 24 Python processes replayed those over mutual TLS, and the rack's listeners accepted nothing.
The stand-ins refuse the question about holds, which may take up to 1 s. Each row is the range of three runs or more, every answer was right, and other work
kept the 32 cores overloaded in all but the last.

| Asked | Load | Healthy: wall, CPU (s) | A quarter silent: wall, CPU (s) |
|---|---|---|---|
| 980 real processes | 145 to 196 | 0.8 to 1.1, 0.6 to 0.8 | 2.9 to 3.4, 0.6 to 0.8 |
| 8,400 stand-ins: 6,000 voters and their keepers | 115 to 129 | 4.1 to **5.3,** 4.7 to 5.1 | 4.4 to **6.1,** 4.0 to 4.5 |
| The same | 249 to 270 | **5.7 to 8.0,** 4.6 to 5.9 | **5.9 to 7.6,** 4.1 to 4.8 |
| The same at 7942c920, with the other work stopped (two runs with the silent rack) | Idle | 0.72 to 0.79, 4.6 to 4.9 | 2.70 to 2.75, 4.1 to 4.5 |

Bold misses the limit. There the command got about one core, though nine tenths of its work is on eight threads. The profile is flat: 28% is the kernel, and the largest functions are those of the handshakes. Nothing was changed there.

The worst case was the moment of the cut. The first look waited 2 s for the silent, and found clusters that had just lost their leader. After a pause of 3 s,
the second look waited 2 s again.

| Option | 16 real clusters, three runs in turn |
|---|---|
| As it was | 7.1, 7.3, 7.3 s |
| Count the pause from the start of the first look | Not built: still 5 s, and a slow asker would shorten the pause |
| **Ask those that answered again, at once and after 1 s.** Only if they take no writes, wait on and ask all | 2.2, 2.2, 2.1 s |

A cluster that has really stopped with most of its members proven still takes 7 s. A dark rack also gave a second paragraph, about its keepers, which advised
`caulk keeper remove` against the lock. That is left out now.

## Recovery

`fleet recover` runs the steps of `caulk recover` for each cluster. Consent is a file of plans, each accepted by its hash, so a member that
goes silent after the review cannot widen the loss. A silent machine must be named with `--without` before its clusters get a plan at all.
Branches, full disks and authentication that would go off are left to the command for one cluster.

In a trial of 16 clusters, after a blackout with one machine gone, `recover --plan` was started seven times with a SIGKILL due after 20 to 800 ms. The next run recovered all five that
had stopped, and each kept its record. One of the five had no member on that machine. `caulk dev` kills processes one by one, which took 130 ms under load, and a cluster
that has lately committed on its keepers needs a person after a blackout. That struck 3 of 48 clusters in three such blackouts.

## Reading the file

The file was saved again in 57 ways that people and their editors have, and none was misread. `voters: "3"` was refused as an "invalid u64", and is now read. One misreading
turned up apart from those: YAML made `initial-cluster-token: 0123` into `123`, and `no` into `false`. A token that is not text is now refused.

## What is left out

The file has no keys for what no command acts on. A first draft accepted `backups` with a note, and a note is easily missed.

## Backups and Kubernetes

`fleet backup` keeps no record but the backups' own names, so it can be killed and divided. It deletes by age and by number together: by age alone, a week's
outage or a wrong clock would leave one. With `changes` it runs `backup follow` for each cluster in one process, since 1,200 processes could not take turns to load their backups.

`CaulkChangesLate` goes by the time before which every write is saved, which each follower tells from memory. The age of its file would miss a follower that
runs and falls behind, and reading the file's end takes up to 128 MB for each cluster. For that reason `fleet status` does not show it. The metrics are written once a round, so
a round that takes over seven minutes, with full backups of clusters that have no follower, would fire the alert for all.

`render kubernetes` leaves the founding Job out unless asked. Manifests are applied again and again, and with it they would found an empty cluster on volumes that were lost.

## Fewer than three zones

The rendered manifests spread voters over the zones that there are, so with two, one has a majority. `minDomains: 3` would forbid that. It
was left out: in a running cluster of one or two zones, each pod that was replaced would never be scheduled again.
