//! R12: incarnations, which keep a member and an image of its disk from both counting.
//!
//! Both have the same directory id. But an image starts unproven, and each recovery begins a new *incarnation* of its directory,
//! which the peers that it surveys remember. A node gives its nonce (R4) only together with the incarnations that it knows, and takes
//! none from a process whose own is not the newest. So no round counts both such a peer and the earlier process.

use crate::write_number::Ageing;
use crate::{Configuration, DirectoryId, Member, Members, PerMember, Time};
use serde::{Deserialize, Serialize};

/// A member that starts without its mount must not make its peers forget its own directory.
const DIRECTORIES_PER_MEMBER: usize = 2;

/// A directory's life from one recovery to the next. The later is the greater.
///
/// Its times are above all that were known of that directory, so safety needs no clock. They are taken from the wall clock if that
/// is higher, so that a node also outranks the incarnations that its disk has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    pub member: Member,
    pub directory: DirectoryId,
    /// When the last incarnation began that was on another machine than the one before. No mere reboot outranks a move.
    pub moved_at: u64,
    pub began_at: u64,
}

impl Incarnation {
    pub fn is_a_move(self) -> bool {
        self.moved_at == self.began_at && self.moved_at > 0
    }

    pub fn next(self, is_a_move: bool, wall_clock: u64) -> Incarnation {
        let began_at = wall_clock.max(self.began_at.saturating_add(1));
        Incarnation { moved_at: if is_a_move { began_at } else { self.moved_at }, began_at, ..self }
    }
}

/// The newest incarnation that is known of each directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(Vec<Incarnation>);

impl Incarnations {
    /// Whether the newest incarnation of `directory` began on another machine than the one before.
    pub fn has_moved(&self, directory: DirectoryId) -> bool {
        self.iter().any(|it| it.directory == directory && it.is_a_move())
    }

    pub(crate) fn of(&self, member: Member, directory: DirectoryId) -> Incarnation {
        let known = self.0.iter().find(|it| (it.member, it.directory) == (member, directory));
        known.copied().unwrap_or(Incarnation { member, directory, moved_at: 0, began_at: 0 })
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Incarnation> {
        self.0.iter().copied()
    }
}

/// What goes with a survey, its answers and a nonce.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lineage {
    /// The sender's. Its own incarnation is the newest that it knows of that.
    pub(crate) directory: DirectoryId,
    pub(crate) known: Incarnations,
    /// The members of whom no power loss can take what it knows.
    pub(crate) aged: Members,
}

impl Lineage {
    pub(crate) fn has_aged(&self, own: Incarnation) -> bool {
        self.aged.contains(own.member) && self.known.of(own.member, own.directory) == own
    }
}

/// The incarnations in memory.
#[derive(Default)]
pub(crate) struct IncarnationsWriter {
    known: Incarnations,
    /// When no power loss can take what is known of each member.
    ageing: PerMember<Ageing>,
}

impl IncarnationsWriter {
    pub fn new(known: Incarnations) -> IncarnationsWriter {
        IncarnationsWriter { known, ..IncarnationsWriter::default() }
    }

    pub fn known(&self) -> &Incarnations {
        &self.known
    }

    pub fn outranks(&self, other: Incarnation) -> bool {
        self.known.of(other.member, other.directory) > other
    }

    /// Returns whether it is news. Only what concerns these `members` is kept, and always the directory that is `named`.
    /// This node may have missed the admission of another, so the one that has moved last comes next.
    pub fn learn(&mut self, news: Incarnation, members: Members, named: &Configuration) -> bool {
        let old = self.known.of(news.member, news.directory);
        if news <= old {
            return false;
        }
        let (list, mut kept) = (&mut self.known.0, PerMember::<usize>::default());
        list.retain(|&it| it != old);
        list.push(news);
        list.sort_by_key(|it| {
            std::cmp::Reverse((named.names(it.member, it.directory), it.moved_at, it.began_at))
        });
        list.retain(|it| {
            kept[it.member] += 1;
            members.contains(it.member) && kept[it.member] <= DIRECTORIES_PER_MEMBER
        });
        let is_kept = list.contains(&news);
        self.ageing.retain(if is_kept { members.without(news.member) } else { members });
        is_kept
    }

    pub fn for_each_timer(&mut self, mut visit: impl FnMut(&mut Ageing)) {
        self.known.0.iter().for_each(|it| visit(&mut self.ageing[it.member]));
    }

    /// Only a move is sure to be saved with the next sync, and so only a move is said to have aged.
    pub fn lineage(&self, directory: DirectoryId, now: Time) -> Lineage {
        let moved = self.known.iter().filter(|it| it.is_a_move()).map(|it| it.member);
        let aged = moved.filter(|&member| self.ageing[member].is_done(now)).collect();
        Lineage { directory, known: self.known.clone(), aged }
    }
}
