//! The staged runs of faults that try rosters, keepers and early acknowledgements.

use super::episode::*;
use super::has_room;
use crate::node::{Node, Role};
use crate::types::*;
use crate::world::*;

fn draw_gates(w: &mut World, chance: usize) {
    w.env.opens_gates = w.env.switch.has_gates() && w.rng.percent(chance);
}

/// Keepers restart, and come into or out of reach.
pub(super) fn shuffle_keepers(w: &mut World) -> Check {
    if w.env.keepers != 0 {
        draw_gates(w, 50);
        if w.env.switch.moves_gates() {
            w.shuffle_safe_disks();
        }
        for k in keepers(w.env.keepers) {
            if w.rng.percent(6) {
                let loses_power = w.rng.percent(70);
                w.stop_keeper(k, loses_power)?;
            }
        }
        (w.keepers_up, w.keepers_near) =
            (w.env.keepers, w.env.keepers & w.rng.pick(&[0, 1, 2, 3, 3, 3, 3, 3]));
        w.note(format_args!("== keepers {:02b}", w.keepers_near));
    }
    Ok(())
}

/// A bare majority works with the keepers. Some of both lose power, perhaps twice, and turn up with the other voters.
pub(super) fn kept_majority(w: &mut World) -> Check {
    let (voters, all) = (w.config().voters, w.env.keepers);
    let few = w.rng.subset(voters, majority(voters) as usize);
    let few = if voters == FIVE && w.rng.percent(25) { 0b111 } else { few };
    w.note(format_args!("== kept majority {few:07b}"));
    w.keepers_near = all;
    work(w, voters)?;
    for _ in 0..w.rng.pick(&[0, 1, 2, 2]) {
        w.tick(W);
        episode(w, voters, 0, 0)?;
    }
    w.frozen = w.rng.percent(80);
    w.keepers_near = all & w.rng.pick(&[0, 1, 2, 3, 3, 3, 3, 3]);
    work(w, few)?;
    if let Some(old) = one_of(w, leaders(w) & voters & !few).filter(|&n| has_room(w, n)) {
        // A deposed leader still reaches the keepers.
        w.step(old, |node, env| node.write(env))?;
        episode(w, 1 << old, 0, 0)?;
    }
    if let Some(asker) = one_of(w, few & set_of(|n| w.nodes[n].role != Role::Follower))
        && let Some(victim) = one_of(w, few & !(1 << asker))
        && w.keepers_near != all
    {
        // One that has promised recovers behind its leader's back, before the keepers hear of that promise.
        let held = std::mem::take(&mut w.net);
        w.keepers_near = all;
        w.power_loss(victim, false)?;
        work(w, voters & !few | 1 << victim)?;
        w.net = held;
        work(w, 1 << asker)?;
    }
    for _ in 0..w.rng.pick(&[1, 1, 2]) {
        let size = w.rng.pick(&[1, 2, 3, 3, 3]);
        let down = w.rng.subset(few, size);
        members(down).try_for_each(|n| w.power_loss(n, true))?;
        w.frozen = false;
        let ticks = w.rng.pick(&[0, 0, W]);
        w.tick(ticks);
        keepers(all & w.rng.pick(&[0, 0, 0, 1, 2, 3])).try_for_each(|k| w.stop_keeper(k, true))?;
        (w.keepers_up, w.keepers_near) = (all, all & w.rng.pick(&[0, 1, 2, 3, 3]));
        w.frozen = w.rng.percent(50);
        let size = w.rng.pick(&[1, 1, 2, 3]);
        let back = w.rng.subset(down, size);
        (0..2).try_for_each(|_| work(w, voters & !few | back))?;
    }
    w.frozen = false;
    Ok(())
}

/// Four strike the fifth off. One of them loses power, works with that fifth, and loses power again, all within W.
pub(super) fn flicker(w: &mut World) -> Check {
    let voters = w.config().voters;
    let four = w.rng.subset(voters, 4);
    let witness = w.rng.subset(four, 1);
    calm(w, voters, 2 * W + 2)?;
    w.frozen = w.rng.percent(70);
    let leader = one_of(w, leaders(w) & four & !witness);
    let pool = four & !witness & !leaders(w);
    for n in members(leaders(w) & four) {
        w.step(n, |node, env| (0..3).for_each(|_| node.reach(four, env)))?;
    }
    episode(w, four, 0, 0)?;
    members(pool).try_for_each(|n| w.power_loss(n, false))?;
    leader.into_iter().try_for_each(|n| w.power_loss(n, false))?;
    w.frozen = true;
    calm(w, voters, 3)?;
    calm(w, voters & !witness, 3)?;
    members(four & !witness).try_for_each(|n| w.power_loss(n, false))?;
    w.frozen = false;
    calm(w, four, 2)
}

/// Three go on until their rosters have settled. Others join or leave them for less than W, and then most lose power.
pub(super) fn long_absence(w: &mut World) -> Check {
    let voters = w.config().voters;
    let trio = w.rng.subset(voters, 3);
    if w.rng.percent(50) {
        calm(w, voters, 3)?;
    }
    let turns = w.rng.pick(&[2, 3, 5, 5]) * W;
    calm(w, trio, turns)?;
    let joiner = w.rng.subset(voters & !trio, 1);
    let leavers = w.rng.pick(&[0, 0, 1]);
    let group = trio & !w.rng.subset(trio, leavers) | joiner;
    w.frozen = true;
    shuffle_keepers(w)?;
    if w.rng.percent(70) {
        calm(w, group, 4)?
    } else {
        work(w, group)?
    }
    let down = w.rng.pick(&[trio, voters & !joiner, voters & !joiner, voters]);
    members(down).try_for_each(|n| w.power_loss(n, false))?;
    w.frozen = false;
    let absent = w.rng.subset(voters, 1);
    let absent = w.rng.pick(&[joiner, joiner, absent, joiner | absent]);
    if w.rng.percent(50) { calm(w, voters & !absent, 3) } else { work(w, voters & !absent) }
}

/// One recovers to a target whose end is not yet committed, and completes the quorum. The others lose power.
pub(super) fn late_returner(w: &mut World) -> Check {
    let voters = w.config().voters;
    work(w, voters)?;
    let Some(leader) = one_of(w, leaders(w) & voters).filter(|&n| has_room(w, n)) else { return Ok(()) };
    let Some(late) = one_of(w, voters & !(1 << leader)) else { return Ok(()) };
    let few = w.rng.subset(voters & !(1 << leader | 1 << late), 2) | 1 << leader;
    w.power_loss(late, false)?;
    w.tick(W);
    (w.frozen, w.keepers_near) = (true, 0);
    w.step(leader, |node, env| node.write(env))?;
    episode(w, few, 0, 0)?;
    w.step(leader, |node, env| node.probe_from_end(env))?;
    w.net.clear();
    work(w, few | 1 << late)?;
    w.frozen = false;
    members(few).try_for_each(|n| w.power_loss(n, false))
}

/// A bare majority commits with the keepers. All of those machines lose power, and the other voters do so later, if at all.
pub(super) fn kept_blackout(w: &mut World) -> Check {
    let (voters, all, reports) = (w.config().voters, w.env.keepers, w.env.switch.reports_kept());
    let few = w.rng.subset(voters, majority(voters) as usize);
    (w.keepers_up, w.keepers_near) = (all, all);
    draw_gates(w, 60);
    calm(w, voters, 2 * W + 2)?;
    if w.env.switch.moves_gates() {
        w.shuffle_safe_disks();
    }
    match if reports { w.rng.below(5) } else { 4 } {
        0 => restart_after_a_stop_on_keepers(w, few, voters & !few)?,
        1 => leap(w, voters)?,
        _ => {}
    }
    w.frozen = true;
    calm(w, few, 4)?;
    w.drops_everything = reports && w.rng.percent(70);
    members(few).try_for_each(|n| w.power_loss(n, false))?;
    keepers(all).try_for_each(|k| w.stop_keeper(k, true))?;
    w.drops_everything = false;
    (w.frozen, w.keepers_up) = (false, all);
    if reports && w.rng.percent(75) {
        reboot_survivors(w, few, voters & !few)?;
    }
    calm(w, voters, 2 * W + 2)
}

/// One of the `few` runs on the keepers with the `others`, and is stopped and started.
fn restart_after_a_stop_on_keepers(w: &mut World, few: NodeSet, others: NodeSet) -> Check {
    let restarted = w.rng.subset(few, 1);
    calm(w, others | restarted, 2 * W + 2)?;
    w.stop(restarted, false)
}

/// The voters recover from a blackout. Their new epoch ages before they have committed anything.
fn leap(w: &mut World, voters: NodeSet) -> Check {
    members(voters).try_for_each(|n| w.power_loss(n, false))?;
    w.frozen = true;
    calm(w, voters, 4)?;
    w.frozen = false;
    w.tick(W);
    Ok(())
}

/// Some of the `others` lose power or are stopped: at once, after a while, or when the `few` have come back and reported the loss.
fn reboot_survivors(w: &mut World, few: NodeSet, others: NodeSet) -> Check {
    let outlived = match w.rng.below(3) {
        0 => 0,
        1 => {
            members(others).try_for_each(|n| w.step(n, |node, env| node.outlive_leader(env)))?;
            others & w.up & set_of(|n| w.nodes[n].proven)
        }
        _ => {
            calm(w, few | others, 4)?;
            few & set_of(|n| w.nodes[n].reports_kept(&w.env))
        }
    };
    w.tick(if outlived == 0 { 0 } else { W });
    let size = w.rng.pick(&[1, 2, 2]);
    let rebooted = w.rng.subset(others, size);
    if w.rng.percent(40) {
        w.stop(rebooted, true)?;
    } else {
        members(rebooted).try_for_each(|n| w.power_loss(n, true))?;
    }
    Ok(())
}

/// One of a trio is told to strike it out, and loses power. It works with the trio again, and loses power again, all within W.
pub(super) fn second_thoughts(w: &mut World) -> Check {
    let voters = w.config().voters;
    let trio = w.rng.subset(voters, 3);
    w.keepers_near = 0;
    calm(w, trio, 5 * W)?;
    let Some(leader) = one_of(w, leaders(w) & trio) else { return Ok(()) };
    let Some(n) = one_of(w, trio & !(1 << leader)) else { return Ok(()) };
    w.note(format_args!("== second thoughts of n{n}"));
    let (held, before) = (std::mem::take(&mut w.net), w.nodes[n].disk);
    w.frozen = true;
    w.step(leader, |node, env| {
        let asked = std::mem::take(&mut node.trio);
        node.contact(n, SLOTS, env);
        node.trio = asked;
    })?;
    std::mem::take(&mut w.net).into_iter().try_for_each(|m| w.deliver(m))?;
    w.net = held;
    let struck = w.nodes[n].disk;
    if w.faults.drops_fsyncs && struck.log == before.log && struck.term == before.term {
        // The copy of the metadata that had the change cannot be read this time.
        let synced = vec![(w.env.now, struck), (w.env.now, before)];
        w.nodes[n] = Node::boot(n, before, synced, false, &mut w.env);
    }
    calm(w, trio, 5)?;
    w.power_loss(n, false)?;
    w.frozen = false;
    calm(w, voters & !trio | 1 << n, 2)
}
