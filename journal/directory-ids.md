# A member counts on one directory only

## Problem

The cluster knew a member by its name and address, and not by its disk. A member that starts without its mount refills the
empty directory from its peers, and takes part again. If its real disk is later mounted, that disk is whole and honest,
and denies all that the member promised in between.

## How we knew

It was reproduced on real processes, with honest disks. A reboots without its mount, and refills. D and E go down, and A,
B and C acknowledge some writes. B and C crash, A reboots with its real disk, and D and E return. A, D and E went on
without those writes, although B and C held them intact. In [the model](../crates/model/RULES.md), `NoDirectories` fails at
seed 113.

## Options

So each directory has an id, and the configuration names one for each member. The model decided how one replaces another.

| Replacing a directory | First fails at seed |
|---|---|
| Name the new one at once (`NoVacate`) | 4,551. The old and the new each make a quorum with two others |
| First name none, and then the new one (`UnagedVacate`) | 154,254. The others forget both entries |
| **First name none, wait until that has aged, and then name the new one** | None in 7,500,000 schedules, with 9.5 million remounts |

The rest was not measured.

| Where the id is kept | |
|---|---|
| In the metadata alone | A node that lost every copy of its metadata would be a new directory. Three of those could not be admitted by the other two, though their logs are whole |
| **Also in the name of every segment** | It survives as long as any of the log does. If the names disagree and there is no metadata, the directory counts as new |

The doubt goes that way because a directory that is wrongly taken for new only has to be admitted again. One that took a
wrong id would answer for another's promises.

| Where it comes from | |
|---|---|
| Always derived from the cluster and the address | A wiped directory would get its predecessor's id, which is the bug |
| Always random | Members are [restored apart](restore.md), and must agree on a first configuration without talking |
| **Random, but derived for a restored directory** | `caulk init` collects the random ids in its first phase. A restore makes a new cluster id, and derives each directory's from that and the address |

The derived ids proved [unsafe](bugs/w07-a-member-restored-again.md). Restored members now talk before they begin, and every id is random.

## What failed

- **Simpler rules survived long searches.** Letting an unnamed directory count, where nothing seemed to depend on it,
  failed only at seeds 279,020 (`UnnamedCounts`) and 397,014 (`UnnamedNoAway`).
- **We thought that the one known gap always ends in a halt.** An old directory can return with entries of a term that
  every mounted disk has forgotten, and those outrank later commits (`ForgottenTerms`, seed 316,201). A node that knows of
  such a commit halts the cluster. But a script showed that if all lose power within about 100 ms of the first of those
  commits, no disk has saved that it was one. It was then cut, though it had two intact copies, and nothing was reported.
  No random seed of the simulator had met this. A survey now refuses a best chain that would replace an entry which a
  majority hold (d59aea5). That rule is not in the model, and cannot save a commit that has fewer copies left.
- **A leader vacated a directory without a majority that could commit that.** The right disk then did not count either,
  when it was mounted again. [Reading](findings/reading-the-membership-code.md) found it (c296742).

## Decision

The bold options, which are [R12](../docs/internals/protocol-members.md#r12-directories). The price is that a wiped member
counts only after a majority without it has committed two entries, a little over W apart. If half the voters or more are
wiped, nobody can do that, and the cluster reports `lost`.

## Finer points at release 0.2

These complete [R12](../docs/internals/protocol-members.md#r12-directories).

A directory that has been replaced may not know that, since its own log still names it. It stops serving, and begins to
recover, when it hears of a committed configuration that does not.

The other voters must commit both entries, Vacate and the one that names the new directory. So the leader appends neither until a majority, not counting that member, has
acknowledged since the other directory appeared. A configuration takes effect when it is appended, so a Vacate that
could not be committed would leave the member with no directory that counts, even if the right disk were mounted again.

**Whose directory it is.** A disk can put another member's block in a file of the metadata, so a copy that names another member need not
mean that the directory is that member's. A copy that is still in the file that it was written to outweighs any that are not
(`crates/storage/src/identify.rs`).

| The metadata | The node |
|---|---|
| Is at least as much this member's as another's, or has just one misplaced copy | Repairs the other copies |
| Has two or more copies that another member wrote to these very files, and none that this one did | Exits, and changes nothing |
| Is otherwise mostly another member's | Stays up, changes nothing, and says in `/status` what to do |

| A start finds | The id is |
|---|---|
| Metadata, of which any file is a copy | New |
| Other metadata | The metadata's. A segment with another directory's name, such as one copied from a peer, is renamed and used |
| No metadata, and segments whose names agree | Theirs |
| No metadata, and names that disagree, or no segments | New. The cluster must admit the directory again, and its entries still serve as copies |
| A restored directory | New. The members tell each other theirs before they unpack the backup |
