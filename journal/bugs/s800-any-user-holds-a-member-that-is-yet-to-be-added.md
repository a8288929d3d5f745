# S800: any user holds a member that is yet to be added

**Status: fixed.** The fix of [S568](s568-a-user-with-no-role-holds-members.md) leaves it, as its author noted.

**How it shows.** A user with no permission takes the hold of an address, at which root then adds a member. That member is under a
maintenance hold for years, which silences its alerts.

**Cause.** `changes_a_hold` knows only the ids that follow from the present members' addresses.

**Fix.** Both leads were needed. With authentication on, adding a member or keeper ends the leases with its ids, before the change and again after it. And
`fleet hold` holds a member that is not listed yet by a reserved id, which always needs the root role, so no user can end that hold either. It does not count
the other ids of such a member. Listed members keep their old ids, which 0.2 must see during an upgrade.

**Cost.** Reading the holds takes six calls for each member, and not three. A hold that 0.2's
command took for a member before its addition ends with that. If the member that takes the call dies between the change and its answer, a lease that was granted
during that very call stays. `caulk fleet status` shows it.

It also made an addition take three slow writes ([H1061](h1061-adding-a-member-took-three-slow-writes.md)).

**Test.** [`s800_any_user_holds_a_member_that_is_yet_to_be_added`](../../bug-tests/fixed/s800_any_user_holds_a_member_that_is_yet_to_be_added.py).
