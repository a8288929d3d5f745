//! The operator's commands, as a script runs them.

use super::args::{Args, Result};
use super::story::Story;
use crate::console::Fate;
use crate::nodes::{MAX_NODES, NodeSet};
use crate::operator::Ending;
use caulk_admin::recover::{Consent, Options, Outcome, Reason};
use caulk_consensus::EntryId;

impl Story {
    /// With `killed`, each run is killed one request later than the last, and the next begins at once. After each change in the
    /// members, the count starts afresh.
    pub fn replace(&mut self, args: &Args) -> Result {
        let machines = NodeSet::all(MAX_NODES);
        let new = args.nodes_in("by", machines).and_then(|it| it.iter().next()).ok_or("by whom?")?;
        let (old, mut requests) = (args.node(machines)?, 1);
        for _ in 0..100 {
            let before = self.world.configuration();
            let fate = if args.has("killed") { Fate::KilledAfter(requests) } else { Fate::Finishes };
            match self.world.replace(old, new, fate)? {
                Some(Ok(())) => return Ok("replaced".into()),
                Some(Err(error)) => return Ok(format!("replace fails: {error:#}")),
                None if self.world.configuration() == before => requests += 1,
                None => requests = 1,
            }
        }
        Err("no run finished".into())
    }

    /// `caulk recover --accept-loss`, on these nodes. From here on each era is judged apart.
    pub fn recover(&mut self, present: NodeSet) -> Result {
        let top = self.world.oracle.newest_commit();
        self.recover_partly(present, present)?;
        let recoveries = self.world.force_recovery(present, 0)?;
        let describe = |kept: EntryId| match kept {
            EntryId::GENESIS => "recover keeps nothing\n",
            _ if self.world.oracle.leads_to(top, kept) => "recover keeps every commit\n",
            _ => "recover gives up some commits\n",
        };
        Ok(recoveries.into_iter().map(describe).collect())
    }

    /// A run that gives the scrubbers no time first, and whose decision reaches only `told`.
    pub fn recover_partly(&mut self, present: NodeSet, told: NodeSet) -> Result<Ending> {
        self.recover_until_killed(present, Fate::Applies(told))
    }

    /// One run, which gives the scrubbers no time first, and without `--accept-old-access`.
    pub fn recover_once(&mut self, args: &Args, present: NodeSet) -> Result {
        self.world.begin_judging_by_era();
        let fate = if args.has("losing-previews") { Fate::LosesPreviews } else { Fate::Finishes };
        let options = Options { accept_old_access: false, ..self.world.recover_options() };
        match self.world.recover_once(present, fate, &options)? {
            Some(Ok(Outcome::Recovered { .. })) => Ok("recovered".into()),
            Some(Err(reason)) => Ok(format!("recover stops: {reason:?}")),
            _ => Err("it asks a question".into()),
        }
    }

    /// A run that is killed as soon as it has fenced `told`.
    pub fn fence(&mut self, present: NodeSet, told: NodeSet) -> Result<()> {
        self.recover_until_killed(present, Fate::Fences(told))?
            .map_or(Ok(()), |_| Err("they were not fenced".into()))
    }

    fn recover_until_killed(&mut self, present: NodeSet, fate: Fate) -> Result<Ending> {
        self.world.begin_judging_by_era();
        Ok(self.world.recover(present, fate, self.world.recover_options())?)
    }

    /// One run, which is killed before it changes anything.
    fn look(&mut self, present: NodeSet, consent: Consent) -> Result<Ending> {
        let gone = self.gone.iter().map(|node| node.name()).collect();
        let options = Options { consent, gone, ..self.world.recover_options() };
        Ok(self.world.recover_once(present, Fate::Fences(NodeSet::default()), &options)?)
    }

    pub fn dry_run(&mut self, present: NodeSet) -> Result {
        self.would_go_on(present, Consent::AsShown)
    }

    pub fn accept_that_plan(&mut self, present: NodeSet) -> Result {
        self.would_go_on(present, Consent::Plan(self.plan.ok_or("which plan?")?))
    }

    fn would_go_on(&mut self, present: NodeSet, consent: Consent) -> Result {
        match self.look(present, consent)? {
            None => Ok("recover would go on".into()),
            Some(Err(Reason::KeepsLess)) => Ok("recover would stop: it keeps less than was shown".into()),
            Some(Err(Reason::PlanChanged)) => Ok("recover would stop: the plan has changed".into()),
            Some(_) => Err("there is no plan".into()),
        }
    }

    pub fn look_for_room(&mut self, present: NodeSet) -> Result {
        let is_short =
            matches!(self.recover_partly(present, NodeSet::default())?, Some(Err(Reason::FewCopies)));
        Ok(format!("recover finds {} room", if is_short { "too little" } else { "enough" }))
    }

    pub fn call_roll(&mut self, present: NodeSet) -> Result {
        let is_short = matches!(self.look(present, Consent::Withheld)?, Some(Err(Reason::TooFew)));
        Ok(format!("recover finds {} voters", if is_short { "too few" } else { "enough" }))
    }

    pub fn absent_learners(&mut self, present: NodeSet) -> Result {
        match self.look(present, Consent::Withheld)? {
            Some(Ok(Outcome::Planned(plan))) => {
                Ok(format!("recover misses {:?}", plan.summary.absent_learners))
            }
            _ => Err("there is no plan".into()),
        }
    }

    pub fn unheard_keepers(&mut self, present: NodeSet) -> Result {
        match self.look(present, Consent::Withheld)? {
            Some(Ok(Outcome::Planned(plan))) => {
                Ok(format!("recover misses {:?}", plan.summary.unheard_keepers))
            }
            Some(Err(Reason::TooFew)) => Ok("recover asks who is gone".into()),
            _ => Err("there is no plan".into()),
        }
    }

    pub fn plan_recovery(&mut self, present: NodeSet) -> Result {
        match self.look(present, Consent::Withheld)? {
            Some(Ok(Outcome::Undecided(_))) => return Ok("recover asks which branch to keep".into()),
            Some(Ok(Outcome::Planned(plan))) => self.plan = Some(plan.summary.hash()),
            _ => self.plan = None,
        }
        Ok("recover asks nothing".into())
    }
}
