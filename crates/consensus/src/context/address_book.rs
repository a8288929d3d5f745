//! Whom a node talks to.
//!
//! A node admits only addresses that the cluster has on record. But one that has been away may not have the newest
//! configuration, and so may not know the leader. It therefore also believes what its peers say of the members. That
//! *hearsay* only gives it someone to ask. It never counts towards a quorum.

use crate::{Config, Configuration, Configurations, MAX_PEERS, Member, Members};

/// Uncommitted configurations that are kept of all that peers tell of.
const PENDING_HEARD: usize = 4;

#[derive(Default)]
pub struct AddressBook {
    hearsay: Configurations,
    /// What a survey goes by, if that is older than the hearsay: whoever told of the newer ones has lost them since.
    surveyed: Configurations,
    /// R10: the new addresses of keepers, which a person has given to `caulk recover`.
    guests: Vec<String>,
    /// Without this node.
    entries: Vec<(Member, String)>,
    members: Members,
    /// The newest committed configuration that this node has or has heard of.
    committed: Option<std::sync::Arc<Configuration>>,
}

impl AddressBook {
    pub fn entries(&self) -> &[(Member, String)] {
        &self.entries
    }

    pub fn members(&self) -> Members {
        self.members
    }

    pub fn was_removed(&self, member: Member) -> bool {
        let is_removed = self.committed.as_ref().is_some_and(|committed| committed.was_removed(member));
        is_removed && !self.members.contains(member)
    }

    /// Whether this node's `own` configurations have a secret that `member` must not learn. They may have that before the
    /// member's removal is known to be committed, as after a restart, and until then it is still in the book.
    pub fn keeps_secret_from(&self, member: Member, own: &Configurations) -> bool {
        own.newest_with_good_secrets().is_some_and(|secret| {
            let known = own.iter().chain(self.hearsay.iter());
            let mut later = known.filter(|logged| logged.at.term_index() > secret.at.term_index());
            secret.configuration.was_removed(member) && later.all(|it| !it.configuration.lists(member))
        })
    }

    pub fn hear(&mut self, theirs: &Configurations) {
        self.hearsay.merge(theirs);
        let kept: Vec<_> = self.hearsay.iter().take(PENDING_HEARD).map(|logged| logged.at).collect();
        self.hearsay.retain_pending(|at| kept.contains(&at));
    }

    /// Keeps the members of `theirs` in the book, whatever the hearsay says, until this node has a newer configuration.
    pub fn keep_for_survey(&mut self, theirs: Configurations) {
        self.surveyed = theirs;
    }

    pub fn set_guests(&mut self, guests: Vec<String>) {
        self.guests = guests;
    }

    pub fn forget_hearsay(&mut self) {
        (self.hearsay, self.surveyed, self.guests) = Default::default();
    }

    /// Works the book out again, from this node's `own` configurations. Returns whether it has changed.
    pub fn update(&mut self, own: &Configurations, config: &Config) -> bool {
        let mut known = own.clone();
        known.merge(&self.hearsay);
        self.committed = known.committed().map(|logged| logged.configuration.clone());
        // Hearsay only adds. Whoever held a newer configuration may have been wiped since, and the old voters are then needed.
        let mut surveyed = own.clone();
        surveyed.merge(&self.surveyed);
        let on_record = known
            .iter()
            .chain(own.iter())
            .chain(surveyed.iter())
            .flat_map(|logged| logged.configuration.addresses());
        // Nor does it take away an address that the operator listed. That member may have been added again since.
        let is_removed = |address| {
            own.committed().is_some_and(|it| it.configuration.may_have_removed(Member::at(address)))
        };
        let mut entries = Vec::<(Member, String)>::new();
        let listed = config.seeds.iter().filter(|address| !is_removed(address));
        for address in on_record.chain(&self.guests).chain(listed) {
            let member = Member::at(address);
            if member != config.me
                && entries.len() + 1 < MAX_PEERS
                && entries.iter().all(|entry| entry.0 != member)
            {
                entries.push((member, address.clone()));
            }
        }
        entries.sort();
        self.members = entries.iter().map(|(member, _)| *member).collect();
        std::mem::replace(&mut self.entries, entries) != self.entries
    }
}
