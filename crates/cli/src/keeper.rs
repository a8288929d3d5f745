//! `caulk keeper add` and `remove`.
//!
//! Each is one request, which the cluster takes any number of times, and the leader takes every later step by itself. So the
//! command only asks and waits, and may be killed at any point.

use crate::grpc::{connect_to_any, may_pass};
use crate::session::Session;
use crate::status::{keepers, list, outlook};
use anyhow::{Result, bail, ensure};
use caulk_admin::replace::check_machine;
use caulk_node::{KeeperStatus, Status};
use caulk_server::Url;
use caulk_server::dial::{DialArgs, Dialer};
use caulk_server::proto::caulk::{self as pb, keepers_client::KeepersClient};
use caulk_server::units::parse_duration;
use futures_util::future::{join_all, select_ok};
use std::cell::RefCell;
use std::io::{Write, stdout};
use std::time::{Duration, Instant};
use tonic::Response;

const PAUSE: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a node's own timeout for a request, so that this ends only a call whose node has gone silent.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A keeper that is running has been found by then.
const FOUND_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Keeper {
    /// Add a keeper, and wait until it counts
    ///
    /// Start it with `caulk serve --keeper`, before this or after. If this ends first, the keeper stays on record, and counts
    /// by itself once it runs.
    Add {
        /// Its --name
        name: String,
        /// The peer URL that it advertises
        #[arg(long, value_name = "URL", alias = "peer-url", value_delimiter = ',', required = true)]
        peer_urls: Vec<Url>,
        /// Go on although a member or another keeper is on that machine
        // For a trial; there is no gain to measure. Off because one disk would count as two copies of a write. See
        // journal/bugs/w763-a-keeper-shared-a-machine.md.
        #[arg(long)]
        allow_shared_machine: bool,
        #[command(flatten)]
        reach: Reach,
    },
    /// Remove a keeper, and wait until it may be stopped. Every voter must answer, but the keeper need not
    Remove {
        /// Its name, or its peer URL
        name: String,
        #[command(flatten)]
        reach: Reach,
    },
}

#[derive(clap::Args)]
pub struct Reach {
    #[command(flatten)]
    dial: DialArgs,
    /// How long to wait
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "2m")]
    timeout: Duration,
}

impl Keeper {
    pub async fn run(self) -> Result<()> {
        let words = match self {
            Keeper::Add { name, peer_urls, allow_shared_machine, reach } => {
                // A terminal that has gone away is no reason to stop waiting.
                let tell = |words: &str| _ = writeln!(stdout(), "{words}");
                let run = Run::begin(reach.dial, reach.timeout).await?;
                run.check_machine(&peer_urls[0], allow_shared_machine)
                    .await?
                    .inspect(|warning| tell(warning));
                let leader = run.add(&name, &peer_urls, tell).await?;
                let warnings = keepers::placement(&leader).into_iter().map(|it| format!("Warning: {it}"));
                let counts = leader.keepers.iter().any(|it| it.name == name && it.is_ready());
                let lines = [format!("Added {name}{}.", if counts { ", and it counts" } else { "" })]
                    .into_iter()
                    .chain(warnings);
                Vec::from_iter(lines.chain(outlook(&leader))).join("\n")
            }
            Keeper::Remove { name, reach } => {
                let outcome = Run::begin(reach.dial, reach.timeout).await?.remove(&name).await?;
                let left = if outcome.keepers.is_empty() { "none".into() } else { list(&outcome.keepers) };
                match outcome.removed {
                    true => format!(
                        "Removed {name}: stop it, and delete its data directory. Keepers left: {left}."
                    ),
                    false => format!(
                        "Nothing was removed: the cluster has no keeper {name}, or no longer. Keepers left: {left}."
                    ),
                }
            }
        };
        Ok(writeln!(stdout(), "{words}")?)
    }
}

/// One addition or removal.
pub struct Run {
    dialer: Dialer,
    /// Its endpoints grow by those of the other members.
    dial: DialArgs,
    timeout: Duration,
    began: Instant,
}

impl Run {
    pub async fn begin(mut dial: DialArgs, timeout: Duration) -> Result<Run> {
        let began = Instant::now();
        crate::pin::pin(&mut dial, timeout).await?;
        Ok(Run { dialer: dial.dialer()?, dial, timeout, began })
    }

    /// See [`check_machine`]. A keeper that is on record already passes, so that an addition can be repeated.
    async fn check_machine(&self, url: &Url, is_allowed: bool) -> Result<Option<String>> {
        let ask = async |url: &Url| {
            self.dialer.status(url, STATUS_TIMEOUT).await.ok().filter(|it| !it.members.is_empty()).ok_or(())
        };
        let guide = loop {
            match select_ok(self.dial.endpoints.iter().map(|url| Box::pin(ask(url)))).await {
                Ok((status, _)) => break status,
                Err(()) => self.pause("no member answers").await?,
            }
        };
        let (address, keepers) = (url.to_string(), guide.keepers.iter().map(|it| &*it.address));
        let everyone = Vec::from_iter(guide.members.iter().map(|it| &*it.address).chain(keepers));
        if everyone.contains(&&*address) {
            Ok(None)
        } else {
            check_machine(&address, None, &everyone, is_allowed, caulk_server::dial::look_up).await
        }
    }

    /// Puts a keeper on record, and returns its address there.
    pub async fn enter(&mut self, name: &str, peer_urls: Vec<String>) -> Result<String> {
        let any = self.dialer.status(&self.dial.endpoints[0], STATUS_TIMEOUT).await.unwrap_or_default();
        if let Some(flag) = keepers::needless_under(&any) {
            bail!("the cluster runs with {flag}, under which a keeper never counts; nothing was changed");
        }
        let request = pb::AddKeeperRequest { name: name.into(), peer_urls };
        let add = async |mut client: KeepersClient<Session>| client.add(request.clone()).await;
        if let Ok(added) = self.insist(&add).await {
            return Ok(added.peer_url);
        }
        // Voters that have just been restored, or given a --rack, are refused as if they had none.
        while self.is_a_rack_unrecorded().await {
            self.pause("not every voter's --rack is on record yet").await?;
        }
        Ok(self.insist(&add).await?.peer_url)
    }

    async fn is_a_rack_unrecorded(&self) -> bool {
        let asked = self.dial.endpoints.iter().map(|url| self.dialer.status(url, STATUS_TIMEOUT));
        join_all(asked).await.iter().flatten().any(|own| {
            own.rack.is_some() && own.members.iter().any(|it| it.address == own.address && it.rack.is_none())
        })
    }

    /// Returns the leader's status, once that shows that the keeper counts, or lacks only a second one.
    pub async fn add(mut self, name: &str, urls: &[Url], tell: impl Fn(&str)) -> Result<Status> {
        let address = self.enter(name, urls.iter().map(Url::to_string).collect()).await?;
        let (added_at, mut told) = (Instant::now(), None);
        loop {
            let mut why = "no leader answers at its client URL".to_owned();
            if let Some(leader) = self.leader().await {
                match leader.keepers.iter().find(|it| it.address == address && !it.leaving) {
                    Some(keeper) if keeper.is_ready() => return Ok(leader),
                    Some(keeper) if keeper.rack.is_some() && !keepers::could_help(keeper, &leader) => bail!(
                        "{name} is on record, but cannot count: a majority of the voters may lose power with rack {}. Start it \
                         with another --rack, or remove it",
                        keeper.rack.as_deref().unwrap_or_default()
                    ),
                    // The second can be added only after this has returned.
                    Some(keeper)
                        if keeper.rack.is_some()
                            && keeper.answers == Some(true)
                            && keepers::is_alone(keeper, &leader) =>
                    {
                        return Ok(leader);
                    }
                    Some(keeper) => {
                        let advice =
                            self.advice(keeper, &leader).await.filter(|_| added_at.elapsed() > FOUND_WITHIN);
                        if advice.is_some() && advice != told {
                            told = advice.inspect(|words| tell(words));
                        }
                        why = format!(
                            "{name} does not count yet. It stays on record, and counts by itself once it runs"
                        );
                    }
                    None => why = format!("somebody has removed {name} meanwhile"),
                }
            }
            self.pause(&why).await?;
        }
    }

    pub async fn remove(mut self, name: &str) -> Result<pb::RemoveKeeperResponse> {
        let name = name.parse().map_or(name.into(), |url: Url| url.to_string());
        let is_it = |it: &KeeperStatus| [&it.name, &it.address].contains(&&name);
        // A removal may outlast the call that began it.
        let was_listed = self.leader().await.is_some_and(|leader| leader.keepers.iter().any(is_it));
        let request = pb::RemoveKeeperRequest { name };
        let outcome = self.insist(async |mut client| client.remove(request.clone()).await).await?;
        Ok(pb::RemoveKeeperResponse { removed: outcome.removed || was_listed, ..outcome })
    }

    /// What a person must do, if the keeper will not come to count by itself.
    async fn advice(&self, keeper: &KeeperStatus, leader: &Status) -> Option<String> {
        let own = match keeper.client_urls.first().and_then(|url| url.parse().ok()) {
            // That it is of another cluster may be the very trouble.
            Some(url) => self.dialer.clone().pinned_to(None).status(&url, STATUS_TIMEOUT).await.ok(),
            None => None,
        };
        match own
            .and_then(|own| keepers::own_trouble(&own, leader))
            .or_else(|| keepers::link_trouble(keeper, leader))
        {
            Some(trouble) => Some(trouble.words(&keeper.name)),
            None => (keeper.answers != Some(true)).then(|| how_to_start(keeper, leader)),
        }
    }

    /// Makes `call` on one endpoint after another, until it is answered or refused.
    async fn insist<T>(
        &mut self,
        call: impl AsyncFn(KeepersClient<Session>) -> tonic::Result<Response<T>>,
    ) -> Result<T> {
        loop {
            self.leader().await;
            let why =
                match connect_to_any(&self.dialer, &mut self.dial.endpoints, self.dial.user.clone()).await {
                    Ok(session) => {
                        let client = KeepersClient::new(session);
                        let answer = tokio::time::timeout(CALL_TIMEOUT.min(self.timeout), call(client)).await;
                        match answer.unwrap_or_else(|_| Err(tonic::Status::unavailable("no answer"))) {
                            Ok(response) => return Ok(response.into_inner()),
                            Err(error) if error.code() == tonic::Code::Unimplemented => bail!(
                                "{} knows nothing of keepers. Upgrade every member, and run `caulk finalize`",
                                self.dial.endpoints[0]
                            ),
                            Err(error) => {
                                let words = error.message().trim_start_matches("caulk: ").to_owned();
                                ensure!(may_pass(&error), words);
                                words
                            }
                        }
                    }
                    Err(error) => error.to_string(),
                };
            self.dial.endpoints.rotate_left(1);
            self.pause(&format!("{why}. The change may still be made")).await?;
        }
    }

    /// The first node to say that it takes writes. Its endpoint is put first, and those that others tell of are added.
    async fn leader(&mut self) -> Option<Status> {
        let told = RefCell::new(Vec::new());
        let ask = async |url: &Url| {
            let status = self.dialer.status(url, STATUS_TIMEOUT).await.map_err(drop)?;
            let urls = status.members.iter().filter_map(|it| it.client_urls.first()?.parse::<Url>().ok());
            told.borrow_mut().extend(urls);
            if status.takes_writes { Ok((url.clone(), status)) } else { Err(()) }
        };
        let asked = select_ok(self.dial.endpoints.iter().map(|url| Box::pin(ask(url)))).await;
        if let Ok((endpoint, leader)) = asked.map(|(found, _)| found) {
            self.dial.endpoints.sort_by_key(|url| *url != endpoint);
            return Some(leader);
        }
        for url in told.into_inner() {
            if !self.dial.endpoints.contains(&url) && self.dialer.status(&url, STATUS_TIMEOUT).await.is_ok() {
                self.dial.endpoints.push(url);
            }
        }
        None
    }

    async fn pause(&self, why: &str) -> Result<()> {
        let timeout = self.timeout;
        ensure!(self.began.elapsed() < timeout, "after {timeout:?}, {why}. It is safe to run this again");
        tokio::time::sleep(PAUSE).await;
        Ok(())
    }
}

fn how_to_start(KeeperStatus { name, address, .. }: &KeeperStatus, leader: &Status) -> String {
    let members = String::from_iter(leader.members.iter().map(|it| format!("{}={},", it.name, it.address)));
    format!(
        "{name} is on record, and does not answer yet. If it runs, read its log. Otherwise start it on an empty directory, \
         with the usual flags and these:\n    --keeper --name {name} --rack RACK --initial-advertise-peer-urls {address} \
         --initial-cluster-state existing --initial-cluster {members}{name}={address}"
    )
}
