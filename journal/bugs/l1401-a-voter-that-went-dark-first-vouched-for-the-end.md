# L1401: a voter that went dark first vouched for the end

**Status: fixed.** Found by reading, and staged on real processes. Release 0.3 has it.

**How it showed.** Under load, one honest voter lost power 1.2 s before the other four, which dropped 0.4 to 1.1 s. Three were caught, and 13 to 33 acknowledged writes vanished unreported.

**Cause.** An unproven voter counted as the second disk that shows the end unless it lacked a commit that had aged.

**Fix.** It counts only if it has every known commit, as a proven one must. [The design](../what-a-refusal-keeps.md) has the options.

**Cost.** Three disks that drop syncs beside an honest voter that is behind now need a person, since they leave the same logs.

**Tests.** Script `drops/a_voter_that_went_dark_first_shows_no_end`. Planted bug `a-laggard-shows-the-end`. Model `LaggardsShowTheEnd`.
