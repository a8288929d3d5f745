# L82: a member forgot at a reboot what had aged on its peers

**Status: fixed.** The fix needs version 2. It was found while [L62](l62-an-image-that-peers-could-recognise.md) was fixed, and was part of [K5](k05-an-image-looks-like-a-power-loss.md).

**How it showed.** Two members lost power, and the other three acknowledged a write. Those three were put back to old images, and all five went on without the write.

**Cause.** Only the memo had what would have exposed them. A first try to keep it in the metadata made those files grow, which broke two scripts with full disks.

**Fix.** It goes into the padding of the metadata, with saves that happen anyway, and only if it fits.

**Test.** Script `recovery/peers_recognise_images_after_a_reboot`. Planted bug `aged-logs-go-with-the-memo`.
