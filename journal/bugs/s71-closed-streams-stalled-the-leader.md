# S71: closing streams with full windows stalled the leader

**Status: fixed.** Found by the hostile test `full_windows`, which failed now and then on a loaded machine.

**How it showed.** 200 connections had filled their streams' windows with empty messages. Just as they closed, the leader stalled for 330 ms and was deposed.
The test mostly ends too soon to see it. With 3 s more after the attack, the well-behaved client waited 464 to 491 ms in three runs of three.

**Cause.** A task reads a stream's requests ahead of its call, in one run, until they fill a window: 4,096 empty messages. Once the call had ended, each
message was dropped at once and gave its room back. So the run went through all the 200,000 that HTTP/2 had buffered, which took 30 to 100 ms, and dozens of streams did so in a row.

**Fix.** That task stops when its call has ended. The same wait is then 38 to 67 ms. Also, a task is now dropped within its last run, so that its source's time slice pays for freeing what it held.

**Cost.** None known.

**Test.** The hostile test `full_windows`. That task, and its unit test, went with [H501](h501-a-burst-of-renewals-closed-its-connection.md): only the call itself now takes messages.
