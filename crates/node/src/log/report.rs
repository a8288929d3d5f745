//! Puts the replica into words: its part of `/status`, and a line in the operator's log for each decision.

use super::words::{LEARNING, report_loss, unmounted, waiting, with_next_step, words};
use super::{Caller, Contacts, Context, Life, Open, Replica};
use crate::api::Level;
use crate::config::Config;
use crate::status::{
    ChangeStep, Damage, Headline, KeeperStatus, MemberKind, MemberStatus, Role, SlowWrites, SlowWritesCause,
    State, Status,
};
use caulk_consensus::{
    Condition, Configuration, Consensus, DirectoryId, EntryRange, Event, Exposure, KeeperInfo, Member,
    MemberInfo, RoleName, Step,
};
use caulk_storage::Boot;

/// A status lists no more damage than this.
const MAX_DAMAGE_LISTED: usize = 100;

impl Replica {
    pub fn headline(&self) -> Headline {
        Headline {
            cluster_id: self.context.cluster.unwrap_or(0),
            term: self.context.term.0,
            tenure: self.context.contacts.configuration().map(|it| it.tenure(self.me())).unwrap_or_default(),
            leader_silence: self.leader().map(|_| self.leader_silence()),
            has_lone_voter: self.context.contacts.voters().len() == 1,
            is_guarded: self.is_guarded(),
            ..Headline::default()
        }
    }

    pub fn status(&self) -> Status {
        let Context { config, contacts, counters, term, .. } = &self.context;
        let mut status = Status {
            name: config.name.clone(),
            members: describe_members(config, contacts, self.consensus()),
            keepers: self.keepers(),
            address: config.address.clone(),
            rack: config.rack.clone(),
            cluster_version: self.context.cluster.map(|_| self.version()),
            supported_versions: config.versions,
            term: term.0,
            leader_silent_ms: self.leader_silence().as_millis() as u64,
            counters: *counters,
            ..Status::default()
        };
        for member in &mut status.members {
            member.contact = self.contact_with(Member::at(&member.address));
        }
        match &self.life {
            Life::Open(open) => {
                open.describe(&self.context, &mut status);
                status.verified_in_s = open.first_pass_left(&self.context).map(|left| left.as_secs() + 1);
                status.scrub_overdue = open.scrubber.is_overdue(self.now());
                if let Some(caller) = &self.door.doubted {
                    let caller = caller.escape_debug();
                    status.misplaced.get_or_insert(format!(
                        "{caller} says that it joined while {0} was away. If `etcdctl member list` shows it, start {0} \
                         with the present members in --initial-cluster.",
                        config.name
                    ));
                }
            }
            Life::Failed(failed) if self.door.is_outdated => {
                status.state = State::Lost;
                status.detail = format!("its disk is out of date: {}", failed.error());
                let usual = format!(
                    "Start {} on its right disk, or on an empty directory with the present --initial-cluster. Keep the \
                     old one: writes that it took meanwhile are only there.",
                    config.name
                );
                status.misplaced = Some(self.door.advice.map_or(usual, String::from));
            }
            Life::Failed(failed) => {
                let error = failed.error();
                (status.state, status.disk_full) = (State::Repairing, self.context.ran_out.is_some());
                status.detail = format!("the disk cannot be used ({error}); the node keeps trying it");
                status.damage.push(Damage::Disk { error: error.into() });
            }
            Life::Blank(blank) => match blank.waiting_for(contacts.peers()) {
                Some(silent) => {
                    (status.state, status.waiting_for) = (State::Waiting, contacts.names(silent));
                    status.detail =
                        "the disk is empty; it waits for its peers to agree on which cluster this is".into();
                }
                None => {
                    status.state = State::Blank;
                    status.detail = "no data, and no member in reach knows of a cluster".into();
                    if let Some(Caller { address, is_credible }) = &self.door.last_caller {
                        status.detail = format!("no data, but {address} takes it for a member of a cluster");
                        let advice = format!(
                            "If {address} is of {0}'s cluster, start {0} with the --initial-cluster that \
                             `etcdctl member list` shows there, and the same token.",
                            config.name
                        );
                        status.misplaced = Some(advice).filter(|_| !is_credible);
                    }
                    if let Some(version) = blank.heard_older {
                        let ways_on = caulk_storage::Unsupported::WAYS_ON;
                        status.detail =
                            format!("no data, and its peers are still at version {version}. {ways_on}");
                    }
                }
            },
        }
        status
    }

    fn keepers(&self) -> Vec<KeeperStatus> {
        let describe = |info: &KeeperInfo| KeeperStatus {
            answers: self.consensus().and_then(|consensus| consensus.hears_keeper(info.member())),
            contact: self.contact_with(info.member()),
            counts: self.consensus().is_some_and(|consensus| consensus.counts_keeper(info.member())),
            power_safe: self.consensus().is_some_and(|it| it.is_keeper_power_safe(info.member())),
            backstop: self.consensus().and_then(|consensus| consensus.is_backstop(info.member())),
            supported_versions: self.consensus().and_then(|consensus| consensus.versions_of(info.member())),
            ..info.into()
        };
        self.context.contacts.configuration().iter().flat_map(|it| it.keepers()).map(describe).collect()
    }
}

pub fn describe_members(
    config: &Config,
    contacts: &Contacts,
    consensus: Option<&Consensus>,
) -> Vec<MemberStatus> {
    let Some(configuration) = contacts.configuration() else {
        let seed = |(name, address)| MemberStatus { name, address, ..MemberStatus::default() };
        return config.initial_cluster.iter().cloned().map(seed).collect();
    };
    let describe = |(info, member): (&MemberInfo, Member)| MemberStatus {
        client_urls: Vec::new(),
        name: info.name.clone(),
        address: info.address.clone(),
        rack: info.rack.clone(),
        kind: kind_of(member, configuration),
        promote: info.promote,
        added_again: configuration.has_taken_back(member),
        tenure: configuration.tenure(member),
        directory: info.directory.map(hexadecimal),
        supported_versions: consensus.and_then(|consensus| consensus.versions_of(member)),
        contact: None,
        lag_bytes: consensus.and_then(|consensus| consensus.learner_lag(member)),
    };
    configuration.members().iter().map(|info| (info, info.member())).map(describe).collect()
}

fn hexadecimal(directory: DirectoryId) -> String {
    format!("{:016x}", directory.0)
}

fn kind_of(member: Member, configuration: &Configuration) -> MemberKind {
    let (old, new) = match configuration.step() {
        Step::Announce | Step::Finish => (configuration.voters(), configuration.other_voters()),
        Step::Switch => (configuration.other_voters(), configuration.voters()),
    };
    match (old.contains(member), new.contains(member)) {
        (true, true) => MemberKind::Voter,
        (false, true) => MemberKind::Joining,
        (true, false) => MemberKind::Leaving,
        (false, false) => MemberKind::Learner,
    }
}

/// Where the cluster has this node's name, if that is not where it runs. A learner that is to replace a member may
/// rightly have its name, but then it has an address on record, and a directory of its own.
fn expected_address(status: &Status) -> Option<String> {
    let Status { name, address, members, directory, .. } = status;
    let namesake = members.iter().find(|member| member.name == *name && member.address != *address)?;
    let has_its_directory = namesake.directory == *directory;
    (has_its_directory || members.iter().all(|member| member.address != *address))
        .then(|| namesake.address.clone())
}

impl Open {
    fn describe(&self, context: &Context, status: &mut Status) {
        let (consensus, log, contacts) = (&self.consensus, self.consensus.log(), &context.contacts);
        status.role = match consensus.role() {
            RoleName::Follower => Role::Follower,
            RoleName::Candidate => Role::Candidate,
            RoleName::Leader => Role::Leader,
        };
        status.cluster_id = self.storage.cluster().public();
        status.leader = consensus.leader().map(|(leader, _)| contacts.name(leader));
        status.takes_writes = consensus.takes_writes() && !consensus.is_full();
        status.slow_writes = consensus.exposure().map(|exposure| SlowWrites {
            delay_ms: context.config.fsync_window.as_millis() as u64,
            cause: match exposure {
                Exposure::FewDisks => SlowWritesCause::FewDisks,
                Exposure::OneRack => SlowWritesCause::OneRack,
                Exposure::EveryDisk => SlowWritesCause::Setting,
            },
        });
        status.slow_link_ago_s =
            consensus.had_slow_link_at().map(|at| context.now().saturating_sub(at).as_secs());
        status.directory = Some(hexadecimal(self.storage.directory()));
        status.change = match consensus.configuration().step() {
            Step::Announce => Some(ChangeStep::Announce),
            Step::Switch => Some(ChangeStep::Switch),
            Step::Finish => None,
        };
        status.counts = consensus.can_stand_in();
        status.removed = consensus.was_removed(contacts.me());
        let records = consensus.records();
        let describe = |it: &caulk_consensus::Roster| crate::RosterStatus {
            away: contacts.names(it.away),
            trio: contacts.names(it.trio.unwrap_or_default()),
            keepers: contacts.names(it.keepers.keepers()),
        };
        status.on_keepers = records.is_on_keepers();
        status.opening_gates = consensus.is_opening_gates();
        status.awaits_gates = consensus.awaits_gates();
        status.rosters = records.rosters().iter().map(describe).collect();
        status.roster_floor = (records.floor().term.0, records.floor().index.0);
        status.away = records.away().iter().next().map(|member| contacts.name(member));
        status.proven = consensus.is_proven();
        status.permits = consensus.undeniable_trios().into_iter().map(|trio| contacts.names(trio)).collect();
        status.disk_full = self.is_disk_full(context);
        // Tools take both to be on this disk (W722).
        let (commit, end) = (self.written_commit(), self.written_end());
        status.commit_index = commit.index.0;
        (status.first_index, status.last_index) = (log.trim().index.0 + 1, end.index.0);
        (status.last_term, status.commit_term) = (end.term_index().term.0, commit.term_index().term.0);
        status.checkpoint_index = log.rebuild_from().map_or(0, |at| at.index.0);
        (status.log_bytes, status.lacking_bytes) = (log.holdings().bytes(), consensus.lacking_bytes());
        let unread = log.checkpoints().iter().any(|held| held.stage.is_unread());
        let has_skipped = log.may_serve() && !log.is_complete();
        // A pass over an empty disk is quickly made, and the node may not yet know what it lacks.
        let has_the_log = log.is_complete() && log.end().index.0 > 0;
        let has_read_all = self.scrubber.has_seen_everything() && self.owes_a_reading(context).is_none();
        status.verified = has_read_all && !unread && has_the_log;
        status.counters.bytes_set_aside = self.storage.bytes_set_aside();
        status.damage = self.damage();
        status.drops_syncs = self.consensus.drops_syncs();
        status.is_outliving_its_log = self.consensus.is_outliving_its_log();
        status.memo_error = self.storage.memo_error().map(String::from);

        (status.state, status.detail) = match consensus.condition() {
            Condition::Serving if status.leader.is_some() && !log.is_whole() => {
                (State::Serving, "it votes, and is still fetching the state that it missed".into())
            }
            Condition::Serving if status.leader.is_some() && has_skipped => {
                (State::Serving, "in service, and still fetching older log that it missed".into())
            }
            Condition::Serving if status.leader.is_some() => (State::Serving, "in service".into()),
            Condition::Serving => {
                let absent = contacts.voters().without(contacts.me()).except(consensus.reachable());
                status.waiting_for = contacts.names(absent);
                (State::Serving, "healthy, but it hears no leader".into())
            }
            Condition::Repairing if consensus.votes_if_asked() => {
                (State::Repairing, "fetching the state that it missed, and votes if it is asked".into())
            }
            Condition::Repairing if status.damage.is_empty() => {
                (State::Repairing, "verifying its newest entries before it votes".into())
            }
            Condition::Repairing => (State::Repairing, "fetching what is damaged from its peers".into()),
            Condition::Recovering => (State::Recovering, "not yet shown to hold all that it promised".into()),
            Condition::Learning => {
                status.learner = true;
                (State::Recovering, LEARNING.into())
            }
            Condition::Waiting(silent) => {
                status.waiting_for = contacts.names(silent);
                (State::Waiting, waiting(contacts, silent))
            }
            Condition::Unmounted(voters) => {
                status.waiting_for = contacts.names(voters);
                (State::Waiting, unmounted(contacts, voters))
            }
            Condition::Lost(loss) => {
                let loss = report_loss(contacts, &loss);
                let detail = with_next_step(&loss);
                status.loss = Some(loss);
                (State::Lost, detail)
            }
        };
        if status.removed {
            status.detail = "it has been removed from the cluster, and can be stopped".into();
        } else if let Some(expected) = expected_address(status).filter(|_| status.loss.is_none()) {
            status.report_misplaced(&expected);
        }
    }

    fn damage(&self) -> Vec<Damage> {
        let log = self.consensus.log();
        if log.is_anchored() && log.may_serve() || self.consensus.votes_if_asked() {
            return Vec::new();
        }
        let entries = |hole: &EntryRange| Damage::Entries {
            first: hole.after.index.0 + 1,
            last: hole.last.index.0,
            bytes: hole.bytes(),
        };
        let mut damage: Vec<Damage> = log.damage().take(MAX_DAMAGE_LISTED).map(entries).collect();
        for held in log.checkpoints() {
            damage.extend(
                held.lacking().map(|bad| Damage::Checkpoint { index: held.at.index.0, chunks: bad.count() }),
            );
        }
        if !log.is_anchored() {
            damage.extend(self.damaged_after.map(|after| Damage::Tail { after }));
        } else if damage.is_empty() && log.rebuild_from().is_none() {
            damage.push(Damage::Checkpoint { index: 0, chunks: 0 });
        }
        damage
    }
}

impl Context {
    pub(super) fn report_boot(&mut self, boot: &Boot) {
        self.counters.bytes_read_at_start += boot.bytes_read;
        self.report_local_damage(boot.local_damage > 0, "a copy of the metadata, or padding in the log,");
    }

    pub(super) fn report_memo(&mut self, error: Option<&str>) {
        if std::mem::replace(&mut self.lacks_memo, error.is_some()) == error.is_some() {
            return;
        }
        match error {
            Some(error) => self.notice(
                Level::Warning,
                format!(
                    "cannot keep its memo: {error}. A restart would count as a power loss, until --run-dir is in memory \
                     and has room"
                ),
            ),
            None => self.notice(Level::Info, "keeps its memo again".into()),
        }
    }

    /// Reports damage that needed no peer, and has been repaired already.
    pub(super) fn report_local_damage(&mut self, found: bool, what: &str) {
        if found {
            self.counters.damage_found += 1;
            self.notice(Level::Warning, format!("{what} was damaged, and is rewritten"));
        }
    }

    pub(super) fn report(&mut self, event: Event) {
        // A node that is recovering loses sight of its leader again and again. That is no change of leader.
        if let Event::Follows { term, leader } = event
            && self.followed.replace((term, leader)) == Some((term, leader))
        {
            return;
        }
        let counters = &mut self.counters;
        match &event {
            Event::Campaigns(_) => counters.campaigns += 1,
            Event::Voted { .. } => counters.votes_cast += 1,
            Event::Elected { .. } | Event::Resumed { .. } | Event::Follows { .. } => {
                counters.leader_changes += 1
            }
            Event::Damaged(_) | Event::CheckpointDamaged { .. } => counters.damage_found += 1,
            Event::Recovered { .. } => counters.recoveries += 1,
            Event::SetAsideUnseen { first, committed: Some(last), .. } => {
                counters.commits_set_aside += last.0 + 1 - first.0
            }
            _ => {}
        }
        if let Some((level, text)) = words(&self.contacts, event) {
            self.notice(level, text);
        }
    }
}
