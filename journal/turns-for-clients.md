# Clients that share the node's thread

**Problem.** Once clients and peers shared one runtime, the node heard its peers and its alarm only when tokio looked at the sockets,
which it does after 256 tasks however long they take. The understudy was no help: it runs the same queue. This was found by
reading, and then shown with costly JSON requests to the leader while one client put keys through a *follower*.

Median and longest time for those puts, over 10 s, on a machine that others were loading too:

| At the leader | Clients on their own thread | Sharing it | With the fix |
|---|---|---|---|
| 200 clients list 10,000 small keys | 3 ms, 14 ms | 3.1 s, 5.3 s; again 1.2 s, 2.9 s | 4 ms, 84 ms |
| 64 clients send a transaction of 60,000 compares | 3 ms, 94 ms | 0.7 s, 4.5 s | 3 ms, 65 ms |

**Options.** The last two were built together, and not measured apart.

- Fewer tasks to a turn. That costs system calls under every load, and still bounds no time.
- Translate JSON of 64 kB or more on another thread, both ways. There are four such threads, so that jobs, which draw on the same
  pool, do not queue behind clients. But this mends only the costly work that someone has thought of.
- Time the clients' tasks, and after 2 ms of them let the rest wait for the sockets (`turns.rs`). Runs under 0.1 ms are not
  counted, so an ordinary load seldom waits. One task that is slow by itself still delays the node by that much.
