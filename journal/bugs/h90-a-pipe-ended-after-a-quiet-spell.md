# H90: `caulk log append --user` ended after a quiet spell

**Status: fixed.** A test of the clients found it.

**How it showed.** Its input was quiet for longer than `--auth-token-ttl`. At the next line it exited with "invalid auth token", though it had the password.

**Cause.** The session forgets a refused token, and leaves it to its caller to try again. `append` did not, and nor did `read`, whose output can stall between pages.

**Fix.** Both try once more. A call that is refused for its token has had no effect.

**Cost.** None.

**Test.** `a_pipe_into_the_log_signs_in_again_when_its_token_has_ended`.
