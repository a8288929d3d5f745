# H2260: voters asked each other for what only a keeper had

**Status: fixed.** Seed 9100209038 of `aftermath`, with `--keepers power-safe`, found it at 5d6fa5e9.

**How it showed.** After a blackout, five voters took 30 s to fetch 25 I/O units from a keeper. In that seed each job waits up to 250 ms. Nothing was lost.

**Cause.** A refusal counts only for the very same request, and each reply makes the next request shorter. So for each unit a voter asked the other four again, and waited for its budget each time.

**Fix.** With neither a leader nor a witness, a peer that has just lacked a part of a request is asked last.

**Test.** The script `h2260_voters_that_lack_the_same_entries_are_asked_last`, and the planted bug `those-who-lack-are-asked-first`.
