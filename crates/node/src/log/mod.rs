//! The lower half of a node: its copy of the log, which is called the [`Replica`].
//!
//! Consensus does no I/O, and storage decides nothing, so this module joins them. It carries out consensus's writes
//! in a job that borrows the storage, turns its slow tasks into other jobs, and tells it of whatever damage a read
//! finds. `interface` is all that the upper half sees.
//!
//! A failed write or sync leaves the disk in an unknown state. The replica does not try to work around that: it drops
//! all that it knew, and opens the disk again as it would after a crash.

mod capacities;
mod clocks;
mod contacts;
mod dismissal;
mod door;
mod failed;
mod founding;
mod given_up;
mod guard;
mod interface;
mod lender;
mod open;
mod opening;
mod overheard;
mod peers;
mod read_only;
mod recover;
mod remembered;
mod report;
mod restore;
mod scrub;
mod second_look;
mod shown;
mod standing;
mod successor;
mod unread;
mod unwritable;
mod version;
mod words;
mod work;
mod writes;

pub use capacities::Capacity;
pub(crate) use contacts::Contacts;
pub use door::{Caller, SealedCard};
pub(crate) use founding::Blank;
pub use given_up::Preview;
pub use recover::{Era, Plan, RecoverError, RecoverReply, RecoverStep};
pub(crate) use report::describe_members;
pub use restore::{Beginning, RestoreError, restore};

use crate::api::{Level, Output};
use crate::config::{Config, Machine};
use crate::job::Pace;
use crate::packet::{Outgoing, Packet, Stamp};
use crate::status::Counters;
use bytes::Bytes;
use capacities::Capacities;
use caulk_consensus::{
    Configuration, Consensus, EntryId, LeaderId, Link, Loaded, Loss, Member, Rng, Term, Time, Unchained,
    Version,
};
use caulk_storage::{self as storage, ClusterId, Failure, Guard, Refusal};
use clocks::Clocks;
use door::Door;
use failed::Failed;
use founding::Reservation;
use guard::PeerGuards;
use lender::{Lender, SharedMemory};
use opening::Unreadable;
use overheard::Overheard;
use peers::Peers;
use remembered::Remembered;
use scrub::{Scrubber, UnsavedDamage};
use second_look::SecondLooks;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use successor::ForeignPeers;
use work::{Backfill, Backlog, Checkpointer, Gatherer, KeptChunks, RanOut, Room, Slices, Verification};

/// One member's copy of the log, in whatever state its disk is.
pub struct Replica {
    context: Context,
    life: Life,
    reserved: Option<Reservation>,
    /// The last plan that `caulk recover` has printed.
    shown: Option<shown::Shown>,
    /// This process has kept up with a leader, and so knows of every change of members that came before its flags.
    has_been_current: bool,
    door: Door,
    peers: Peers,
    clocks: Clocks,
    /// When a leader said that it is removing this node, unless one has gone on talking to it since.
    dismissed_at: Option<Time>,
    peer_guards: PeerGuards,
    overheard: Option<Overheard>,
    /// The last leader to name a commit, and that commit. This log may not have it.
    told_commit: Option<(caulk_consensus::LeaderId, EntryId)>,
    /// Only if the directory was empty, and took its cluster from the memo.
    foreign_peers: Option<ForeignPeers>,
    remembered: Remembered,
    unreadable: Unreadable,
    second_looks: SecondLooks,
}

/// What outlasts a failure of the disk.
struct Context {
    config: Config,
    machine: Machine,
    /// The same memory as the machine's.
    memory: SharedMemory,
    contacts: Contacts,
    /// The callers through whom this node joined its cluster. They count as if they were in `--initial-cluster`.
    sponsors: Vec<String>,
    rng: Rng,
    output: VecDeque<Output>,
    counters: Counters,
    loaded: Loaded,
    /// The term of the last state to which no gap in the revisions was due.
    no_gap_due_in: Term,
    /// The public id of the cluster that the disk was last seen to be of, unless it is blank.
    cluster: Option<u64>,
    /// Its full id, which is never sent in a stamp.
    full_id: Option<ClusterId>,
    /// The highest version that this node knows that cluster to be at. An open disk is at it too.
    version: Version,
    /// What this node knows of authentication. An open disk says the same.
    guard: Guard,
    /// Only then do its stamps say that it knows, since the leader takes that for a promise.
    is_guard_on_disk: bool,
    /// The highest term so far. etcd's clients drop a node whose term falls, as it could when the disk is opened
    /// again.
    term: Term,
    /// The commit as last known, for the simulator's checks: the step that commits an entry may be the one in which
    /// the disk fails.
    commit: EntryId,
    /// As last known, so that a failed disk does not look like a change of history.
    era: Era,
    /// The leader that was last named in the operator's log.
    followed: Option<(Term, Member)>,
    /// That log last said that the memo cannot be kept.
    lacks_memo: bool,
    /// Until there may be room again.
    ran_out: Option<RanOut>,
    /// When that first happened, since the node was last proven and whole.
    full_since: Option<Time>,
    has_warned_of_disk_size: bool,
    unsaved_damage: UnsavedDamage,
    /// Since the disk was last opened only to be read.
    has_failed_to_read: Arc<AtomicBool>,
    capacities: Capacities,
    /// How much one trim may free, if trim units are scaled. Otherwise zero.
    scaled_trim_bytes: u64,
    /// What a checkpoint of the state would hold, as last known.
    checkpoint_bytes: u64,
}

/// The state of the disk.
enum Life {
    /// No data, and no known cluster.
    Blank(Blank),
    Open(Box<Open>),
    Failed(Box<Failed>),
}

/// A disk that works, and all that is known from it. It is dropped whole if the disk fails.
struct Open {
    consensus: Consensus,
    storage: Lender,
    /// Tells this opening's jobs from those of an earlier one, whose results mean nothing now.
    opening: u64,
    room: Room,
    /// When to try again the metadata that was given up as unreadable.
    read_metadata_at: Time,
    /// How much of the log has been fetched since it was last whole.
    repaired_bytes: u64,
    backfill: Backfill,
    backlog: Backlog,
    gatherer: Gatherer,
    slices: Slices,
    kept_chunks: Option<KeptChunks>,
    /// Those that are pausing.
    verifications: Vec<Verification>,
    checkpointer: Checkpointer,
    scrubber: Scrubber,
    /// The last intact entry, if what followed it at boot was neither an entry nor an unfinished write.
    damaged_after: Option<u64>,
    /// The era that the metadata names. It differs from consensus's only until the next flush.
    era_on_disk: LeaderId,
    /// The unchained entries as of the last write. Consensus drops them without a word when it enters a new era.
    unchained: Unchained,
    write_date: storage::WriteDate,
    in_flight: Option<writes::InFlight>,
    written: writes::Written,
    standing_on_disk: Option<writes::Standing>,
}

/// Why the disk is being opened.
#[derive(Clone, Copy)]
enum Occasion<'a> {
    Start,
    /// To search it thoroughly, before or while a loss is reported. This holds the loss that has been reported so
    /// far.
    SecondLook(Option<Loss>),
    /// It is empty, and its peers say that it is a member of this cluster, which is at this version.
    Wiped(ClusterId, Version),
    /// `caulk init` is founding this cluster, with these members.
    Founding(ClusterId, &'a Configuration),
}

impl Replica {
    pub fn open(config: Config, machine: Machine, pace: &mut dyn Pace) -> Result<Replica, Refusal> {
        let (rng, contacts) = (Rng::new(!machine.seed), Contacts::new(&config));
        let (output, counters, loaded, term, era, commit) = Default::default();
        let memory = SharedMemory::new(machine.memory);
        let machine = Machine { memory: Box::new(memory.clone()), ..machine };
        let context = Context {
            memory,
            cluster: None,
            full_id: None,
            guard: Guard::Never,
            is_guard_on_disk: false,
            version: config.versions.oldest,
            config,
            machine,
            contacts,
            sponsors: Vec::new(),
            rng,
            output,
            counters,
            loaded,
            no_gap_due_in: Term::default(),
            term,
            era,
            commit,
            followed: None,
            lacks_memo: false,
            ran_out: None,
            full_since: None,
            has_warned_of_disk_size: false,
            unsaved_damage: UnsavedDamage::default(),
            has_failed_to_read: Arc::default(),
            capacities: Capacities::default(),
            scaled_trim_bytes: 0,
            checkpoint_bytes: 0,
        };
        let (life, door) = (Life::Blank(Blank::default()), Door::new(context.now()));
        let mut replica = Replica {
            context,
            life,
            reserved: None,
            shown: None,
            has_been_current: false,
            door,
            peers: Peers::default(),
            clocks: Clocks::default(),
            dismissed_at: None,
            peer_guards: PeerGuards::default(),
            overheard: None,
            told_commit: None,
            foreign_peers: None,
            remembered: Remembered::default(),
            unreadable: Unreadable::default(),
            second_looks: SecondLooks::default(),
        };
        match replica.open_disk(Occasion::Start) {
            Err(storage::OpenError::Refused(refusal)) if !refusal.may_be_damage() => return Err(refusal),
            // The replica is left failed, and keeps trying the disk.
            Ok(()) | Err(_) => {}
        }
        replica.with_open(|open, context| open.verify_on_start(context, pace));
        Ok(replica)
    }

    /// Returns the message's forward batch, if it is one for the service.
    pub fn handle_message(&mut self, from: Member, message: Bytes) -> Option<Bytes> {
        let (is_peer, is_departing) =
            (self.context.contacts.is_peer(from), self.context.contacts.is_departing(from));
        let (stamp, packet) = Stamp::split(&message).filter(|_| is_peer || is_departing)?;
        if !self.accept_stamp(from, &stamp) {
            return None;
        }
        // The link may have come up before the peer had a cluster, so that no handshake has named it.
        if let Some(cluster) = stamp.cluster {
            self.handle_foreign_peer(from, cluster);
            self.on_sign_of_a_cluster();
        }
        self.hear_of_guard(from, &stamp);
        let is_ours = stamp.cluster.is_some_and(|cluster| self.is_of(cluster));
        match Packet::decode(&packet)
            .filter(|packet| is_peer || matches!(packet, Packet::ForwardBatch { .. }))?
        {
            Packet::Hello => self.on_hello(from),
            Packet::Welcome(cluster) => self.on_welcome(from, cluster, stamp.version),
            Packet::Consensus(message) if is_ours => {
                self.peers.on_message(self.now(), from, &message);
                self.told_commit =
                    message.leader_id(self.era().leader_id).zip(message.commit()).or(self.told_commit);
                if self.opened().is_none() {
                    self.overhear(from, &message);
                    self.answer_from_read_only_disk(from, &message);
                }
                self.with_open(|open, context| {
                    open.consensus.handle_versions(from, stamp.supported);
                    open.on_message(context, from, *message)
                });
            }
            Packet::ForwardBatch { era, commit, forwarded } if is_ours && era == self.era().leader_id => {
                return self.pass_on(from, commit, forwarded);
            }
            Packet::AskCapacity if is_ours => self.measure_capacity_for(from),
            Packet::Capacity(bytes) if is_ours => self.context.capacities.on_answer(from, bytes),
            Packet::AskClock(asked_at) if is_ours => {
                self.context.send(from, Packet::Clock { asked_at, reading: self.now() })
            }
            Packet::Clock { asked_at, reading } if is_ours => self.clocks.on_answer(
                from,
                asked_at,
                reading,
                self.now(),
                self.context.config.election_timeout,
            ),
            Packet::Dismissal if is_ours => self.on_dismissal(from),
            _ => {}
        }
        None
    }

    pub fn handle_link(&mut self, peer: Member, link: Link) {
        if !self.context.contacts.is_peer(peer) {
            return;
        }
        let now = self.now();
        self.peers.on_link(now, peer, link);
        self.peer_guards.doubt(peer);
        match &mut self.life {
            // Passed on even if the link was known to be down: a dead leader's last messages may have arrived after
            // the first hint.
            Life::Open(open) => open.consensus.handle_link(now, peer, link),
            Life::Blank(blank) if link == Link::Up => blank.ask_soon(now),
            _ => {}
        }
    }

    pub fn handle_partial_message(&mut self, peer: Member) {
        let now = self.now();
        if let Life::Open(open) = &mut self.life {
            open.consensus.handle_partial_message(now, peer);
        }
    }

    pub fn step(&mut self) {
        match &self.life {
            Life::Blank(_) => self.step_blank(),
            Life::Failed(failed) if failed.retry_at() <= self.now() => self.retry_disk_or_answer(),
            Life::Failed(_) | Life::Open(_) => {}
        }
        self.with_open(Open::step);
        self.unreadable.end_if_whole(&self.life);
        self.has_been_current |= self.consensus().is_some_and(|consensus| consensus.counts());
        self.follow_committed_version();
        self.step_door();
        self.save_guard();
        self.take_metadata_back();
        self.look_again();
        self.review_dismissal();
        if self.context.contacts.let_go(self.now()) {
            self.peers.retain_links(self.context.contacts.peers());
            self.peer_guards.retain(self.context.contacts.peers());
            self.context.output.push_back(Output::PeersChanged);
        }
    }

    /// The service's step can end a repair too, as when it applies a trim that takes the last hole away. Returns whether it had.
    pub fn sync_standing(&mut self) -> bool {
        self.has_unsynced_standing() && self.with_open(Open::flush).is_some()
    }

    pub fn has_unsynced_standing(&self) -> bool {
        self.opened().is_some_and(Open::has_unsynced_standing)
    }

    pub fn stop(&mut self) {
        self.with_open(|open, context| {
            open.consensus.stop(context.now());
            open.flush(context)
        });
    }

    pub fn has_writes(&self) -> bool {
        self.consensus().is_some_and(Consensus::has_writes)
    }

    pub fn can_begin_write(&self) -> bool {
        self.opened().is_some_and(Open::can_begin_write)
    }

    pub fn has_output(&self) -> bool {
        !self.context.output.is_empty()
    }

    pub fn has_messages(&self) -> bool {
        self.context.output.iter().any(|output| matches!(output, Output::Send { .. }))
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.output.pop_front()
    }

    pub fn deadline(&self) -> Time {
        self.disk_deadline().min(self.context.contacts.deadline())
    }

    fn disk_deadline(&self) -> Time {
        match &self.life {
            Life::Blank(blank) => blank.ask_at,
            Life::Failed(failed) => failed.retry_at(),
            Life::Open(open) if open.has_output() || open.checkpointer.is_ready() => Time::ZERO,
            Life::Open(open) => {
                let writes = open.write_deadline(&self.context);
                open.consensus.deadline().min(open.room.deadline()).min(open.scrubber.deadline()).min(writes)
            }
        }
    }

    fn opened(&self) -> Option<&Open> {
        match &self.life {
            Life::Open(open) => Some(open),
            _ => None,
        }
    }

    /// A failed disk is still taken to be of the cluster that it was of.
    fn is_of(&self, cluster: u64) -> bool {
        self.context.cluster == Some(cluster)
    }

    /// Does something with the disk, if it is open. If that fails, the disk is closed, and the result is `None`.
    fn with_open<T>(&mut self, act: impl FnOnce(&mut Open, &mut Context) -> Result<T, Failure>) -> Option<T> {
        let Life::Open(open) = &mut self.life else { return None };
        match act(open, &mut self.context) {
            Ok(result) => Some(result),
            Err(failure) => {
                let Life::Open(open) = std::mem::replace(&mut self.life, Life::Blank(Blank::default()))
                else {
                    unreachable!("it was open a moment ago")
                };
                self.remembered.keep_all_of(&open);
                self.leave_commit_in_memo();
                self.close(open.storage.into_storage(), failure);
                None
            }
        }
    }
}

impl Context {
    fn now(&self) -> Time {
        self.machine.clock.now()
    }

    fn set_cluster(&mut self, cluster: Option<ClusterId>) {
        (self.cluster, self.full_id) = (cluster.map(ClusterId::public), cluster);
    }

    fn send(&mut self, to: Member, packet: Packet) {
        let (supported, is_guarded) = (self.config.versions, self.is_guard_on_disk);
        let stamp = Stamp { version: self.version, supported, cluster: self.cluster, is_guarded };
        let bulk = matches!(&packet, Packet::Consensus(message) if message.is_bulk());
        let must_overtake = matches!(&packet, Packet::Consensus(message) if message.must_overtake());
        let message = Outgoing::new(stamp, packet);
        if must_overtake {
            self.output.push_back(Output::Send { to, message: message.clone(), bulk: true });
        }
        self.output.push_back(Output::Send { to, message, bulk });
    }

    /// Takes the peers and the configuration from consensus.
    fn follow_members(&mut self, consensus: &Consensus) {
        self.dismiss_the_removed(consensus);
        self.contacts.set_configuration(consensus.configuration());
        if self.contacts.set_peers(consensus.peers(), self.now() + self.config.election_timeout) {
            self.output.push_back(Output::PeersChanged);
        }
    }

    fn notice(&mut self, level: Level, text: String) {
        self.output.push_back(Output::Notice { level, text });
    }
}
