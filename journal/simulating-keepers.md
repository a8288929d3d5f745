# Keepers only take excuses for a lost write away

## The problem

The simulator's oracle judges by the voters' disks. If a whole quorum drops a commit and leaves no trace, going on without it is excused (K1). With keepers a quorum is three voters, so the
same rule would have excused the very loss that keepers must not cause.

## Options

| Option | Why not |
|---|---|
| Count a keeper as one more node | Every schedule and every rule of the oracle says "everyone" and means the voters. All seeds would have taken new courses, with new ceilings |
| Count a keeper's bytes as a copy | It keeps released entries until their file is used again, and rightly offers none of them. Correct refusals would pass for needless |
| Run each seed with and without keepers, and compare | The two runs part at the first message |
| **Judge by the voters, and then ask what keepers change** | Chosen |

The first three were not built.

## What it does

The oracle notes each commit that the voters alone could not yet have made, and which keepers had it on their disks.

- Such a commit needs four machines, and a keeper outside its holders' rack.
- If the voters lose it, a keeper that is unharmed and in reach owes it, until it can have aged. A refusal is then needless, and `caulk recover` must keep it.
- If it vanishes in silence, that is a violation. The one exception was K1 already: a blackout of the voters, within about W of their first commit on keepers.
- No commit at all may vanish in silence if a keeper that stayed in reach had heard of it. That covers old images of every voter.

Keepers excuse two refusals. One is new: a majority lost power, and no keeper can vouch for it. That is not excused if a run that one of their records has long named still answers, unless those records
are damaged. The other is an old one with a new witness: a keeper knows of an entry that was never committed, and is gone.

Which seeds have keepers, and their machines' dice, come from streams of their own. So the other seeds take the same course as before.

## What it found

- **The model's report came too late.** It went by two voters being recorded as away, which lasts only after 3 s and W. Before that, three voters and both keepers could drop a commit in silence while
  the other two kept their power. Writing down the oracle's rule showed that, before there was any code. The node now reports every such outage.
- **A plain blackout ended in a report of a loss,** in 13 of 60 seeds of that climate. The first voter to recover was proven, so the rest no longer saw a blackout.
- **`caulk recover` refused again and again** to keep what only keepers held, in usual seed 5002005 at e62a7995. That was H201.
- **Under `--strict-recovery` a loss was reported although a keeper had survived,** in 3 of 1,000 usual and harsh seeds.

## What failed

- At first a quarter of the usual seeds ended early, in the new refusal, because both keepers were so often killed. In three seeds of five, one keeper is now spared until the last outage.
- Faults that take a last copy are mostly taken back, so that a run goes on. That would also have undone each outage of three that ran on keepers. A copy on a keeper now lets the fault stand.
- The first scripts missed 3 of 21 planted bugs. One struck before a keeper could have been named. One looked within the 10 s for which any silent keeper is awaited. In the third, the deposed
  leader had resigned before it could send anything.

`KeeperObeysAnyone` cannot overwrite an entry here, since a keeper only appends. Its planted bug lowers the keeper's end instead. `KeptNoLeap` became a missing report. `LoneVoterKeeps` has none, since the model
survives it.

## Not simulated

A keeper that has never heard of the leader needs a card, which only real links carry. Here it is restarted with new flags. Only scripts change a voter's label or the settings beside keepers.
