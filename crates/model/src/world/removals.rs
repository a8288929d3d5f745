//! S9: a removed voter's machine may be retired at once, so no commit may still depend on its copy.

use super::{Check, World};
use crate::types::*;

/// When an entry was made, and whose disks it has ever reached.
pub struct Spread {
    made_at: u32,
    reached: NodeSet,
}

impl World<'_> {
    /// Node `n` has taken a step. Only caulk's present rules are held to this.
    pub(super) fn check_removals(&mut self, n: usize) -> Check {
        if !self.env.switch.has_gates() {
            return Ok(());
        }
        let (tree, known) = (&self.env.tree, self.spread.len());
        self.spread.resize_with(tree.0.len(), || Spread { made_at: self.env.now, reached: 0 });
        self.nodes[n].disk.log.id.iter().for_each(|&e| self.spread[e as usize].reached |= 1 << n);
        for e in (known.max(1)..tree.0.len()).map(|e| e as EntryId) {
            let before = tree.config(tree.parent(e));
            if before.step != Step::Switch || tree.config(e).step != Step::Finish {
                continue;
            }
            for acked in self
                .acked
                .iter()
                .filter(|it| it.keepers == 0 && named(it.by) & before.other & !before.voters != 0)
            {
                let Spread { made_at, reached } = self.spread[acked.entry as usize];
                if self.env.now < made_at + W && self.env.is_exposed(reached & before.voters, before.voters) {
                    return Err("S9: a voter was let go while a commit depended on its copy");
                }
            }
        }
        Ok(())
    }
}
