//! A stretch of time in which one group of nodes can talk, and the timers and faults that come into it.

use super::{cast, has_room};
use crate::liveness::fair_tick;
use crate::node::Role;
use crate::switch::Switch;
use crate::types::*;
use crate::world::*;

pub(super) fn episode(w: &mut World, group: NodeSet, held: u64, ambush_rate: usize) -> Check {
    let near = addresses(group, w.keepers_near);
    // A keeper's links are held like those of the node that has its number.
    let open = |m: &Message| {
        (near >> m.from & near >> m.to & 1 == 1) && held >> (N * (m.from % N) + m.to % N) & 1 == 0
    };
    // A message may outlive its sender's connection.
    let late = w.rng.pick(&[0, 0, 10, 50]);
    let batch = w.rng.pick(&[1, SLOTS, SLOTS, SLOTS]);
    w.env.slow_repair = w.env.switch.acks_early() && w.rng.percent(25);
    let mut budget = w.rng.pick(&[8, 20, 40, 80, 160, 300]);
    let mut pending: Vec<Message> = vec![];
    let mut idle = 0;
    let mut old = std::mem::take(&mut w.net);
    old.retain(|m| {
        let arrives = near >> m.to & 1 == 1 && w.rng.percent(if open(m) { 50 } else { late });
        pending.extend(arrives.then_some(*m));
        !arrives
    });
    while budget > 0 && idle < 9 {
        budget -= 1;
        if pending.is_empty() || w.rng.percent(3) {
            idle += pending.is_empty() as usize;
            w.net.append(&mut pending);
            timers(w, group, batch, idle)?;
        } else {
            let m = pending.swap_remove(w.rng.below(pending.len()));
            match w.rng.below(50) {
                0 => continue,
                1 => old.push(m),
                _ => {}
            }
            if m.to >= N {
                w.deliver(m)?;
                if matches!(m.body, Body::Keep { .. }) && w.echoes.len() < 16 && w.rng.percent(5) {
                    w.echoes.push(m);
                }
                w.net.drain(..).for_each(|m| if open(&m) { pending.push(m) } else { old.push(m) });
                // Keepers take nothing from the nodes' share of the episode.
                budget += w.rng.pick(&[1, 2, 2]);
                continue;
            }
            let before = w.nodes[m.to].disk;
            w.deliver(m)?;
            let promised =
                before != w.nodes[m.to].disk && matches!(m.body, Body::Vote { .. } | Body::Append { .. });
            if promised && w.echoes.len() < 12 {
                w.echoes.push(m);
            }
            let exposed = promised || matches!(m.body, Body::Fetch) && w.rng.percent(20);
            if exposed && w.rng.percent(ambush_rate) {
                ambush(w, m.to, m.from)?;
            }
            if w.faults.rot > 0 && w.rng.below(400) == 0 {
                w.damage(m.to)?;
            }
        }
        for m in w.net.drain(..) {
            if open(&m) { pending.push(m) } else { old.push(m) }
        }
    }
    old.append(&mut pending);
    w.net = old;
    Ok(())
}

/// Hits `victim` just after it replied to `asker`, and lets it recover behind the asker's back
/// while everything already in flight, the reply included, stands still.
fn ambush(w: &mut World, victim: usize, asker: usize) -> Check {
    let frozen = std::mem::take(&mut w.net);
    if w.faults.rot > 0 && w.rng.percent(40) {
        w.damage(victim)?;
    } else {
        w.power_loss(victim, true)?;
    }
    let size = w.rng.pick(&[2, 3, 3]);
    let cast = cast(w);
    let group = w.rng.subset(cast & !(1 << asker | 1 << victim), size) | 1 << victim;
    w.up |= group;
    w.note(format_args!("== ambush {group:07b}"));
    episode(w, group, 0, 0)?;
    w.net.extend(frozen);
    Ok(())
}

/// Lets `group` work on a fair network, with a leader, and with one write towards the end.
pub(super) fn calm(w: &mut World, group: NodeSet, turns: u32) -> Check {
    w.note(format_args!("== calm {group:07b}"));
    let held = std::mem::take(&mut w.net);
    let before = (w.up | group, w.keepers_up);
    (w.up, w.keepers_up, w.env.slow_repair) = (group, w.keepers_up & w.keepers_near, false);
    for turn in 0..turns {
        let is_fit = |&n: &usize| has_room(w, n) && w.nodes[n].is_voter(&w.env);
        let rank =
            |&n: &usize| (w.nodes[n].role != Role::Follower, w.env.tree.term_index(w.nodes[n].end(&w.env)));
        if let Some(n) = members(w.serving()).filter(is_fit).max_by_key(rank) {
            w.step(n, |node, env| match node.role {
                Role::Follower => node.campaign(env),
                Role::Leader if turn + 2 == turns => node.write(env),
                _ => {}
            })?;
        }
        fair_tick(w)?;
    }
    ((w.up, w.keepers_up), w.net) = (before, held);
    (w.env.prompt_keepers, w.env.is_hasty) = (0, true);
    Ok(())
}

/// Lets `group` work undisturbed for a while.
pub(super) fn work(w: &mut World, group: NodeSet) -> Check {
    w.up |= group;
    w.note(format_args!("== work {group:07b}"));
    (0..2).try_for_each(|_| episode(w, group, 0, 0))
}

fn timers(w: &mut World, group: NodeSet, batch: usize, idle: usize) -> Check {
    let serving = w.serving() & group;
    let active = serving & set_of(|n| w.nodes[n].role != Role::Follower);
    let stuck = active == 0 || w.rng.percent(if leaders(w) & group == 0 { 15 } else { 3 });
    if stuck && serving.count_ones() >= w.rng.pick(&[1, 3, 3, 3]).min(majority(w.config().voters)) {
        let fit = serving & set_of(|n| has_room(w, n) && w.nodes[n].is_voter(&w.env));
        if let Some(n) = one_of(w, fit) {
            w.step(n, |node, env| node.campaign(env))?;
        }
    }
    let waits = |c: Config| c.step == Step::Announce || c.voters & !named(c.names) != 0;
    let announced = members(leaders(w) & group).any(|n| waits(w.nodes[n].config(&w.env)));
    let is_few = w.env.any_three && serving.count_ones() < 4;
    let ages = members(leaders(w) & group).any(|n| is_few || !w.nodes[n].may_write(&w.env))
        || members(serving).filter(|&n| w.nodes[n].disk.mark != Mark::None).count() > 2;
    if (serving.count_ones() == 3 || announced || ages) && idle > 1 && w.rng.percent(35) {
        w.tick(W);
    }
    if serving.count_ones() == 2 && w.rng.percent(20) {
        wait_as_a_pair(w, serving)?;
    }
    for n in members(group & w.up) {
        if !w.nodes[n].serving() {
            let may_acknowledge = w.env.switch.acks_early() && w.nodes[n].proven && active != 0;
            if w.rng.percent(if w.nodes[n].surveying() || may_acknowledge { 10 } else { 80 }) {
                w.step(n, |node, env| node.survey(env))?;
            }
        } else if w.nodes[n].role != Role::Follower {
            if w.rng.percent(80) {
                let heard = serving & w.mounted(&w.nodes[n].config(&w.env));
                let near = w.keepers_near & w.keepers_up;
                w.nodes[n].heard_runs = std::array::from_fn(|k| w.keepers[k].run * (near >> k & 1) as Run);
                w.step(n, |node, env| node.reach(heard, env))?;
                // Whatever a leader asks for must be safe.
                if w.rng.percent(4) {
                    w.nodes[n].keepers = std::array::from_fn(|k| w.keepers[k].run * w.rng.below(2) as Run);
                    w.nodes[n].trio =
                        Some(w.rng.subset(heard, 3)).filter(|t| t.count_ones() == 3).unwrap_or(0);
                }
            }
            if (w.faults.swaps || w.faults.memos) && has_room(w, n) {
                rename(w, n, group)?;
            }
            if w.env.switch.minds_blackouts() && w.nodes[n].role == Role::Leader {
                let ages = w.nodes[n].ages(&w.env);
                members(group).for_each(|m| w.nodes[m].hear_of_ages(ages));
            }
            if w.changes() {
                change(w, n, group)?;
            }
            while has_room(w, n) && w.rng.percent(if idle == 1 { 30 } else { 8 } / (1 + w.changes() as usize))
            {
                w.step(n, |node, env| node.write(env))?;
            }
            if w.rng.percent(30) {
                w.read(n);
            }
        }
        if w.rng.percent(90) {
            broadcast(w, n, batch)?;
        }
    }
    Ok(())
}

/// Two survivors take a step with nobody to hear them, and wait.
pub(super) fn wait_as_a_pair(w: &mut World, pair: NodeSet) -> Check {
    members(pair).try_for_each(|n| w.step(n, |_, _| {}))?;
    w.tick(W);
    Ok(())
}

/// Leader `n` hears of another directory at a member's address. The news may be old.
fn rename(w: &mut World, n: usize, group: NodeSet) -> Check {
    let config = w.nodes[n].config(&w.env);
    let known = w.all;
    for m in members((config.voters | config.other) & group & known) {
        let old = w.unmounted[m].last().map(|d| d.name).filter(|_| w.rng.percent(2));
        let name = old.unwrap_or(w.nodes[m].disk.name);
        w.step(n, |node, env| node.rename(m, name, env))?;
    }
    Ok(())
}

/// Lets leader `n` feed a learner, and begin, advance or give up a change of members.
fn change(w: &mut World, n: usize, group: NodeSet) -> Check {
    let (leader, keeps_up) = (&w.nodes[n], w.env.switch == Switch::LearnersKeepUp);
    let (voters, fed) =
        (leader.config(&w.env).voters, if keeps_up { leader.end(&w.env) } else { leader.aged_commit });
    if let Some(learner) = one_of(w, group & !voters) {
        w.step(learner, |node, env| node.learn(fed, env))?;
    }
    if has_room(w, n) && w.rng.percent(70) {
        let pool = w.rng.pick(&[0, 0, voters, w.all & !voters, w.all & !voters]);
        let (member, give_up) = (one_of(w, pool), w.rng.percent(5));
        w.step(n, |node, env| node.reconfigure(member, give_up, env))?;
    }
    Ok(())
}

pub(super) fn strike(w: &mut World, group: NodeSet) -> Check {
    let size = w.rng.pick(&[1, 1, 1, 1, 1, 2, 2, 3, 3, 4, 5]);
    let pool = if w.rng.percent(80) { group } else { cast(w) };
    let kind = w.rng.below(10);
    for n in members(w.rng.subset(pool, size)) {
        match kind {
            0 => w.crash(n)?,
            1..=3 if w.faults.rot > 0 => w.damage(n)?,
            4..=6 if w.faults.memos => w.wipe(n)?,
            8 if w.rng.percent(30) => w.stop(1 << n, false)?,
            7 if w.faults.swaps => {
                let back = w.rng.percent(70);
                w.swap(n, back)?
            }
            _ => w.power_loss(n, true)?,
        }
    }
    Ok(())
}
