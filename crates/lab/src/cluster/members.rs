//! Changes of members, made as an administrator makes them: through etcd's calls.
//!
//! A change may be refused for now, be given up, or be lost with its leader. So each of these asks again until the
//! list of members shows it, and may be called again after an outage.

use super::{Cluster, Node, PROMISED_RECOVERY, poll};
use crate::grpc::Request;
use anyhow::{Context, Result, anyhow};
use caulk_node::{State, Status};
use caulk_server::proto::etcdserverpb::{
    Member, MemberAddRequest, MemberListRequest, MemberPromoteRequest, MemberRemoveRequest,
    MoveLeaderRequest, StatusRequest,
};
use std::net::SocketAddr;
use std::time::Duration;

/// Service may take [`PROMISED_RECOVERY`] to resume, and a newcomer must then catch up.
const PATIENCE: Duration = Duration::from_secs(90);

impl Cluster {
    /// The member at a peer address, if the committed configuration has one.
    pub fn member(&self, address: SocketAddr) -> Result<Option<Member>> {
        let members = self.call_a_voter(address, &MemberListRequest { linearizable: true })?.members;
        Ok(members.into_iter().find(|member| member.peer_ur_ls.contains(&self.peer_url(address))))
    }

    pub fn add_learner(&self, address: SocketAddr) -> Result<()> {
        self.insist("adding a learner", address, |member| match member {
            Some(_) => Ok(true),
            None => self.ask_to_add(address, true).map(|()| false),
        })
    }

    /// `etcdctl member add`, and then the start of node `i`. Returns when it votes.
    pub fn join(&mut self, i: usize) -> Result<()> {
        let address = self[i].peer_address;
        self.insist("adding a member", address, |member| match member {
            Some(_) => Ok(true),
            None => self.ask_to_add(address, false).map(|()| false),
        })?;
        self.start_unless_running(i)?;
        self.insist("waiting for a member to vote", address, |member| {
            Ok(member.is_some_and(|it| !it.is_learner))
        })
    }

    pub fn promote(&self, address: SocketAddr) -> Result<()> {
        self.insist("promoting a learner", address, |member| match member.context("it is no member")? {
            Member { is_learner: false, .. } => Ok(true),
            Member { id, .. } => self.call_a_voter(address, &MemberPromoteRequest { id }).map(|_| false),
        })
    }

    pub fn remove_member(&self, address: SocketAddr) -> Result<()> {
        self.insist("removing a member", address, |member| match member {
            None => Ok(true),
            Some(Member { id, .. }) => self.call_a_voter(address, &MemberRemoveRequest { id }).map(|_| false),
        })
    }

    /// Makes node `i` a learner, starts it, and waits until it has what was committed then.
    pub fn catch_up_as_learner(&mut self, i: usize) -> Result<()> {
        self.add_learner(self[i].peer_address)?;
        let commits = self.nodes.iter().filter_map(|node| Some(node.status().ok()?.commit_index));
        let committed = commits.max().context("no node answers")?;
        self.start_unless_running(i)?;
        let caught_up = |status: &Status| status.last_index >= committed && status.lacking_bytes == 0;
        self.wait_for(&[i], "caught up", PATIENCE, caught_up).map(drop)
    }

    /// Puts node `i` in the place of the member at `old`. It catches up first, so there are four voters only briefly.
    pub fn take_over_from(&mut self, old: SocketAddr, i: usize) -> Result<()> {
        self.catch_up_as_learner(i)?;
        self.remove_member(old)?;
        self.promote(self[i].peer_address)
    }

    pub fn move_leader_to(&self, i: usize) -> Result<()> {
        let target_id = self[i].call(&StatusRequest {})??.header.context("no header")?.member_id;
        let moved = || match self.leader()? {
            leader if leader == i => Some(()),
            leader => self[leader].call(&MoveLeaderRequest { target_id }).ok().and(None),
        };
        poll(PROMISED_RECOVERY, moved)
            .with_context(|| format!("the leadership does not move\n{}", self.describe()))
    }

    fn ask_to_add(&self, address: SocketAddr, is_learner: bool) -> Result<()> {
        let request = MemberAddRequest { peer_ur_ls: vec![self.peer_url(address)], is_learner };
        self.call_a_voter(address, &request).map(drop)
    }

    fn start_unless_running(&mut self, i: usize) -> Result<()> {
        if self[i].pid().is_none() { self.start(&[i]) } else { Ok(()) }
    }

    /// Shows `step` the member at `address` again and again, until it says that all is done.
    fn insist(
        &self,
        what: &str,
        address: SocketAddr,
        step: impl Fn(Option<Member>) -> Result<bool>,
    ) -> Result<()> {
        let mut last_error = anyhow!("no call failed");
        let attempt = || {
            self.member(address).and_then(&step).map_err(|error| last_error = error).ok().filter(|&done| done)
        };
        match poll(PATIENCE, attempt) {
            Some(_) => Ok(()),
            None => Err(last_error.context(format!("{what} at {address} did not end\n{}", self.describe()))),
        }
    }

    /// Calls a serving node that knows a leader, and is not the one at `subject`, whom the call is about.
    fn call_a_voter<R: Request>(&self, subject: SocketAddr, request: &R) -> Result<R::Response> {
        let serves =
            |status: Status| status.state == State::Serving && status.leader.is_some() && !status.removed;
        let suits = |node: &&Node| node.peer_address != subject && node.status().is_ok_and(serves);
        Ok(self.nodes.iter().find(suits).context("no node serves under a leader")?.call(request)??)
    }

    fn peer_url(&self, address: SocketAddr) -> String {
        format!("{}://{address}", self[0].scheme)
    }
}
