//! The rounds of faults. Each begins with a whole cluster and, but for the [`catastrophe`], leaves an intact copy
//! of every acknowledged write. So a refusal is needless once a round has said that service is due, with the
//! exceptions of [`super::refusal`].

use super::faults::Kept;
use super::trial::{Failure, Trial, pick};
use super::{keepers, members, racks};
use crate::cluster::Link;
use crate::disk::damage::{Files, Harm, Spot};
use anyhow::Result;
use std::collections::BTreeMap;
use std::time::Duration;

type Play = fn(&mut Trial, &[usize]) -> Result<(), Failure>;

const KEPT_MAJORITY: &str = "round: a kept majority forgets";
const CHANGE_OF_KEEPERS: &str = "round: change of keepers";
const FAILING_KEEPERS_THEMSELVES: [&str; 2] = [KEPT_MAJORITY, CHANGE_OF_KEEPERS];

/// A round that is listed twice is twice as likely.
fn playable(
    Trial { cluster, is_fleet, racks: labels, keeper_racks, .. }: &Trial,
) -> Vec<(&'static str, Play)> {
    let (is_five, is_fleet, has_keepers) = (cluster.all().len() == 5, *is_fleet, !keeper_racks.is_empty());
    let rounds: [(&str, Play, bool); 17] = [
        ("round: minority", minority, true),
        ("round: all crash", all_crash, true),
        ("round: blackout", blackout, true),
        ("round: storm", storm, true),
        ("round: storm", storm, true),
        ("round: rack outage", rack_outage, is_five),
        ("round: rack outage", rack_outage, is_five),
        ("round: damage in every log", damage_every_log, is_five),
        ("round: laggards", laggards, is_five),
        ("round: change of members", members::remove_and_add_again, is_fleet && (is_five || !has_keepers)),
        ("round: long absence", racks::long_absence, is_five && is_fleet),
        ("round: labelled rack outage", racks::labelled_outage, is_five && !labels.is_empty()),
        ("round: storm among keepers", keepers::storm, has_keepers),
        ("round: storm among keepers", keepers::storm, has_keepers),
        (KEPT_MAJORITY, keepers::kept_majority_forgets, has_keepers),
        (KEPT_MAJORITY, keepers::kept_majority_forgets, has_keepers),
        (CHANGE_OF_KEEPERS, keepers::remove_and_add_again, has_keepers),
    ];
    rounds.into_iter().filter_map(|(name, play, fits)| fits.then_some((name, play))).collect()
}

pub fn play_one(trial: &mut Trial) -> Result<(), Failure> {
    let mut order = trial.cluster.all();
    let rounds = playable(trial);
    let (name, round) = pick(&mut trial.rng, &rounds);
    trial.rng.shuffle(&mut order);
    // Each round does its worst to the first nodes of the order, and it matters most if that is the leader.
    if trial.rng.bool() {
        let leader = trial.cluster.leader();
        order.sort_by_key(|&node| Some(node) != leader);
    }
    if trial.rng.bool() {
        trial.back_up(order[0])?;
        trial.back_up(order[1])?;
    }
    trial.wait_and_check(500)?;
    trial.tally(name);
    trial.announce(format_args!(
        "{name}, in the order {:?}",
        Vec::from_iter(order.iter().map(|node| node + 1))
    ));
    let keepers = trial.cluster.keepers();
    if !keepers.is_empty() && !FAILING_KEEPERS_THEMSELVES.contains(&name) && trial.rng.bool() {
        let keeper = pick(&mut trial.rng, &keepers);
        trial.fail_keeper(keeper)?;
    }
    round(trial, &order)
}

fn minority_of(order: &[usize]) -> &[usize] {
    &order[..order.len() / 2]
}

/// Whatever is wrong with a minority, the others must take writes while it lasts, even if some of their disks are slow.
fn minority(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    if trial.rng.bool() {
        trial.vary_disk_speeds(order)?;
    }
    for &node in minority_of(order) {
        trial.disable(node)?;
        trial.wait_and_check(100)?;
        trial.require_writes("a minority failed")?;
    }
    trial.wait_and_check(1500)
}

/// A crash is no power loss, so any majority that returns is believed.
fn all_crash(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    trial.crash(order)?;
    order[order.len() / 2..].iter().try_for_each(|&node| trial.bring_back(node))?;
    trial.require_writes("a majority returned from a crash")
}

/// All lose power, and perhaps again while they recover.
fn blackout(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    trial.round.all_went_dark = true;
    for _ in 0..trial.rng.usize(1..4) {
        trial.cut_power(order, minority_of(order))?;
        for &node in minority_of(order) {
            if trial.rng.bool() {
                trial.harm(node, true)?;
            }
        }
        order.iter().try_for_each(|&node| trial.bring_back(node))?;
        trial.wait_and_check(200)?;
    }
    Ok(())
}

/// Three lose power, forget and are damaged. The first that returns with its metadata must be enough,
/// whatever the labels.
fn rack_outage(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let (rack, survivors_cut_off) = (&order[..3], trial.rng.u8(..4) == 0);
    trial.cut_power(rack, rack)?;
    let mut kept = Vec::new();
    for &node in rack {
        // Three empty disks are a loss that cannot be ruled out.
        kept.push(if trial.rng.u8(..3) > 0 { trial.harm(node, node != rack[2])? } else { Kept::Metadata });
    }
    if survivors_cut_off {
        trial.cluster.cut_off(&order[3..]);
        return offer_doubtful_majority(trial, rack);
    }
    let returning = trial.rng.usize(1..=3);
    for &node in &rack[..returning] {
        trial.bring_back(node)?;
        trial.wait_and_check(100)?;
    }
    if kept[..returning].contains(&Kept::Metadata) {
        trial.require_writes("a node of the rack returned")?;
    }
    Ok(())
}

/// Two lag while three take writes. One of the three, or all, forget. One may be harmed, and meets only the
/// laggards.
fn laggards(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    trial.cluster.cut_off(&order[3..]);
    trial.require_writes("two were cut off")?;
    trial.wait_and_check(300)?;
    trial.crash(&order[..3])?;
    let forgetful = &order[..pick(&mut trial.rng, &[1, 3])];
    trial.cut_power(forgetful, forgetful)?;
    trial.round.lone_trio_forgot = forgetful.len() == 3;
    if trial.round.lone_trio_forgot {
        trial.note_torn_metadata(forgetful);
    }
    if trial.rng.bool() {
        trial.harm(order[0], true)?;
    }
    trial.cluster.heal();
    offer_doubtful_majority(trial, &order[..1])
}

/// Brings back nodes that complete a majority which may lack writes, for long enough that it could go on.
fn offer_doubtful_majority(trial: &mut Trial, returning: &[usize]) -> Result<(), Failure> {
    returning.iter().try_for_each(|&node| trial.bring_back(node))?;
    std::thread::sleep(trial.window + Duration::from_millis(500));
    trial.wait_and_check(1500)
}

/// Every node's log is damaged all over, so that none is whole and the history must be pieced together. Each
/// segment is spared on two nodes, of which one at least had it, since commits were on four.
fn damage_every_log(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    trial.crash(order)?;
    let unplugged = trial.rng.usize(..=order.len());
    trial.cut_power(&order[..unplugged], &[])?;
    for (file, (bytes, mut holders)) in older_segments(trial)? {
        trial.rng.shuffle(&mut holders);
        for &node in holders.iter().skip(2) {
            let spot = Spot { file: file.clone(), offset: trial.rng.u64(..bytes) };
            trial.harm_spot(node, &spot)?;
        }
    }
    Ok(())
}

/// Each one's length and holders. The newest are left out: they may hold the only copy of an entry that was
/// never acknowledged, and to ruin that is a loss that cannot be ruled out.
fn older_segments(trial: &Trial) -> Result<BTreeMap<String, (u64, Vec<usize>)>> {
    let mut segments = BTreeMap::<_, (_, Vec<_>)>::new();
    for node in trial.cluster.all() {
        let files = Files::Segments.on(&trial.cluster[node].disk()?)?;
        for (file, bytes) in files.into_iter().rev().skip(3).filter(|&(_, bytes)| bytes > 0) {
            segments.entry(file).or_insert((bytes, Vec::new())).1.push(node);
        }
    }
    Ok(segments)
}

/// All lose power, and nothing limits the harm but that no disk lies: none forgets, and none is an older copy.
pub fn catastrophe(trial: &mut Trial) -> Result<()> {
    trial.announce("catastrophe");
    let all = trial.cluster.all();
    trial.backups.clear();
    trial.cut_power(&all, &[])?;
    let (drops_newest_segments, times) = (trial.rng.bool(), trial.rng.usize(1..5));
    for &node in &all {
        if drops_newest_segments && trial.rng.u8(..5) > 0 {
            let segments = Files::Segments.on(&trial.cluster[node].disk()?)?;
            for (file, _) in segments.into_iter().rev().take(trial.rng.usize(1..4)) {
                trial.cluster[node].harm(&Harm::Remove, &Spot { file, offset: 0 })?;
            }
        }
        for _ in 0..times {
            // One node keeps some of its files, or nothing would be left to know of a loss.
            trial.harm(node, node != 0)?;
        }
    }
    all.iter().try_for_each(|&node| trial.bring_back(node))
}

/// Anything happens to anyone, with no time to recover. Only a minority's disks lose what they have synced.
fn storm(trial: &mut Trial, order: &[usize]) -> Result<(), Failure> {
    let victims = minority_of(order);
    for _ in 0..trial.rng.usize(5..25) {
        let (node, victim) = (pick(&mut trial.rng, order), pick(&mut trial.rng, victims));
        let some: Vec<_> = order.iter().copied().filter(|_| trial.rng.bool()).collect();
        match trial.rng.u8(..16) {
            0..3 => trial.disable(node)?,
            3 => trial.crash(&some).map(|()| trial.tally("crash"))?,
            4 => trial.cut_power(&some, victims)?,
            5 => {
                trial.tally("partition");
                trial.announce(format_args!("part {:?}", Vec::from_iter(some.iter().map(|node| node + 1))));
                let link = trial.pick_link(&[Link::Cut, Link::Stalled]);
                trial.cluster.set_border(&some, link);
            }
            6 => trial.harm_files(victim)?,
            7 => {
                trial.crash(&[victim])?;
                if trial.rng.bool() {
                    trial.cut_power(&[victim], victims)?;
                }
                trial.harm(victim, true)?;
                trial.bring_back(victim)?;
            }
            8..10 => {
                trial.announce("heal");
                trial.cluster.heal();
            }
            10..13 => some.iter().try_for_each(|&node| trial.bring_back(node))?,
            _ => order.iter().try_for_each(|&node| trial.bring_back(node))?,
        }
        let longest = pick(&mut trial.rng, &[20, 200, 200, 1500]);
        trial.wait_and_check(longest)?;
    }
    Ok(())
}
