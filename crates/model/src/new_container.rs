//! Why the mark of a clean stop does not prove a node that has no memo, as in a new container.
//!
//! Each story has three voters, and is told twice: as caulk behaves, and with nodes that believe their marks.
//! `journal/a-new-container.md` has the decision.

use crate::liveness::{fair_tick, resumes};
use crate::node::Node;
use crate::rng::Rng;
use crate::schedule::PLACEMENTS;
use crate::switch::Switch;
use crate::types::*;
use crate::world::*;

const ALL: NodeSet = 0b111;
const AB: NodeSet = 0b011;
const BC: NodeSet = 0b110;

#[derive(Clone, Copy, PartialEq)]
enum Marks {
    Prove,
    OnlyDeny,
}

/// Returns its disk.
fn stop(w: &mut World, n: usize) -> Result<Disk, &'static str> {
    w.step(n, |node, env| node.leave_mark(env))?;
    w.up &= !(1 << n);
    w.tick(W);
    Ok(w.nodes[n].disk)
}

fn start_without_memo(w: &mut World, n: usize, disk: Disk, marks: Marks) {
    assert!(matches!(disk.mark, Mark::Stopped(_)));
    w.nodes[n] = Node::boot(n, disk, vec![(w.env.now, disk)], marks == Marks::Prove, &mut w.env);
}

fn write(w: &mut World, up: NodeSet) -> Check {
    w.up = up;
    resumes(w, 0)?.then_some(()).ok_or("no write was taken")
}

/// `story` leaves its writes on A alone. B and C then run without A, and at last with it.
fn outcome(story: fn(&mut World, Marks) -> Check, marks: Marks, seed: u64) -> Check {
    let setup = Setup {
        all: ALL,
        founders: ALL,
        racks: PLACEMENTS[0],
        any_three: true,
        keepers: 0,
        keeper_racks: [0; KEEPERS],
    };
    let faults = Faults {
        drops_fsyncs: true,
        rot: 0,
        wipes: 0,
        ambiguous: false,
        spare_last: false,
        memos: false,
        wanderers: 0,
        swaps: false,
        one_outage: false,
    };
    let mut stats = Stats::default();
    let w = &mut World::new(Rng(seed), Switch::Roster, setup, faults, &mut stats);
    w.step(0, |node, env| node.campaign(env))?;
    write(w, ALL)?;
    story(w, marks)?;
    w.up = BC;
    assert!(!resumes(w, 0)?, "they went on without A, and the checker saw no harm");
    write(w, ALL)
}

fn loses_a_write_only_if_marks_prove(story: fn(&mut World, Marks) -> Check) {
    for seed in 1..=100 {
        assert_eq!(outcome(story, Marks::OnlyDeny, seed), Ok(()), "seed {seed}");
        let lost = Err("S1/S2: a leader lacks an acknowledged entry");
        assert_eq!(outcome(story, Marks::Prove, seed), lost, "seed {seed}");
    }
}

/// Their volumes lose their caches within W of the start. The machines may stay on, so a boot id would not show it.
#[test]
fn a_mark_comes_back_when_a_disk_drops_its_last_writes() {
    loses_a_write_only_if_marks_prove(|w, marks| {
        let stopped = [(1, stop(w, 1)?), (2, stop(w, 2)?)];
        stopped.iter().for_each(|&(n, disk)| start_without_memo(w, n, disk, marks));
        (w.up, w.frozen) = (ALL, true);
        resumes(w, 0)?;
        w.frozen = false;
        stopped.iter().for_each(|&(n, disk)| start_without_memo(w, n, disk, marks));
        Ok(())
    });
}

/// One image is enough, and no wait after the start would help.
#[test]
fn a_mark_comes_back_with_a_snapshot_of_its_volume() {
    loses_a_write_only_if_marks_prove(|w, marks| {
        let snapshot = stop(w, 1)?;
        start_without_memo(w, 1, snapshot, marks);
        write(w, ALL)?;
        (0..4 * W).try_for_each(|_| fair_tick(w))?;
        write(w, AB)?;
        stop(w, 1)?;
        start_without_memo(w, 1, snapshot, marks);
        Ok(())
    });
}
