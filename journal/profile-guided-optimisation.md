# Profile-guided optimisation

## Problem

A machine holds 45 nodes, so the CPU for each write decides how many machines a fleet needs. But [no function outside the
kernel has more than 4% of the samples](cpu-per-write.md), so there is nothing to tune by hand.

## How we knew

A write costs several times more in a small batch than in a large one. Our reading was that a node wakes, runs once
through a lot of code that has left the processor's caches, and sleeps again. A compiler can help with that if it knows
which branches are taken: it inlines along them, and moves the rest out of the way. That is profile-guided optimisation (PGO).

## Options

We built the same source (6e9c53d) with and without PGO, both with fat link-time optimisation (LTO). The machine was a
virtual one of 32 cores and very busy, with a load average of 39 to 155. So the two builds ran *at the same time*, each as a
cluster of five under its own `caulk-lab bench`, and we read their CPU clocks over the same 20 s. They changed places after
each pair. Only the two figures of one pair can be compared. These are all the pairs that we ran.

| Load | Trained on? | µs of CPU for a write: without, with | Saved |
|---|---|---|---|
| The usual mix, `--rate 8000` | Yes | 126, 112; 115, 106; 112, 100; 125, 113 | 7 to 11% |
| The same with 1,000 calls in flight, which reached only 9,000 writes/s there | Yes | 96, 87; 102, 92 | 10% |
| The same at `--rate 500`, where batches are small | Not at that rate | 1,013, 862; 1,010, 869 | 14 to 15% |
| Values of 64 kB, `--rate 200` | No | 3,216, 3,368; 3,396, 2,933; 3,404, 3,246; 3,504, 3,410 | −5 to 14% |

For the usual mix, the time outside the kernel fell by 12 to 18%. With large values the pairs scatter, and neither build
kept up in the first two; they show no harm, and at best a small gain. The program shrank from 16.0 to 15.2 MB.

That leaves the question of where the profile comes from.

| | For | Against |
|---|---|---|
| Keep a profile in the repository | One compilation, and the same program every time | 9 MB that nobody can review. Counts are found by a function's name and shape, so it goes stale with each change, silently |
| **Train at each build** | It always fits the source | Two compilations, a tool from LLVM, and no two builds are the same |

Code that the training never reaches is compiled for size. So `caulk-lab train` goes beyond the usual mix: saturation, many
reads, 5,000 watchers, checkpoints and trims, three nodes that restart as after a power loss, and a second cluster with TLS
and users. It checks every answer, and takes about 30 s. It leaves out large values, the JSON gateway, repair of damage,
backups and changes of members.

A process writes its counts as it exits, and the lab usually kills its nodes. The training stops them with SIGTERM instead,
and fails if one does not exit cleanly. That needs no code in the product.

## What failed

- **The build is slow.** From nothing it took 8 minutes on that busy machine, and 25 minutes of CPU: 152 s for the instrumented
  programs, 28 s of training and 277 s for the optimised ones. Two things keep it from being slower. The instrumented build
  leaves out LTO, which is safe because branches are counted before linking: with `-pgo-warn-missing-function`, no
  function of `caulk`'s own crates lacked its counts. And the instrumented `caulk-lab` drives the training, so there is no third build.
- **Compiling the lab's own crate as 16 units** took it off the critical path, but the whole was no faster (470 s before and 481
  after, under loads that differed). The longest step is the LTO of `caulk-lab`, on one thread. We keep that, because the tests that
  need the faulty disk should run code that is optimised like the release.
- **The builder's own cargo settings leaked in.** Incremental compilation was on for release builds, and so for ours. It
  names code units differently, and those names are in the profile. The build now turns it off, and overrides `RUSTFLAGS`.

## Decision

`cargo xtask dist` trains at each build, unless no source has changed. Benchmarks use its programs. Since no two builds are
the same, [a release](../docs/internals/releasing.md) publishes the very files that `cargo xtask dist-test` has tested. CI does
not build them.
