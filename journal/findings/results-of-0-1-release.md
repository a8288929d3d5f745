# The release, as it is built

    cargo xtask dist-test

This passed at 7b5ece0, whose code is that of 92ae161, on a machine of 32 cores that ran other tests meanwhile.
It took 19 minutes, and must be repeated for [each release](../../docs/internals/releasing.md), since no two builds are the same.

| Tests | Against | Passed |
|---|---|---|
| The fault stories that need no faulty disk | The `caulk` that is shipped | 108 of 108 |
| All fault stories | A `caulk-lab` from the same build | 126 of 126 |
| Chaos runs | That `caulk-lab` | 2 of 2 |
| Drills and benchmarks, at a small size | Both | 13 of 13 |
| Compatibility with etcd and its clients | `caulk` | 56 of 56 |
| Hostile clients | `caulk` | 35 of 35 |
| What an operator does | Mostly `caulk` | 60 of 60 |
| Upgrades | `caulk`, and a usual build of the next version | 3 of 3 |

The run before, at 27f5a7c, failed one test. A flood of lists made a node grow by 527 MB, against 512, so [its pool is now
smaller](../fair-shares.md#what-failed).

Profile-guided optimisation [saves 7 to 11%](../profile-guided-optimisation.md) of the CPU for a write at 8,000 a second.

## The package and what is in it

These were checked once, by hand, with the package of 9ce4ee3.

| Check | Result |
|---|---|
| `cargo xtask dist` in a copy of the tree with no `.git`, no `target` and no `llvm-profdata` | It installed that tool, and took 8 minutes on the busy machine |
| `dpkg` in a fresh root of Debian 12: install, upgrade, `--verify`, remove, purge | All worked. The installed program had the published checksum. The purge left only `/etc/caulk`, the data and the user |
| The archive, unpacked into that root's `/usr` | Its program ran |
| `systemd-analyze verify`, on the three units in that root | No complaint. The units were not started |
| lintian | No error, and one warning: there is no manual page. Two findings are overridden, with their reasons |
| `cargo xtask alerts` | promtool accepts all 16 rules, and their tests pass |
| Prometheus 2.42, scraping five healthy nodes under load | Every rule and all 15 of the dashboard's queries evaluated, and no alert fired. The two that list damage and missing bytes were empty, as they should be |
| The 24 metrics that the rules and the dashboard name | 23 were there. The other is the expiry of certificates, which needs TLS and has its own test |

## Not run

- **The dashboard has never been opened in Grafana,** of which Debian has no package.
- **The image has never been built or run.** Its base image was not to be had. On a stand-in made from Debian's packages,
  podman got as far as the `RUN` step, where its runtime refused the test machine's cgroups.
