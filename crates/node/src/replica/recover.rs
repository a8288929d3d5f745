//! R10: both ends of `caulk recover`, less the sockets.
//!
//! It asks every member what it holds and makes a [`Plan`]. If a person accepts that, it fences them, asks
//! again, and gives them the ruling. It can be interrupted anywhere, and run again.

use super::{Life, Occasion, Replica};
use caulk_consensus::{
    Consensus, Identity, MAX_MEMBERS, Member, Members, PerMember, Ruling, Salvage, Testimony,
};
use caulk_storage::ClusterId;
use serde::{Deserialize, Serialize};

/// Each step is answered with a [`Statement`]. `token` is random, and the same throughout one run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoverStep {
    /// Changes nothing.
    Ask,
    /// Halts the cluster until there is a ruling. Repeat `Ask` until the plan awaits no checkpoint.
    Fence {
        token: u64,
        cluster: ClusterId,
    },
    Rule {
        token: u64,
        ruling: Ruling,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    pub member: Member,
    pub members: Vec<String>,
    address: String,
    takes_writes: bool,
    /// `None` from a blank node.
    testimony: Option<(ClusterId, Testimony)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecoverError {
    #[error("the cluster takes writes, so there is nothing to recover from; nothing was changed")]
    InService,
    #[error(
        "only {answered} members answer, and {needed} are needed; start blank nodes in place of those that are gone"
    )]
    TooFew { answered: usize, needed: usize },
    #[error("these nodes are not each a different member of one cluster; nothing was changed")]
    Mixed,
    #[error("every node is blank, so there is nothing to keep; use `caulk init` or `caulk restore`")]
    AllBlank,
    #[error("another recover, or a restart, came in between; run recover again")]
    NotFenced,
    #[error("the disk is failing: {0}")]
    Disk(String),
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub cluster: ClusterId,
    pub salvage: Salvage,
    /// Whatever only they hold is given up.
    pub absent: Members,
}

impl Plan {
    pub fn new(statements: &[Statement], token: u64) -> Result<Plan, RecoverError> {
        let testified = || statements.iter().filter_map(|statement| statement.testimony.as_ref());
        let members = statements.first().map_or(&[][..], |statement| &statement.members);
        let everyone = Members::all(members.len().min(MAX_MEMBERS));
        let present: Members = statements.iter().map(|statement| statement.member).collect();
        let cluster = testified().map(|(cluster, _)| *cluster).next();
        if present.len() != statements.len()
            || statements.iter().any(|statement| statement.members != members)
            || testified().any(|(other, _)| Some(*other) != cluster)
        {
            return Err(RecoverError::Mixed);
        }
        if statements.iter().any(|statement| statement.takes_writes) {
            return Err(RecoverError::InService);
        }
        // The absent must be too few to carry the old history on.
        let needed = everyone.len() / 2 + 1;
        if present.len() < needed {
            return Err(RecoverError::TooFew { answered: present.len(), needed });
        }
        let mut testimonies = PerMember::<Option<Testimony>>::default();
        for statement in statements {
            testimonies[statement.member] = statement.testimony.clone().map(|(_, testimony)| testimony);
        }
        let addresses: Vec<_> = statements.iter().map(|s| (s.member, s.address.clone())).collect();
        Ok(Plan {
            cluster: cluster.ok_or(RecoverError::AllBlank)?,
            salvage: caulk_consensus::salvage(&testimonies, &addresses, token),
            absent: everyone.except(present),
        })
    }
}

impl Replica {
    /// `applied` is where the state in memory stands.
    pub fn handle_recover(
        &mut self,
        step: RecoverStep,
        applied: Option<Identity>,
    ) -> Result<Statement, RecoverError> {
        match step {
            RecoverStep::Ask => {}
            RecoverStep::Fence { token, cluster } => {
                if let Life::Blank(_) = self.life {
                    _ = self.open_disk(Occasion::Wiped(cluster));
                }
                match self.opened() {
                    Some(open) if open.storage.cluster() != cluster => return Err(RecoverError::Mixed),
                    Some(open) if open.consensus.takes_writes() => return Err(RecoverError::InService),
                    _ => {}
                }
                self.with_open(|open, context| {
                    open.consensus.fence(context.now());
                    open.fenced_by = Some(token);
                    open.flush(context)
                });
            }
            RecoverStep::Rule { token, ruling } => {
                let ruled = self.with_open(|open, context| {
                    let fenced = open.fenced_by.take_if(|fenced_by| *fenced_by == token).is_some();
                    if fenced {
                        open.consensus.rule(context.now(), ruling);
                    }
                    open.flush(context).map(|()| fenced)
                });
                if ruled == Some(false) || matches!(self.life, Life::Blank(_)) {
                    return Err(RecoverError::NotFenced);
                }
            }
        }
        if let Life::Failed { error, .. } = &self.life {
            return Err(RecoverError::Disk(error.clone()));
        }
        let config = &self.context.config;
        Ok(Statement {
            member: config.me,
            members: config.names.clone(),
            address: config.address.clone(),
            takes_writes: self.consensus().is_some_and(Consensus::takes_writes),
            testimony: self.opened().map(|open| (open.storage.cluster(), open.consensus.testimony(applied))),
        })
    }
}
