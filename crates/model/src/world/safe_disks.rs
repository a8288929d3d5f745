//! Keepers that are declared power-safe: whose disks are so, and the old images that are put back on them.

use super::World;
use crate::types::*;

#[derive(Default)]
pub struct SafeDisks {
    /// The keepers whose disks drop no sync, one bit each.
    pub honest: u8,
    /// Declarations are made that are false.
    has_liars: bool,
    /// Declarations come and go while the keepers run.
    is_fickle: bool,
    /// One of each keeper, if the schedule puts any back.
    images: Option<[Tail; KEEPERS]>,
    /// The furthest that a keeper had got when it had an image put back, or dropped a move of its gate.
    pub gone_back_from: Option<TermIndex>,
}

impl SafeDisks {
    pub fn put_no_more_back(&mut self) {
        self.images = None;
    }
}

impl World<'_> {
    pub fn draw_safe_disks(&mut self) {
        self.safe_disks = SafeDisks {
            honest: self.rng.pick(&[0, 1, 3, 3, 3]),
            has_liars: self.rng.percent(20) || self.faults.one_outage,
            is_fickle: self.rng.percent(30),
            images: self.rng.percent(30).then(Default::default).filter(|_| !self.faults.one_outage),
            gone_back_from: None,
        };
        keepers(self.env.keepers).for_each(|k| self.declare(k, true));
    }

    /// Between two episodes.
    pub fn shuffle_safe_disks(&mut self) {
        for k in keepers(self.env.keepers) {
            if self.safe_disks.is_fickle && self.rng.percent(20) {
                self.declare(k, !self.keepers[k].is_safe);
            }
            if let Some(images) = self.safe_disks.images.as_mut().filter(|_| self.rng.percent(50)) {
                images[k] = self.keepers[k].tail;
            }
        }
    }

    fn declare(&mut self, k: usize, is_safe: bool) {
        let may = self.safe_disks.has_liars || self.safe_disks.honest >> k & 1 == 1;
        self.keepers[k].set_safe(is_safe && may, &self.env);
    }

    /// What keeper `k` boots from, if it had synced `last`, and a power loss has `left` that.
    pub(super) fn perhaps_put_back(&mut self, k: usize, last: Tail, left: Tail) -> Tail {
        let image = self.safe_disks.images.filter(|_| self.keepers_may_go_back(last)).map(|images| images[k]);
        self.stats.add("images of keepers put back", image.is_some().into());
        let has_gone_back = image.is_some() || last.moved_to != left.moved_to;
        let from = has_gone_back.then(|| self.env.tree.term_index(last.end));
        self.safe_disks.gone_back_from = self.safe_disks.gone_back_from.max(from);
        image.unwrap_or(left)
    }

    fn keepers_may_go_back(&mut self, last: Tail) -> bool {
        last.moving != 0 && self.rng.percent(70)
    }

    /// The one excuse for a silent loss of what rested on keepers: a disk has broken its declaration, and no voter's disk shows that.
    /// It covers only the entries up to the one that is returned.
    pub(super) fn gone_back_unseen_from(&self) -> Option<TermIndex> {
        let Config { voters, other, .. } = self.env.tree.config(self.best_whole());
        let is_seen = |k: usize| {
            let end = self.env.tree.term_index(self.keepers[k].tail.end);
            members(voters | other).any(|n| end < self.nodes[n].disk.gates[k])
        };
        self.safe_disks.gone_back_from.filter(|_| !keepers(self.env.keepers).any(is_seen))
    }
}
