# Compression

**`--compression lz4` takes JSON to between 0.84 and 0.28 of its size in the log, and to a third in checkpoints. It is off by default, and there is no dictionary.**

## Problem

Real values are JSON or protobuf. We aimed at half of 0.1's disk bytes for those, and with [recycled segments](recycling-segments.md) only compression can give that.

## The first estimate

A program outside caulk took the payloads of one real segment, written by `caulk-lab cost --values json`: 27,583 entries of 441 bytes on average. Another 4,000 trained a dictionary of 16 KiB.
It grouped them into batches, and checked that each expanded to what it had been. Times are the least of seven for each batch, in a warm cache, and so are lower bounds.
The crates were `lz4_flex` 0.11 and `zstd` 0.13, at level 1.

| Entries in a batch | | Payload, as a share of today's | The log, with headers and padding | µs to compress an entry | To expand it |
|---|---|---|---|---|---|
| 1: a quiet cluster | lz4 | 0.74 | 1.00 | 0.6 | 0.2 |
| | zstd | 0.66 | 1.00 | 4.8 | 2.0 |
| | with the dictionary | 0.30 | 1.00 | 1.3 | 0.7 |
| 8: the full rate, alone | lz4 | 0.43 | 0.70 | 0.5 | 0.2 |
| | zstd | 0.32 | 0.70 | 1.4 | 0.7 |
| | with the dictionary | 0.25 | 0.70 | 0.9 | 0.5 |
| 64: the full rate, on [the beat](the-beat.md) | lz4 | 0.36 | 0.48 | 0.6 | 0.2 |
| | zstd | 0.25 | 0.37 | 0.8 | 0.3 |
| | with the dictionary | 0.24 | 0.36 | 1.0 | 0.3 |
| 512: the peak rate | lz4 | 0.34 | 0.44 | 0.5 | 0.2 |
| | zstd | 0.24 | 0.35 | 0.6 | 0.2 |
| | with the dictionary | 0.24 | 0.35 | 0.7 | 0.3 |

The log's share is computed, with each entry's header left as it is, and each batch padded to 4 kB. The load's values are generated, and real ones may vary more.

## Options

| | |
|---|---|
| A batch at a time | It gains most without a dictionary. But a batch would be damaged as a whole, while repair and history name single entries |
| Each entry, with the first of its batch as the dictionary | An intact entry could not be read while that one is a hole, nor by `caulk aside` once it is lost |
| Each entry, with a trained dictionary | 0.30 for small JSON. But the loss of that one record would cost every intact entry that uses it. In the metadata it would be safe, and would be written ten times a second. Every reader, backup and set-aside file would need it too |
| A dictionary in the program | It cannot be damaged. But it helps only the data that it was made for, and one made from our own generator would flatter us |
| **Each entry and each chunk by itself** | Nothing depends on anything else, and a repair stays a copy |

We took `lz4_flex` over zstd. By the table above it costs an eighth as much for a single entry, for 0.74 against 0.66, and it is safe Rust. zstd would be better for checkpoints, but not worth a second library.

The leader compresses an entry once. Every member compresses its own checkpoints, which must be the same bytes, so the entry that begins a trim unit says whether they do, and a fixture pins the library's output.

**Nothing shrinks below a quarter.** A node bounds its steps, its pages for watches and backups, and its replay by bytes of the log. Values of zeros would otherwise have made each of those 250 times as large.
With the floor they are at most four times as large, and bad bytes cannot ask for more memory than that either.

## What it gains

These are counts from a lone member's files. An entry is counted with its header and without its batch's padding. The JSON is that of `caulk-lab cost --values json`.

| Values | An entry, as it came | With `lz4` | The checkpoint, as a share |
|---|---|---|---|
| JSON of 400 bytes | 516 | 431 (0.84) | 0.37 |
| JSON of 2 kB | 2,116 | 940 (0.44) | 0.33 |
| JSON of 64 kB | 64,112 | 18,036 (0.28) | 0.32 |
| Random, 400 bytes | 516 | 516 | 1 |
| Random, 64 kB | 64,112 | 64,232, with milestones | 1 |

**The values of the lab's loads and drills are random,** unless `cost` is told otherwise. So compression changes none of their figures.

    caulk-lab cost --loads full:1 --log-size 200MB --seconds 15 --values json --node-arg=--compression=lz4

That ran twice for each row, on a virtual machine with 32 AMD EPYC cores and nothing else. Its host was busy during the second round, and the processors waited for 134 s in all.

| | µs for a write | p50, ms | p99, ms | Disk bytes for a byte |
|---|---|---|---|---|
| JSON, `blocks` | 369, 297 | 2.9, 9.6 | 4.9, 23 | 13.7, 11.8 |
| JSON, `lz4` | 378, 350 | 3.2, 7.4 | 5.3, 17 | 11.6, 7.9 |
| Random, `blocks` | 377, 341 | 3.1, 7.5 | 5.0, 18 | 15.4, 10.2 |
| Random, `lz4` | 382, 221 | 3.2, 25 | 5.2, 58 | 11.9, 10.6 |

The first round suggests 1 to 2% more CPU, and up to 0.3 ms. The last column shows nothing: the two rows of random values store the same bytes, and differ as much as any. The runs were too short.

## Decision

It is built, and **the aim of half is missed for small values,** which only a dictionary would bring there. The default is `blocks`, which has only [milestones](milestones.md). The reference load gains nothing from `lz4`,
and a sixth if it is JSON. Against that, the bounds above are four times as loose, and neither the hostile clients nor the time of a start have been measured with it. Turn it on for text of a kilobyte or more.
Every member reads both forms, so the default can change without a new version.
