# H3104: a machine that was alone in its rack was never healed

**Status: fixed.** A reading of [the design of healing](../healing.md) found it, and its test showed it.

**How it showed.** The healer called the rack dark. So it did where the rack's other machines had no members, and in a fleet with a rack for each machine it healed nothing.

**Cause.** A rack was dark unless half of its machines with members had been heard.

**Fix.** It also takes two machines that are not steady. The rule is there to prevent moves in bulk, and the outage of such a rack moves no more than one death does.

**Cost.** Such a rack's members are replaced if its power stays off for `after`.

**Test.** `a_machine_that_is_alone_in_its_rack_is_healed`.
