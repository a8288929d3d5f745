# Reads of a few keys at an old revision wait in a line

## Problem

With 1,000 callers, 0.3 answered 190 such reads a second, and etcd 30,000. Each read took one of two jobs, and whenever a job ended, every waiting read was run again.

## Options

| Option | Why, or why not |
|---|---|
| More jobs for views | The waiters are still all run again. Thousands of tiny views a second would also push the listings of paged lists out of the cache |
| **A line for each address, and up to eight jobs that each answer many reads** | A read is tried once on the node's thread, and once in a job. Nothing is cached |

A read that needs more than 64 keys, a quarter of a MiB or 1,024 entries is given up, and asks for a view as before. Those that wait for views are no longer
run again unless a job is free, or one has made what they want. A key that has existed since the revision is not sought among the deletions.

At first a read kept its effort in the line, so that 512 large answers could be in the making, where eight are allowed. Now the line runs only what the node's thread might.
The script `old_reads_of_single_keys_share_few_jobs` counts the jobs.

## Result

On a machine with more load than cores, and with the log in memory, 1, 10, 100 and 1,000 callers got 2,400, 6,700, 9,800 and 15,600 reads a second.
The last cost 120 µs of CPU each, where 0.3 took 4,400. In the lab's case, in turn on that machine, caulk answered 27,400 a second, etcd 24,200 and 0.3 230.
Another client's puts took 6, 25 and 27 ms. **30,000 a second has not been seen.**

Each read made four calls to the disk for 66 kB, and decoded two whole entries, one of them with 100 keys. To decode only the wanted key is the next step.
`caulk-lab cliffs old-keys` repeats the load.
