# W38: `import --follow` mixed two histories of etcd

**Status: fixed.** Who found it was not recorded.

**How it showed.** etcd lost its data and was started afresh while `import` followed it. Once the new history had passed the old one's revision, the watch went on
from there. The counts of keys were equal, so `import` wrote a file with one key from each history.

**Cause.** A revision below the copy's was taken to mean that there was nothing to catch up with.

**Fix.** The revision is read linearizably, four times a second, so it cannot be lower in the same history. If it is, the command fails. An etcd that was restored
with a bump was noticed already, as a compaction. One that is replaced and overtakes the old revision between two looks is left to [W56](w56-import-trusted-its-copy-after-a-restart.md).

**Cost.** None.

**Test.** `following_fails_if_the_revision_of_etcd_falls`.
