//! The rounds of one run.

use super::calls::{Amendment, CallError, Listed, MemberCalls};
use super::machines::check_machine;
use super::newcomer::{Newcomer, check_for_rival, check_for_voter};
use crate::Driver;
use anyhow::{Result, bail, ensure};
use caulk_node::{ChangeError, MemberStatus, Role};
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::future::ready;
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(8);

/// What has been asked for.
#[derive(Clone, Debug)]
pub struct Options {
    /// The name or the peer address of the member to replace.
    pub old: String,
    /// The new member's peer address.
    pub new: String,
    /// What is known of a member that is there already.
    pub newcomer: Newcomer,
    /// Go on although another member is on that machine.
    pub allow_shared_machine: bool,
    /// How long to wait for anything to happen.
    pub timeout: Duration,
}

/// What a run tells its caller, whenever that changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// For a person to read.
    Words(String),
    /// The new member is so many bytes behind.
    CatchingUp(u64),
}

/// How a round ended, short of an error.
enum Round {
    Done,
    /// A step was taken, as these words say.
    Advanced(String),
    Waiting(News),
}

struct Run<'a, D: Driver, C> {
    driver: &'a D,
    client: &'a C,
    options: &'a Options,
    /// The first is the one in use.
    endpoints: Vec<D::Endpoint>,
    /// The members besides the old and the new, when this run saw that the one at the new address, if any, is a newcomer.
    others_at_first: Option<Vec<Listed>>,
    /// The cluster has said that this run added a member at the new address.
    has_added: bool,
    /// It has listed the old member, whose name is therefore not mistyped.
    has_seen_old: bool,
    /// The new member votes, and the old one is no member.
    has_swapped: bool,
}

/// Returns once the new member votes and has all the log, and the old one is no member.
pub async fn replace<D: Driver>(
    driver: &D,
    client: &impl MemberCalls<D::Endpoint>,
    endpoints: &[D::Endpoint],
    options: &Options,
    mut tell: impl FnMut(&News),
) -> Result<()> {
    ensure!(!endpoints.is_empty(), "no endpoints were given");
    let endpoints = endpoints.to_vec();
    let mut run = Run {
        driver,
        client,
        options,
        endpoints,
        others_at_first: None,
        has_added: false,
        has_seen_old: false,
        has_swapped: false,
    };
    let (mut news, mut news_at) = (None, driver.now());
    loop {
        let (latest, pause) = match run.round(&mut tell).await {
            Ok(Round::Done) => return Ok(()),
            Ok(Round::Advanced(words)) => (News::Words(words), Duration::ZERO),
            Ok(Round::Waiting(news)) => (news, PAUSE),
            Err(error) if matches!(error.downcast_ref(), Some(CallError::Unavailable)) => {
                run.endpoints.rotate_left(1);
                (News::Words(error.to_string()), PAUSE)
            }
            Err(error) => return Err(error),
        };
        if news.as_ref() != Some(&latest) {
            tell(&latest);
            (news, news_at) = (Some(latest), driver.now());
        }
        ensure!(
            driver.now() - news_at < options.timeout,
            "nothing has happened for {:?}. {}",
            options.timeout,
            match run.has_swapped {
                true =>
                    "The old member is gone and the new one votes. Replace no other until its /readyz passes",
                false =>
                    "Run this again to go on, or remove the learner with `etcdctl member remove` to give up",
            }
        );
        driver.sleep(pause).await;
    }
}

impl<D: Driver, C: MemberCalls<D::Endpoint>> Run<'_, D, C> {
    async fn round(&mut self, tell: impl FnOnce(&News)) -> Result<Round> {
        let over = self.connect().await?;
        let listed = self.client.list(&over).await?;
        let members = Vec::from_iter(listed.iter().map(|(member, _)| member.clone()));
        let (old, new) = self.find(&members)?;
        self.check_pair(&members, old, new).await?;
        self.learn_endpoints(&listed, old);
        let Some(new) = new else { return self.add(&over, &members, old, tell).await };
        // Only the leader knows whether the learner has caught up, and it says so before it counts the voters.
        let Err(error) = self.client.amend(&over, Amendment::Promote(new)).await else {
            return Ok(Round::Advanced("The new member votes.".into()));
        };
        let CallError::Refused(_, Some(cause)) = error else { bail!(error) };
        let wait = |words| Ok(Round::Waiting(News::Words(words)));
        match (cause, old) {
            (ChangeError::LearnerBehind, _) if new.name.is_empty() => wait(self.how_to_start(&members, old)),
            (ChangeError::LearnerBehind, _) => Ok(Round::Waiting(self.progress().await)),
            (ChangeError::NotLearner, None) => {
                self.has_swapped = true;
                Ok(self.shortfall().await.map_or(Round::Done, Round::Waiting))
            }
            (ChangeError::NotLearner | ChangeError::TooManyVoters, Some(old)) => match new.name.is_empty() {
                true => wait("Waiting for the new member to say its name.".into()),
                false => removed(old, self.client.amend(&over, Amendment::Remove(old)).await),
            },
            _ => bail!(error),
        }
    }

    async fn connect(&mut self) -> Result<C::Connection, CallError> {
        for _ in 0..self.endpoints.len() {
            match self.client.connect(&self.endpoints[0]).await {
                Ok(connection) => return Ok(connection),
                Err(_) => self.endpoints.rotate_left(1),
            }
        }
        Err(CallError::Unavailable)
    }

    /// The old member and the new one. They may have the same name.
    fn find<'a>(&self, members: &'a [Listed]) -> Result<(Option<&'a Listed>, Option<&'a Listed>)> {
        let wanted = &self.options.old;
        let new = members.iter().find(|member| member.address == self.options.new);
        let named = members.iter().filter(|member| [&member.name, &member.address].contains(&wanted));
        match Vec::from_iter(named.filter(|&member| Some(member) != new))[..] {
            [] => Ok((None, new)),
            [old] if old.is_learner => bail!("{wanted} is a learner, so just remove it, and add another"),
            [old] => Ok((Some(old), new)),
            _ => bail!("several members are named {wanted}; give the old one's peer URL instead"),
        }
    }

    /// Fails unless `new` is to take `old`'s place.
    async fn check_pair(
        &mut self,
        members: &[Listed],
        old: Option<&Listed>,
        new: Option<&Listed>,
    ) -> Result<()> {
        let Options { old: wanted, newcomer, .. } = self.options;
        let others = Vec::from_iter(members.iter().filter(|&it| ![old, new].contains(&Some(it))).cloned());
        if self.others_at_first.is_none() && *newcomer != Newcomer::Planned {
            check_for_voter(wanted, old, new)?;
        }
        let at_first = self.others_at_first.get_or_insert_with(|| others.clone());
        if let (Some(old), Some(new)) = (old, new) {
            check_for_rival(old, new, at_first, &others)?;
        }
        self.has_seen_old |= old.is_some();
        let Some(new) = new.filter(|new| *newcomer == Newcomer::Unknown && !new.name.is_empty()) else {
            return Ok(());
        };
        let Listed { name, address, .. } = new;
        match old {
            Some(old) => ensure!(
                *name == old.name || self.is_own(new).await?,
                "the learner at {address}, {name}, is not known to have been added by this run, and may be taking another \
                 member's place. So {} was not removed. If no other replacement was given that address, run this again with \
                 --adopt",
                old.name
            ),
            None => ensure!(
                self.has_seen_old || name == wanted,
                "there is no member {wanted}, and the learner at {address}, {name}, may be taking another member's place; \
                 nothing was changed. If an earlier run did remove {wanted} for it, run this again with --adopt"
            ),
        }
        Ok(())
    }

    /// A member's id is a hash of its address. So once one has been removed there, nothing tells whose addition the next is.
    async fn is_own(&self, new: &Listed) -> Result<bool, CallError> {
        if !self.has_added {
            return Ok(false);
        }
        // It is the node that has just given the list.
        let status = self.driver.status(&self.endpoints[0], STATUS_TIMEOUT).await;
        let mut members = status.into_iter().flat_map(|status| status.members);
        let same = members.find(|it| it.address == new.address && it.name == new.name);
        Ok(!same.ok_or(CallError::Unavailable)?.added_again)
    }

    /// The endpoints that were given may all be the old member's, which stops answering half way.
    fn learn_endpoints(&mut self, listed: &[(Listed, Vec<D::Endpoint>)], old: Option<&Listed>) {
        for endpoint in listed.iter().flat_map(|(_, endpoints)| endpoints) {
            if !self.endpoints.contains(endpoint) {
                self.endpoints.push(endpoint.clone());
            }
        }
        self.endpoints
            .sort_by_key(|it| listed.iter().any(|(member, own)| Some(member) == old && own.contains(it)));
    }

    async fn add(
        &mut self,
        over: &C::Connection,
        members: &[Listed],
        old: Option<&Listed>,
        tell: impl FnOnce(&News),
    ) -> Result<Round> {
        let Options { old: wanted, new: address, allow_shared_machine, .. } = self.options;
        // A plan mistypes no name, and wants its new member even if a person has removed the old one.
        let is_planned = self.options.newcomer == Newcomer::Planned && !self.has_seen_old;
        let status = self.driver.status(&self.endpoints[0], STATUS_TIMEOUT).await.unwrap_or_default();
        if old.is_none() && !is_planned {
            ensure!(
                status.keepers.iter().all(|it| ![&it.name, &it.address].contains(&wanted)),
                "{wanted} is a keeper, which has nothing to copy; nothing was changed. Run `caulk keeper remove`, and then \
                 `caulk keeper add`"
            );
            let refusal = format!("there is no member {wanted}; nothing was changed");
            ensure!(!self.has_seen_old && self.only_lacks_a_voter(members).await, refusal);
            ensure!(
                self.options.newcomer == Newcomer::Adopted,
                "{refusal}. If an earlier run has removed it, run this again with --adopt to add the new member"
            );
        }
        let keepers = status.keepers.iter().map(|it| &*it.address);
        let everyone = Vec::from_iter(members.iter().map(|it| &*it.address).chain(keepers));
        let (leaving, look_up) = (old.map(|it| &*it.address), async |host| self.client.look_up(host).await);
        if (old.is_some() || !is_planned)
            && let Some(warning) =
                check_machine(address, leaving, &everyone, *allow_shared_machine, look_up).await?
        {
            tell(&News::Words(warning));
        }
        // A lone voter's leader may refuse to promote anyone. It says so at once if it is asked for a voter.
        let promote = members.iter().filter(|member| !member.is_learner).count() <= 1;
        match self.client.amend(over, Amendment::Add { address, promote }).await {
            // An interrupted run's addition has been made since the list was. Any other run might be a rival's.
            Err(CallError::Refused(_, Some(ChangeError::Exists)))
                if self.options.newcomer != Newcomer::Unknown =>
            {
                return Ok(Round::Waiting(News::Words(format!("A learner is being added at {address}."))));
            }
            answer => answer?,
        }
        self.has_added = true;
        Ok(Round::Advanced(format!(
            "Added a learner at {address}, to take {}'s place.",
            old.map_or(wanted, |old| &old.name)
        )))
    }

    /// As after a `caulk recover` that dropped an earlier run's learner. If a member is silent, an unknown name is more likely a slip for its.
    async fn only_lacks_a_voter(&self, members: &[Listed]) -> bool {
        let is_short = members.iter().filter(|member| !member.is_learner).count().is_multiple_of(2);
        let seen = Vec::from_iter(self.seen_by_leaders(STATUS_TIMEOUT).await);
        is_short && !seen.is_empty() && seen.iter().all(|member| member.contact.is_none_or(|it| it.answers))
    }

    async fn seen_by_leaders(&self, timeout: Duration) -> impl Iterator<Item = MemberStatus> {
        let statuses = join_all(self.endpoints.iter().map(|at| self.driver.status(at, timeout))).await;
        statuses.into_iter().flatten().filter(|node| node.role == Role::Leader).flat_map(|node| node.members)
    }

    fn how_to_start(&self, members: &[Listed], old: Option<&Listed>) -> String {
        let (name, url) = (old.map_or("NAME", |old| &old.name), &self.options.new);
        // A name may occur only once, and the old member must still be listed: it may be the only one.
        let others = members.iter().filter(|member| member.address != *url).map(|member| {
            format!("{}={}", if member.name == name { "" } else { &member.name }, member.address)
        });
        // It will lead when the old member is removed.
        let flag = if members.len() == 2 { " --allow-lone-voter-changes" } else { "" };
        format!(
            "Start the new machine on an empty directory, with the usual flags and these:\n    --name {name} \
             --initial-advertise-peer-urls {url} --initial-cluster-state existing --initial-cluster {name}={url},{}{flag}",
            Vec::from_iter(others).join(",")
        )
    }

    /// A member votes before it has fetched the older log, and only it knows when it has.
    async fn shortfall(&self) -> Option<News> {
        let asked = FuturesUnordered::from_iter(
            self.endpoints.iter().map(|at| self.driver.status(at, STATUS_TIMEOUT)),
        );
        let mut own =
            asked.filter_map(|status| ready(status.ok().filter(|it| it.address == self.options.new)));
        let words = |words: &str| Some(News::Words(words.into()));
        match own.next().await {
            None => words("Waiting for the new member to answer at its client URL."),
            Some(own) if own.lacking_bytes > 0 => Some(News::CatchingUp(own.lacking_bytes)),
            Some(own) if !own.counts => words("Waiting for the new member to count."),
            Some(_) => None,
        }
    }

    async fn progress(&self) -> News {
        let mut same =
            self.seen_by_leaders(2 * PAUSE).await.filter(|member| member.address == self.options.new);
        let unknown = News::Words("Waiting for the new member to catch up.".into());
        same.find_map(|member| member.lag_bytes).map_or(unknown, News::CatchingUp)
    }
}

fn removed(old: &Listed, answer: Result<(), CallError>) -> Result<Round> {
    match answer {
        // A removal that an interrupted run had asked for has finished meanwhile.
        Err(CallError::Refused(_, Some(ChangeError::NotFound))) => {}
        answer => answer?,
    }
    Ok(Round::Advanced(format!("The new member has caught up. Removed {} at {}.", old.name, old.address)))
}

#[test]
fn a_member_that_is_not_found_counts_as_removed() {
    let after = |error| removed(&Listed::default(), Err(error));
    let not_found = CallError::Refused(String::new(), Some(ChangeError::NotFound));
    assert!(matches!(after(not_found), Ok(Round::Advanced(_))));
    assert!(after(CallError::Unavailable).is_err());
}
