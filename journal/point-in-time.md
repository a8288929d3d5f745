# Restoring to a point in time

## Problem

At 8,000 writes a second, 2 GB of log is six minutes. A mistake that is noticed later cost up to an hour of writes, back to the last backup.

## Options

| What is saved | |
|---|---|
| The events of a watch on all keys | Needs no new call. But a watch shows neither leases nor users, and a compaction ends it |
| A learner that keeps its segments | It would be a member, with a seat, a card and a whole state in memory |
| **What each committed entry does to the store** | The log holds effects and not requests, so a restore repeats them with the store's own code |

| How a backup meets the changes | |
|---|---|
| Each backup has its own file of changes | The changes would wait for a download of minutes, or be fetched twice |
| **Each change and each backup has its entry's receipt** | 17 more bytes for a change. Any backup will do, whoever took it, and none can be joined to another history |

| The time of a change | |
|---|---|
| In every entry | Every write would pay, and it would be by whichever member led |
| From the lease clock | That stands still while there is no leader |
| **When its page was asked for, and when it came** | Both bounds are true. While nobody asked, no time is known, and `--at` refuses one |

A file is never appended to by a second process. One that starts again begins a new file after the last page that it can read, so nothing is ever cut.
A page's length has a checksum of its own. Without that, a flipped bit there would look like a page that was never finished, and `latest` would silently be older.

## What it costs

The copies of old versions that entries carry are saved too, though a restore needs none. Nothing is compressed. The member that is asked reads its log from the disk once more.

## What failed

A check from outside found five faults in the first version, of which no release has any.

- `latest` ignored a full backup that was newer than the last change, and so gave an older state without a word.
- A time up to 10 s into a gap, or past the end, was taken for the last moment before it.
- Writes that a blackout lost, and of which the folder had the only copy, were rotated away like any others.
- `verify` passed a folder that lacked a file of changes in its middle.
- With one endpoint, `follow` gave up when authentication was turned on.

Our own test found that a gap's cause was deleted with the first file after it. Every file now repeats it.

A folder that had lost its last changes looked whole: [W220](bugs/w220-a-lost-end-of-the-changes.md).
