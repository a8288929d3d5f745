# W2448: a keeper passed its probe before it was a backstop

**Status: fixed.** A test of keepers and blackouts on real processes found it, at 5d6fa5e9.

**How it showed.** Two rolling restarts of the keepers within a minute, each waiting for `/readyz/keeper`, paused writes for 2.5 s and left no backstop for up to 30 s.

**Cause.** A keeper that has stopped twice in a minute rests for 30 s. The probe asked only whether it could stand in.

**Fix.** A power-safe keeper passes only once it has heard that it is a backstop. Its own `/status` says so too.

**Cost.** Such a second restart takes 30 s longer.

**Test.** The script `w2448_one_that_rests_says_that_it_is_none`.
