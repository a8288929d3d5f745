# H2562: steady writes fill a disk of the stated size

**Status: fixed.** A test of crowds of clients on five real nodes found it.

**How it showed.** With `--retain-bytes 32MB`, 120 keys of 100 kB were overwritten in turn at about 12 MB a second. The manual asked for 274 MB, and members used 404 to 430. On the stated
disks, 31 to 43% of the writes got "database space exceeded", with 14 to 22 elections in 45 s. Nothing was lost.

**Cause.** The manual allowed for 8 s of writes, which is what the metadata's copies take. It left out three things. A checkpoint must first age for 2 s. The log grows up to twice as fast as
clients write, since a change carries a copy of an old version. And the checkpoints that are ageing can take up as much as the log that came meanwhile.

**Fix.** A node that is short of room makes a full save as soon as it gives up log, and deletes that W later. The same test then had no write refused on the old disk, and used at most 255 MB. Even so, 8 s cannot be enough at every rate: [the
design](../deleting-through-restarts.md#the-stated-size) has the sum. So the manual states 30 s of writes, `Config::disk_bytes_for_writes` has the same term, and a member warns if its disk is too small for the
rate that it sees. The simulator checks the sum in every seed.

**Cost.** The reference cluster needs 4.8 GB instead of 4.7. While a disk is short of room, each trim writes all four copies of the metadata within W, so that a disk which drops syncs could tear them all. With a short log on
disks of the old size, three members were in that state for 15 to 37% of the time, and on the new size for up to 15%.

**Test.** `trimming/h2562_a_tight_disk_deletes_sooner`.
