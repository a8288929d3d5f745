# H830: keepers stand in only 5 s after a failure

**Status: open.** It is the price of [the gate](../the-keepers-gate.md), and breaks P36 and P50 from version 3 on. A pause of about 3 s was
accepted beforehand.

**How it shows.** Two of five voters fail without warning. Writes pause for 3.2 s, or [2.3 s if they are a rack](../a-lost-rack.md), and not for 0.2 s. With one of three
down, each write takes W for the first 5 s. After a rack's outage, the first write with one member back takes 2.2 to 5.2 s. A clean stop or a hold costs
none of that.

**For an operator.** Ordinary keepers stand in only 5 s after voters fail without warning. When two of five do, writes pause for 2 to 3 s, and not for 200 ms.
What helps: [Power-safe keepers](../../docs/operating/keepers.md#power-safe-keepers). Stop voters with SIGTERM.

**Cause.** The gates open 3 s after the voters have become too few, and take W to do so.

**Why it stays.** A disk must have ceased to show a shut gate W before its keeper counts. So a keeper that counts within 0.2 s of any failure can never
show one, which is [H410](h410-a-blackout-with-keepers-needs-a-person.md). Opening at once would give 2.3 s, but a third of the blackouts that spread over 3 s would need a person.

**What helps.** Keepers on [power-safe disks](../the-moving-gate.md) have no gate to open, and pass four of these tests as `scripts/power_safe`.

**What was fixed.** The pause was 5.3 s if one of the two was the leader. That was [H1121](h1121-a-write-in-doubt-took-a-window-more.md).

**Tests,** expected to fail: `open-bugs/h830_*`. Their twins in `scripts/keepers` pass at version 2. `caulk-lab failover --cures power-safe` and the drill's `--keepers` keep the old limits.
