# W2484: `fleet restore` took members that refused its certificate for dead

**Status: fixed.** A test of the backup tools found it.

**How it showed.** With an expired certificate, `fleet restore --accept-loss` replaced a healthy cluster in the lock, and said nothing of the certificate.

**Cause.** Every failure of a question counted as silence.

**Fix.** A member counts as gone only if no connection to its port can be made: it is refused, has no route, times out, or the name does not resolve. The command prints those reasons. A paused member is thus no longer taken for dead either.

**Cost.** If something else listens on an old member's port, it must be stopped, or its machine retired as `dead`.

**Test.** `members_that_cannot_be_asked_are_not_taken_for_gone`.
