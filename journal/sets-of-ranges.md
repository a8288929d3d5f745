# Sets of ranges that stay cheap under heavy damage

## The problem

A healthy log is one range for each leadership, so every set of ranges was a plain list, and the holes were derived afresh after each change. With tens of thousands of ranges, members
spun for minutes ([H2600](bugs/h2600-repairs-grew-with-the-square-of-the-holes.md)). Four profiles blamed four different functions, so mending those would have left a fifth.

## The options

| Option | For 20,000 holes | Verdict |
|---|---|---|
| Keep the lists, bisect them, and derive the holes once for each reply | Each reply costs a pass over all the holes, and the log of 10,000 leaderships comes in 10,000 replies | Still the square |
| The same, and edit the lists in place | An edit moves up to 2 MB, and a reply can fill thousands of holes. By our estimate that is half a second, and five at ten times the size | Too near the limit |
| `rangemap` for everything | It cuts a range by copying its value, but a range of entries must be cut at an entry's id | It fits only the sets of plain offsets |
| `rangemap` for offsets, the standard B-tree for entries, and holes that are kept up to date | A fill visits a few ranges | Chosen |

Only the last was built.

## The decision

`Holdings` is a B-tree by where each range ends, and `Spans` is a `RangeSet`. Disks and peers still get plain lists, so no format changes. The log keeps three sets: what the chain
lacks, the part of that after the trim point, and the places of that part which were not skipped. An entry that comes or goes derives only its own part again. Whether the log is
whole then takes one look at the first of those places, and one at the last hole.

A wrong set could let a damaged node vote, so a test compares them with a naive count after random steps. The sets count their visits in tests, which shows how work grows without a clock.

## What failed

With the sets alone, no step took a second, but a backfill with 18,000 holes still ran at 2 MB a second, and was not ready after a minute. Two more squares were hiding behind the first:

- A long backfill goes newest first, and took the 16 newest *holes* for each round, where 16 *stretches* were meant. Each round looks at every hole.
- Each hole that was filled saved the metadata, which lists every range.

A test of the fix then damaged the peers too. One reply that fell between two holes made every later hole take a round trip of its own, from any peer, and each round trip
looked at every hole: 70 holes a second. Such a reply now has that effect for only 16 holes, and planning looks only at the first holes.

## What is left

Saving the metadata takes a pass over the ranges, and so does planning a backfill, once for each reply. The metadata of a log with 10,000 leaderships is about a megabyte.
If every peer is damaged at other places, each hole still takes a round trip.
