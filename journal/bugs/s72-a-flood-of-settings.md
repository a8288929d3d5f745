# S72: a flood of SETTINGS frames deposed the leader

**Status: fixed.** Found by a test of earlier fixes, in an attack on that of [S70](s70-a-burst-of-calls-deposed-the-leader.md).

**How it showed.** One connection with no user opened 4,000 streams, and then sent SETTINGS frames that moved the initial window by one byte, to and fro. The leader
was deposed in five runs of five, and another address's puts took up to 1.5 s.

**Cause.** HTTP/2 visits every stream for each such frame, as it does for each GOAWAY. One run of the connection's task read 4,369 of them, and a time slice ends only between runs.

**Fix.** The node follows the frames' headers as it reads. After every eighth SETTINGS or GOAWAY it holds the rest back for a millisecond, which ends the run.

**Cost.** Each frame's header is looked at twice. An honest client sends a few such frames, and may wait that millisecond once.

**Test.** `only_a_few_settings_are_read_in_one_run_and_no_byte_is_lost` in `api/deadlines.rs`.
