# W2741: a stray character in a password is not named

**Status: open.** A test of the operator's tools found it, at 9b13aa6d. No fix has been tried.

**How it shows.** `CAULK_USER` with a carriage return or a byte-order mark gives only "authentication failed". An `admin-secret` of under 16 bytes, or of mode 644, is refused with the advice that the two files must be the same,
which they are, and nothing is logged. A last newline that differs gets the same words.

**What helps.** Check those files' bytes, length and mode.

**Cause.** Only `caulk serve` looks for line breaks in its variables, and a node gives one reason for every refused secret.

**Lead.** Check the commands' variables as `serve` does, and log why a secret was refused.

**Test,** expected to fail: [`w2741_a_stray_character_in_a_password_is_not_named`](../../bug-tests/open/w2741_a_stray_character_in_a_password_is_not_named.py).
It covers the carriage return.
