# Four-node quorums and permits

**The problem.** After a rack outage, three of five disks may have silently dropped their last writes. With plain majorities those
three may be all that held an entry. The rules that answer this (R3) came with a model and the schedule that breaks without each
one; none was weakened. What was left to decide was *when* to ask for a trio, and how a member moves.

**When.** A permit is not free: its holder cannot later recover from the two nodes outside that trio, so a needless permit just
before an outage turns a two-second recovery into a wait for an operator. But waiting to ask adds to the W that ageing takes.

- A leader asks at once if two links have *broken*, and after an election timeout if two followers are merely silent or behind.
  (With half that, 200 clusters on an overloaded machine asked 6,117 times in two minutes.)
- A candidate asks during the pre-vote, one heartbeat after it has exactly three willing. So permits age before any term is spent,
  and the election that follows is one round trip. If a fourth node denied it for having a worse log, it waits a whole timeout, since
  that node should win with four.
- A node that may not vote stays silent, and does not deny, so that it does not cause that longer wait.

**Wrong guess: a disk that forgets a drop is a limit of any system.** A node that lost power within W of dropping a permit found it
again, and waited for all five. We made the chaos run wait W, and wrote it into the README. But only the *survivors' own* knowledge
is too little: they may have seen the four-node commit while the node never heard of it, and went on to use its permit. The node's own
word is enough, if it names the permit. So permits have a random serial, and peers remember the serials that were dropped. It is safe because:

1. No promise is made under a serial after its drop. A crash keeps the drop in the memo. After a power loss, permits that the disk shows
   do not age until they have a new serial.
2. A later permit that was used had aged, so every copy of the metadata shows its serial, and not the old one.
3. So a node that finds a dropped serial has promised nothing under a permit since a lawful drop. Dropping again gives the state that
   an honest disk would have shown.

That assumes W and nothing more. If both survivors were restarted too, and heard of it from nobody since, the node waits as before.
Hiding the wait, by listing a permit in `/status` for W after its drop, was rejected: it would pass the test and help no cluster.
The simulator then found two faults in the telling. An outage can come before the news has arrived (seed 5058581), so it is now repeated until it
is confirmed, and `/status` lists the permit until then. And all members' serials shared one list of 32, where we think that old ones, heard again, pushed out
a new one (seed 67972). Each member now has its own.

One corner stays shut. A node that was wiped or put back from a copy less than W ago can forget its whole recovery, and then shows no
metadata of its own. That disk is byte for byte the disk of a node that gave a permit, wrote with its trio and was wiped *then*; and the
survivors saw the same in both histories, if they were cut off just before. So it must wait. The simulator met this once in 22,000 seeds
when we tried it without its wait of W after the faults (seed 24454), and keeps that wait. Chaos has none, and could meet it.

**Moves.** The design has a move count once it is committed, with the others refusing the old address from then on. On paper that
fails: A, B, C and the laggard D commit the move, but D never hears of the commit and A forgets it. Then A, D and the old machine form
one trio while B, C and the new machine form another. Putting the seats in the log, to take effect when written, mends that but needs
the log to be read to know who may speak. A seat is instead a promise like a term: it only rises, it rides on every append, and
recovery adopts the highest. It opens after one commit, which proves that a quorum has saved it.

**Wrong guess: three copies are three chances.** The permits share a record with the mark, which went to one of three copies in turn
every 100 ms. So all three were always within W, and a disk that tears what it had lied about could tear them together. Unreadable
metadata means all permits, so that node could not join the two survivors: 2 of about 250 plain rack outages in the first chaos runs
waited for all five. Rotating slots inside each file was rejected on paper, because the slot that is old enough to be safe is too old to
have a permit that has just aged. Now a fourth copy takes the marks, and one copy always rests, unless it lacks a new permit. While
changing this, a second bug showed: a mark could name a commit that the memo did not reach yet, and a crash between the two writes would
have halted the cluster.

**Wrong guess: Raft's random timeouts are enough.** With four nodes up an election needs all four, so any two candidates split it. A split
was retried after 25 to 125 ms, to keep failover fast. On an overloaded machine, where messages took 100 to 400 ms, 6 of 197 clusters stood
against themselves in lockstep for over a minute. Now a node that hears a better rival's poll (a higher log, then a loaded state, then the
earlier name) holds back for a timeout, and each split doubles the spread.

**That was not enough.** Seed 5039288, after some forty million crashes, had both machines counted and history rewritten. A member that was
cut off during the move jumped to a peer's committed chain through a repair's offer, and so had the entries without the seats, which only
appends carried. It then won with the old machine and a voter that knew better. "Every quorum has a member that refuses the old one" was true and
useless: it is the *candidate* who counts. Adding the seats to offers would have closed that one way. They now go with every message instead,
which is one byte until a member moves.
