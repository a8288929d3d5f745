# H67: on a small budget, repair never saw that nobody had what it asked for

**Status: fixed.** Found by a test of the fix of H26.

**How it showed.** With under about 5 MB/s for repair, a member that trimming had overtaken asked for deleted log for ever, even with no load.
And with the same log deleted on all five nodes, they stayed `repairing` and reported no loss. That breaks promises 2 and 5.

**Cause.** A node tries a newer checkpoint, or begins a survey, once every peer has refused the same request. A refusal was forgotten after 5 s.
But each request first paid the budget for its 2 MiB, although only a refusal came, so the first was forgotten before the fourth.

**Fix.** What was paid for a request that is refused counts towards that peer's next one. And a refusal lasts ten times as long as the last wait
for the budget, if that was longer than the time limit for a reply. The two cases now take 4 s and 5 s.

**Cost.** Where the budget holds requests up, a peer that refused something, or was late with it, is asked for it again later than before. That is at most
640 s, or until its link comes up or its answer to a survey shows that it has it.

**Tests.** `however_small_the_budget_one_turn_for_each_peer_shows_that_nobody_has_the_log` and `however_small_the_budget_other_fetches_hide_no_loss`,
in `repair/tests.rs`. The simulator has no budget.
