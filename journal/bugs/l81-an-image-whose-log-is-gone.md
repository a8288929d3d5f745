# L81: peers did not recognise an image that had lost its log

**Status: fixed.** The fix needs version 2. A second reader of the simulator's changes found it. It was part of [K5](k05-an-image-looks-like-a-power-loss.md).

**How it showed.** As [L62](l62-an-image-that-peers-could-recognise.md), with an image whose log was gone too.

**Cause.** Peers compared only where the log ended, and that was unknown. The old records were believed.

**Fix.** Each follower tells the leader which commit its metadata has named for W, whenever it refreshes a copy. The leader passes that on with the rest. A survey compares it with the `synced_to` of the last save, if that copy could be read.
A bound that holds for the resting copies too would lag by 10 s, and consensus would have to know how storage rotates them.

**Cost.** One small message from each follower every 2.7 s, while there are writes.

**Test.** Script `recovery/an_image_whose_log_is_gone_denies_nothing`. Planted bug `only-logs-show-an-image`. Model `OnlyLogsShowImages`.
