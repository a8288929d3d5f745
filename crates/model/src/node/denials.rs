//! A target is enough if every quorum that has no witness is denied.

use super::Node;
use crate::environment::Environment;
use crate::switch::Switch;
use crate::types::*;

impl Node {
    pub(super) fn best_chain(&self, env: &Environment) -> EntryId {
        let log = |n: usize| {
            if n < N { self.answers[n].map(|a| a.log) } else { self.tails[n - N].map(|t| t.1.log) }
        };
        let mut logs: [Log; N + KEEPERS] = std::array::from_fn(|n| log(n).unwrap_or_default());
        if env.on(Switch::NoSpares) {
            logs.iter_mut().for_each(|l| l.keep_up_to(env.tree.index(l.end(&env.tree))));
        }
        env.tree.best_whole(&logs)
    }

    /// Those who pass `test`, on the directories that `target` names.
    pub(super) fn who(&self, target: EntryId, env: &Environment, test: impl Fn(&Answer) -> bool) -> NodeSet {
        let config = env.tree.config(target);
        let is_believed = |n: usize, a: &Answer| {
            let of_a_stranger = if a.serving { Switch::StrangersVouch } else { Switch::StrangersRuleOut };
            env.counts(&config, n, a.name) || env.on(of_a_stranger)
        };
        set_of(|n| self.answers[n].as_ref().is_some_and(|a| is_believed(n, a) && test(a)))
    }

    /// Whether a member of `q` has rosters that speak for all beyond `target`, and that all pass `test`.
    pub(super) fn on_record(
        &self,
        q: NodeSet,
        target: EntryId,
        env: &Environment,
        test: impl Fn(Roster) -> bool,
    ) -> bool {
        let end = env.tree.term_index(target);
        let has_record = |a: &Answer| !a.lost_term && (!a.is_void || env.on(Switch::ImagesKeepRosters));
        q & self.who(target, env, |a| has_record(a) && a.released <= end && a.rosters.all().all(&test)) != 0
    }

    /// Whether `q` has done nothing beyond `target` with keepers.
    pub(super) fn is_kept_denied(&self, q: NodeSet, target: EntryId, env: &Environment) -> bool {
        self.is_kept_denied_by(env.on(Switch::GateInRow2), q, target, env)
    }

    /// Whether `q` has committed nothing beyond `target` with keepers. It may have elected with them.
    fn is_kept_commit_denied(&self, q: NodeSet, target: EntryId, env: &Environment) -> bool {
        let is_within = |tail: Tail| env.tree.term_index(tail.end) <= env.tree.term_index(target);
        let covering =
            keeper_set(|k| self.tails[k].is_some_and(|(_, it)| it.covers_all_runs && is_within(it)));
        self.is_kept_denied_by(true, q, target, env)
            || covering == env.keepers
            || covering != 0 && env.on(Switch::OneKeeperCovers)
    }

    fn is_kept_denied_by(&self, heeds_gates: bool, q: NodeSet, target: EntryId, env: &Environment) -> bool {
        let heeds_gates = heeds_gates && !self.knows_of_a_keepers_image(env);
        let vouches = |k: usize, named: Run| {
            self.tails[k].is_some_and(|(run, tail)| {
                (run == named
                    || tail.stopped & run_bit(named) != 0
                    || heeds_gates && (tail.shut | tail.moving) & run_bit(named) != 0
                    || named != 0 && env.on(Switch::AnyRunVouches))
                    && env.tree.term_index(tail.end) <= env.tree.term_index(target)
            })
        };
        let stopped =
            self.who(target, env, |a| a.has_stopped && a.acked_at_most <= env.tree.term_index(target));
        env.keepers == 0
            || env.switch.reports_kept() && q & !stopped == 0
            || env.on(Switch::KeepersNotAsked)
            || self.on_record(q, target, env, |r| {
                r.away & q != 0 || r.keepers == NO_RUNS || (0..KEEPERS).any(|k| vouches(k, r.keepers[k]))
            })
    }

    /// Whether no quorum can have committed anything beyond `target`, or elected in a term that no answer reaches.
    pub(super) fn is_all_denied(&self, target: EntryId, env: &Environment) -> bool {
        self.is_denied_by(true, target, env)
    }

    pub(super) fn is_denied_by(&self, minds_keepers: bool, target: EntryId, env: &Environment) -> bool {
        let (config, end) = (env.tree.config(target), env.tree.term_index(target));
        let witnesses = self.who(target, env, |a| a.serving);
        // One disk may be an old image. So logs and marks are believed only in pairs, and among four answers.
        let is_checked = config.voters == config.other
            && (config.voters & self.who(target, env, |_| true)).count_ones() >= 4;
        let ages = env.any_three && !env.on(Switch::ReportingTrios) || env.on(Switch::KeepAll);
        let ages = (ages || env.on(Switch::DenialsUnderRack)) && !env.on(Switch::NoDenials);
        // A trio also commits at once if a member that it calls away has a copy. So the other two must be witnesses.
        let is_flanked = (witnesses & config.voters).count_ones() >= 2;
        let ages = ages && (is_flanked || env.on(Switch::LogsWithoutWitnesses) || env.on(Switch::KeepAll));
        let by_log = self
            .who(target, env, |a| is_checked && ages && !a.lost_term && !a.is_void && a.aged_at_most <= end);
        let by_mark = self.who(target, env, |a| is_checked && a.has_stopped && a.acked_at_most <= end);
        let is_denied = |q: NodeSet| {
            let is_apart = || self.on_record(q, target, env, |r| r.away & q != 0);
            let has_not_aged = (q & by_log).count_ones() >= 2;
            match q.count_ones() {
                0..=2 => true,
                _ if env.on(Switch::ThreeWitnesses) => false,
                4 if env.on(Switch::OneWitness) || env.on(Switch::OwnQuorums) && q >> self.me & 1 == 0 => {
                    true
                }
                _ if (q & !by_mark).count_ones() <= 1 + env.on(Switch::TwoUnmarked) as u32 => true,
                3 => {
                    (has_not_aged
                        || self.on_record(q, target, env, |r| {
                            r.trio != q || r.away & q != 0 || env.on(Switch::TrioIgnored)
                        }))
                        && (!minds_keepers
                            || self.is_kept_denied(q, target, env)
                            || has_not_aged && env.on(Switch::LogsDenyKept))
                        && (!env.stands(q) || is_apart())
                }
                _ => is_apart() || has_not_aged && env.on(Switch::KeepAll),
            }
        };
        self.voter_sets(target, env).into_iter().all(|voters| match voters.count_ones() {
            5 => subsets(voters & !witnesses).all(is_denied),
            _ => (voters & !witnesses).count_ones() < majority(voters),
        })
    }

    /// The highest of the witnesses' logs if that will do, and otherwise the best chain.
    pub(super) fn by_denials(&self, env: &Environment) -> Option<EntryId> {
        let ends = self.answers.iter().flatten().filter(|a| a.serving).map(|a| a.log.end(&env.tree));
        let will_do = |&target: &EntryId| self.is_all_denied(target, env);
        ends.reduce(|a, b| env.tree.max(a, b))
            .filter(will_do)
            .or_else(|| Some(self.best_chain(env)).filter(will_do))
    }

    fn majorities_without_a_witness(
        &self,
        target: EntryId,
        env: &Environment,
    ) -> impl Iterator<Item = NodeSet> {
        // Among all the voters' answers, one that is proven and damaged shows a commit as well as a witness does.
        let is_witness = |a: &Answer| a.serving || a.proven && env.switch.reports_kept();
        let (config, witnesses) = (env.tree.config(target), self.who(target, env, is_witness));
        let of = move |voters: NodeSet| {
            subsets(voters & !witnesses).filter(move |q| q.count_ones() == majority(voters))
        };
        of(config.voters).chain(of(config.other))
    }

    /// Whether only a keeper's disk that is declared power-safe may have denied that a majority committed more.
    pub(super) fn may_rest_on_a_declaration(&self, best: EntryId, env: &Environment) -> bool {
        self.tails.iter().flatten().any(|(_, tail)| tail.moving != 0)
            && !env.on(Switch::DeclarationsNeedNoLeap)
            && self.majorities_without_a_witness(best, env).any(|q| !self.is_kept_denied(q, best, env))
    }

    /// All the voters have answered. A majority that may have used keepers must still be heard on all its disks.
    pub(super) fn awaits_keeper(&self, best: EntryId, env: &Environment) -> bool {
        let answered = keeper_set(|k| self.tails[k].is_some());
        let is_heard = |q: NodeSet| {
            let is_whole = |r: Roster| {
                let named = keeper_set(|k| r.keepers[k] != 0);
                named & !answered == 0
                    || env.on(Switch::FourDisksSuffice)
                        && q.count_ones() + (answered & named).count_ones() >= 4
            };
            self.is_kept_denied(q, best, env) || self.on_record(q, best, env, is_whole)
        };
        env.prompt_keepers & !answered != 0
            || answered != env.keepers
                && !env.on(Switch::NoWaitForKeepers)
                && !self.majorities_without_a_witness(best, env).all(is_heard)
    }

    /// Whether a member of `q` stopped cleanly while it was on keepers, and no voter has kept its power since.
    fn is_denied_by_one_mark(&self, q: NodeSet, best: EntryId, env: &Environment) -> bool {
        let (config, end) = (env.tree.config(best), env.tree.term_index(best));
        let survivors = self.who(best, env, |a| a.proven && leaps(end.0, a.term) == 0);
        let stopped = self.who(best, env, |a| a.on_keepers && a.has_stopped && a.acked_at_most <= end);
        q & stopped != 0 && (config.voters | config.other) & survivors == 0
    }

    /// Saves the highest entry beyond `best` that any answer has evidence of, and returns whether there is one.
    pub(super) fn save_report(&mut self, best: EntryId, env: &Environment) -> bool {
        let of_voters = self.answers.iter().flatten().map(|a| a.written_at_least.max(a.reported));
        let of_keepers = self.tails.iter().flatten().map(|t| env.tree.term_index(t.1.end));
        let shown = of_voters.chain(of_keepers).max().filter(|&it| it > env.tree.term_index(best));
        self.disk.reported = self.disk.reported.max(shown.unwrap_or_default());
        shown.is_some()
    }

    pub fn reports_kept(&self, env: &Environment) -> bool {
        env.switch.reports_kept() && self.lost && self.is_loss_shown(self.best_chain(env), env)
    }

    /// Whether a keeper, or in three alternatives a roster, shows that `best` may lack a commit.
    pub(super) fn is_loss_shown(&self, best: EntryId, env: &Environment) -> bool {
        let is_beyond = |t: &(Run, Tail)| env.tree.term_index(t.1.end) > env.tree.term_index(best);
        let was_quick = |q: NodeSet| {
            (env.on(Switch::ReportingTrios) || env.stands(q))
                && q & self.who(best, env, |a| a.rosters.name(q)) != 0
        };
        let was_kept = |q: NodeSet| {
            let is_hidden = env.on(Switch::BlackoutHidesKeepers) && self.is_blackout(best, env);
            let is_cleared =
                || self.is_denied_by_one_mark(q, best, env) || self.is_kept_commit_denied(q, best, env);
            env.switch.reports_kept() && !is_hidden && !is_cleared()
        };
        self.tails.iter().flatten().any(is_beyond) && !env.on(Switch::KeeperEndIgnored)
            || self.majorities_without_a_witness(best, env).any(|q| was_quick(q) || was_kept(q))
    }
}
