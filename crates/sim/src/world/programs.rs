//! Which program each machine runs, and judging what it does about the cluster's version (R15).

use super::World;
use crate::dice::Dice;
use crate::fault_kinds::Kill;
use crate::nodes::NodeId;
use crate::oracle::Observation;
use crate::outcome::{Check, require};
use crate::setup::{NEW_PROGRAM, NEXT};
use crate::trace::note;
use caulk_consensus::{LeaderId, Offset, Versions};
use caulk_node::Role;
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
    /// Some node has started with such entries in a directory that had lost its marker.
    is_forgotten: bool,
}

impl Upgrade {
    /// A cluster that the new program founds needs no finalizing.
    pub fn founded_by(program: Versions) -> Upgrade {
        Upgrade { is_asked: program == NEW_PROGRAM, ..Upgrade::default() }
    }
}

impl World {
    /// Before a start. The cluster is founded by the old program.
    pub fn draw_program(&mut self, member: NodeId) {
        if self.upgrade.is_drawn {
            let is_new = self.rng.percent(75);
            self.install(member, if is_new { NEW_PROGRAM } else { self.setup.program });
        }
    }

    /// It runs from the next start on.
    pub fn install(&mut self, member: NodeId, program: Versions) {
        if std::mem::replace(&mut self[member].program, program) != program {
            note!(self, Story, "{member:?} gets a program that supports {program}");
            self.tally.add("programs rolled back", (program != NEW_PROGRAM).into());
        }
    }

    /// A program has refused to start, or to go on.
    pub fn handle_unsupported(&mut self, member: NodeId, refusal: &Unsupported) -> Check {
        note!(self, Story, "{member:?} says: {refusal}");
        require!(self.upgrade.is_asked, "{member:?} cannot be rolled back, though nobody has finalized");
        require!(refusal.supported != NEW_PROGRAM, "{member:?} has the new program, and says: {refusal}");
        self.tally.add("old programs that refused", 1);
        self.kill(member, Kill::Crash)?;
        if self.upgrade.is_drawn {
            self.install(member, NEW_PROGRAM);
            self.start(member)?;
        }
        Ok(())
    }

    /// Before a start. A disk that drops syncs can forget its marker and keep later entries. Its node may then pass those
    /// on in messages that are stamped with the old version, which R15 allows for.
    pub(super) fn look_for_unmarked_entries(&mut self, member: NodeId) -> Check {
        let mut is_marked = false;
        self[member].host.disk.visit(|name, _, _| is_marked |= name == format!("version-{NEXT}"));
        if !self.upgrade.is_forgotten && !is_marked && self.holds_newer_entry(member) {
            require!(
                !self.oracle.is_unharmed(member),
                "{member:?} has stored an entry of version {NEXT} before its marker, and no fault is to blame"
            );
            self.tally.add("seeds in which a disk lost its version's marker", 1);
            self.upgrade.is_forgotten = true;
        }
        Ok(())
    }

    /// After each step: the version rises only if that was asked for, and the old program stores nothing newer.
    pub(super) fn check_version(&mut self, member: NodeId, seen: &Observation) -> Check {
        let status = self.status(member).expect("it has just taken a step");
        let is_at_next = status.cluster_version == Some(NEXT);
        require!(!is_at_next || self.upgrade.is_asked, "{member:?} is at version {NEXT}, unasked");
        // With its disk open, it has found that the directory is not at the next version.
        let is_old = status.supported_versions != NEW_PROGRAM && seen.before.directory.is_some();
        require!(
            !is_old || self.upgrade.is_forgotten || !self.holds_newer_entry(member),
            "{member:?} has the old program, and has stored an entry of version {NEXT}"
        );
        if is_at_next && status.role == Role::Leader && seen.end.leader_id.term.0 == status.term {
            let is_first = self.upgrade.newer_after.is_empty() && self.setup.program != NEW_PROGRAM;
            self.tally.add("upgrades finalized", is_first.into());
            self.upgrade.newer_after.entry(seen.end.leader_id).or_insert(seen.end.end);
        }
        Ok(())
    }

    fn holds_newer_entry(&self, member: NodeId) -> bool {
        self.upgrade
            .newer_after
            .iter()
            .any(|(&leader_id, &at)| self.oracle.holds_after(member, leader_id, at))
    }
}
