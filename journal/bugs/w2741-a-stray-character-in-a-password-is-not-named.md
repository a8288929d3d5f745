# W2741: a stray character in a password is not named

**Status: fixed.** A test of the operator's tools found it, at 9b13aa6d.

**How it shows.** `CAULK_USER` with a carriage return or a byte-order mark gives only "authentication failed". An `admin-secret` of under 16 bytes, or of mode 644, is refused with the advice that the two files must be the same,
which they are, and nothing is logged. A last newline that differs gets the same words.

**Cause.** Only `caulk serve` looks for line breaks in its variables, and a node gives one reason for every refused secret.

**Fix.** Every command refuses a user's variable with a line break or a byte-order mark, by the check that `serve` had, and names the variable but not its value. The first form checked all `CAULK_` variables, and so stopped a backup job for one that only `serve` reads. A node logs why it refused a
secret: the file's mode, its length, or other bytes. The caller is not told, since it may be a stranger. A last line break no longer makes two copies of a secret differ.

**Tests.** [`w2741_a_stray_character_in_a_password_is_not_named`](../../bug-tests/fixed/w2741_a_stray_character_in_a_password_is_not_named.py), and `a_secret_is_taken_whatever_ends_its_line_and_a_refusal_says_why`.
