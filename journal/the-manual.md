# A shorter manual, and how it was checked

## Problem

Each fix had added a sentence to the manual, in the words of whoever made the fix. Half of the README was a list of open
bugs. The runbook held deploying, backups, upgrades and the move from etcd, and an operator in an outage had to read past
them. It spoke of memos, rosters and permits, which only the internals define. Two thirds of the changelog listed bugs in
builds that were never released.

## Options

| Option | Why not |
|---|---|
| Compress every sentence | That is how the pages had become hard to read |
| Keep every fact, on more pages | The rare cases would still hide the common ones |
| **Keep what an operator must know or decide beforehand** | Chosen |

A fact stayed if it is a promise, a limit of one, a step, or a difference that a client can trip over. It went to
[the fine print](findings/fine-print.md) if the program's own message gives the advice when the case arises, or if it is an
inner constant. Each of the audit's 46 promises was looked up in the new pages.

| Words, by `wc -w` | Before | After, about |
|---|---:|---:|
| README | 1,611 | 700 |
| Changelog | 8,064 | 900 |
| `docs/operating` | 21,662 | 13,000 |

The list of open bugs moved to its own page, and the test that keeps it complete moved with it. The README's limit of 800
words now counts its known issues too.

## Checking it

These commands of the manual were run on loopback, with other ports, against a build of bec10c4d: all of "Getting started";
`init`, `keeper add` and `remove`, and turning authentication on; `backup take`, `follow`, `list`, `extract` and `verify`;
`restore`, also with `--at` and of etcd's snapshot; `import --follow` and `export`; `recover` with a secret and a plan; and a
trial of the example fleet, with an outage, a hold and a backup. The users' recipe lacked `user grant-role root root`, without
which etcdctl prints a warning. Nothing else differed.

`member add` and `replace` were only begun. The steps for systemd, `etcdutl` and Patroni, an upgrade, and retiring a machine
were not run again for the rewrite.

## The second rewrite, for 0.4: what can go wrong

### Problem

The manual had grown back to 49,000 words. A review of the design called the README's known issues riddles, and found `limits.md` compressed
past reading. A trial as a fleet's operator found the same of the runbook. To learn whether a fault needs a person, one had to put four pages
together. No operator's page linked to the glossary, and "stamp", "gap", "run", "record", "spare", "share" and "hold" each had several meanings.

The first rewrite had capped the words and not the subjects. Each later fix then squeezed its exception into a sentence that was already there.

### Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does an operator begin? | One table of faults, each with one of four outcomes and a link | A table for each outcome: a reader knows the fault, and is looking for the outcome |
| How are over seventy open bugs listed? | Limits of the design and then bugs, worst first. Related ones share a sentence. Each old row moved, with its remedy, to the bug's own page | A row for each, as before: a forgotten token then looks as grave as a lost write |
| What counts as a limit of the design? | Whatever has no known cure, or is the price of a safety rule | The letter K alone: W790, H831 and S802 are no more curable |
| Where do exact conditions go? | The signs of a silent loss moved to [K1's page](bugs/k01-every-disk-drops-a-write.md#when-the-loss-is-reported), and the rest to [the fine print](findings/fine-print.md). The manual gives the common case, and says that there are exceptions | Dropping them: the simulator's oracle checks those signs |
| One glossary or two? | Two. The operators' has a heading for each word, so that a page can link to one | One table: most of its rows are the protocol's, and a row has no anchor |
| How do the pictures suit dark pages? | Each has its own light background | A media query follows the system's theme, which need not be the page's |

Each of the seven words now has one meaning in prose. The code and the messages were not renamed, so the program still says "on record" of a disk that
drops syncs, of a member's proper directory and of a listed keeper. The manual explains the first two where an operator meets them.

The runbook now says always to give `--plan` to `caulk recover`. It used to say "run it again" in the paragraph which warned that a second run accepts a plan that keeps less.

### Words, by `wc -w`

| Page | Before | After |
|---|---:|---:|
| `README.md` | 744 | 667 |
| `known-issues.md` | 3,367 | 1,858 |
| `limits.md` | 2,692 | 1,878 |
| `keepers.md` | 1,675 | 1,396 |
| `runbook.md` | 3,384 | 2,569 |
| `getting-started.md` | 460 | 537 |
| Those six together | 12,322 | 8,905 |
| `faults.md`, new | 0 | 970 |
| The operators' glossary, new | 0 | 747 |
| The protocol's glossary | 1,351 | 1,266 |

The aim was 60% of the old words, and it was missed. Whole sentences take more words than the fragments that they replace, and what is left is mostly
promises, steps and one clause for each open bug.

### Checking it

The audit's promises that cite these pages were looked up in the new ones. Against a build of 5d6fa5e9, on loopback, we ran the cluster's part of "Getting started", and staged
these faults by killing processes and emptying their run directories: two voters down without keepers, three down, a blackout with one machine absent and
then back, a staggered blackout with ordinary and with power-safe keepers, a blackout of four disks known to drop syncs, and three wiped disks. Each ended as
the table of faults says. An interrupted `recover --plan` finished when it was run again. The other rows rest on the existing tests, and the times of failovers were not measured again.

## The second rewrite, for 0.4: setting up, and the internals

### Problem

The trial as a fleet's operator found no recipe for certificates, and no word on stopping the old processes after an adoption. The page on fleets was
ordered by feature, so a first set-up was spread over it, and each procedure stood there and in the fleet's runbook. The protocol's pages used their terms
before they defined them, and "After a blackout" had grown to seven bullets that could be read only beside the code.

### Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is the page on fleets ordered? | As a first set-up goes, with the options afterwards | By feature: the rare lock file's troubles came before the first command |
| Where does a procedure stand? | Once, in the fleet's runbook, as numbered commands | On both pages: the two copies had already begun to differ |
| What leaves an operator's page? | Inner constants, and refusals that explain themselves. They are in [the fine print](findings/fine-print-of-setting-up.md) | Shorter sentences, which is how the pages became hard to read |
| May the protocol's pages grow? | Yes. Every rule stayed, and each riddle became a reason and a list of cases, read against the code | Moving exceptions to the journal, which is not kept up to date |

The twelve pages on setting up went from 14,300 words to 13,000. The aim was 70%, and it was missed: passages of about 3,000 words were cut or shortened, and the recipe, the
runbook's commands, two tables of keys and the explanations of our words took much of that back. The internals grew by about a tenth.

### Checking it

Against a build of 5d6fa5e9, a fleet of one cluster ran on twelve loopback addresses, with certificates made by the manual's recipe. It went through the set-up,
a new authority, a blackout with a dead machine, that machine's retirement, and a restore. A trial fleet went through the loop for maintenance. That corrected the draft twice:

- `fleet status` exits 1 until the first backup exists, so the backups must start before that check.
- `fleet apply --found --wait 5m` gives up at once on a member whose port is not yet open, so the step says to repeat it.

The processes were started by a script, and not by systemd. Adoption, separate authorities, shipping, the upgrades and the moves from etcd were not run again.
