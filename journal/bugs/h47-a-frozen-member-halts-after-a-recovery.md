# H47: a member that was frozen through a forced recovery can halt needlessly

**Status: open.** Who found it was not recorded.

**How it shows.** A follower is frozen while writes go on, and `caulk recover` gives up entries that it holds. When it is thawed it reports two histories, and needs an
empty directory. The others go on serving, and nothing is lost. A member that was down, or frozen in an idle cluster, returns by itself.

**Cause.** It finds the old leader's last messages in its sockets, and dates them by when it reads them. That looks like an old era at work after the
`recover` ([L31](l31-an-old-era-without-a-leader-gives-way.md)).

**Lead,** not tried. An append could carry the leader's time. But one slow clock would then hide an old era from all its members
([K7](k07-slow-clocks-hide-an-old-era.md)), which trades a halt for a lost write.

**Test,** expected to fail:
[`h47_a_frozen_member_takes_old_entries_for_new`](../../crates/sim/open-bugs/h47_a_frozen_member_takes_old_entries_for_new).
