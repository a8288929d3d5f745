//! Puts the replica into words: its part of `/status`, and a line in the operator's log for each decision.

use super::{Context, Life, Open, Replica};
use crate::api::{Level, Output};
use crate::config::Config;
use crate::status::{self, Damage, Loss, Role, State, Status};
use caulk_consensus::{
    self as consensus, Condition, EntryRange, Event, Grounds, LossCause, Members, RoleName, Stage,
};
use caulk_storage::Boot;

/// A status lists no more damage than this.
const MAX_DAMAGE_LISTED: usize = 100;

impl Replica {
    pub fn status(&self) -> Status {
        let Context { config, counters, term, .. } = &self.context;
        let mut status = Status {
            name: config.name(config.me).into(),
            members: config.names.clone(),
            address: config.address.clone(),
            rack: config.rack.clone(),
            term: term.0,
            leader_silent_ms: self.leader_silence().as_millis() as u64,
            counters: *counters,
            ..Status::default()
        };
        match &self.life {
            Life::Open(open) => {
                open.describe(config, &mut status);
                status.scrub_overdue = open.scrubber.is_overdue(self.now());
            }
            Life::Failed { error, .. } => {
                status.state = State::Repairing;
                status.detail = format!("the disk cannot be used ({error}); the node keeps trying it");
                status.damage.push(Damage::Disk { error: error.clone() });
            }
            Life::Blank(blank) => {
                match blank.waiting_for(Members::all(config.names.len()).without(config.me)) {
                    Some(silent) => {
                        (status.state, status.waiting_for) = (State::Waiting, names(config, silent));
                        status.detail =
                            "the disk is empty; a second member must confirm which cluster this is".into();
                    }
                    None => {
                        status.state = State::Blank;
                        status.detail = "no data, and no member in reach knows of a cluster".into();
                    }
                }
            }
        }
        status
    }
}

impl Open {
    fn describe(&self, config: &Config, status: &mut Status) {
        let (consensus, log) = (&self.consensus, self.consensus.log());
        status.role = match consensus.role() {
            RoleName::Follower => Role::Follower,
            RoleName::Candidate => Role::Candidate,
            RoleName::Leader => Role::Leader,
        };
        status.cluster_id = self.storage.cluster().public();
        status.leader = consensus.leader().map(|(leader, _)| config.name(leader).into());
        status.takes_writes = consensus.takes_writes() && !consensus.is_full();
        status.proven = consensus.is_proven();
        status.permits = consensus.permits().map(|trio| names(config, trio)).collect();
        status.disk_full = !self.room.is_left() || consensus.is_full();
        (status.first_index, status.last_index) = (log.trim().index.0 + 1, log.end().index.0);
        status.commit_index = log.commit().index.0;
        status.checkpoint_index = log.rebuild_from().map_or(0, |at| at.index.0);
        (status.log_bytes, status.lacking_bytes) = (log.holdings().bytes(), consensus.lacking_bytes());
        let unread = log.checkpoints().iter().any(|held| held.stage == Stage::Written);
        status.verified = self.scrubber.has_seen_everything() && !unread;
        status.counters.bytes_set_aside = self.storage.bytes_set_aside();
        status.damage = self.damage();

        (status.state, status.detail) = match consensus.condition() {
            Condition::Serving if status.leader.is_some() => (State::Serving, "in service".into()),
            Condition::Serving => {
                let absent =
                    Members::all(config.names.len()).without(config.me).except(consensus.reachable());
                status.waiting_for = names(config, absent);
                (State::Serving, "healthy, but it hears no leader".into())
            }
            Condition::Repairing => (State::Repairing, "fetching what is damaged from its peers".into()),
            Condition::Recovering => (State::Recovering, "not yet shown to hold all that it promised".into()),
            Condition::Waiting(silent) => {
                status.waiting_for = names(config, silent);
                (State::Waiting, waiting(config, silent))
            }
            Condition::Lost(loss) => {
                let loss = report_loss(config, &loss);
                let detail = with_next_step(&loss);
                status.loss = Some(loss);
                (State::Lost, detail)
            }
        };
        if status.state == State::Waiting && consensus.seats().is_elsewhere(config.me, &config.address) {
            status.report_seat_elsewhere(consensus.seats().address(config.me));
        }
    }

    fn damage(&self) -> Vec<Damage> {
        let log = self.consensus.log();
        let entries = |hole: &EntryRange| Damage::Entries {
            first: hole.after.index.0 + 1,
            last: hole.last.index.0,
            bytes: hole.bytes(),
        };
        let mut damage: Vec<Damage> = log.holes().iter().take(MAX_DAMAGE_LISTED).map(entries).collect();
        for held in log.checkpoints() {
            damage.extend(
                held.lacking().map(|bad| Damage::Checkpoint { index: held.at.index.0, chunks: bad.count() }),
            );
        }
        if !log.is_anchored() {
            damage.extend(self.damaged_after.map(|after| Damage::Tail { after }));
        } else if damage.is_empty() && !log.is_whole() {
            damage.push(Damage::Checkpoint { index: 0, chunks: 0 });
        }
        damage
    }
}

impl Context {
    pub(super) fn report_boot(&mut self, boot: &Boot) {
        self.counters.bytes_read_at_start += boot.bytes_read;
        self.report_local_damage(boot.local_damage > 0, "a copy of the metadata, or padding in the log,");
        boot.damage.iter().for_each(|&hole| self.report(Event::Damaged(hole)));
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
            Event::Stood(_) => counters.campaigns += 1,
            Event::Voted { .. } => counters.votes_cast += 1,
            Event::Elected { .. } | Event::Follows { .. } => counters.leader_changes += 1,
            Event::Damaged(_) | Event::CheckpointDamaged { .. } => counters.damage_found += 1,
            Event::Recovered(_) => counters.recoveries += 1,
            Event::Moved { member, address } if *member != self.config.me => {
                self.output.push_back(Output::Moved { member: *member, address: address.clone() });
            }
            _ => {}
        }
        let (level, text) = words(&self.config, event);
        self.notice(level, text);
    }
}

fn words(config: &Config, event: Event) -> (Level, String) {
    use Level::{Error, Info, Warning};
    let list = |members| names(config, members).join(", ");
    match event {
        Event::Booted { proven: true, why } => (Info, format!("starts proven: {why}")),
        Event::Booted { proven: false, why } => {
            (Warning, format!("starts unproven, and will recover: {why}"))
        }
        Event::Stood(term) => (Info, format!("campaigns for term {}", term.0)),
        Event::Voted { term, candidate } => {
            (Info, format!("votes for {} in term {}", config.name(candidate), term.0))
        }
        Event::Elected { term, voters } => {
            (Info, format!("leads in term {}, elected by {}", term.0, list(voters)))
        }
        Event::Follows { term, leader } => {
            (Info, format!("follows {} in term {}", config.name(leader), term.0))
        }
        Event::SteppedDown { why } => (Info, format!("steps down: {why}")),
        Event::TrioChanged(Some(trio)) => {
            (Warning, format!("only {} keep up: asking for permits", list(trio)))
        }
        Event::TrioChanged(None) => (Info, "four nodes keep up again".into()),
        Event::Damaged(range) => {
            (Warning, format!("{} damaged or missing", entries(range.after.index.0 + 1, range.last.index.0)))
        }
        Event::CheckpointDamaged { at, chunks } => {
            (Warning, format!("checkpoint {} has {chunks} bad chunks", at.index.0))
        }
        Event::Repaired => (Info, "repaired: no known damage is left".into()),
        Event::Surveying => (Warning, "no peer in reach has what this node lacks: surveying".into()),
        Event::Waiting(silent) => (Warning, waiting(config, silent)),
        Event::Lost(loss) => (Error, with_next_step(&report_loss(config, &loss))),
        Event::Decided { target, grounds } => {
            let evidence = match grounds {
                Grounds::Witnesses(witnesses) => {
                    format!("{} are serving and hold every commit", list(witnesses))
                }
                Grounds::Everyone => "every member answered, and nothing points beyond it".into(),
            };
            (
                Info,
                format!(
                    "recovers to entry {} of term {}: {evidence}",
                    target.index.0, target.leader_id.term.0
                ),
            )
        }
        Event::Recovered(end) => (Info, format!("recovered: proven up to entry {}", end.index.0)),
        Event::Jumped { from, to } => (
            Warning,
            format!("the log after entry {} is trimmed: going on from entry {}", from.index.0, to.index.0),
        ),
        Event::Transferring(at) => (Info, format!("fetching checkpoint {}", at.index.0)),
        Event::Moved { member, address } => {
            (Warning, format!("{} has moved to {address}", config.name(member)))
        }
        Event::Ruled { kept } => (
            Warning,
            format!("a forced recovery was applied: the history is kept up to entry {}", kept.index.0),
        ),
    }
}

fn names(config: &Config, members: Members) -> Vec<String> {
    let known = members.filter(|member| member.position() < config.names.len());
    known.iter().map(|member| config.name(member).into()).collect()
}

fn entries(first: u64, last: u64) -> String {
    if first == last { format!("entry {first} is") } else { format!("entries {first} to {last} are") }
}

fn waiting(config: &Config, silent: Members) -> String {
    // A node is never silent to itself, so all have answered, and these may yet find more.
    if silent.contains(config.me) {
        return format!("waiting for {} to finish searching and repairing", names(config, silent).join(", "));
    }
    format!(
        "waiting for {}, who may hold writes that no one in reach can vouch for",
        names(config, silent).join(", ")
    )
}

fn report_loss(config: &Config, loss: &consensus::Loss) -> Loss {
    let (first, last) = (loss.first.0, loss.last.map(|last| last.0));
    let no_copy = |evidence: String| {
        let which = last.map_or(format!("entry {first}, and any after it, is"), |last| entries(first, last));
        let verdict = if loss.certain { "lost" } else { "perhaps lost" };
        (
            status::LossCause::NoIntactCopy,
            format!("{which} {verdict}: no intact copy is left, and {evidence}"),
        )
    };
    let (cause, reason) = match loss.cause {
        LossCause::Floors(who) => {
            no_copy(format!("{} finished writing further", names(config, who).join(", ")))
        }
        LossCause::Heads(who) => {
            no_copy(format!("{} may have acknowledged more", names(config, who).join(", ")))
        }
        LossCause::Checkpoints => {
            no_copy("they are trimmed, and no checkpoint can be pieced together".into())
        }
        LossCause::Diverged => (
            status::LossCause::TwoHistories,
            format!(
                "two histories: entry {first} was committed, yet a node was told to cut it; both are kept"
            ),
        ),
        LossCause::Fenced => (status::LossCause::ForcedRecovery, "halted by `caulk recover`".into()),
    };
    Loss { certain: loss.certain, first, last, cause, reason }
}

fn with_next_step(loss: &Loss) -> String {
    match loss.cause {
        status::LossCause::ForcedRecovery => {
            format!("{}; if that was interrupted, run it again", loss.reason)
        }
        _ => format!("{}; see `caulk recover`", loss.reason),
    }
}
