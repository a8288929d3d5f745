//! `caulk fleet`: many clusters from two files. It decides and speaks to members, and leaves starting them to others.

mod adopt;
mod apply;
mod backup;
mod blackouts;
pub mod census;
pub mod files;
mod foundings;
mod heal;
mod holds;
mod leading;
mod maintenance;
pub mod member;
mod plan;
mod recover;
mod render;
mod restore;
mod rolls;
mod scope;
pub mod settings;
mod silence;
mod status;
mod vacant;
mod work;
pub mod writer;

use anyhow::Result;
use files::Misuse;
use scope::{Exit, Scope};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Fleet {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    scope: Scope,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Decide where each member runs, moving as few as possible. Without --write it only prints
    Plan(plan::PlanArgs),
    /// Turn the lock into what other systems read
    #[command(subcommand)]
    Render(render::Render),
    /// Make the clusters what the lock says. If this is interrupted, run it again
    Apply(apply::Apply),
    /// Say what is wrong with the fleet, by cause, and who must do what
    Status(status::StatusArgs),
    /// Give the places of dead members and keepers to the spares, and even out the leaders. Several may run at once
    Heal(heal::HealArgs),
    /// Ask whether machines may be stopped. If so, move their leaders away, and keep others from counting on them
    Hold(maintenance::HoldArgs),
    /// End a hold, once the machines' members count again, and give them back their leaders
    Release(maintenance::Machines),
    /// The way out for clusters that have stopped. Without --accept-loss it only says what would be given up
    Recover(recover::RecoverArgs),
    /// Take, verify and expire every cluster's backups, as the lock says, until this is stopped
    Backup(backup::BackupArgs),
    /// Plan new clusters that begin with the backups of lost ones. Without --accept-loss it only says what they would have
    Restore(restore::RestoreArgs),
}

impl Fleet {
    pub async fn run(self) -> Result<ExitCode> {
        let result = match self.action {
            Action::Plan(plan) => plan.run(&self.scope).await,
            Action::Render(render) => render.run(&self.scope).await,
            Action::Apply(apply) => apply.run(&self.scope).await,
            Action::Backup(backup) => backup.run(&self.scope).await,
            Action::Heal(heal) => heal.run(&self.scope).await,
            Action::Hold(hold) => hold.run(&self.scope).await,
            Action::Release(machines) => machines.release(&self.scope).await,
            Action::Recover(recover) => recover.run(&self.scope).await,
            Action::Restore(restore) => restore.run(&self.scope).await,
            Action::Status(status) => status.run(&self.scope).await,
        };
        let exit = match result {
            Err(error) if error.is::<Misuse>() => {
                eprintln!("error: {error:#}");
                Exit::Usage
            }
            result => result?,
        };
        Ok(ExitCode::from(exit as u8))
    }
}
