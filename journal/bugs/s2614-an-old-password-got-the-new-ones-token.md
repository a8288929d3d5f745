# S2614: an old password was given a token that had been issued for the new one

**Status: fixed.** A test of the clients found it.

**How it showed.** While writes were slow, a sign-in waited for bcrypt. Meanwhile the password was changed, and another client signed in with the new one. The first was then given
that client's token, and kept its access. If the user had been deleted and made anew, it got the new user's rights.

**Cause.** When a new token is slow to commit, a member shares the one that it last issued to that user. It checked that this token was valid, but not that it had been issued for the password that the caller had shown.

**Fix.** The member remembers the password's hash with the token, and shares it only with a caller who was verified against that hash.

**Cost.** None.

**Test.** `a_token_is_shared_only_with_those_who_showed_the_password_for_which_it_was_issued`.
