# Callers that wait cost nothing, and are served in turn

## Problem

Three bugs let some callers starve others ([H2732](bugs/h2732-idle-tails-search-the-log-while-keys-are-written.md), [H2733](bugs/h2733-idle-tails-take-the-room-of-their-address.md),
[H2734](bugs/h2734-writes-that-read-old-revisions-starve-old-lists.md)). In each, waiting had no order of its own. A waiter held room, was tried again whenever anything ended, and lost to whoever was tried first.

## Decision

**Whoever waits for something stands in a line for that thing, holds nothing else, and is served in its turn.**

| It waits for | Its line | It is woken by |
|---|---|---|
| A record | `calls/tails.rs`, outside its address's room | A record at or after its place, or the end of its wait |
| A job to read with | `calls/read_jobs.rs`, where addresses take turns | A free job |
| A job for a view, the one for wide ranges, or the pool | `view_turns.rs`, where reads, writes and rebuilt answers each have a place for each address | The end of a job |

Keys are written while Tails wait, so each has a place of its own. The node knows that no record came before the step that wakes them, and moves them all there. One read of the log then serves them all.

## Options

Only the chosen ones were built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Let Tails wait in the server, on the node's published progress | A member that is behind forwards them, and its own progress would not wake them |
| Let one Tail of each address wait in the node for the others | Each record would cost the others a second round trip to the leader |
| Add landmarks for empty pages | Each check would still read the disk |
| Give first tries a small allowance while a second try waits | It cures the reported case. More writers would still take both jobs, and their own second tries would win |
| One line for views, in the order of arrival | One address's thousands would be ahead of all others, and a wide view would hold up narrow ones |

## Numbers

Each is one run on a busy machine.

| | Before | After |
|---|---|---|
| 12,000 idle Tails beside two puts a second | They fill the node's thread, and are ended | 21% of a core, and none ends |
| The slowest read beside 15,000 Tails of its address | 7 s | 0.03 s |
| A page of an old list beside four writers that read old revisions | It times out after 13 s | 0.7 s |
