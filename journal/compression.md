# What compression at the leader would save

## Problem

Real values are JSON or protobuf. We aimed at half of 0.1's disk bytes for those, and with [recycled segments](recycling-segments.md) only compression can give that.

## Figures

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

## Decision

**It is not built, and the aim is missed.** It would pay on a crowded machine: the log would shrink to 0.37, for about 2 µs of the five nodes' 180 for a write. A quiet cluster would gain nothing, since its batch is one block anyway.

The obstacle is the format. A compressed batch is damaged as a whole, while repair and history name single entries. To compress each entry with a dictionary avoids that, and gains nearly as much (0.30), so try that first.
The dictionary must then be kept and repaired as the log is. Either way, values would no longer [lie in the files as they came](disk-bytes.md).
