# H1144: steady uploads on a slow link never finished

**Status: fixed.** A test of real clients beside etcd found it. 0.2 has it too.

**How it showed.** One Go client made 30 puts of 1 MB at once over 10 Mbit/s, so each needed 25 s. Each was ended at 20 s, and the client sent it again in silence, for ever.

**Cause.** A body's deadline took no notice of progress.

**Fix.** The 20 s start afresh with each 64 KiB of bodies that arrives on the connection. It is the connection's progress that counts, since a client may send its bodies one after another. No body gets more
than 10 minutes, so neither a trickle nor other calls can keep it in memory for ever.

**Cost.** A client that sends 3.3 kB a second can hold its unfinished requests for 10 minutes, and not 20 s. They count in its address's 128 MiB as before.

**Test.** `bodies_have_time_while_their_connection_makes_progress_but_not_for_ever`.
