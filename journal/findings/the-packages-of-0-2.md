# Release 0.2 as a user gets it

Each of these ran once, on a machine with a load of 150 to 300 on 32 cores. So they show what works, and nothing of speed. None ran on the
final commit. These packages were trained under that load, and were thrown away.

## `cargo xtask dist-test`, at 36537306

**It failed, through faults of the tests, and has not been run again since they were [mended](changes-to-the-tests.md).** The program of 0.1 was built beforehand.

| Pass | Passed | The rest |
|---|---|---|
| The fault tests on `caulk` itself | 122 of 124 | Two need the faulty disk, and were missing from the list of those that do. CI does not check that list |
| All tests on real processes | 406 of 434 | One waited for the wrong thing. We stopped the run before the last 27 hostile trials had ended |

An interrupt makes nextest drop the output of earlier failures, so that one had to be reproduced. The test passed 32 times of 32 as it was, and a
frozen peer did not upset it either. Repeating the one step on two crowded cores did.

## The programs

- The archive and the Debian package hold the same program, and the checksums match. The package was unpacked, not installed.
- With that program, three of five nodes were killed under a trickle of writes, and restarted without their memos. One had a misplaced block and
  damaged metadata, one had flipped values, and one had no log. The first write came after 3.1 s, and each node had all 47 acknowledged writes.
- `rack-outage --clusters 1 --log-size 100MB --rate 2000 --keepers 2`, with the `caulk-lab` of the same build, lost no write and gave no wrong answer.
- [A keeper's memory](../keepers-for-operators.md) was 14 MB when idle, and at most 20.6 MB under load.
- `cargo install --git URL --locked caulk` built 53e420f0. The steps of "Getting started" worked with that program and with the package's, but for the demo, which was not run.

## The tests without root

An ordinary user ran 570 tests on four cores, from builds of 98b5f4e9 and 36537306, straight through nextest. They included all that need root or namespaces, all 35
hostile trials, and 208 of the 399 other tests on real clusters. None failed, and nothing ran `sudo`. Thirty said that they could not be staged, for want of
root, namespaces or socket filters.
