# Each service beside etcd, and landmarks for the log service

## Problem

We had only ever timed one mix of calls. Any other call might be slower than etcd's, and we would not know.

## How we knew

`caulk-lab services` runs one kind of call at a time on five nodes. This is one run of a second each, on 32 quiet cores: caulk at 9db98f0e without link-time optimisation, and
conda-forge's etcd 3.4.16. Each cell has caulk's figure and then etcd's. A lease or a lock is two calls, and a list has 100 keys.

| | One client, p50 in ms | 200 clients, uses a second | Their CPU for each, µs |
|---|---|---|---|
| Put | 1.7, 1.7 | 47,300, 23,100 | 75, 557 |
| Get | 0.6, 1.1 | 109,100, 67,800 | 50, 264 |
| List | 0.7, 1.6 | 39,600, 13,400 | 137, 1,068 |
| Put in JSON | 1.4, 2.3 | 41,900, 20,300 | 98, 698 |
| Get in JSON | 0.5, 1.5 | 74,300, 45,600 | 63, 472 |
| List in JSON | 0.8, 4.0 | 11,500, 7,600 | 388, 3,133 |
| Lease | 3.0, 3.6 | 27,200, 10,500 | 161, 1,275 |
| **Renewal** | **1.4, 0.2** | 55,900, 38,500 | 58, 340 |
| Lock | 3.8, 3.6 | 14,600, 9,400 | 266, 1,497 |
| One lock for all | 3.7, 3.5 | 295, 290 | 4,716, 14,128 |
| Append | 1.5 | 49,100 | 79 |
| **Reading one record** | 1.8 | **4,600** | **1,438** |

The one clear gap to etcd was a renewal, which also wrote 1.7 to 21 kB where etcd's writes none. [Most renewals now have no entry](renewals-without-entries.md).

And reading a record cost 29 times as much as reading a key. The log has no index, so each read bisected the disk, and then read and verified 64 kB. Every page of a tail, and
every check of a receipt, searches in the same way.

## Options

Only the last was built.

| | |
|---|---|
| An index on disk | Another file that can be damaged, for what is only a hint |
| The newest records in memory | It spares the job too, but helps only at the very end, and needs a second way to make a page |
| **Landmarks in memory** | The id of one entry in each 4 KiB of the newest 4 MiB of records, each 64 KiB of the newest 64 MiB, and each 2 MiB of the newest 2 GiB. That is 3,072 ids at most, and none without the service |

## Decision

Landmarks. In one pair of runs at the same time on a busy machine, 200 readers went from 1,800 to 5,400 records a second, and from 760 to 216 µs for each.
After a start, a node has landmarks only for the log that it has applied since. A read is still a job that goes to the disk.
