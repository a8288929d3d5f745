# H411: a clean shutdown with keepers needs a person if a voter has just died

**Status: fixed.** That needs version 3. Found by `ragged` seed 366. Release 0.2 has it.

**How it showed.** One of three voters dies, and the other machines are stopped in good order before they run on keepers. After a reboot of all, a possible loss is reported. Nothing is lost.

**Cause.** One voter's mark clears a majority only if it was made on keepers, and a keeper's clean stop leaves none.

**Fix.** A keeper that is told to stop ends its run, and saves that run's id together with its term and its end. It vouches for its last 16 such runs as
for the present one. Any state that lists a run was saved after that run's last promise, so a disk that drops the save loses only the voucher.

**Cost.** None. It does not help if the keepers lost power without warning, which is [H410](h410-a-blackout-with-keepers-needs-a-person.md).

**Tests.** Scripts `keepers/a_voter_dies_just_before_a_clean_shutdown` and `a_keeper_vouches_only_for_the_run_that_stopped`. Planted bug `any-stop-vouches`. Model `StoppedRuns` and `CrashedRunsVouch`.
