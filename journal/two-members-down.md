# An outage when two members are down already

## Problem

A cluster must come back from a rack's outage if it has a survivor, and three running members with readable metadata. A
node that lost power may recover only once every quorum without a survivor is ruled out. With one member down
beforehand, the others' record that it is *away* does that. With two down, the first rules recorded neither.

## How we knew

[The rack drill](silent-failures.md) with `--clusters 8 --already-down 20` left one cluster waiting. n2 and n3 were down,
the other three ran on their permits, and n4 and n5 lost power and returned undamaged. n1 had survived, but nothing showed
that n2, n3, n4 and n5 had not committed something without it. If 1% of members are down, we expect 0.36 of 600 clusters to
have one down inside the rack and one outside it.

## Options

| | |
|---|---|
| State it as a limit | Such a cluster would wait for a person, in about one outage of that fleet in three |
| Record both as away | A second record, with its own ageing. It is not needed: any four that lack a member of the trio include both |
| Any trio records one of the two | When a labelled rack of two comes back, one of its members would not count for a further fsync window |
| **A trio that does not stand records one of the two** | Other trios already wait for their permits, so their clusters were not prompt anyway |

## What failed

We first tried it in the model with the patience that it has for one absent member, which counts turns and not time. A
trio then recorded a node that was still recovering, with the clock stopped, and the check that a labelled rack's outage
costs no wait failed at schedule 80,623. caulk waits 3 s, and the model's trio now waits for its clock too.

## Decision

After 3 s, a trio that does not stand calls one of its two silent members away. The model passed 500,000 schedules with
this rule (`TrioAway`), and `scripts/away/an_outage_ends_with_two_members_down` tells the story.

One case remains. With racks of two, two and one, if a whole rack of two is down and the other then loses power, the
cluster waits until the first is back.
