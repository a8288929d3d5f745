//! Runs of faults that are too long to come up by chance, and so are staged.

use super::episode::*;
use super::has_room;
use crate::liveness::fair_tick;
use crate::node::Node;
use crate::types::*;
use crate::world::*;

/// One of five works with two of the others for less than W, loses power, and turns up with the other two.
pub(super) fn seesaw(w: &mut World) -> Check {
    let voters = w.config().voters;
    let first = w.rng.subset(voters, 3);
    let pivot = one_of(w, first).unwrap();
    let second = voters & !first | 1 << pivot;
    w.note(format_args!("== seesaw {first:07b} {second:07b}"));
    w.up |= voters;
    episode(w, voters, 0, 0)?;
    wait_as_a_pair(w, first & !second)?;
    w.frozen = true;
    for group in [first, first, second] {
        if group == second || w.rng.percent(40) {
            w.power_loss(pivot, false)?;
        } else {
            w.crash(pivot)?;
        }
        w.up |= group;
        (0..2).try_for_each(|_| episode(w, group, 0, 0))?;
    }
    w.frozen = false;
    (0..2).try_for_each(|_| episode(w, second, 0, 0))
}

/// Four go on without the fifth. It comes back as one of them is cut off; others lose power, and find only that one.
pub(super) fn absence(w: &mut World) -> Check {
    let voters = w.config().voters;
    let four = w.rng.subset(voters, 4);
    let witness = w.rng.subset(four, 1);
    work(w, four)?;
    for n in members(leaders(w) & four) {
        w.step(n, |node, env| (0..3).for_each(|_| node.reach(four, env)))?;
    }
    episode(w, four, 0, 0)?;
    let ticks = w.rng.pick(&[0, W, W]);
    w.tick(ticks);
    // The old roster goes only now, and that must age in its turn.
    episode(w, four, 0, 0)?;
    let ticks = w.rng.pick(&[0, W]);
    w.tick(ticks);
    let size = w.rng.pick(&[3, 4, 4]);
    let rest = w.rng.subset(voters & !witness, size);
    let victim = one_of(w, rest & four).unwrap();
    let swapped = w.faults.swaps && w.rng.percent(50);
    if swapped {
        w.swap(victim, false)?;
    } else if w.rng.percent(30) {
        work(w, voters & !witness & !(1 << victim))?;
    }
    w.frozen = w.rng.percent(40);
    for _ in 0..w.rng.below(3) {
        work(w, rest)?;
        if w.rng.percent(40) {
            let size = w.rng.pick(&[1, 4]);
            members(w.rng.subset(rest, size)).try_for_each(|n| w.crash(n))?;
        }
    }
    if swapped {
        w.swap(victim, true)?;
    }
    let size = w.rng.pick(&[0, 1, 1, 3, 4]);
    let down = w.rng.subset(rest, size) | 1 << victim;
    members(down).try_for_each(|n| w.power_loss(n, false))?;
    w.frozen = false;
    let size = w.rng.pick(&[0, 1, 4]);
    let back = w.rng.subset(down, size) | 1 << victim;
    work(w, witness | back)
}

/// Three work alone. Two of them lose power, perhaps twice, and find the other two. Then the third turns up.
pub(super) fn lone_trio(w: &mut World) -> Check {
    let voters = w.config().voters;
    let trio = w.rng.subset(voters, 3);
    let third = w.rng.subset(trio, 1);
    w.note(format_args!("== lone trio {trio:07b}"));
    if w.rng.percent(50) {
        work(w, voters)?;
    }
    work(w, trio)?;
    w.tick(W);
    w.frozen = w.rng.percent(50);
    if let Some(n) = one_of(w, third).filter(|_| w.rng.percent(50)) {
        // As if it had called many elections in vain.
        w.step(n, |node, env| (0..EPOCH).for_each(|_| node.campaign(env)))?;
    }
    work(w, trio)?;
    if w.rng.percent(30) {
        members(trio & !third).try_for_each(|n| w.power_loss(n, false))?;
        w.frozen = true;
        work(w, voters)?;
    }
    let down =
        trio & !third | w.rng.pick(&[0, 0, third]) | w.rng.pick(&[0, 0, 0, voters]) & w.rng.subset(voters, 2);
    members(down).try_for_each(|n| w.power_loss(n, false))?;
    w.frozen = false;
    (0..2).try_for_each(|_| work(w, voters & !third))?;
    work(w, voters)
}

/// Most members are stopped. They work for less than W, lose power, and return without one or two.
pub(super) fn shutdown(w: &mut World) -> Check {
    let voters = w.config().voters;
    let size = w.rng.pick(&[2, 3, 4, 4, 5]);
    let stopped = w.rng.subset(voters, size);
    w.note(format_args!("== shutdown {stopped:07b}"));
    work(w, voters)?;
    w.stop(stopped, false)?;
    w.frozen = true;
    for _ in 0..w.rng.below(3) {
        let size = w.rng.pick(&[4, 5]);
        let group = w.rng.subset(voters, size);
        work(w, group)?;
        if w.rng.percent(30) {
            members(stopped).try_for_each(|n| w.crash(n))?;
        }
    }
    let down = w.rng.pick(&[stopped, stopped, voters]);
    members(down).try_for_each(|n| w.power_loss(n, false))?;
    w.frozen = false;
    let size = w.rng.pick(&[3, 4, 4]);
    let back = w.rng.subset(voters, size);
    work(w, back)
}

/// A member works for a while on another directory, and then boots with an earlier one.
pub(super) fn remount(w: &mut World) -> Check {
    let voters = w.config().voters;
    let n = one_of(w, voters).unwrap();
    let back = w.rng.percent(20);
    w.swap(n, back)?;
    let size = voters.count_ones() as usize - w.rng.below(2);
    let most = w.rng.subset(voters, size) | 1 << n;
    w.frozen = w.rng.percent(20);
    work(w, most)?;
    let few = w.rng.subset(most & !(1 << n), majority(voters) as usize - 1) | 1 << n;
    work(w, few)?;
    if w.rng.percent(50) {
        let down = w.rng.pick(&[few, few, voters]);
        members(down).try_for_each(|m| w.power_loss(m, true))?;
    }
    w.frozen = false;
    w.swap(n, true)?;
    let group = w.rng.pick(&[voters & !few | 1 << n, voters & !few | 1 << n, voters]);
    work(w, group)
}

/// A leader writes the first entry of an epoch, and boots with an empty directory. Its voters forget that epoch:
/// by a power loss if it is young enough for that, and otherwise with their metadata.
pub(super) fn lost_epoch(w: &mut World) -> Check {
    let voters = w.config().voters;
    work(w, voters)?;
    let group = w.rng.subset(voters, wide_quorum(voters) as usize);
    let n = one_of(w, group).unwrap();
    w.step(n, |node, env| (0..EPOCH + 4).for_each(|_| node.campaign(env)))?;
    let (held, end) = (std::mem::take(&mut w.net), w.nodes[n].end(&w.env));
    let began = w.env.now;
    for _ in 0..2 * W {
        if w.nodes[n].end(&w.env) == end && has_room(w, n) {
            broadcast(w, n, SLOTS)?;
            while let Some(m) = w.net.pop() {
                if addresses(group, w.keepers_near) >> m.to & 1 == 1 {
                    w.deliver(m)?;
                }
            }
            w.tick(1);
        }
    }
    w.net = held;
    let is_young = w.nodes[n].end(&w.env) != end && w.env.now < began + W;
    w.swap(n, false)?;
    for m in members(group & !(1 << n)) {
        if is_young { w.power_loss(m, false)? } else { w.lose_metadata(m)? }
    }
    (0..3).try_for_each(|_| work(w, voters))
}

/// One after another, a quorum's machines get empty directories, and no leader hears of it. Then all boot with earlier ones.
pub(super) fn remount_most(w: &mut World) -> Check {
    let (voters, faults) = (w.config().voters, w.faults);
    let most = w.rng.subset(voters, wide_quorum(voters) as usize);
    work(w, voters)?;
    (w.faults.swaps, w.faults.memos) = (false, false);
    for n in members(most) {
        w.swap(n, false)?;
        work(w, most)?;
    }
    w.faults = faults;
    members(most).try_for_each(|n| w.swap(n, true))?;
    work(w, voters)
}

/// A founder loses its log, recovers, loses power within W, and is then alone with the other founders.
pub(super) fn relapse(w: &mut World) -> Check {
    let (founders, voters) = (w.env.tree.config(0).voters, w.config().voters);
    let n = one_of(w, founders).unwrap();
    w.lose_log(n)?;
    w.frozen = true;
    work(w, voters | 1 << n)?;
    w.frozen = false;
    w.power_loss(n, false)?;
    work(w, founders)
}

/// All but at most one lose power, once or twice. Some start before their disks are mounted.
pub(super) fn blackout(w: &mut World) -> Check {
    let voters = w.config().voters;
    work(w, voters)?;
    for _ in 0..w.rng.pick(&[1, 2]) {
        let size = w.rng.pick(&[4, 5]);
        let down = w.rng.subset(voters, size);
        members(down).try_for_each(|n| w.power_loss(n, false))?;
        let size = if w.faults.swaps { w.rng.below(3) } else { 0 };
        let late = w.rng.subset(down, size);
        members(late).try_for_each(|n| w.swap(n, false))?;
        work(w, voters)?;
        members(late).try_for_each(|n| w.swap(n, true))?;
    }
    Ok(())
}

/// Three work alone. One of them turns up with the other two, on an image that those know to be old. Then its disk is found.
pub(super) fn old_image(w: &mut World) -> Check {
    let voters = w.config().voters;
    let trio = w.rng.subset(voters, 3);
    let n = one_of(w, trio).unwrap();
    let image = w.nodes[n].disk;
    for _ in 0..2 {
        work(w, voters)?;
        w.tick(W);
    }
    (0..2).try_for_each(|_| work(w, trio))?;
    w.crash(n)?;
    // Where its metadata gives it away, it has lost its log too.
    let shows = |aged: &AgedLogs| {
        let is_old = image.saved.is_some_and(|saved| w.env.tree.term_index(saved) < aged[n].2);
        aged[n].0 == image.name && is_old
    };
    let is_known_old = members(voters & !trio).all(|m| shows(&w.nodes[m].aged_logs));
    let bare = Disk { log: Log::default(), synced_to: 0, open_ended: true, ..image };
    let image = if is_known_old && n.is_multiple_of(2) { bare } else { image };
    let imaged = Node::boot(n, image, vec![(w.env.now, image)], false, &mut w.env);
    let bound = imaged.answer(&w.env).acked_at_most;
    let knows = |m: usize| {
        is_known_old || w.nodes[m].aged_logs[n].0 == image.name && bound < w.nodes[m].aged_logs[n].1
    };
    if !members(voters & !trio).all(knows) || w.changes() {
        return Ok(());
    }
    w.stats.add("images that peers could recognise", 1);
    // The checker weighs each fault against the disks that are mounted, and does not know of the real one.
    let (real, rot) = (std::mem::replace(&mut w.nodes[n], imaged), std::mem::take(&mut w.faults.rot));
    (0..2).try_for_each(|_| work(w, voters & !trio | 1 << n))?;
    w.faults.rot = rot;
    w.nodes[n] = Node::boot(n, real.disk, real.synced, false, &mut w.env);
    w.crash(n)
}

/// One or two members get empty directories, and serve without the older log. The others then fail, or find that log damaged.
pub(super) fn newcomers(w: &mut World) -> Check {
    let voters = w.config().voters;
    let count = (1 + w.rng.below(2)).min(majority(voters) as usize - 1);
    let new = w.rng.subset(voters, count);
    work(w, voters)?;
    members(new).try_for_each(|n| if w.faults.swaps { w.swap(n, false) } else { w.wipe(n) })?;
    (w.up, w.env.slow_repair) = (voters, true);
    for _ in 0..60 * W {
        if w.serving() & w.mounted(&w.config()) & new == new {
            break;
        }
        fair_tick(w)?;
    }
    if w.faults.rot > 0 && w.rng.percent(40) {
        members(voters & !new).try_for_each(|n| w.damage_first_entry(n))?;
    } else {
        members(leaders(w)).try_for_each(|n| w.crash(n))?;
    }
    let few = w.rng.subset(voters & !new, majority(voters) as usize - count) | new;
    w.up = w.rng.pick(&[few, voters]);
    (0..w.rng.below(16) as u32 * W).try_for_each(|_| fair_tick(w))
}
