# A quiet watch keeps its place without a message

## Problem

A client resumes a watch after its last message. etcd keeps history until somebody compacts it, and caulk keeps minutes. So a quiet watch lost its place, and the cure was to send it messages without events:
progress every 5 s, and one more at a clean stop, asked for or not. Those repeated an event ([W2700](bugs/w2700-a-clean-stop-repeats-a-go-watchers-last-event.md)) and crashed programs
([W2703](bugs/w2703-a-clean-stop-sends-progress-that-nobody-needs.md)), and a kill still ended the watch ([W2705](bugs/w2705-a-quiet-watch-ends-when-its-member-is-killed.md)).

The libraries' sources show why no message can serve. They read the revision in one without events in three ways.

| Library | Progress at revision R | A watch of the past, confirmed at R |
|---|---|---|
| Go 3.4.23 and 3.5.1 | Resumes at R. The program gets the message | Ignores R |
| npm's `etcd3` 1.1.2 | Resumes after R | Resumes after R |
| etcd-cpp-apiv3 0.15.4 | Never asks for it | If R is below the start, returns with no events |

## Options

Only the last was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Send unasked progress before a place is trimmed | It outlasts a kill, and crashes those programs every few minutes |
| Hide the position in a message that no program sees | The Go library swallows only a second confirmation, and 3.4.23 indexes an empty queue for that |
| Log which watches are quiet | The log would grow with the watchers, of which there may be a million |
| Go by the keys' own revisions | It is exact and free for one key that exists, and is used for that. It cannot see a deletion, and a range would have to be searched and rewound |
| Keep a summary in memory | A restart forgets it, and restarts are when watches resume |
| **Keep a bounded summary in the state** | Chosen |

## Decision

**A watch is ended as compacted only if a client compacted its place, or it may have missed an event.** The store's *footprints* say what it may have missed. A mark has a key or a prefix, and the first and last
revision at which that changed. When there are over 384, marks are joined under their common prefixes. The branches of each prefix share the room evenly, so busy parts of the key space do not blur quiet ones.

One revision for each mark is not enough. The watched key may change while its watcher reconnects, which would hide the quiet time before. So marks whose changes all lie in the older half of the history move to a second list, and the next change makes a new one.

Deletions are marked a second time, by themselves. Where they show none, a small range is judged exactly, by its keys' own revisions.

Footprints are in every checkpoint, so they need version 5, and begin with a leader's first entry at that version. Where they cannot tell, [the watch ends as before](bugs/w2900-a-quiet-prefix-among-busy-ones-ends-at-a-kill.md).
We had meant to delete the unasked message at a stop. But 0.4 promises that a clean restart ends no quiet watch, so it stays for the watches whose place is old and that footprints cannot vouch for. To send it only where the watch could not resume at that instant [was too narrow](bugs/w2901-a-clean-stop-judged-a-watch-too-narrowly.md).

Progress never has the revision of the watch's last event. R repeats that event for old Go libraries, and R + 1 would make the others miss one, so only silence suits all.

## The confirmation

No one rule serves this. A watch from S must be confirmed below S for npm's library, and at S or above for the C++ one.

| Option | Verdict |
|---|---|
| Put the first events into the confirmation | The Go and npm libraries drop them |
| Confirm as etcd does, just before the first events | A break between the two would lose events again ([W441](bugs/w441-a-confirmation-made-a-client-skip-events.md)) |
| Confirm as etcd does, unless the watch asks for progress | It needs no user agent. But 0.4 lets every client resume after any message, and those that do could miss events |
| **Confirm as etcd does only for gRPC's C++ library, unless it asks for progress** | Chosen. So is a watch that is asked for as etcd's grpc-proxy does, since [that hides its clients](bugs/w2702-a-watch-of-the-past-is-confirmed-below-its-start.md) |

## With the real libraries

Each watched a prefix of one member with 4 MiB of log, from a past revision. The story has five puts, a clean restart while the watch's own event is the newest, a kill after the log has moved on, and a clean restart after it has moved on again.
The programs for Python and C++ watch again after their last event. The one for Go without progress gives up at a message without events. Each ran once.

| Library | etcd 3.4.23 | Before | After |
|---|---|---|---|
| Go 3.4.23 | 5 events | 3, and "compacted" | 5 events |
| The same, with progress | 5 events | 3, one of them twice, and "compacted" | 5 events |
| etcd-cpp-apiv3, ten commits after 0.15.4 | 5 events | None, and no error | 5 events |
| npm's `etcd3` 1.1.2 | 5 events | 3, and "compacted" | 5 events |
| python-etcd3 0.12 | 5 events | 3, and "compacted" | 5 events |
| aetcd 1.0.0 | 5 events | 3, and "compacted" | 5 events |
