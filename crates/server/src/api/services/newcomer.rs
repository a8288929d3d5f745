//! Adds a member or a keeper without the holds that any user could take for it until then, or that came with a backup.

use super::Backend;
use caulk_node::kv::{self, AuthOutcome, AuthQuery, Command, LeaseId, Outcome, Response};
use caulk_node::{Change, ChangeError, Error, Member, Reply, Request, hold_leases};
use futures_util::future::try_join_all;

/// Where a newcomer's holds may have come from.
#[derive(PartialEq)]
enum Source {
    Administrator,
    /// A restore knows only the ids of its own members' holds, and keeps the others.
    Backup,
    AnyUser,
}

impl Backend {
    /// It goes on if the caller leaves, since the addition may.
    pub(super) async fn add_newcomer(&self, address: &str, change: Change) -> Result<Reply, Error> {
        let (backend, address) = (self.clone(), address.to_owned());
        let added = tokio::spawn(async move {
            let node = backend.as_node();
            let source = node.source_of_holds(Member::at(&address)).await?;
            if source != Source::Administrator {
                // Beforehand, in case this process does not live to see the addition.
                node.end_committed_holds(&address).await?;
            }
            let result = backend.ask(Request::ChangeMembers(change)).await;
            if source != Source::AnyUser || matches!(result, Err(Error::Members(ChangeError::Exists))) {
                return result;
            }
            let ended = match result {
                // A user's grant can only have come before the addition, and so is committed too.
                Ok(_) => node.end_committed_holds(&address).await,
                Err(_) => node.end_leases(hold_leases(&address).map(LeaseId).into()).await,
            };
            // Any other error would deny the addition.
            result.and_then(|reply| ended.map(|()| reply).or(Err(Error::TimedOut)))
        });
        added.await.unwrap_or(Err(Error::TimedOut))
    }

    async fn source_of_holds(&self, member: Member) -> Result<Source, Error> {
        let is_auth_off = matches!(
            self.ask_of_store(Command::AuthQuery(AuthQuery::Status)).await?,
            Reply::Kv(Response { outcome: Outcome::Auth(AuthOutcome::Status { enabled: false, .. }), .. })
        );
        Ok(match self.ask(Request::ListMembers).await? {
            Reply::Members(known) if known.lists(member) => Source::Administrator,
            _ if !is_auth_off => Source::AnyUser,
            // A member may be removed and added again within one hold.
            Reply::Members(known) if known.was_removed(member) => Source::Administrator,
            _ => Source::Backup,
        })
    }

    /// A read finds them. Even a revocation that finds nothing waits for a commit, which may take W.
    async fn end_committed_holds(&self, address: &str) -> Result<(), Error> {
        let mut holds = Vec::from(hold_leases(address).map(LeaseId));
        if let Ok(Reply::Kv(Response { outcome: Outcome::Leases(all), .. })) =
            self.ask_of_store(Command::Leases).await
        {
            holds.retain(|hold| all.contains(hold));
        }
        self.end_leases(holds).await
    }

    async fn end_leases(&self, leases: Vec<LeaseId>) -> Result<(), Error> {
        let end = |id| async move {
            match self.ask_of_store(Command::Revoke(id)).await {
                Ok(_) | Err(Error::Kv(kv::Error::LeaseNotFound)) => Ok(()),
                Err(error) => Err(error),
            }
        };
        try_join_all(leases.into_iter().map(end)).await.map(drop)
    }

    async fn ask_of_store(&self, command: Command) -> Result<Reply, Error> {
        self.ask(Request::Kv { command, serializable: false }).await
    }
}
