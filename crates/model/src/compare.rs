//! The same staged outages under each design: how often it needs a person or loses a write, and how long it waits.

use crate::liveness::{fair_tick, leave_writes_in_flight, resumes, settle};
use crate::node::Node;
use crate::rng::Rng;
use crate::schedule::PLACEMENTS;
use crate::switch::Switch;
use crate::types::*;
use crate::world::*;

/// Its name, its rules, whether the setting is `three`, and its keepers.
type Design = (&'static str, Switch, bool, u8);
const DESIGNS: [Design; 9] = [
    ("rosters", Switch::Roster, true, 0),
    ("one keeper", Switch::Roster, true, 1),
    ("two keepers", Switch::Roster, true, 3),
    ("two diskless", Switch::DisklessKeepers, true, 3),
    ("two, reporting", Switch::ReportingKeepers, true, 3),
    ("reporting trios", Switch::ReportingTrios, true, 0),
    ("rosters, rack", Switch::Roster, false, 0),
    ("rack at once", Switch::RackAtOnce, false, 0),
    ("all, off-site", Switch::KeepAll, true, 3),
];

/// Its name, its placement, its voters, its first leader, and what happens.
type Outage = (&'static str, usize, NodeSet, usize, fn(&mut World) -> Check);
const ABC: NodeSet = 0b00111;
const CDE: NodeSet = 0b11100;
const OUTAGES: &[Outage] = &[
    ("2-2-1: two followers fall silent", 3, FIVE, 4, |w| cut_power(w, 0b11, 0)),
    ("2-2-1: the leader and a follower fall silent", 3, FIVE, 0, |w| cut_power(w, 0b11, 0)),
    ("three voters: the leader falls silent", 0, ABC, 0, |w| cut_power(w, 1, 0)),
    ("3-1-1: the rack fails, leader outside, one returns", 1, FIVE, 4, |w| rack(w, 0, 1)),
    ("3-1-1: the rack fails, leader inside, one returns", 1, FIVE, 0, |w| rack(w, 0, 1)),
    ("3-1-1: the rack fails, two return", 1, FIVE, 0, |w| rack(w, 0, 2)),
    ("3-1-1: its switch dies first, leader outside, one returns", 1, FIVE, 4, switch_first),
    ("3-1-1: its switch dies first, leader inside, one returns", 1, FIVE, 0, switch_first),
    ("3-1-1: its switch dies first, and it has no patience", 1, FIVE, 0, |w| {
        w.patient = false;
        switch_first(w)
    }),
    ("3-1-1: a member outside is dead, then the rack fails, two return", 1, FIVE, 4, |w| {
        go_on(w, FIVE & !8)?;
        rack(w, 0, 2)
    }),
    ("3-1-1: two members are dead, then the rack fails, two return", 1, FIVE, 4, |w| {
        go_on(w, FIVE & !9)?;
        rack(w, 0, 2)
    }),
    ("3-1-1: the keepers are dead, then the rack fails, one returns", 1, FIVE, 4, |w| {
        w.keepers_up = 0;
        go_on(w, FIVE)?;
        rack(w, 0, 1)
    }),
    ("3-1-1: one keeper dies with the rack, one returns", 1, FIVE, 4, |w| rack(w, 1, 1)),
    ("3-1-1: both keepers die with the rack, one returns", 1, FIVE, 4, |w| rack(w, 3, 1)),
    ("2-2-1: two racks fail, with three voters and the keepers; the rack of two returns", 3, FIVE, 4, |w| {
        cut_power(w, CDE, on_site(w))?;
        w.up |= 0b01100;
        Ok(())
    }),
    ("three run alone, lose power, one returns (K2)", 3, FIVE, 4, |w| alone(w, 1)),
    ("three run alone, lose power, all return", 3, FIVE, 4, |w| alone(w, 3)),
    ("the same, and the keepers reboot meanwhile", 3, FIVE, 4, |w| {
        alone(w, 3)?;
        w.tick(W);
        keepers(w.env.keepers).try_for_each(|k| w.stop_keeper(k, true))?;
        w.keepers_up = w.env.keepers;
        Ok(())
    }),
    ("three run alone, then a blackout, all return", 3, FIVE, 4, |w| {
        go_on(w, CDE)?;
        blackout(w, on_site(w), 5)
    }),
    ("a blackout, all return (K1)", 3, FIVE, 4, |w| blackout(w, on_site(w), 5)),
    ("a blackout that spares the keepers, all return (K1)", 3, FIVE, 4, |w| blackout(w, 0, 5)),
    ("a blackout, four return (K2)", 3, FIVE, 4, |w| blackout(w, on_site(w), 4)),
    ("three disks are wiped (K3)", 3, FIVE, 4, |w| {
        members(ABC).try_for_each(|n| w.wipe(n))?;
        w.up = FIVE;
        Ok(())
    }),
    ("old images on all five (K5)", 3, FIVE, 4, |w| images(w, FIVE, FIVE)),
    ("an old image on one of three that ran alone (K5)", 3, FIVE, 4, |w| images(w, CDE, 0b100)),
];

fn on_site(w: &World) -> u8 {
    if w.env.on(Switch::KeepAll) { 0 } else { 3 }
}

fn write(w: &mut World) -> Check {
    resumes(w, 0)?.then_some(()).ok_or("staging")
}

fn go_on(w: &mut World, up: NodeSet) -> Check {
    w.up = up;
    write(w)?;
    (0..4 * W).try_for_each(|_| fair_tick(w))?;
    write(w)
}

fn cut_power(w: &mut World, nodes: NodeSet, with_keepers: u8) -> Check {
    members(leaders(w)).try_for_each(|leader| leave_writes_in_flight(w, leader))?;
    w.promised = w.top();
    members(nodes & w.up).try_for_each(|n| w.power_loss(n, false))?;
    keepers(with_keepers & w.keepers_up).try_for_each(|k| w.stop_keeper(k, true))
}

fn rack(w: &mut World, with_keepers: u8, returning: usize) -> Check {
    let down = w.up & ABC;
    cut_power(w, down, with_keepers)?;
    return_later(w, down, returning)
}

fn return_later(w: &mut World, down: NodeSet, returning: usize) -> Check {
    (w.cut, w.patient) = (0, true);
    (0..2 * W).try_for_each(|_| fair_tick(w))?;
    w.up |= w.rng.subset(down, returning);
    Ok(())
}

fn switch_first(w: &mut World) -> Check {
    w.cut = ABC.into();
    for turn in 0..1 + w.rng.below(4 * W as usize) {
        if turn % 3 == 0 {
            members(leaders(w)).try_for_each(|n| w.step(n, |node, env| node.write(env)))?;
        }
        fair_tick(w)?;
    }
    w.promised = w.top();
    members(ABC).try_for_each(|n| w.power_loss(n, false))?;
    return_later(w, ABC, 1)
}

fn alone(w: &mut World, returning: usize) -> Check {
    go_on(w, CDE)?;
    cut_power(w, CDE, 0)?;
    w.net.clear();
    w.up = 0b11 | w.rng.subset(CDE, returning);
    Ok(())
}

fn blackout(w: &mut World, with_keepers: u8, returning: usize) -> Check {
    let up = std::mem::replace(&mut w.up, FIVE);
    members(FIVE & !up).try_for_each(|n| w.power_loss(n, false))?;
    cut_power(w, FIVE, with_keepers)?;
    w.net.clear();
    (w.up, w.keepers_up) = (w.rng.subset(FIVE, returning), w.env.keepers);
    Ok(())
}

/// `running` take writes and stop. `restored` start on images from before that, beside those that did not run.
fn images(w: &mut World, running: NodeSet, restored: NodeSet) -> Check {
    let images = w.nodes.each_ref().map(|node| node.disk);
    go_on(w, running)?;
    (w.promised, w.up) = (w.top(), FIVE & !running | restored);
    w.net.clear();
    for n in members(restored) {
        w.nodes[n] = Node::boot(n, images[n], vec![(w.env.now, images[n])], false, &mut w.env);
    }
    Ok(())
}

/// How many times the clock must move by W before a new write is acknowledged.
fn windows_until_a_write(w: &mut World) -> Result<Option<usize>, &'static str> {
    let mut wanted = [None; N];
    for windows in 0..6 {
        w.frozen = true;
        for _ in 0..100 {
            for n in members(leaders(w)) {
                let term = w.nodes[n].disk.term;
                if wanted[n].is_none_or(|(of, _)| of != term) && w.nodes[n].may_write(&w.env) {
                    w.step(n, |node, env| node.write(env))?;
                    wanted[n] = Some((term, w.nodes[n].end(&w.env)));
                }
            }
            fair_tick(w)?;
            if wanted.iter().flatten().any(|&(_, e)| w.env.tree.extends(w.top(), e)) {
                return Ok(Some(windows));
            }
        }
        w.frozen = false;
        w.tick(W);
    }
    Ok(None)
}

/// Returns the windows waited, or else 0 if it waits for a node, 1 if it reports a loss, or 2 if it loses a write unreported.
fn run(design: Design, outage: &Outage, seed: u64) -> Result<usize, usize> {
    let ((_, switch, any_three, keepers), (_, placement, founders, leader, stage)) = (design, *outage);
    let keeper_racks =
        if switch == Switch::KeepAll { [7, 8] } else { [[7, 8], [1, 2], [1, 1], [2, 2]][placement] };
    let setup =
        Setup { all: founders, founders, racks: PLACEMENTS[placement], any_three, keepers, keeper_racks };
    let faults = Faults {
        drops_fsyncs: true,
        rot: 20,
        wipes: 10,
        ambiguous: false,
        spare_last: false,
        memos: false,
        wanderers: 0,
        swaps: false,
        one_outage: false,
    };
    let mut stats = Stats::default();
    let w = &mut World::new(Rng(seed.wrapping_mul(0xd134_2543_de82_ef95)), switch, setup, faults, &mut stats);
    w.patient = true;
    w.step(leader, |node, env| node.campaign(env))
        .and_then(|()| write(w))
        .and_then(|()| settle(w))
        .and_then(|()| (0..3).try_for_each(|_| write(w)))
        .map(|()| w.promised = w.top())
        .and_then(|()| stage(w))
        .unwrap_or_else(|why| panic!("{} under {}, seed {seed}: {why}", outage.0, design.0));
    match windows_until_a_write(w) {
        Ok(Some(windows)) if w.env.tree.extends(w.top(), w.promised) => Ok(windows),
        Ok(None) => Err(members(w.up).any(|n| w.nodes[n].lost) as usize),
        _ => Err(2),
    }
}

/// Runs each outage whose name contains `part`, `count` times under each design.
pub fn compare(count: u64, part: &str) {
    for outage in OUTAGES.iter().filter(|outage| outage.0.contains(part)) {
        println!("{}", outage.0);
        let line = |design: Design| {
            let (mut windows, mut failures) = (vec![], [0; 3]);
            for seed in 1..=count {
                match run(design, outage, seed) {
                    Ok(waited) => windows.push(waited),
                    Err(kind) => failures[kind] += 1,
                }
            }
            windows.sort_unstable();
            let median = windows.get(windows.len() / 2).map_or("-".into(), |w| format!("{w} W"));
            let ([waits, reports, loses], name, resumed) = (failures, design.0, windows.len());
            format!(
                "    {name:<16} resumes {resumed:>5} after {median:>3}, waits {waits:>5}, reports {reports:>5}, loses unreported {loses:>5}"
            )
        };
        std::thread::scope(|s| {
            DESIGNS.map(|design| s.spawn(move || line(design))).map(|t| println!("{}", t.join().unwrap()))
        });
    }
}
