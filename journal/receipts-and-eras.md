# Telling which history a trimmed receipt is of

## Problem

A forced recovery uses indexes again. Once an entry is trimmed, nothing could show whether a receipt with its index was of the history that was kept. So a cluster that had
ever been recovered refused every append after a trimmed receipt ([K874](bugs/k874-a-trimmed-receipt-is-refused-after-recover.md)).

## How we knew

It was a known cost of refusing receipts that were given up, and a script showed it.

## Options

Only the last was built. None has a cost that could be measured on the path of a write, beyond two short digests for each record of a recovered cluster.

| Option | Why not |
|---|---|
| Remember only where each recovery cut the log | It lets through the receipts from before the first cut, and none that are given afterwards |
| Skip indexes, as revisions are skipped | Nobody knows how far the absent went, and every part of the log takes its indexes to be consecutive |
| Add a field for the era to the receipt | Clients that store an index and a hash, as the manual says, would drop it. Messages between members and backups have receipts too |
| Put the entry's term into the digest | Two recoveries that know nothing of each other have the same terms, and an old receipt could pass for a new one by chance |
| **Put a name of the era, and a check of that, into half of the digest** | It leaves 64 bits of the digest, in the receipts of a recovered cluster |

## What nearly failed

A receipt that names an unknown era must not be taken for one that names none, or a record of a rival recovery would pass if its index were low. Hence the check.
It also lets a retained entry's receipt be verified without the list, which a later recovery may have lost.

The cut is the highest commit that a member knew, and not the end of what is kept. What lies between may be [an overruled branch](overruled-writes.md), with the indexes of acknowledged records.

At first the list was in every logged configuration too, so that it outlasted the loss of all metadata. The metadata then had it three times, and outgrew its half block of slack
on a full disk with blocks of 512 bytes, which a script showed. That also found [H1440](bugs/h1440-a-disk-too-full-to-open-did-not-say-so.md).

## Decision

The last option. The list travels with the forced recovery, which every member already saves and passes on. Only entries that are written in a listed era are stamped,
so no receipt that an earlier release gave changes, and a cluster that was never recovered sees no change at all. Backups keep unstamped receipts.
