# Deleting loans and permit serials

*4ff403e is the last commit that has them. 3bff71a deletes them.*

## Problem

Two mechanisms each spared the cluster one kind of waiting, and neither was needed to keep a write safe.

- [Loans](stale-memos.md). A wiped node cannot say what it had acknowledged, so three wiped disks of five look like a
  possible loss. But if the machine kept its power, its memo still says where the log ended. A loan let the node offer
  that, provided its peers confirmed that it had not run on another machine since. For this every message named the
  sender's *stay* on its machine, and nodes *greeted* each other to learn them.
- [Permit serials](permit-serials.md). A disk can forget that a permit was dropped, and its node must then wait for all
  five. Serials let its peers remind it.

Both had to be argued safe again beside every new rule, and membership change was about to add several.

## How we knew

Loans had rewritten history several times. A reader found six ways that ten million simulated crashes had not, and one
planted bug in them was not caught in 5.7 core-hours. Their safety argument was that a member cannot promise anything
without first being heard by two serving peers. Forced recovery had already broken that once, and rules that let one
witness vouch for a node break it again. Serials never lost a write, but they needed several fixes to deliver their news.

## Options

We ran the same seeds before the deletion (11fffd2) and after it (4b42389). A seed takes another course once any message
changes, so small differences are chance. No run had a violation or a needless refusal.

| | Usual, before | After | Harsh, before | After |
|---|---:|---:|---:|---:|
| Seeds | 4,000 | 4,000 | 12,000 | 12,000 |
| Crashes | 231,480 | 236,579 | 180,630 | 182,018 |
| Correct refusals | 381 | 363 | 1,151 | 1,153 |
| Refusals with nothing lost, excused | 346 | 314 | 1,000 | 882 |
| of those, with a wiped member whose machine kept its power | 42 | 7 | 117 | 27 |
| Refusals with nothing lost, *demanded* | 0 | 220 | 0 | 654 |
| **Refusals with nothing lost, in all** | **346** | **534** | **1,000** | **1,536** |
| Went on without a write, excused | 72 | 99 | 110 | 109 |

The fall in excused refusals is bookkeeping, and no gain. One seed in sixteen ends by wiping a majority in place. The
simulator used to demand that the cluster resume, and excused it where loans did not apply. It now demands a refusal, and
that `caulk recover` keep every commit, so it counts those seeds apart. The row in bold is the price, and it comes from
that deliberate attack: among random faults we could see none.

The price of serials is a wait and not a refusal, so the table does not show it. A trio that loses power within W (2 s)
of dropping its permits stays down until all five answer. We have not measured how often a real fleet would meet that.

| Option | For | Against |
|---|---|---|
| Keep both | Three wiped disks recover unaided | Every new rule must be checked against them, by hand |
| Delete loans only | Serials had been safe | They stay in every permit rule, to shorten one rare wait |
| **Delete both** | The consensus code loses 409 lines, a field of every message, and three kinds of message | The two prices above |

## What failed

We built each after a test showed a wait that seemed needless, and asked only whether it could be avoided. It could. We
did not ask how often it would happen, or what it would cost: for three wiped disks, one command that loses nothing.

## Decision

Both are gone. A wiped node may have acknowledged anything, whatever its memo says. A node whose disk forgot a drop holds
that permit again, and `/status` lists a dropped permit until the drop has aged.

The tests of the old behaviour now test the new, and lose no write: `scripts/memos/three_wiped_disks_*`,
`row2_not_for_a_node_that_forgot_dropping_its_permit`, and `moved_disks` on real processes. The scripts in which a stale
memo once rewrote history remain as they were.
