//! One schedule: hostile episodes, then the liveness checks on a fair network.

mod episode;
mod roster_stories;
mod stories;

use self::episode::*;
use self::roster_stories::*;
use self::stories::*;
use crate::liveness::liveness;
use crate::rng::Rng;
use crate::switch::Switch;
use crate::types::*;
use crate::world::*;

/// A rack each, then 3-1-1, 3-2 and 2-2-1.
pub const PLACEMENTS: [[u8; N]; 4] =
    [[0, 1, 2, 3, 4, 5, 6], [0, 0, 0, 1, 2, 0, 1], [0, 0, 0, 1, 1, 0, 1], [0, 0, 1, 1, 2, 2, 0]];

/// Runs the schedule of `seed`. With `strict`, the invariant is checked as well as what a client could see.
pub fn run(seed: u64, switch: Switch, strict: bool, trace: bool, stats: &mut Stats) -> Check {
    let mut rng = Rng(seed.wrapping_mul(0xd134_2543_de82_ef95));
    let mut faults = Faults {
        drops_fsyncs: rng.percent(70) && !switch.trusts_disks(),
        rot: rng.pick(&[0, 0, 15, 50]),
        wipes: rng.pick(&[0, 0, 10, 40]),
        ambiguous: rng.percent(50),
        spare_last: rng.percent(60),
        memos: false,
        wanderers: 0,
        swaps: false,
        one_outage: false,
    };
    let mut setup = Setup {
        all: FIVE,
        founders: FIVE,
        racks: PLACEMENTS[0],
        any_three: false,
        keepers: 0,
        keeper_racks: [0; KEEPERS],
    };
    setup.racks = rng.pick(&PLACEMENTS);
    // With `rack` most quorums commit at once, so the other rules get no help from ageing.
    setup.any_three = rng.percent(35);
    faults.memos = rng.percent(15) || switch.believes_memos();
    faults.swaps = rng.percent(35) && !switch.believes_memos();
    if rng.percent(10) && !switch.believes_memos() && !switch.trusts_disks() {
        faults = Faults {
            drops_fsyncs: true,
            rot: 0,
            wipes: 0,
            spare_last: false,
            memos: false,
            swaps: false,
            ..faults
        };
        faults.one_outage = true;
        stats.add("schedules that have one outage at a time", 1);
    }
    if rng.percent(50) {
        (setup.all, setup.founders) = ((1 << N) - 1, (1 << rng.pick(&[1, 2, 3, 3, 4, 4, 5, 5, 5])) - 1);
    } else {
        faults.wanderers = rng.subset(FIVE, 2 + (switch == Switch::StaleQuorum) as usize);
    }
    if switch.has_keepers() {
        setup.any_three = rng.percent(75) && switch != Switch::RackAtOnce;
        setup.keepers = rng.pick(&[0, 1, 3, 3, 3]);
        setup.keeper_racks = std::array::from_fn(|k| rng.pick(&[0, 1, 2, 2, 7, 7 + k as u8]));
        if rng.percent(10) {
            setup.keeper_racks = [0; KEEPERS];
        }
        if rng.percent(15) {
            (faults.drops_fsyncs, faults.rot, faults.wipes, faults.one_outage) = (true, 0, 0, true);
            (faults.spare_last, faults.memos, faults.swaps) = (false, false, false);
        }
    }
    let mut w = World::new(rng, switch, setup, faults, stats);
    (w.strict, w.trace) = (strict, trace);
    if switch.moves_gates() {
        w.draw_safe_disks();
    }
    w.note(format_args!("{setup:?} {faults:?}"));
    // Only the safety of those alternatives is modelled.
    let result = hostile(&mut w).and_then(|()| {
        if switch == Switch::ReportingTrios || switch.has_caught_disks() { Ok(()) } else { liveness(&mut w) }
    });
    w.stats.add("steps", w.steps);
    result
}

/// Hostile episodes stop adding entries early, so that the liveness checks have room.
fn has_room(w: &World, n: usize) -> bool {
    w.env.tree.index(w.nodes[n].end(&w.env)) < if w.changes() { SLOTS - 8 } else { SLOTS - 12 }
}

/// The nodes that an episode draws on: where the membership changes, those of some configuration, past or present.
fn cast(w: &mut World) -> NodeSet {
    if !w.changes() {
        return FIVE;
    }
    let (newest, any) = (w.env.tree.0.len() - 1, w.rng.below(w.env.tree.0.len()));
    let config = w.env.tree.config(w.rng.pick(&[w.top(), w.top(), newest as EntryId, any as EntryId]));
    let stranger = 1 << w.rng.below(N);
    config.voters | w.rng.pick(&[0, config.other, config.other, stranger])
}

/// Each episode connects a few nodes, lets them work for a while, and ends in faults.
/// Messages that cross the group's edge are held, and may arrive in any later episode.
fn hostile(w: &mut World) -> Check {
    let fault_rate = w.rng.pick(&[30, 60, 90]);
    let clock_rate = w.rng.pick(&[0, 10, 40]);
    let hold_rate = w.rng.pick(&[0, 30, 70]);
    let ambush_rate = w.rng.pick(&[0, 3, 10, 25]);
    let mut group = w.all;
    for _ in 0..w.rng.pick(&[2, 6, 12, 24, 40]) {
        let cast = cast(w);
        let size = (w.rng.pick(&[2, 3, 3, 3, 3, 4, 4, 5, 5]) * cast.count_ones() as usize).div_ceil(5);
        group = match w.rng.below(6) {
            0 => group,
            // Those left out last time, and one who was in.
            1 | 2 => {
                cast & !group
                    | w.rng.subset(cast & group, size.saturating_sub((cast & !group).count_ones() as usize))
            }
            // Those who know least.
            3 => {
                let (top, tree) = (w.top(), &w.env.tree);
                let behind = cast & set_of(|n| w.nodes[n].disk.log.id[tree.index(top)] != top);
                behind
                    | w.rng
                        .subset(cast & !behind, majority(cast).saturating_sub(behind.count_ones()) as usize)
            }
            _ => w.rng.subset(cast, size),
        };
        w.up |= group;
        // Links inside the group that are held too: bit N * from + to.
        let (mut held, count) = (0u64, w.all.count_ones() as usize);
        while w.rng.percent(hold_rate) {
            let link = w.rng.below(count * count);
            held |= 1 << (link / count * N + link % count);
        }
        shuffle_keepers(w)?;
        w.note(format_args!("== group {group:07b} held {held:x}"));
        if w.rng.percent(30) {
            let replayed = w.rng.below(8).min(w.echoes.len());
            (0..replayed).for_each(|_| w.net.push(w.rng.pick(&w.echoes)));
        }
        episode(w, group, held, ambush_rate)?;
        if w.config().voters.count_ones() == 5 && w.rng.percent(5) {
            seesaw(w)?;
        }
        if w.config().voters.count_ones() == 5 && w.rng.percent(8) {
            absence(w)?;
        }
        if w.config().voters.count_ones() == 5 && w.rng.percent(6) {
            lone_trio(w)?;
        }
        if w.config().voters.count_ones() == 5 && w.rng.percent(4) {
            shutdown(w)?;
        }
        if w.env.switch.skips_history() && (w.faults.swaps || w.faults.wipes > 0) && w.rng.percent(30) {
            newcomers(w)?;
        }
        if w.env.switch.acks_early() && w.rng.percent(3) {
            late_returner(w)?;
        }
        if w.config().voters.count_ones() == 5 && w.rng.percent(7) {
            match w.rng.below(10) {
                0..4 => flicker(w)?,
                4..7 if !w.env.any_three => second_thoughts(w)?,
                _ => long_absence(w)?,
            }
        }
        if w.env.keepers != 0 && w.rng.percent(12) {
            let share = if w.env.switch.reports_kept() { 50 } else { 85 };
            if w.rng.percent(share) { kept_majority(w)? } else { kept_blackout(w)? }
        }
        if w.faults.swaps && w.rng.percent(15) {
            remount(w)?;
        }
        if w.faults.swaps && w.rng.percent(2) {
            if w.rng.percent(50) { lost_epoch(w)? } else { remount_most(w)? }
        }
        if w.faults.wipes > 0 && w.rng.percent(3) {
            relapse(w)?;
        }
        if w.env.switch.minds_blackouts() && w.rng.percent(20) {
            if w.config().voters.count_ones() == 5 && w.rng.percent(30) {
                old_image(w)?
            } else {
                blackout(w)?
            }
        }
        if w.rng.percent(clock_rate) {
            let ticks = w.rng.pick(&[1, W]);
            w.tick(ticks);
        }
        if w.rng.percent(fault_rate) {
            strike(w, group)?;
        }
        while w.net.len() > 60 {
            let i = w.rng.below(w.net.len());
            w.net.swap_remove(i);
        }
    }
    if w.rng.percent(15) {
        members(w.all).try_for_each(|n| w.power_loss(n, true))?;
    }
    Ok(())
}
