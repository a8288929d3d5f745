//! `caulk finalize`: the last step of an upgrade, after which the cluster uses the newer formats.

use crate::grpc::{Roaming, found_no_leader};
use crate::session::Session;
use anyhow::{Result, anyhow};
use caulk_node::{Version, Versions};
use caulk_server::dial::DialArgs;
use caulk_server::proto::caulk::{FinalizeRequest, upgrade_client::UpgradeClient};
use std::io::{Write, stdout};
use std::time::Duration;
use tonic::{Code, Status};

/// Longer than a node's own timeout for a request, so that this ends only a call whose node has gone silent.
const TIMEOUT: Duration = Duration::from_secs(30);

const AFTER_A_BLACKOUT: &str = "\nFrom now on, a blackout that may have cost a write stops the cluster until you run `caulk recover`, \
                                unless every voter has --after-blackout resume.";

#[derive(clap::Args)]
pub struct Finalize {
    /// The version to go to. The default is the newest that this program supports
    #[arg(long, value_name = "VERSION", default_value_t = Versions::SUPPORTED.newest.0)]
    to: u8,
    #[command(flatten)]
    dial: DialArgs,
}

impl Finalize {
    pub async fn run(mut self) -> Result<()> {
        crate::pin::pin(&mut self.dial, Duration::ZERO).await?;
        let mut cluster = Roaming::connect(self.dial).await?;
        let version =
            cluster.call(found_no_leader, async |it| ask(it, self.to).await).await.map_err(explain)?;
        let mut text = format!(
            "The cluster is at version {version}. A caulk that does not support it cannot take part."
        );
        if version >= Version::FIFTH.0.into() {
            text += AFTER_A_BLACKOUT;
        }
        Ok(writeln!(stdout(), "{text}")?)
    }
}

/// Returns the cluster's version.
pub async fn finalize(session: Session, to: u8) -> Result<u32> {
    ask(session, to).await.map_err(explain)
}

async fn ask(session: Session, to: u8) -> tonic::Result<u32> {
    let mut client = UpgradeClient::new(session);
    let answer = tokio::time::timeout(TIMEOUT, client.finalize(FinalizeRequest { version: to.into() }));
    let answer = answer.await.unwrap_or_else(|_| Err(Status::unavailable("no answer")));
    Ok(answer?.into_inner().version)
}

fn explain(error: Status) -> anyhow::Error {
    let message = error.message().trim_start_matches("caulk: ");
    match error.code() {
        Code::FailedPrecondition | Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated => {
            anyhow!("{message}")
        }
        _ => anyhow!("{message}. It may still take effect, so do not roll back now: run this again"),
    }
}
