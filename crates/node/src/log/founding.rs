//! What a node does with an empty directory (R7).
//!
//! An empty directory may be a new member's, or that of a member whose disk was wiped or not mounted. If such nodes
//! could found a cluster, three of them would start an empty one and forget all its data. So a blank node either
//! learns from its peers that it is a member of a cluster, and joins as a learner, or waits for `caulk init`.

use super::{Context, Life, Occasion, Replica};
use crate::api::{Founding, FoundingError, Level};
use crate::config::Config;
use crate::packet::Packet;
use crate::veil::veil_number;
use caulk_consensus::{Configuration, DirectoryId, Introduction, Member, Members, PerMember, Time, Version};
use caulk_storage::{ClusterId, Storage};

/// What a node without data has heard from its peers.
#[derive(Default)]
pub struct Blank {
    /// What each peer last said its cluster is. `Some(None)` is a peer that is blank too.
    answers: PerMember<Option<Option<ClusterId>>>,
    /// The version that each said it is at.
    versions: PerMember<Version>,
    /// Whether the peers have been asked again since one of them first named a cluster.
    has_asked_again: bool,
    pub ask_at: Time,
    /// The addresses of those who became peers by calling.
    pub callers: Vec<String>,
    /// A peer has a cluster at this version, which the node cannot join.
    pub heard_older: Option<Version>,
}

/// The first phase of `caulk init` has reached this node.
#[derive(Clone, Copy)]
pub struct Reservation {
    pub cluster: ClusterId,
    at: Time,
    /// The id that `init` was told the directory will have, until that has been used.
    pub directory: Option<DirectoryId>,
}

impl Blank {
    /// If some peer knows of a cluster, the ones that have not said.
    pub fn waiting_for(&self, peers: Members) -> Option<Members> {
        self.named().next().map(|_| peers.filter(|peer| self.answers[peer].is_none()))
    }

    pub fn has_heard_of_a_cluster(&self) -> bool {
        self.named().next().is_some()
    }

    /// A peer has come within reach. It too must have its chance to differ.
    pub fn ask_soon(&mut self, now: Time) {
        (self.ask_at, self.has_asked_again) = (now, false);
    }

    pub fn on_welcome(&mut self, from: Member, cluster: Option<ClusterId>, version: Version) {
        (self.answers[from], self.versions[from]) = (Some(cluster), version);
    }

    /// The cluster to join now, if any, and the version that it is at.
    pub fn choice(&self, peers: Members, now: Time) -> Option<(ClusterId, Version)> {
        let cluster = self.cluster(peers, self.has_asked_again && self.ask_at <= now)?;
        let its_members = peers.iter().filter(|&peer| self.answers[peer] == Some(Some(cluster)));
        Some((cluster, its_members.map(|peer| self.versions[peer]).max().unwrap_or_default()))
    }

    /// The callers that are of `cluster`.
    pub fn sponsors(&self, cluster: ClusterId) -> Vec<String> {
        let is_of_it = |address: &&String| self.answers[Member::at(address)] == Some(Some(cluster));
        self.callers.iter().filter(is_of_it).cloned().collect()
    }

    /// If so, the caller must ask all the `peers`.
    pub fn is_time_to_ask(&mut self, peers: Members, now: Time, config: &Config) -> bool {
        let is_due = self.ask_at <= now;
        if is_due {
            // A peer that gets a cluster shows that in whatever it sends, and one that restarts by its link.
            let are_all_blank = peers.iter().all(|peer| self.answers[peer] == Some(None));
            self.ask_at =
                now + 2 * if are_all_blank { config.election_timeout } else { config.heartbeat_interval };
            self.has_asked_again = self.has_heard_of_a_cluster();
        }
        is_due
    }

    fn named(&self) -> impl Iterator<Item = ClusterId> + Clone {
        self.answers.values().filter_map(|answer| answer.flatten())
    }

    /// The cluster to join. One peer alone might be running on another cluster's disk, so it is believed only once the
    /// others have had their chance to differ.
    fn cluster(&self, peers: Members, has_waited: bool) -> Option<ClusterId> {
        let count = |cluster| self.named().filter(|&other| other == cluster).count();
        let is_unopposed = self.named().count() == 1 && (has_waited || self.waiting_for(peers)?.is_empty());
        self.named()
            .max_by_key(|&cluster| count(cluster))
            .filter(|&cluster| is_unopposed || count(cluster) >= 2)
    }
}

impl Replica {
    /// One of the two phases of `caulk init`. It first reserves every member, and founds them only if all are blank. So
    /// it can be interrupted, and run again.
    pub fn handle_founding(&mut self, founding: Founding) -> Result<Introduction, FoundingError> {
        // Files may have been put in the directory since it was found empty.
        let Context { config, machine, .. } = &self.context;
        if matches!(self.life, Life::Blank(_))
            && Storage::cluster_of(&*machine.disk, &config.storage().owner).is_some()
        {
            _ = self.open_disk(Occasion::Start);
        }
        if let Life::Failed(failed) = &self.life {
            return Err(FoundingError::Disk(failed.error().into()));
        }
        if matches!(self.life, Life::Blank(_))
            && Storage::has_remains(&*self.context.machine.disk)
                .map_err(|error| FoundingError::Disk(error.to_string()))?
        {
            return Err(FoundingError::HasRemains);
        }
        // A wiped node that has joined its cluster may have no term yet, and would tell anybody the cluster's id.
        if self.is_guarded() {
            return Err(FoundingError::AlreadyFounded);
        }
        // Whoever founds asks the members in `--initial-cluster`, but those may be only a part of a cluster that has grown.
        if let Some(caller) = &self.door.last_caller
            && self.consensus().is_none_or(|consensus| consensus.is_pristine())
        {
            return Err(FoundingError::Called(caller.address.clone()));
        }
        match founding {
            Founding::Reserve(cluster) => self.reserve(cluster)?,
            Founding::Found { cluster, configuration } => self.found(cluster, &configuration)?,
        }
        Ok(self.introduction())
    }

    fn reserve(&mut self, cluster: ClusterId) -> Result<(), FoundingError> {
        let directory = match self.opened() {
            Some(open) if !open.consensus.is_pristine() => return Err(FoundingError::AlreadyFounded),
            Some(open) if open.storage.cluster() != cluster => {
                return Err(FoundingError::Interrupted(open.storage.cluster()));
            }
            Some(_) => None,
            None => self.reserved.and_then(|it| it.directory).or_else(|| Some(self.context.draw_directory())),
        };
        self.reserved = Some(Reservation { cluster, at: self.now(), directory });
        Ok(())
    }

    fn found(&mut self, cluster: ClusterId, configuration: &Configuration) -> Result<(), FoundingError> {
        let is_reserved = self.reserved.is_some_and(|reserved| reserved.cluster == cluster)
            && self.opened().is_none_or(|open| open.storage.cluster() == cluster);
        if !is_reserved || !configuration.names(self.me(), self.introduction().directory) {
            return Err(FoundingError::NotReserved);
        }
        // Either this step is being repeated, or the others were quicker and this node has already joined them.
        let is_done = self.consensus().is_some_and(|consensus| {
            !consensus.is_pristine() || consensus.is_proven() && **consensus.configuration() == *configuration
        });
        if !is_done {
            self.context.notice(Level::Info, format!("founding cluster {:x}", cluster.public()));
            _ = self.open_disk(Occasion::Founding(cluster, configuration));
        }
        match &self.life {
            Life::Failed(failed) => Err(FoundingError::Disk(failed.error().into())),
            Life::Open(open) if open.storage.cluster() != cluster => Err(FoundingError::AlreadyFounded),
            _ => Ok(()),
        }
    }

    /// Who this node is. While it is blank, it has a directory id only if it is reserved.
    pub(super) fn introduction(&self) -> Introduction {
        let reserved = self.reserved.and_then(|reserved| reserved.directory).unwrap_or_default();
        self.context.config.introduction(self.opened().map_or(reserved, |open| open.storage.directory()))
    }

    /// A message shows that its sender has a cluster.
    pub(super) fn on_sign_of_a_cluster(&mut self) {
        let soon = self.now() + self.context.config.heartbeat_interval * 2;
        if let Life::Blank(blank) = &mut self.life {
            blank.ask_at = blank.ask_at.min(soon);
        }
    }

    pub(super) fn on_hello(&mut self, from: Member) {
        if !matches!(self.life, Life::Failed(_)) {
            let cluster = self.opened().map(|open| open.storage.cluster());
            self.context.send(from, Packet::Welcome(cluster));
        }
    }

    pub(super) fn on_welcome(&mut self, from: Member, cluster: Option<ClusterId>, version: Version) {
        if let Life::Blank(blank) = &mut self.life {
            blank.on_welcome(from, cluster, version);
        }
    }

    pub(super) fn step_blank(&mut self) {
        let (now, peers) = (self.now(), self.context.contacts.peers());
        let Life::Blank(blank) = &mut self.life else { return };
        let config = &self.context.config;
        // An `init` that has founded the others is about to found this node too.
        let expects_init =
            self.reserved.is_some_and(|reserved| now < reserved.at + config.election_timeout * 2);
        if let Some((cluster, version)) = blank.choice(peers, now).filter(|_| !expects_init) {
            let text = format!(
                "this disk is empty, but its peers are of cluster {:x}: joining it",
                cluster.public()
            );
            self.context.sponsors = blank.sponsors(cluster);
            self.context.notice(Level::Warning, text);
            _ = self.open_disk(Occasion::Wiped(cluster, version));
        } else if blank.is_time_to_ask(peers, now, config) {
            peers.iter().for_each(|peer| self.context.send(peer, Packet::Hello));
        }
    }
}

impl Context {
    pub(super) fn draw_directory(&mut self) -> DirectoryId {
        DirectoryId(veil_number(self.rng.draw()).max(1))
    }
}
