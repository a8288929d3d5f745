//! What a survey must allow for when too few voters have kept their power, or a disk may be an old image.

use super::Node;
use crate::environment::Environment;
use crate::switch::Switch;
use crate::types::*;

impl Node {
    /// Whether the voters that are not proven could have committed something beyond `best` at once, and all have dropped it.
    pub(super) fn is_blackout(&self, best: EntryId, env: &Environment) -> bool {
        let config = env.tree.config(best);
        let proven = set_of(|n| self.answers[n].is_some_and(|a| a.proven && a.name == config.names[n]));
        // Where a majority with keepers is reported, it needs no leap.
        let minds_keepers = !env.switch.reports_kept();
        let commits_at_once = |voters: NodeSet| {
            let others = voters & !proven;
            let with_keepers =
                |q: NodeSet| q.count_ones() >= majority(voters) && !self.is_kept_denied(q, best, env);
            others.count_ones() >= majority(voters)
                && (!env.is_exposed(others, voters) || env.switch.is_strict())
                || minds_keepers && !env.on(Switch::KeptNoLeap) && subsets(others).any(with_keepers)
        };
        env.switch.minds_blackouts()
            && (commits_at_once(config.voters) || commits_at_once(config.other))
            && !self.is_denied_by(minds_keepers || env.switch.is_strict(), best, env)
    }

    /// Whether a commit beyond `best` may have left just entries past a gap, or be on a directory that is not mounted.
    pub(super) fn fears_a_dropped_commit(&self, best: EntryId, env: &Environment) -> bool {
        let config = env.tree.config(best);
        let logs = self.answers.map(|a| a.map_or(Log::default(), |a| a.log));
        let is_past_a_gap = env.tree.term_index(env.tree.best_on_two(&logs)) > env.tree.term_index(best);
        let strangers = set_of(|n| self.answers[n].is_some_and(|a| a.name != config.names[n]));
        let is_unmounted = strangers & (config.voters | config.other) != 0;
        self.is_blackout(best, env)
            && (is_past_a_gap && !env.on(Switch::GapsAreTears)
                || is_unmounted && !env.on(Switch::EmptyDirectoriesAnswer))
    }

    /// Whether voters that are on record for dropping syncs, and have left no mark, could have committed something beyond `best` at once.
    pub(super) fn doubts_caught_disks(&self, best: EntryId, env: &Environment) -> bool {
        let (config, end) = (env.tree.config(best), env.tree.term_index(best));
        let suspects = self.who(best, env, |a| !(a.proven || a.has_stopped && a.acked_at_most <= end));
        // A trio commits at once whatever a fourth voter holds, even one that it calls away.
        let is_denied = |q: NodeSet| match q.count_ones() {
            0..=2 => true,
            3 if env.on(Switch::ProofIgnoresTrios) => true,
            size => self.on_record(q, best, env, |r| r.away & q != 0 || size == 3 && r.trio != q),
        };
        let commits_at_once = |voters: NodeSet| {
            let among = voters & suspects;
            among.count_ones() >= majority(voters)
                && !env.is_exposed(among, voters)
                && !(env.switch.demands_proof() && voters.count_ones() == 5 && subsets(among).all(is_denied))
        };
        self.is_blackout(best, env) && (commits_at_once(config.voters) || commits_at_once(config.other))
    }

    /// One mark clears such a voter, so it promises nothing while that could come back.
    pub(super) fn sits_out(&self, env: &Environment) -> bool {
        let is_binding = env.switch.has_caught_disks() && !env.on(Switch::CaughtDiskActs);
        is_binding && self.disk.mark != Mark::None && env.now < self.withdrawn_at
    }

    /// How many epochs a survey of everyone passes.
    pub(super) fn epochs_to_pass(&self, target: EntryId, env: &Environment) -> u16 {
        let is_vouched = env.on(Switch::OneWitnessNoLeap) && self.answers.iter().flatten().any(|a| a.serving);
        let may_be_lost = self.is_blackout(target, env) || self.may_rest_on_a_declaration(target, env);
        if may_be_lost && !env.on(Switch::NoLeaps) && !is_vouched { LEAP } else { 1 }
    }

    /// What a leader tells its followers: the newest commit that has aged on each voter.
    pub fn ages(&self, env: &Environment) -> AgedLogs {
        let aged = |y: Promise| self.disk.log.id[env.tree.index(self.commit).min(y.aged as usize)];
        self.promises.map(|promise| {
            promise.map_or_else(Default::default, |y| (y.name, env.tree.term_index(aged(y)), y.named))
        })
    }

    pub(super) fn aged_in_metadata(&self, env: &Environment) -> TermIndex {
        let young = self.synced.iter().rposition(|&(at, _)| at + W <= env.now);
        let saved = young.and_then(|aged| self.synced[aged..].iter().map(|(_, disk)| disk.saved).min()?);
        let named = saved.filter(|&saved| env.tree.extends(self.known_commit, saved));
        named.map(|named| env.tree.term_index(named)).unwrap_or_default()
    }

    pub fn hear_of_ages(&mut self, theirs: AgedLogs) {
        for (own, theirs) in self.aged_logs.iter_mut().zip(theirs) {
            *own = match own.0 == theirs.0 {
                true => (own.0, own.1.max(theirs.1), own.2.max(theirs.2)),
                false => std::cmp::max_by_key(theirs, *own, |aged| aged.1),
            };
        }
    }

    /// Whether a keeper's disk ends before where a voter knows its gate to have been. No keeper's record is then believed.
    pub(super) fn knows_of_a_keepers_image(&self, env: &Environment) -> bool {
        let is_old = |k: usize| {
            let end = self.tails[k].map(|(_, tail)| env.tree.term_index(tail.end));
            self.answers.iter().flatten().any(|a| end.is_some_and(|end| end < a.gates[k]))
        };
        (0..KEEPERS).any(is_old) && !env.on(Switch::ImagesOfKeepersDeny)
    }

    /// A disk that lacks what any answer knows to have aged on it denies nothing.
    pub(super) fn distrust_images(&mut self, env: &Environment) {
        for n in (0..N).filter(|_| !env.on(Switch::ImagesDeny)) {
            let Some(a) = self.answers[n].filter(|a| !a.serving) else { continue };
            let exposes = |b: &Answer| {
                let (name, aged, named) = b.aged_logs[n];
                let is_old =
                    a.saved.is_some_and(|saved| saved < named) && !env.on(Switch::OnlyLogsShowImages);
                name == a.name && (a.acked_at_most < aged || is_old)
            };
            if self.answers.iter().flatten().any(exposes) {
                self.disk.is_void |= n == self.me;
                let (acked_at_most, aged_at_most) = ((u16::MAX, 0), (u16::MAX, 0));
                self.answers[n] = Some(Answer { acked_at_most, aged_at_most, is_void: true, ..a });
            }
        }
    }
}
