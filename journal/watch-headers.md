# A watch's header is its own position

etcd puts the store's revision into the header of a watch's messages. Its proxy and npm's `etcd3` read that as "I have had
everything up to here". That is nearly always true of etcd, which sends a backlog of up to 1,000 revisions in one message. caulk
cuts one at 1 MiB and after each stretch of log, and ends streams on purpose. So the proxy gave [35 events of
100](bugs/w440-a-watch-through-a-proxy-missed-events.md), and `etcd3` [skipped ten](bugs/w441-a-confirmation-made-a-client-skip-events.md).

Only the last of these was built. The others were judged from the clients' sources.

| Option | Verdict |
|---|---|
| Cut backlogs where etcd does | A message would have no bound in bytes, and etcd's own hole would remain |
| The revision of the message's last event | Safe, but says nothing of confirmations. A watcher of quiet keys would resume from further back than it need |
| The position for events, and the store's revision for confirmations | Closest to etcd, but `etcd3` resumes after a confirmation too |
| The position in every message | Chosen. One function computes it, and the simulator checks every message by one rule |

[One library needs etcd's confirmation](quiet-watches.md#the-confirmation), and gets it.

A watch from a future revision is told the store's revision, so no header names one that is not committed. The member first
[makes sure that it does not lag](bugs/w940-a-lagging-member-took-a-watch-back.md).

All fragments of one message have its header. etcd's Go client keeps the first fragment's header for the whole, so a lower one
there would lie before the events under it. A client gets fragments only if it asks, and must join them anyway.

## Checked with the real clients

Each ran once against five members, after these fixes.

| Client | Trial | Result |
|---|---|---|
| npm's `etcd3` | A watch through the replacement of its member's disk | 120 events of 120, in order |
| etcd's Go client 3.4.23 | 40,000 leases of 15 s, renewed for 40 s | None was lost |
| Patroni | `patroni.sh` | It kept its primary through the outage, and failed over with every row |
