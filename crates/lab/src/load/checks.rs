//! The verdict on a run of the load.

use super::{Keys, Load, bulk};
use crate::grpc::Endpoint;
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::fmt;

/// What the checks found over a whole run, its warm-up and the reading back included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checks {
    pub wrong_answers: u64,
    /// Keys that lacked an acknowledged write when read back, on the worst endpoint.
    pub lost_writes: u64,
    /// Watchers that were never shown all that was written.
    pub watchers_behind: u64,
    pub examples: Vec<String>,
}

impl Checks {
    /// Stops the load, and reads all its keys back through each of `endpoints`.
    pub async fn conclude(load: Load, endpoints: &[Endpoint], keys: &Keys) -> Result<Checks> {
        let watchers_behind = load.stop().await;
        Ok(Checks { watchers_behind, ..Checks::read_back(endpoints, keys).await? })
    }

    pub async fn read_back(endpoints: &[Endpoint], keys: &Keys) -> Result<Checks> {
        let (mut lost_writes, watchers_behind) = (0, 0);
        for endpoint in endpoints {
            lost_writes = lost_writes.max(bulk::read_back(endpoint, keys).await?);
        }
        Ok(Checks {
            wrong_answers: keys.wrong_answers(),
            lost_writes,
            watchers_behind,
            examples: keys.examples(),
        })
    }

    /// Adds what was found on another cluster, or in another run.
    pub fn add(&mut self, other: &Checks) {
        self.wrong_answers += other.wrong_answers;
        self.lost_writes += other.lost_writes;
        self.watchers_behind += other.watchers_behind;
        self.examples.extend(other.examples.first().cloned());
    }

    pub fn held(&self) -> bool {
        self.wrong_answers == 0 && self.lost_writes == 0 && self.watchers_behind == 0
    }
}

impl fmt::Display for Checks {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Checks { wrong_answers, lost_writes, watchers_behind, examples } = self;
        write!(
            f,
            "{wrong_answers} wrong answers, {lost_writes} lost writes, {watchers_behind} watchers behind"
        )?;
        examples.iter().try_for_each(|example| write!(f, "\n  {example}"))
    }
}
