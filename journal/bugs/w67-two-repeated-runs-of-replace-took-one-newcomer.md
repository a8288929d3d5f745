# W67: two repeated runs of `caulk replace` took one newcomer

**Status: fixed.** The author of the fix of [W55](w55-one-newcomer-replaced-two-members.md) suspected it.

**How it showed.** A learner had a name of its own, and two runs for different members were given its address. Neither had added it. Both waited 20 s, and then each
removed its member and said "Replaced".

**Cause.** Nothing in the cluster says whose place a learner is to take, and the wait was a guess that no other run was waiting too.

**Fix.** The wait is gone. A run takes a learner only if it has added it, if it has the old member's name, or with `--adopt`. Otherwise it fails before it promotes or removes anyone.

A review then asked what a run's own addition proves. Its learner could be removed while it was not looking, and another run could add one at the same address.
The two have the same id, which is a hash of the address. So an addition counts only at an address from which no member has lately been removed, as `added_again` in `/status` says.

**Cost.** A run that is repeated, that never got the answer to its addition, or that is given the address of a removed member, needs `--adopt` unless the newcomer has the name that was printed. With that flag
the operator answers for there being no other run.

**Tests.** `replace_takes_a_learner_of_unknown_purpose_only_when_told_to` and `replace_does_not_take_a_later_learner_for_its_own`.
