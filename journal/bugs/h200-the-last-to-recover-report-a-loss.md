# H200: the last three to recover from a blackout reported a loss

**Status: fixed.** Found by the simulator, before any release had keepers.

**How it showed.** All five voters and both keepers lost power, and returned whole. One such cluster in six reported a possible loss.

**Cause.** Two voters recovered first. To the other three they looked as if they had kept their power, so that it was no blackout, and no keeper could vouch.

**Fix.** It is still the same blackout while some voter's term has leapt past the best chain. [L125](l125-a-kept-commit-just-after-a-leap.md) followed from that.

**Test.** Script `keepers/the_first_to_recover_from_a_blackout_makes_no_loss_of_it`. Model `StragglersReport`.

**Since [L400](l400-a-staggered-blackout-lost-kept-writes.md)** a blackout is reported whenever no keeper vouches. The planted bugs and the model's variants that only widened the exception went with it.
