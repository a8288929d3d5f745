# L152: keepers that returned counted before any disk had to show it

**Status: fixed.** A review found it, before any release had keepers.

**How it showed.** Three voters had run alone for a minute. The keepers came back, and a blackout followed just after they began to count. A write was lost in silence, which would have aged without keepers.

**Cause.** The leader said that it was *on keepers* only once they helped. That save was then as young as the first commits with them.

**Fix.** A leader with too few voters says so as soon as it asks for new runs. They count only after W, and by then it has aged.

**Tests.** `keepers/a_blackout_just_after_keepers_return_is_reported`. Planted `on-keepers-too-late`.
