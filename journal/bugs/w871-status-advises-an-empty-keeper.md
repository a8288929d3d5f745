# W871: `status` advised an empty directory for a keeper that had the last copy

**Status: fixed.** [A check of the keepers](../findings/checking-keepers.md) left the advice for dead keepers in doubt, and a reading of it found this.

**How it showed.** While a cluster waited for a keeper, `caulk status` rightly asked for its old directory. But its warning about the same keeper offered an empty one or another disk, which
gives up what only the keeper holds, or `caulk keeper remove`, which needs a leader.

**Cause.** The warnings were worded for a cluster that takes writes.

**Fix.** Without a leader, the warning asks for the keeper's own directory, and says what an empty one costs.

**Cost.** In `--json` that `trouble` is `missed`, and not `silent` or `disk`.

**Test.** `no_empty_directory_is_advised_for_a_keeper_while_writes_have_stopped`.
