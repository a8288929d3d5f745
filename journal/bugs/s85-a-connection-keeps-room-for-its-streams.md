# S85: A connection keeps room for all the streams that it ever had at once

**Status: fixed.** It was found while checking the fix of [S83](s83-a-table-of-headers-keeps-frames.md). Release 0.1 has it too.

**How it shows.** One address makes 4,000 small requests at once on a connection, reads the answers, and goes on to the next. Each idle connection then holds 2.6 MB,
so 200 pass the threat model's 512 MB. One address may have 2,000.

**Cause.** The slabs in which `h2` keeps a connection's streams and frames never shrink. The account charged a call only while it was open.

**Fix.** [A connection's task](../one-task-for-a-connection.md) knows the most calls, frames and unread answers that it has had at once, and charges its source for the room that
they have left. Past 64 MiB, a connection that grows or is large is asked to reconnect. One that stays is closed after a minute.
At 128 MiB they are closed at once, in the order in which they were asked.

Our first rule closed the connection that grew. That would cut off the one client that was at work, and leave the idle hoard alone.

**Cost.** A connection with a watch does not leave by itself. So where one address keeps room for 37,000 calls, its watches may have to resume.

**Tests.** [`s85_a_connection_keeps_room_for_its_streams`](../../bug-tests/fixed/s85_a_connection_keeps_room_for_its_streams.py), and that of `api/http2/kept_room.rs`.
[Another](../../bug-tests/fixed/s85_further_connections_have_as_many_streams.py) checks that the further connections that plain text allows have only 100 streams each.
