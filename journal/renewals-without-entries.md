# Most renewals of leases need no entry

## Problem

[Every renewal was an entry](leases.md). It has 80 bytes, but on a cluster that does little else it has a batch to itself,
which is a block of 4 kB and a sync on each of five disks. etcd logs no renewal.

## How we knew

`caulk-lab services --services keep-alive`, once, with both builds side by side on a busy machine. At 778d5a8a a renewal wrote
21,945 bytes with one client, and 13,991 with 16. With the last option below it wrote 27 and 5.

## Options

| | |
|---|---|
| Let renewals wait 100 ms for each other | Not built. It gains nothing below ten a second, and makes each fifty times slower |
| Log a renewal with a margin that pays for the next few | Not built. A lease whose holder has died would end later by that margin |
| **Log only the first renewal after each election** | In the simulator, 600 renewals in a minute make under 40 entries, which are readings of the lease clock. Their number does not grow with the leases |

The log already says whether a lease has been granted or renewed since the last election, and the next leader restarts
such a lease in full. That outlasts whatever its predecessor promised. So a further renewal changes only the leader's own
deadline, and is answered like a read: once all earlier entries are committed, and a majority has confirmed the leadership.

## What failed

Nothing that was built. Two things had to change with it. The lease clock may run only a quarter of the way to the next
deadline beyond its last committed reading, and by the log that deadline has now often passed, so it uses the leader's own.
And a leader that makes its speculative store afresh must add the renewals to it again.

## Decision

The third. A renewal still gets an entry if it asks for [a wider margin](bugs/h941-late-renewals-took-several-commits.md) than the log has. At first it also did if the last commit had taken over a quarter of the
lease's grace. That cost Patroni its primary, and since [H662](bugs/h662-renewals-waited-for-commits-that-age.md) it waits for no commit.
