//! R14: a leader that loses its majority keeps its term.
//!
//! It resigns, so that nobody waits for it or sends it clients, and asks for pre-votes like any other node. But if a majority grant them
//! and know of no later term, it simply goes on. To them that is no different from appends that were long delayed. So it needs no
//! votes, and its trio's rosters age together with its writes, and not before them.

use super::Leader;
use crate::context::{Context, most_patience};
use crate::{LeaderId, Members, Offset};

/// A fourth voter that is recovering is waited for during this part of the usual patience.
const WAITS_PER_PATIENCE: u32 = 5;

/// What must go on from where it was. All else is as after an election.
#[derive(Clone, Copy)]
pub struct KeptTerm {
    /// A new id would do for the log. But a member takes the commit of any other id of a term to end that term's leadership, and would
    /// send its writes a second time.
    pub id: LeaderId,
    read_seq: u64,
    attendance_changes: u32,
    commit: Offset,
}

impl Leader {
    /// One that came back again and again, and never committed, would keep all others from being elected.
    pub fn keep_term(&self, cx: &Context) -> Option<KeptTerm> {
        let (Leader { id, read_seq, attendance_changes, .. }, commit) = (self, cx.log.commit().end);
        let kept = KeptTerm { id: *id, read_seq: *read_seq, attendance_changes: *attendance_changes, commit };
        (self.has_committed(cx) && commit > self.resumed_from).then_some(kept)
    }

    /// The `voters` have answered its pre-vote. `ends_an_outage` if one of them has only just come back.
    pub fn resume(kept: KeptTerm, voters: Members, ends_an_outage: bool, cx: &mut Context) -> Leader {
        assert_eq!((cx.term(), cx.log.end().leader_id), (kept.id.term, kept.id));
        // Otherwise the network may have healed, and the rest be about to answer.
        let is_all = ends_an_outage && cx.voters().has_trios() && !cx.voters().share_a_rack(voters);
        let is_all = is_all && (cx.shuts_gates() || !cx.hears_its_keepers());
        let trio = Some(voters).filter(|&trio| trio.is_trio() && (is_all || cx.hard.records().names(trio)));
        let mut leader = Leader {
            id: kept.id,
            // Its requests left only once all of it was synced.
            synced: cx.log.end(),
            read_seq: kept.read_seq,
            attendance_changes: kept.attendance_changes.saturating_add(1),
            resumed_from: kept.commit,
            ..Leader::new(voters, trio, cx)
        };
        // Nothing shows yet how slow their disks are, and after an outage they are often busy.
        for peer in voters.without(cx.config.me).filter(|_| ends_an_outage).iter() {
            leader.followers[peer].excused_until = cx.now + most_patience(&cx.config) * 2;
        }
        if trio.is_some_and(|trio| !cx.hard.records().names(trio)) {
            leader.await_a_fourth(voters, cx);
        }
        leader
    }

    /// A rack's nodes return together, so the next is usually a moment behind the first. Naming the `trio` meanwhile would cost each of
    /// the three a save of every copy ahead of the first write, and another to strike it out.
    fn await_a_fourth(&mut self, trio: Members, cx: &Context) {
        let nearly_given_up = cx.now.saturating_sub(cx.patience() - cx.patience() / WAITS_PER_PATIENCE);
        for peer in cx.fellow_voters().except(trio).filter(|peer| cx.heard_lately(peer)).iter() {
            self.followers[peer].assume_alive(false, nearly_given_up);
            self.attendance.roster.trio = None;
        }
    }
}
