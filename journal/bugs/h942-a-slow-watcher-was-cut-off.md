# H942: a watcher that read steadily but slowly was cut off

**Status: fixed.** A test of grpcio and etcd3gw beside etcd found it.

**How it showed.** 16 MB of events came at once. Watchers that handled 4 and 10 kB a second were cut off after two minutes, and etcd3gw then missed all events in silence.

**Cause.** A client had to take 64 KiB from the node in every minute. But the windows of TCP and HTTP/2 open again in steps of up to megabytes, and the program was still reading what it had taken.
`TCP_USER_TIMEOUT` made the same mistake.

**Fix.** A connection with streams gets a minute for each 64 KiB that it has taken, for up to 16 MiB. The old rule holds while its address has no room for streams' messages, if it has over 4 MiB of
other answers unread, or if it has asked for a backup. [The kernel's timeout is gone](h943-a-long-cut-left-watches-silent.md).

**Cost.** A watcher that reads nothing keeps its connection for up to 4 h 17 min, within its address's share. One that read 1 kB a second could always keep it for ever.

**Test.** `a_reader_of_a_stream_has_time_for_what_it_has_taken_unless_its_source_lacks_room`.
