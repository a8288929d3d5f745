//! Lets go of the members that an interrupted run has halted, if the rest have gone on without them.
//!
//! A fence is a promise to a run that may still be going, so the member cannot end it. Only a person can say that the run is over.

use super::failure::Reason;
use super::inquiry::{ANSWER_TIME, take_step};
use crate::Driver;
use anyhow::{Result, ensure};
use caulk_node::{RecoverReply, RecoverStep};
use futures_util::future::join_all;

/// The members that are halted beside a leader that takes writes.
pub struct StaleFences<'a, D: Driver> {
    pub leader: String,
    halted: Vec<(&'a D::Endpoint, String, RecoverStep)>,
}

impl<'a, D: Driver> StaleFences<'a, D> {
    /// `None` if there are none. Changes nothing.
    pub async fn find(driver: &D, endpoints: &'a [D::Endpoint]) -> Option<Self> {
        let asked =
            join_all(endpoints.iter().map(|at| take_step(driver, at, &RecoverStep::Ask, ANSWER_TIME))).await;
        let replies =
            Vec::from_iter(endpoints.iter().zip(asked).filter_map(|(at, reply)| Some((at, reply.ok()?))));
        let (_, leader) = replies.iter().find(|(_, reply)| reply.takes_writes())?;
        let lift = |(at, reply): &(&'a D::Endpoint, RecoverReply)| {
            Some((*at, reply.own.name.clone(), reply.lift_beside(leader)?))
        };
        let halted = Vec::from_iter(replies.iter().filter_map(lift));
        (!halted.is_empty()).then(|| StaleFences { leader: leader.own.name.clone(), halted })
    }

    pub fn names(&self) -> Vec<String> {
        self.halted.iter().map(|(_, name, _)| name.clone()).collect()
    }

    pub fn check_consent(&self, is_given: bool) -> Result<()> {
        ensure!(
            is_given,
            Reason::InService.because(format!(
                "the cluster takes writes, but a run that was interrupted has halted {}. Nothing was changed. If that run has \
                 ended, add --accept-loss to let each rejoin. No write is given up for that.",
                self.names().join(", ")
            ))
        );
        Ok(())
    }

    pub async fn lift(&self, driver: &D) -> Result<()> {
        let told = self.halted.iter().map(|(at, _, step)| take_step(driver, at, step, ANSWER_TIME));
        join_all(told).await.into_iter().try_for_each(|reply| reply.map(drop))
    }
}
