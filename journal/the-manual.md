# A shorter manual, and how it was checked

## Problem

Each fix had added a sentence to the manual, in the words of whoever made the fix. Half of the README was a list of open
bugs. The runbook held deploying, backups, upgrades and the move from etcd, and an operator in an outage had to read past
them. It spoke of memos, rosters and permits, which only the internals define. Two thirds of the changelog listed bugs in
builds that were never released.

## Options

| Option | Why not |
|---|---|
| Compress every sentence | That is how the pages had become hard to read |
| Keep every fact, on more pages | The rare cases would still hide the common ones |
| **Keep what an operator must know or decide beforehand** | Chosen |

A fact stayed if it is a promise, a limit of one, a step, or a difference that a client can trip over. It went to
[the fine print](findings/fine-print.md) if the program's own message gives the advice when the case arises, or if it is an
inner constant. Each of the audit's 46 promises was looked up in the new pages.

| Words, by `wc -w` | Before | After, about |
|---|---:|---:|
| README | 1,611 | 700 |
| Changelog | 8,064 | 900 |
| `docs/operating` | 21,662 | 13,000 |

The list of open bugs moved to its own page, and the test that keeps it complete moved with it. The README's limit of 800
words now counts its known issues too.

## Checking it

These commands of the manual were run on loopback, with other ports, against a build of bec10c4d: all of "Getting started";
`init`, `keeper add` and `remove`, and turning authentication on; `backup take`, `follow`, `list`, `extract` and `verify`;
`restore`, also with `--at` and of etcd's snapshot; `import --follow` and `export`; `recover` with a secret and a plan; and a
trial of the example fleet, with an outage, a hold and a backup. The users' recipe lacked `user grant-role root root`, without
which etcdctl prints a warning. Nothing else differed.

`member add` and `replace` were only begun. The steps for systemd, `etcdutl` and Patroni, an upgrade, and retiring a machine
were not run again for the rewrite.
