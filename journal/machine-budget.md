# The machine's budget

**Problem.** Rescanning the reference machine's 90 GB takes 90 s, and after an outage all 45 nodes want the disk at once.
The few megabytes that give a cluster its quorum must go first, across processes, with no daemon, and any process can die
or be paused at any moment.

**Options.** Only the last was built; the others were rejected on paper.

- A shared token bucket. It has no order: whoever polls first wins, and 45 scrubbers outnumber one urgent fetch.
- A table of waiters with their priorities. It needs expiry for dead entries, and polling by everyone who is not first.
- Lock files as shares. The kernel frees a dead process's, but not a paused one's, and they bound concurrency, not bytes.
- A ledger of two running totals for each class, asked and served (`machine/ledger.rs`). Whoever reads it shares out the
  time that has passed, most urgent class first. A waiter holds only a number and can work out how long to sleep. It names
  no process, so there is nothing to expire. The lock is held for one read and one write, and is given up on after 25 ms.

**Details that matter.**

- A job pays *while* it works. If it paid first, an urgent job's class would be empty during each of its reads, and
  scrubbers would take that time.
- Strict priority would starve checkpoints, and logs would then grow without bound. So repair and scrubbing keep 5%, checkpoints
  12% and every other class 1%. These floors are judgement, not measurement.
- "Least damaged first" is by powers of two of what a node lacked when its repair began, so that the ledger has a fixed size.
  Followers that load their state come after other repair, ranked likewise. [The drill](fleet-bottlenecks.md) showed why.
- At first the budget was 600 MB/s, a fixed margin under the reference disk for clients' writes. The margin was too small for busy clusters, and
  wasted on a cluster that is down. Now whatever a node's disk moves that no job paid for is entered as its clients', afterwards and without
  waiting, and served first. The default is 900 MB/s. Clients are served three quarters at most, so a budget set too low cannot stop a repair.
  Yielding when syncs get slow was rejected on paper: by then the neighbour's p99 has already risen.
- What a node reads as it starts takes turns too, above all other recovery and for at most half a second: [a rack's starts filled the disk's queue](the-neighbour.md).
- Scrubbing pays double, so that it takes half of what is left and the disk's queue stays short.

**Measured**, before clients were counted, with `caulk dev -- --recovery-budget RATE`, five nodes with 152 MB of log each, one run each, on a busy
machine, from `caulk_budget_bytes_total`:

| Restart | Until all were verified and loaded | Drawn from the budget |
|---|---|---|
| No limit | 2.0 s | 941 MB |
| 100MB | 13.9 s | 1,384 MB, which is 99.6 MB/s |
| 100MB, one node wiped | 12.7 s | 1,268 MB, which is 99.6 MB/s |

The wiped node served after 6.1 s. By then repair and loading had drawn 551 MB and the scrubbers 73 MB.

**Known weakness.** A fetched byte is charged at both ends, which on one machine is twice.
