# W3000: `caulk recover` gave up writes that a slow keeper had

**Status: fixed.** The fix of [W2449](w2449-a-slow-backstop-caused-a-false-report.md) left it, as its author noted.

**How it showed.** Three voters committed a write with two ordinary keepers, and dropped it in a blackout. One keeper knew of the commit, and only the other, which was slow, had the entry.
The voters reported a certain loss, and `caulk recover --accept-loss` gave the write up. On real processes, with both keepers frozen, it gave up 100 acknowledged writes. It now refuses, and keeps them all once the keepers answer.

**Cause.** A survey did not wait for an ordinary keeper once a known commit was missing, so that a dead keeper would hide no loss. And the command only listed a silent keeper in its plan.

**Fix.** A survey waits for such a keeper as it does for a voter or a backstop. The command refuses to do without a keeper that may have the only copy of a write, unless its machine says that no process listens there, or `--gone` names it.

| Option | Verdict |
|---|---|
| Wait, and refuse, only while the keeper is connected | A keeper that is still opening its disk has no connection, and neither has one behind a switch that returns late |
| Call the loss possible, and not certain | The report would still say that no intact copy is left, and would still end the watches |
| Ask for `--gone` for every absent voter too | Not done. The cluster says that it waits for that voter, and to do without dead voters is what the command is for |
| **Treat every keeper that may be running as out of reach** | Chosen. `fleet recover` already did |

**Cost.** Beside a keeper that never returns, a real loss shows as a wait for it, until `caulk recover` names the loss. If the keeper's whole machine is dead, the command needs `--gone`.

**What is left.** A keeper whose machine is up, and whose process has yet to start, counts as stopped, as a voter does. `--accept-loss` then gives up its writes, after the plan has said that they may be lost. So it does for a keeper on an empty directory.

**Test.** The script `keepers/w3000_a_slow_ordinary_keeper_is_waited_for`, and the planted bug `a-silent-keeper-is-taken-for-stopped`.
