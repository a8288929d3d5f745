# W56: `import --follow` trusted its copy after etcd had restarted

**Status: fixed.** A test of the operator's tools found it.

**How it showed.** etcd 3.5.1 was killed under load, and used some revisions again. `import` wrote a file that differed from etcd, and said nothing.
In another run a lease had the wrong time to live.

**Cause.** The watch went on from the copy's revision, as if a revision meant the same before and after. [W38](w38-import-mixes-two-histories.md)
notices only a revision that is seen to fall, or a wrong count of keys. And leases were looked up again only if they were empty or had a new key.

**Fix.** After any break of the connection or the watch, every key is compared again and every lease looked up. If a key differs, the copy begins
again. The last look at etcd counts only if there has been no break since. `export` reads its source by the same rules.

**Cost.** Each break costs a reading of all keys and leases, and the writers wait for it if they have been stopped. An import cannot finish while
breaks come more often than that takes.

**Test.** `following_notices_that_etcd_has_used_its_revisions_again`.
