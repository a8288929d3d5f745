# H2523: a second slow leader stayed for half an hour

**Status: fixed.** A test of the system's limits found it in release 0.4.

**How it showed.** A leader with a slow disk handed over. Its successor led well for 35 s, and then its own disk turned slow. It stayed.

**Cause.** A successor stays for half an hour, because leading may be what makes a node slow. A sound spell ended that stay only for a slow link.

**Fix.** The same rule now holds for disks and processors: 30 s of leading without being slow end the stay.

**Cost.** A load that makes any leader slow costs one election each time that it follows 30 quiet seconds.

**Tests.** [`a_second_slow_leader_makes_way_after_a_sound_spell`](../../crates/sim/scripts/away/a_second_slow_leader_makes_way_after_a_sound_spell), and the planted bug `sound-successor-stays`.
