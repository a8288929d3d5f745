//! How much the members' disks can hold, so that a leader does not make the log longer than one of them has room for.
//!
//! A leader asks only while it would make the log longer. The answers are hints: no promise but that of space rests on them.

use super::{Life, Replica};
use crate::packet::Packet;
use caulk_consensus::{LeaderId, Member, Members, PerMember, Time};

/// An answer takes a listing of the directory.
const ELECTION_TIMEOUTS_BETWEEN_QUESTIONS: u32 = 5;

/// What a leader knows of the disks. A disk's capacity is the size of the node's files, plus what is free.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// Of those that it knows of.
    pub least_bytes: u64,
    /// It knows of every member's.
    pub is_of_all: bool,
}

#[derive(Default)]
pub struct Capacities {
    /// The last answer of each member, and of this node.
    bytes: PerMember<Option<u64>>,
    ask_at: Time,
    /// The leadership that has asked. Nobody asks between two, so what an earlier one heard may be of any age.
    asker: Option<LeaderId>,
}

impl Capacities {
    pub fn on_answer(&mut self, from: Member, bytes: u64) {
        self.bytes[from] = Some(bytes);
    }
}

impl Replica {
    /// If this node leads, it asks every member, unless it has done so lately.
    pub fn ask_capacities(&mut self) {
        let (now, me) = (self.now(), self.me());
        let asker = self.leader().filter(|&(leader, _)| leader == me).map(|(_, leader_id)| leader_id);
        if asker != self.context.capacities.asker {
            self.context.capacities = Capacities { asker, ..Capacities::default() };
        }
        if asker.is_none() || now < self.context.capacities.ask_at {
            return;
        }
        let (members, context) = (self.everyone(), &mut self.context);
        context.capacities.ask_at =
            now + ELECTION_TIMEOUTS_BETWEEN_QUESTIONS * context.config.election_timeout;
        context.capacities.bytes.retain(members);
        members.without(me).iter().for_each(|peer| context.send(peer, Packet::AskCapacity));
        self.measure_capacity_for(me);
    }

    pub fn capacity(&self) -> Capacity {
        let members = self.everyone();
        let answers = || members.iter().map(|member| self.context.capacities.bytes[member]);
        let least_bytes = answers().flatten().min().unwrap_or(u64::MAX);
        Capacity { least_bytes, is_of_all: answers().all(|answer| answer.is_some()) }
    }

    pub(super) fn measure_capacity_for(&mut self, asker: Member) {
        if let Life::Open(open) = &mut self.life {
            open.measure_capacity(&mut self.context, asker);
        }
    }

    /// A keeper holds no log.
    pub(super) fn everyone(&self) -> Members {
        let keepers = self.context.contacts.configuration().map(|it| it.keeper_set()).unwrap_or_default();
        self.context.contacts.peers().except(keepers).with(self.me())
    }
}
