//! Which seeds have keepers, where those stand, and what befalls them. This has dice of its own.

use crate::dice::Dice;
use crate::disk::Rng;
use crate::nodes::NodeSet;
use crate::setup::{Climate, KeeperHazards, Setup};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum WithKeepers {
    /// In no seed
    Never,
    /// In a third of the seeds
    #[default]
    Sometimes,
    /// In every seed
    Always,
    /// In every seed, and all are declared power-safe, which is true
    PowerSafe,
    /// In every seed, and all are declared power-safe, though their disks are like any other
    FalselySafe,
}

/// The racks of n1 to n8, and of k1 to k3. In the last few, some keepers share a rack with a majority.
const LAYOUTS_OF_FIVE: [(&str, &str); 10] = [
    ("aaabcabc", "bcd"),
    ("aaabcabc", "bcb"),
    ("aabbccab", "ccd"),
    ("aabbccab", "acb"),
    ("abcdefgh", "xyz"),
    ("aaabbabc", "bbc"),
    ("aaaabbba", "cdb"),
    ("aaaabbba", "bab"),
    ("aaabcabc", "abc"),
    ("aaabcabc", "aab"),
];
const LAYOUTS_OF_THREE: [(&str, &str); 5] =
    [("abcabcab", "abc"), ("abcdefgh", "xyz"), ("aabcabca", "bcb"), ("aaabcabc", "bcd"), ("aabcabca", "abc")];

impl Setup {
    /// Gives the cluster keepers, if this seed is to have them. It then has three or five voters, and all have labels.
    pub fn draw_keepers(&mut self, seed: u64, climate: Climate, share: WithKeepers) {
        let rng = &mut Rng::with_seed(!seed);
        let is_drawn = rng.percent(33);
        if share == WithKeepers::Never || share == WithKeepers::Sometimes && !is_drawn {
            return;
        }
        let (size, (racks, keeper_racks), count) = match climate {
            Climate::Drill => (5, LAYOUTS_OF_FIVE[0], 2),
            _ if rng.percent(30) => (3, rng.pick(&LAYOUTS_OF_THREE), rng.pick(&[1, 2, 2, 2, 2, 2, 2, 2])),
            _ => (5, rng.pick(&LAYOUTS_OF_FIVE), rng.pick(&[1, 2, 2, 2])),
        };
        self.resize(size);
        self.racks = racks.into();
        self.keeper_racks = NodeSet::keepers().iter().zip(keeper_racks.chars()).collect();
        self.keepers = NodeSet::keepers().iter().take(count).collect();
        if climate == Climate::Rack && size == 3 {
            // Fetches are starved to the end in that climate, and two sources are then too few to refill a disk in time.
            self.hazards.starve = 0;
        }
        self.hazards.keepers = KeeperHazards {
            spares_one: rng.percent(60),
            kill: rng.pick(&[0, 10, 30, 70]),
            cut: rng.pick(&[0, 10, 40]),
            change: rng.pick(&[0, 0, 5, 25]),
            relabel: rng.pick(&[0, 0, 0, 30]),
            outage: rng.pick(&[0, 5, 15, 40]),
        };
        let (none, all) = (NodeSet::default(), NodeSet::keepers());
        self.declared_safe = match share {
            WithKeepers::PowerSafe | WithKeepers::FalselySafe => all,
            _ if rng.percent(75) => none,
            _ if rng.percent(75) => all,
            _ => rng.subset(self.keepers, 1),
        };
        self.safe_disks = if share == WithKeepers::FalselySafe { none } else { self.declared_safe };
    }
}
