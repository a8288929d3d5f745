//! Which program each machine runs, and judging what it does about the cluster's version (R15).

use super::World;
use crate::dice::Dice;
use crate::fault_kinds::Kill;
use crate::nodes::NodeId;
use crate::oracle::Observation;
use crate::outcome::{Check, require};
use crate::setup::{NEW_PROGRAM, NEXT, OLD_PROGRAM};
use crate::trace::note;
use caulk_consensus::{LeaderId, Offset, Versions};
use caulk_node::{Role, State};
use caulk_storage::Unsupported;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Upgrade {
    /// Programs are drawn at random, and one that refuses is replaced at once. A script does both by hand.
    pub is_drawn: bool,
    /// The administrator has asked to finalize. Until then, nothing may keep the old program from running.
    pub is_asked: bool,
    /// For each leadership that has been at the next version: its entries after this offset may use the new formats.
    newer_after: BTreeMap<LeaderId, Offset>,
}

impl World {
    /// Before a start. The cluster is founded by the old program.
    pub fn draw_program(&mut self, member: NodeId) {
        if self.upgrade.is_drawn {
            let is_new = self.rng.percent(75);
            self.install(member, if is_new { NEW_PROGRAM } else { OLD_PROGRAM });
        }
    }

    /// It runs from the next start on.
    pub fn install(&mut self, member: NodeId, program: Versions) {
        if std::mem::replace(&mut self[member].program, program) != program {
            note!(self, Story, "{member:?} gets a program that supports {program}");
            self.tally.add("programs rolled back", (program == OLD_PROGRAM).into());
        }
    }

    /// A program has refused to start, or to go on.
    pub fn handle_unsupported(&mut self, member: NodeId, refusal: &Unsupported) -> Check {
        note!(self, Story, "{member:?} says: {refusal}");
        require!(self.upgrade.is_asked, "{member:?} cannot be rolled back, though nobody has finalized");
        require!(refusal.supported == OLD_PROGRAM, "{member:?} has the new program, and says: {refusal}");
        self.tally.add("old programs that refused", 1);
        self.kill(member, Kill::Crash)?;
        if self.upgrade.is_drawn {
            self.install(member, NEW_PROGRAM);
            self.start(member)?;
        }
        Ok(())
    }

    /// After each step: no node takes an entry of the next version from its leader before it is at that version itself.
    pub fn check_version(&mut self, member: NodeId, seen: &Observation) -> Check {
        let status = self.status(member).expect("it has just taken a step");
        let (is_at_next, is_of_this_term) =
            (status.cluster_version == Some(NEXT), seen.end.leader_id.term.0 == status.term);
        let has_appended = [&seen.before, status].iter().all(|status| status.state == State::Serving)
            && status.last_index > seen.before.last_index;
        let leads = status.role == Role::Leader;
        require!(!is_at_next || self.upgrade.is_asked, "{member:?} is at version {NEXT}, unasked");
        if is_at_next && leads && is_of_this_term {
            self.tally.add("upgrades finalized", self.upgrade.newer_after.is_empty().into());
            self.upgrade.newer_after.entry(seen.end.leader_id).or_insert(seen.end.end);
        }
        let is_newer = self.upgrade.newer_after.get(&seen.end.leader_id).is_some_and(|&at| seen.end.end > at);
        require!(
            is_at_next || !(has_appended && is_of_this_term && is_newer),
            "{member:?} has taken {:?}, which is of version {NEXT}, and is not at that version",
            seen.end
        );
        Ok(())
    }
}
