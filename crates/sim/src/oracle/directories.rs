//! R12: whether each voter's disk holds the directory that the configuration names.
//!
//! A node cannot be asked. One on an earlier directory goes by that directory's old log, and may well be serving.

use super::{Oracle, Written, format, raw_disk};
use crate::nodes::{NodeId, NodeSet};
use crate::setup::address;
use caulk_consensus::{Configuration, Index, Member, Offset, Step, TermIndex};
use std::rc::Rc;
use std::sync::Arc;

impl Oracle {
    /// The configurations that a recovery could find in force: the last that is safely committed, and any above it.
    pub(super) fn possible_configurations(&self) -> Vec<Arc<Configuration>> {
        let committed = self.ledger.committed_after(Index(0));
        let safe = self.excusable.map_or(committed.len(), |(from, _)| from.0 as usize - 1);
        let last = committed[..safe].iter().rfind(|entry| entry.configuration.is_some());
        let (after, position) = last.map(|entry| (entry.id.end, entry.id.term_index())).unwrap_or_default();
        let later =
            self.ledger.ending_in(after..Offset::MAX).filter(|entry| entry.id.term_index() > position);
        let top = self.ledger.top().term_index();
        let may_count = later.filter(|entry| {
            self.ledger.is_committed(entry.id) || entry.id.term_index() > top || self.excusable.is_some()
        });
        let stated = last.into_iter().chain(may_count).filter_map(|entry| entry.configuration.clone());
        stated.chain(self.founding.clone().filter(|_| last.is_none())).collect()
    }

    /// The sets of voters of those. A set that a safely committed change has ended excuses nothing any more.
    pub(super) fn possible_voter_sets(&self) -> Vec<NodeSet> {
        if self.voter_sets.len() == 1 {
            return self.voter_sets.clone();
        }
        let possible = self.possible_configurations();
        let is_in = |voters: NodeSet, configuration: &Configuration| {
            [configuration.voters(), configuration.other_voters()].iter().any(|members| {
                voters == self.setup.everyone().filter(|node| members.contains(Member::at(&address(node))))
            })
        };
        let sets = self.voter_sets.iter().copied();
        sets.filter(|&voters| possible.iter().any(|configuration| is_in(voters, configuration))).collect()
    }

    /// For each of those configurations, all whom a survey waits for: during a change, the old voters and the new.
    pub(super) fn voters_of_possible_configurations(&self) -> Vec<NodeSet> {
        if self.voter_sets.len() == 1 {
            return self.voter_sets.clone();
        }
        let voters = |it: &Arc<Configuration>| {
            let members = it.voters().union(it.other_voters());
            self.setup.everyone().filter(|node| members.contains(Member::at(&address(node))))
        };
        self.possible_configurations().iter().map(voters).collect()
    }

    /// The nodes that all of those configurations name. The voters may refuse any other.
    pub(super) fn sure_members(&self) -> NodeSet {
        let possible = self.possible_configurations();
        self.setup
            .everyone()
            .filter(|node| possible.iter().all(|it| it.get(Member::at(&address(node))).is_some()))
    }

    /// For each of those configurations, its voters, and which of them are on another directory or are vacant.
    pub(super) fn unnamed_voters(&self) -> Vec<(NodeSet, NodeSet)> {
        let everyone = self.setup.everyone();
        let directories: Vec<_> = everyone.iter().map(|node| (node, self.directory(node))).collect();
        let sort = |configuration: Arc<Configuration>| {
            let named =
                |node| Some(format!("{:016x}", configuration.get(Member::at(&address(node)))?.directory?.0));
            let unnamed = directories
                .iter()
                .filter(|(node, directory)| directory.is_none() || *directory != named(*node));
            let unnamed: NodeSet = unnamed.map(|(node, _)| *node).collect();
            [configuration.voters(), configuration.other_voters()].map(|voters| {
                let voters = everyone.filter(|node| voters.contains(Member::at(&address(node))));
                (voters, voters.filter(|node| unnamed.contains(node)))
            })
        };
        self.possible_configurations().into_iter().flat_map(sort).collect()
    }

    /// The voters whose directories count, whichever configuration comes out on top.
    pub fn surely_named(&self) -> NodeSet {
        self.unnamed_voters().iter().fold(self.setup.everyone(), |named, &(_, unnamed)| named.except(unnamed))
    }

    /// Whether `member`'s disk is in the middle of a move, and would be a majority with voters whose named directories are not there to hear of it.
    pub fn cannot_tell_of_its_move(&self, member: NodeId) -> bool {
        let is_majority = |&(voters, unnamed): &(NodeSet, NodeSet)| {
            let side = voters.filter(|voter| voter == member || unnamed.contains(voter));
            !unnamed.is_empty() && !unnamed.contains(member) && side.len() > voters.len() / 2
        };
        self.nodes[member].ever_moved
            && raw_disk::metadata(self.host(member)).is_moving
            && self.unnamed_voters().iter().any(is_majority)
    }

    /// Whether `member` is back on an earlier directory than it last served on, and no disk shows that that was ever replaced.
    /// Beyond `witnessed`, only an intact entry could.
    pub(super) fn passes_for_named(&self, member: NodeId, witnessed: TermIndex) -> bool {
        let is_known = |entry: &&Rc<Written>| {
            entry.configuration.is_some()
                && (entry.id.term_index() <= witnessed || !self.copies(entry).is_empty())
        };
        self.nodes[member].remounted && self.nodes[member].served_on != self.directory(member) && {
            let newest = self.ledger.committed_after(Index(0)).iter().rfind(is_known);
            let newest = newest.and_then(|entry| entry.configuration.clone()).or(self.founding.clone());
            let named = newest.and_then(|it| it.get(Member::at(&address(member)))?.directory);
            named.is_some_and(|named| Some(format!("{:016x}", named.0)) == self.directory(member))
        }
    }

    /// R11: whether one of those configurations announces a lone voter, which does not serve.
    pub(super) fn may_have_gone_on_alone(&self) -> bool {
        let in_doubt = self.in_doubt();
        self.possible_configurations().iter().filter(|it| it.step() == Step::Announce).any(|it| {
            let next = it.other_voters();
            next.len() == 1 && in_doubt.iter().any(|node| next.contains(Member::at(&address(node))))
        })
    }

    /// `None` if it is a copy, or if nothing is left that says, so that a start would take it for a new one.
    pub fn directory(&self, member: NodeId) -> Option<String> {
        let mut in_name = None;
        raw_disk::visit(self.host(member), |name, _| {
            in_name = format::directory(name).map(String::from).or(in_name.take());
        });
        let (host, copied) = (self.host(member), &self.nodes[member].copied_metadata);
        let is_copy = || !copied.is_empty() && raw_disk::metadata(host).metadata_copies > 0;
        raw_disk::metadata_in_place(host, copied).directory.or_else(|| in_name.filter(|_| !is_copy()))
    }
}
