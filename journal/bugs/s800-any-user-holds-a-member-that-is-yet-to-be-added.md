# S800: any user holds a member that is yet to be added

**Status: open.** The fix of [S568](s568-a-user-with-no-role-holds-members.md) leaves it, as its author noted.

**How it shows.** A user with no permission takes the hold of an address, at which root then adds a member. That member is under a
maintenance hold for years, which silences its alerts.

**Cause.** `changes_a_hold` knows only the ids that follow from the present members' addresses.

**Lead.** A reserved range of ids would close it, but commands and nodes of 0.2 would not see holds in that range. Ending such a lease when
its member is added has not been tried.

**Test,** expected to fail: [`s800_any_user_holds_a_member_that_is_yet_to_be_added`](../../bug-tests/open/s800_any_user_holds_a_member_that_is_yet_to_be_added.py).
