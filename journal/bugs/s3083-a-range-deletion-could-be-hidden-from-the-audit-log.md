# S3083: a range deletion could be hidden from the audit log

**Status: fixed.** A review of [the log's design](../separate-authorities.md) found it.

**How it showed.** A caller made a hundred harmless range deletions, and then one that mattered. That one was only counted. In a transaction, it could also be put so late that the line was cut before it.

**Cause.** All lines were rationed, and a transaction's line did not say what it had deleted.

**Fix.** A range deletion that has deleted keys is always logged. A transaction's line says how many ranges it names, and how many keys it deleted.

**Cost.** A caller who may delete ranges can write a line for each deletion that the cluster commits.

**What is left.** A member that is killed does not log the calls that were under way. Calls that failed or were abandoned are still rationed, although one that timed out may have taken effect.

**Test.** The lab's test of the audit log, in `crates/lab/tests/operator/fleet/authorities.rs`, makes 150 deletions among 150 that find nothing.
