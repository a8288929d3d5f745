# H945: a watch of etcd3gw goes silent after an outage

**Status: open.** This is the cost of [H8](h08-silent-watches.md), as the author of that fix found.

**How it shows.** A member that has not been current for 13 s ends its streams. etcd3gw passes on neither the error nor the end, so its caller waits for ever.
It does the same after a response of over 128 MiB, which takes several chunks.

**For an operator.** A watch of etcd3gw goes silent after an outage of 13 s, or a response of 128 MiB.
What helps: Watch again after an outage.

**Why it is not fixed.** The library hands its caller nothing but events, so a member cannot warn it. Keeping the gateway's streams open would bring H8 back for all its other clients, such as Patroni:
a member that is cut off cannot tell that from an outage of the whole cluster. That was not built. Nor can it be done for this library alone, which calls itself only `python-requests`. An error in the stream ends its thread, and only a made-up event would reach its caller.
[H942](h942-a-slow-watcher-was-cut-off.md) and
[H943](h943-a-long-cut-left-watches-silent.md) removed two needless ends of such streams.

**Test.** [`h945_etcd3gw_goes_silent_after_an_outage`](../../bug-tests/open/h945_etcd3gw_goes_silent_after_an_outage.py).
