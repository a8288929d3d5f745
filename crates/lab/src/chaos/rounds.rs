//! The rounds of faults. Each begins with a whole cluster and, but for the [`catastrophe`], leaves an intact copy
//! of every acknowledged write. So a refusal is needless once a round has said that service is due, with the one
//! exception of [`super::refusal`].

use super::ailment::Left;
use super::life::{Failure, Life, pick};
use crate::cluster::Link;
use crate::disk::damage::{Files, Harm, Spot};
use anyhow::Result;
use std::collections::BTreeMap;
use std::time::Duration;

type Play = fn(&mut Life, &[usize]) -> Result<(), Failure>;

pub fn play_one(life: &mut Life) -> Result<(), Failure> {
    let rounds: [(&str, Play); 9] = [
        ("round: minority", minority),
        ("round: all crash", all_crash),
        ("round: blackout", blackout),
        ("round: storm", storm),
        ("round: storm", storm),
        ("round: rack outage", rack_outage),
        ("round: rack outage", rack_outage),
        ("round: rot", rot),
        ("round: laggards", laggards),
    ];
    let mut cast = life.cluster.all();
    let (name, round) = pick(&mut life.rng, if cast.len() == 5 { &rounds } else { &rounds[..5] });
    life.rng.shuffle(&mut cast);
    // The first of the cast fare worst, and the leader's fate matters most.
    if life.rng.bool() {
        let leader = life.cluster.leader();
        cast.sort_by_key(|&node| Some(node) != leader);
    }
    if life.rng.bool() {
        life.back_up(cast[0])?;
        life.back_up(cast[1])?;
    }
    life.linger(500)?;
    life.tally(name);
    life.announce(format_args!(
        "{name}, with the cast {:?}",
        Vec::from_iter(cast.iter().map(|node| node + 1))
    ));
    round(life, &cast)
}

fn minority_of(cast: &[usize]) -> &[usize] {
    &cast[..cast.len() / 2]
}

/// Whatever is wrong with a minority, the others must take writes while it lasts.
fn minority(life: &mut Life, cast: &[usize]) -> Result<(), Failure> {
    for &node in minority_of(cast) {
        life.afflict(node)?;
        life.linger(100)?;
        life.demand_writes("a minority fell ill")?;
    }
    life.linger(1500)
}

/// A crash is no power loss, so any majority that returns is believed.
fn all_crash(life: &mut Life, cast: &[usize]) -> Result<(), Failure> {
    life.crash(cast)?;
    cast[cast.len() / 2..].iter().try_for_each(|&node| life.cure(node))?;
    life.demand_writes("a majority returned from a crash")
}

/// All lose power, and perhaps again while they recover.
fn blackout(life: &mut Life, cast: &[usize]) -> Result<(), Failure> {
    for _ in 0..life.rng.usize(1..4) {
        life.cut_power(cast, minority_of(cast))?;
        for &node in minority_of(cast) {
            if life.rng.bool() {
                life.harm(node, true)?;
            }
        }
        cast.iter().try_for_each(|&node| life.cure(node))?;
        life.linger(200)?;
    }
    Ok(())
}

/// Three lose power, forget and are damaged. The first that returns with its metadata must be enough.
fn rack_outage(life: &mut Life, cast: &[usize]) -> Result<(), Failure> {
    let (rack, survivors_cut_off) = (&cast[..3], life.rng.u8(..4) == 0);
    life.cut_power(rack, rack)?;
    let mut left = Vec::new();
    for &node in rack {
        // Three empty disks are a loss that cannot be ruled out.
        left.push(if life.rng.u8(..3) > 0 { life.harm(node, node != rack[2])? } else { Left::Metadata });
    }
    if survivors_cut_off {
        life.cluster.cut_off(&cast[3..]);
        return tempt(life, rack);
    }
    let returning = life.rng.usize(1..=3);
    for &node in &rack[..returning] {
        life.cure(node)?;
        life.linger(100)?;
    }
    if left[..returning].contains(&Left::Metadata) {
        life.demand_writes("a node of the rack returned")?;
    }
    Ok(())
}

/// Two lag while three take writes. One of the three forgets or is harmed, and meets only the laggards.
fn laggards(life: &mut Life, cast: &[usize]) -> Result<(), Failure> {
    life.cluster.cut_off(&cast[3..]);
    life.demand_writes("two were cut off")?;
    life.linger(300)?;
    life.crash(&cast[..3])?;
    life.cut_power(&cast[..1], &cast[..1])?;
    if life.rng.bool() {
        life.harm(cast[0], true)?;
    }
    life.cluster.heal();
    tempt(life, &cast[..1])
}

/// Brings back nodes that complete a majority which may lack writes, for long enough that it could go on.
fn tempt(life: &mut Life, returning: &[usize]) -> Result<(), Failure> {
    returning.iter().try_for_each(|&node| life.cure(node))?;
    std::thread::sleep(life.window + Duration::from_millis(500));
    life.linger(1500)
}

/// Every node's log is damaged all over, so that none is whole and the history must be pieced together. Each
/// segment is spared on two nodes, of which one at least had it, since commits were on four.
fn rot(life: &mut Life, cast: &[usize]) -> Result<(), Failure> {
    life.crash(cast)?;
    let unplugged = life.rng.usize(..=cast.len());
    life.cut_power(&cast[..unplugged], &[])?;
    for (file, (bytes, mut holders)) in older_segments(life)? {
        life.rng.shuffle(&mut holders);
        for &node in holders.iter().skip(2) {
            let spot = Spot { file: file.clone(), offset: life.rng.u64(..bytes) };
            life.harm_spot(node, &spot)?;
        }
    }
    Ok(())
}

/// Each one's length and holders. The newest are left out: they may hold the only copy of an entry that was
/// never acknowledged, and to ruin that is a loss that cannot be ruled out.
fn older_segments(life: &Life) -> Result<BTreeMap<String, (u64, Vec<usize>)>> {
    let mut segments = BTreeMap::<_, (_, Vec<_>)>::new();
    for node in life.cluster.all() {
        let files = Files::Segments.on(&life.cluster[node].disk()?)?;
        for (file, bytes) in files.into_iter().rev().skip(3).filter(|&(_, bytes)| bytes > 0) {
            segments.entry(file).or_insert((bytes, Vec::new())).1.push(node);
        }
    }
    Ok(segments)
}

/// All lose power, and nothing limits the harm but that no disk lies: none forgets, and none is an older copy.
pub fn catastrophe(life: &mut Life) -> Result<()> {
    life.announce("catastrophe");
    let all = life.cluster.all();
    life.backups.clear();
    life.cut_power(&all, &[])?;
    let (behead, times) = (life.rng.bool(), life.rng.usize(1..5));
    for &node in &all {
        if behead && life.rng.u8(..5) > 0 {
            let segments = Files::Segments.on(&life.cluster[node].disk()?)?;
            for (file, _) in segments.into_iter().rev().take(life.rng.usize(1..4)) {
                life.cluster[node].harm(&Harm::Remove, &Spot { file, offset: 0 })?;
            }
        }
        for _ in 0..times {
            // One node keeps some of its files, or nothing would be left to know of a loss.
            life.harm(node, node != 0)?;
        }
    }
    all.iter().try_for_each(|&node| life.cure(node))
}

/// Anything happens to anyone, with no time to recover. Only a minority's disks lose what they have synced.
fn storm(life: &mut Life, cast: &[usize]) -> Result<(), Failure> {
    let victims = minority_of(cast);
    for _ in 0..life.rng.usize(5..25) {
        let (node, victim) = (pick(&mut life.rng, cast), pick(&mut life.rng, victims));
        let some: Vec<_> = cast.iter().copied().filter(|_| life.rng.bool()).collect();
        match life.rng.u8(..16) {
            0..3 => life.afflict(node)?,
            3 => life.crash(&some).map(|()| life.tally("crash"))?,
            4 => life.cut_power(&some, victims)?,
            5 => {
                life.tally("partition");
                life.announce(format_args!("part {:?}", Vec::from_iter(some.iter().map(|node| node + 1))));
                life.cluster.set_border(&some, pick(&mut life.rng, &[Link::Cut, Link::Stalled]));
            }
            6 => life.harm_files(victim)?,
            7 => {
                life.crash(&[victim])?;
                if life.rng.bool() {
                    life.cut_power(&[victim], victims)?;
                }
                life.harm(victim, true)?;
                life.cure(victim)?;
            }
            8..10 => {
                life.announce("heal");
                life.cluster.heal();
            }
            10..13 => some.iter().try_for_each(|&node| life.cure(node))?,
            _ => cast.iter().try_for_each(|&node| life.cure(node))?,
        }
        let longest = pick(&mut life.rng, &[20, 200, 200, 1500]);
        life.linger(longest)?;
    }
    Ok(())
}
