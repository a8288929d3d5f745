# Why a full machine falls below its rate

Nine clusters at 8,000 writes a second are 45 nodes on one disk. `caulk-lab rack-outage --clusters 9 --busy 9 --log-size 1GB --trace` shows where that disk's bytes go.

With logs that the load has filled, the nodes write 250 MB/s: 197 of log, 46 of checkpoints and 7 of index. The drill fills its logs with large values, whose segments need
their fill written again, and that adds 220 MB/s with or without an outage. The rate falls when all 45 nodes write their checkpoints together.
