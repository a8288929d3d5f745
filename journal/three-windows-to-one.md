# From three windows to one

## The problem

With three of five nodes, three things aged one after another: the permits for an election, the new leader's first entry, and the write. `caulk-lab failover`
showed 4.3 to 6.3 s for `one-returns-damaged`, and 5.2 to 7.3 s for `leaders-rack-silent`. The lower figures are runs in which an inherited write was answered
with the first entry. The floor is W, since three disks must age the write itself. An election among three adds a W that nothing can remove.

## What each change gains

| Change | By itself |
|---|---|
| A new leader executes writes behind its first entry | One W, in any failover to a bare majority. Three voters go from 2 W to W |
| A leader that loses its majority keeps its term | 2 W if it survives: no election, and no first entry. With four back, it saves a vote and a first entry, each a round of syncs |
| The leader stays out of a rack with a majority | Nothing alone. It makes the row above apply to every such outage, and not two in five |
| Permits on suspicion, if the silent two share a rack | 0.75 s of the election timeout. Without it `leaders-rack-silent` cannot go below 5 s |
| A node that is proven tells the leader, and gets no entries before it has answered | A heartbeat, and the writing of all that was proposed meanwhile, before its first acknowledgement counts |

The gains in W are by construction, and the scripts in `leaders/` hold the totals in simulated time. On real processes, at a load of 90 and with data in memory, two runs each:

| Scenario | Seconds | Required |
|---|---|---|
| `one-returns-damaged` | 2.24, 2.29 | 2.7 |
| The same with the leader moved into the rack, as that scenario used to do | 4.48, 4.49 | 4.7 |
| `leaders-rack-silent` | 4.47, 4.35 | 4.7 |

Two later runs at a load of 250, with early acknowledgements too, gave 2.08 and 2.13 s for the first row, and 4.58 and 4.65 s for the last.

With the planted bug `no-term-is-kept`, the scripts show what that rule gains by itself, in simulated time.

| From | Elected again | Term kept |
|---|---|---|
| The start of one node of a rack, to a write | 4.22 s | Under 2.3 s |
| The start of two | 85 ms | Under 40 ms |

One `rack-outage --clusters 2 --log-size 30MB` at a load of 200 took 0.64 s to its first write. The nodes were proven at 0.46 s. The leader went on 26 to 33 ms after the first was,
and four kept up at 0.53 s. We know of no timer in that stretch. Thousands of parked calls are forwarded in the step in which the leader goes on, and what that costs was not measured apart.

## Keeping a term

1. **Stay leader, and go on sending heartbeats.** Then its followers report a leader, deny pre-votes, and give their repairs the lower priority. A
   recovering node foresees no trio. Each would need a new message, which 0.1 does not have. Not built.
2. **Resign, and go on under a new leader id in the same term.** It needed no change in the service: a first entry settles every write in doubt, and restarts
   the leases. The chain allows it. **It applied a write twice** in the first two scripts that had one under way. A member takes a committed entry of any other id
   with as high a term to mean that a leadership has ended. So the old id's commits ended the new one, and the write was sent again. 0.1 does that too, so
   it cannot be mended. The planted bug `a-kept-term-has-a-new-id` keeps the case.
3. **Resign, and go on under the same id.** Chosen. Everyone sees just what they saw before, since the node really is a candidate for pre-votes. The
   proposer must live on, for it alone knows which leases were promised late.

The price of 3: a write that was lost on its way to the leader used to be sent again after the election. Now it times out, as it does whenever a link
breaks and the leader lives on.

A node that keeps regaining a majority for a moment could deny pre-votes for ever, with no election to earn it. So a leadership that has committed nothing
since it last went on is not kept again.

## Placing the leader

The hard part was `etcdctl move-leader`. People use it before maintenance, and scripts check that it has worked, so it must last. But `TimeoutNow` cannot say why
it was sent without a new format. Its `is_slow` would do, but it also stops the successor from making way for half an hour. A time limit would move the
leader at a moment that nobody expects. So every transfer counts as a choice, until a voter outside the rack is seen to be away or unfit. A clean stop and a transfer
for fitness both show themselves in that way.

Putting the place into a candidate's merit was rejected: 0.1 would rank rivals otherwise, and two could each wait a timeout for the other. Only the order of
campaigning changes. `caulk fleet` never plans a majority in one rack, and follows its ranks by `move-leader`, so the two do not fight.

## Finer points at release 0.2

These complete [the rule for a kept term](../docs/internals/protocol-members.md#a-leader-that-loses-its-majority-keeps-its-term).

- A leader keeps the term only while it stays serving, and only if it has committed something since it was elected or last went on.
- From version 2, a damaged node that would acknowledge counts towards that majority. It still grants nothing.
- A follower whose own pre-vote carries waits a heartbeat interval, if its last leader is campaigning too.
- If just three answer, it asks for their trio. But it first waits a fifth of an election timeout for a fourth voter that it has lately heard, unless that one's disk is blank.
- A node tells the leader when it begins to serve. It is sent no entries until it has answered, so what it holds counts at once.
- It keeps its leader id too. Under a new one, a member would take the old id's commits for the end of the new one, and send its writes twice.
