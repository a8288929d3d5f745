# H1500: a member that kept restarting ended every round of its peers

**Status: fixed.** The simulator found it, in `unruly` seed 6203002308 of commit a1487ebf.

**How it showed.** A member crashed thirty times a second, each time before its recovery had ended. Two of the three healthy voters had syncs of up to 200 ms, and the
window was 0. They elected nobody for as long as that lasted.

**Cause.** Each unproven start begins an incarnation (R12). A peer that hears of one ends its round, and with a window of 0 it saves its metadata too. New nonces and new
recoveries were rationed for this very reason, but incarnations were not. So every reply of a slow voter was for a round that had ended.

**Fix.** A peer may begin eight incarnations in a row, and then one in two election timeouts. Its other messages are dropped, which is as safe as any loss of a message.
News from a third member uses up the ration too, so that the voters do not take turns to let one in.

**Cost.** After eight quick restarts, a member is heard up to 2 s late.

**Test:** [`incarnations_in_a_row_do_not_end_every_round`](../../crates/sim/scripts/away/incarnations_in_a_row_do_not_end_every_round).
