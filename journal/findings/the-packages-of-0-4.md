# Release 0.4 as a user gets it

Each of these ran once, none on a later commit than 7339badd, and on a machine with a load of 120 to 240 on 32 cores. So they show what works, and nothing of speed. These packages were
trained under that load, and are not for publishing.

## The number

Release 0.3 (a1487ebf) never had its number raised, and calls itself 0.2.0. The changelog now says so, and how to tell it from 0.2, which could alter values.
Nothing that is stored or exchanged depends on the number. It shows in `--version`, `/version`, a metric, the log, a user agent, the packages' names, and the
default image of `fleet render kubernetes`. `fuzz/` copies the workspace's lock file.

Format version 4 is now a released one, so `cargo xtask fixtures` no longer rewrites its files. `crates/fixtures` has no whole cluster or lock file of 0.4 yet, and the tests
of upgrades still begin at 0.3. The next release needs both.

## Installing

Each program was installed in a mount namespace from which the checkout was hidden, and run by an ordinary user. `caulk dev` started five voters and two keepers,
took a write, and still had it on another member after a restart.

| From | Commit | Also checked |
|---|---|---|
| The Debian package, with `dpkg -i` | f91ac9a5 and 7339badd | The checksums, `dpkg --verify`, `systemd-analyze verify` of the node's unit, and a purge. No unit ran under systemd |
| The archive, unpacked into `/usr` | f91ac9a5 and 7339badd | |
| `cargo install --locked --git file://... caulk` | b435c6ff | The program has 215 MB, since it keeps its line tables. The packaged one has 27 MB |

## Upgrading from the real 0.3

Both trials followed [the manual](../../docs/operating/upgrading.md), with the program of a1487ebf. They needed no step that it lacks. Neither used TLS or injected a fault.

**A cluster** had five voters, two keepers, users and a lease, and `backup follow` ran throughout. Its seven processes were upgraded in a random order, rolled back, upgraded again,
finalized, and restarted once more. Meanwhile clients wrote values of up to 7 kB, read each back through a random member, raised a counter with guarded transactions, and tried a forbidden key.

| New program | Writes acknowledged, and found on all five | Calls that failed | Longest pause in writes |
|---|---|---|---|
| 5d6fa5e9 | 3,942 | 0 | 0.14 s |
| The package of f91ac9a5 | 4,197 | 0 | 0.21 s |
| 7339badd | 3,259 | 0 | 0.17 s |

- `finalize` refused after the rollback, and named all seven. After it had succeeded, 0.3 exited on a member's directory and said why.
- The new program restored a backup that 0.3 had taken, and the latest moment of a folder that both releases had followed.
- Release 0.3 restored the backup that the new program had taken just before `finalize`, which is the way back.

**A fleet** of two clusters with keepers, on nine machines, was planned and founded by 0.3. The program of 5d6fa5e9 read that lock file, and upgraded the machines with `hold` and `release`. It then wrote the lock file
again, and the machines were rolled back to 0.3 on it. They were upgraded once more, and `apply --finalize` ended the upgrade. `caulk-lab record` checked 35,879 calls to one cluster meanwhile, and found no violation.
The new program verified the fleet's old backups. The same trial with 7339badd checked 36,507 calls, and found none either.

## `cargo xtask dist-test`

Two new fault tests make a disk forget, and were missing from the list of those that the shipped program cannot run. Both failed on a plain disk, and are [now listed](changes-to-the-tests.md#two-more-stories-need-the-faulty-disk).
The same happened to [0.2](the-packages-of-0-2.md), since CI does not check that list.

Twenty fault tests, among them all the other new ones, then passed on the packaged program of f91ac9a5.

Under that load the instrumented build took 16 minutes and the optimised one 25. Both are chains of crates that each use one core.

**At 7339badd it did not pass, and was not finished.** The two builds took 13 and 14 minutes. We stopped the command during its first pass to free the machine, and later ran the
rest with its own commands on the same programs, 24 tests at a time on a quiet machine.

| Pass | Passed | The rest |
|---|---|---|
| The fault tests on `caulk` itself | 135 of 135 | |
| All tests on real processes | 492 of 553 | Three failed. Time ran out for 23 that were under way, and for all 35 hostile trials |

`aetcd_over_grpc` failed because our namespace had no network to download its suite. Of [the other two failures](../bugs/suspected.md#two-failures-on-the-packaged-program), one was the test's fault,
and one is not settled. Both tests had just passed in `.ci/run`, on a later commit.
