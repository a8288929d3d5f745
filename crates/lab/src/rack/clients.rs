//! The clients of the clusters that this machine drives: they found them, fill them, load them and check them.

use super::full_rate::FullRate;
use super::layout::Layout;
use super::plan::{MAJORITY, Plan, is_keeper, name};
use super::progress::Progress;
use super::record::{ClientRecord, Second, Sequel, since};
use crate::cluster::program;
use crate::grpc::{self, Endpoint};
use crate::load::{self, Checks, Keys, Load, Pace, Stretch, Threads};
use anyhow::{Context, Result, ensure};
use caulk_server::{Url, admin, dial::Dialer};
use futures_util::future::{join, join_all};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

const CLUSTERS_AT_ONCE: usize = 16;
/// Adding one mostly waits for rosters to age.
const KEEPERS_AT_ONCE: usize = 100;
/// How long the other machines may take to start their nodes.
const GATHERING: Duration = Duration::from_secs(120);
/// Long enough for a write that must age, behind a new leader's first entry that must too. No longer, so that calls stuck
/// in the outage do not use up the generator's room for new ones.
const TIMEOUT: Duration = Duration::from_secs(7);
const WINDOW: Duration = Duration::from_millis(500);
/// Once the full rate is back, it is looked at this often.
const LATER_WINDOW: Duration = Duration::from_secs(1);
/// The bystander is judged on the worst of the recovery, and not on the long scrubbing after it.
const BYSTANDER_WINDOW: Duration = Duration::from_secs(30);

struct Client {
    cluster: usize,
    urls: Vec<Url>,
    endpoints: Vec<Endpoint>,
    keys: Arc<Keys>,
    record: Mutex<ClientRecord>,
    /// Kept only for a busy cluster, and apart from the record, which is copied at every look.
    seconds: Option<Mutex<Vec<Second>>>,
}

pub struct Clients<'a> {
    plan: &'a Plan,
    skew: Duration,
    clients: Vec<Client>,
    threads: Threads,
}

impl<'a> Clients<'a> {
    pub fn new(plan: &'a Plan, layout: &Layout) -> Result<Clients<'a>> {
        let client = |cluster| {
            let (dial, keys) = (grpc::plain(&layout.endpoints(cluster))?, Arc::new(Keys::new(plan.shape())));
            Ok(Client {
                cluster,
                endpoints: Endpoint::all(&dial)?,
                urls: dial.endpoints,
                keys,
                record: Mutex::default(),
                seconds: plan.is_busy(cluster).then(Mutex::default),
            })
        };
        let clients = plan.all_clusters().filter(|&cluster| layout.drives(cluster)).map(client);
        Ok(Clients {
            plan,
            skew: layout.skew(),
            clients: clients.collect::<Result<_>>()?,
            threads: Threads::new(Threads::usual_count())?,
        })
    }

    pub async fn found_and_fill(&self, progress: &Progress) -> Result<()> {
        progress.begin("founding and filling", self.clients.len());
        let prepare = async |client: &Client| {
            client.found().await?;
            if self.plan.fill_like_load && self.plan.is_busy(client.cluster) {
                load::fill_log_like(&client.endpoints, self.plan.log_size, self.plan.shape()).await?;
            } else if !self.plan.is_bystander(client.cluster) {
                load::fill_log(&client.endpoints, self.plan.log_size).await?;
            }
            load::populate(&client.endpoints, &client.keys).await.map(|()| progress.advance())
        };
        let each = stream::iter(&self.clients).map(|client| async move {
            prepare(client).await.with_context(|| format!("cluster {}", client.cluster))
        });
        each.buffer_unordered(CLUSTERS_AT_ONCE).try_collect().await
    }

    /// Returns once they all count.
    pub async fn add_keepers(&self, layout: &Layout) -> Result<()> {
        let add = async |(cluster, keeper)| {
            let mut command = program("caulk")?;
            let url = format!("http://{}", layout.ports(cluster, keeper).peer());
            command.args(["keeper", "add", &name(keeper), "--peer-urls", &url]);
            command.args(["--endpoints", &layout.endpoints(cluster).join(",")]);
            let output = tokio::task::spawn_blocking(move || command.output()).await??;
            let words = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "cluster {cluster}: cannot add {}: {words}", name(keeper));
            Ok(())
        };
        let keepers = self.plan.nodes().filter(|&node| is_keeper(node));
        let all = keepers.flat_map(|keeper| self.clients.iter().map(move |client| (client.cluster, keeper)));
        stream::iter(all).map(add).buffer_unordered(KEEPERS_AT_ONCE).try_collect().await
    }

    /// Returns once every entry that this outage will destroy has been acknowledged.
    pub async fn write_doomed_entries(&self, outage: u32) -> Result<()> {
        for client in self.clients.iter().filter(|client| self.plan.is_doomed(outage, client.cluster)) {
            let planted = load::plant(&client.endpoints, self.plan.doomed_value(client.cluster)).await;
            planted.with_context(|| format!("cluster {}", client.cluster))?;
        }
        Ok(())
    }

    /// Loads every cluster through an outage at `cut`, and watches until `ended`. The loads go on after that.
    pub async fn drive(&self, outage: u32, cut: Instant, ended: &watch::Receiver<bool>) -> Vec<Load> {
        let drive = async |client: &Client| {
            let rate = self.plan.rate_of(outage, client.cluster);
            *client.record.lock() = ClientRecord { cluster: client.cluster, rate, ..ClientRecord::default() };
            let usual = load::Plan::new(Pace::Open { rate });
            let connections = usual.connections.min(rate as usize / 100).max(1);
            let plan = load::Plan { connections, timeout: TIMEOUT, ..usual };
            let called =
                (0..).zip(&client.endpoints).filter(|&(it, _)| self.plan.is_called(client.cluster, it));
            let running = Vec::from_iter(called.map(|(_, endpoint)| endpoint.clone()));
            let mut load = Load::start(&running, &client.keys, plan, &self.threads).await;
            let last_sent = load.newest_write_by(cut + self.plan.dark - self.skew);

            let before = async {
                let [from, until] = self.plan.usual_window().map(|lead| cut - lead);
                client.measure_until(&mut load, cut, from).await;
                let usual = client.measure_until(&mut load, cut, until).await;
                client.record.lock().usual = usual.latencies().clone();
                client.measure_until(&mut load, cut, cut).await;
                client.measure_until(&mut load, cut, cut + self.plan.dark).await.window()
            };
            let (last_sent, dark) = join(last_sent, before).await;
            client.record.lock().last_sent =
                last_sent.saturating_duration_since(cut + self.skew).as_secs_f64();
            client.record.lock().longest_dark_gap = dark.longest_gap_ms / 1e3;
            let mut ended = ended.clone();
            if self.plan.is_bystander(client.cluster) {
                let _ = tokio::time::timeout(BYSTANDER_WINDOW, ended.wait_for(|&ended| ended)).await;
                client.record.lock().meanwhile = Some(load.take_window());
            } else {
                let full =
                    FullRate::of(&client.record.lock(), self.plan.ageing_after(outage, client.cluster));
                let rate = async {
                    let next = client.watch_recovery(&mut load, cut, self.plan, full).await;
                    client.watch_sequel(&mut load, cut, next, self.plan.lasting, full).await
                };
                let watches =
                    client.probe_watches(self.plan.returning(outage, client.cluster), cut, &self.threads);
                tokio::select! {
                    _ = join(rate, watches) => {}
                    _ = ended.wait_for(|&ended| ended) => {}
                }
            }
            load
        };
        join_all(self.clients.iter().map(drive)).await
    }

    /// Stops the loads, and reads every key back from every node. Returns what prevented that.
    pub async fn check(&self, loads: Vec<Load>, beyond_help: &[usize], progress: &Progress) -> Vec<String> {
        progress.begin("reading back", self.clients.len());
        let check = async |(client, load): (&Client, Load)| {
            let endpoints = &client.endpoints;
            let checks = if beyond_help.contains(&client.cluster) {
                drop(load);
                Checks::read_back(&[], &client.keys).await
            } else {
                Checks::conclude(load, endpoints, &client.keys).await
            };
            progress.advance();
            let recorded = checks.map(|checks| client.record.lock().checks = checks);
            recorded.err().map(|error| format!("cluster {}: {error:#}", client.cluster))
        };
        let each =
            stream::iter(self.clients.iter().zip(loads)).map(check).buffer_unordered(4 * CLUSTERS_AT_ONCE);
        each.filter_map(std::future::ready).collect().await
    }

    pub fn records(&self) -> Vec<ClientRecord> {
        self.clients.iter().map(|client| client.record.lock().clone()).collect()
    }

    /// With the seconds of the busy clusters, which then begin afresh.
    pub fn final_records(&self) -> Vec<ClientRecord> {
        let record = |client: &Client| {
            let seconds = client.seconds.as_ref().map(|seconds| std::mem::take(&mut *seconds.lock()));
            ClientRecord { seconds: seconds.unwrap_or_default(), ..client.record.lock().clone() }
        };
        self.clients.iter().map(record).collect()
    }
}

impl Client {
    async fn found(&self) -> Result<()> {
        load::gather(&self.endpoints, GATHERING).await?;
        admin::init(&Dialer::plain(), &self.urls, GATHERING).await.map(drop)
    }

    fn take_stretch(&self, load: &mut Load, cut: Instant) -> Stretch {
        let (stretch, until) = (load.take_stretch(), since(cut, Instant::now()));
        if let Some(seconds) = &self.seconds {
            let (from, micros) = (until - stretch.length().as_secs_f64(), stretch.latencies().clone().into());
            seconds.lock().push(Second { from, until, micros });
        }
        stretch
    }

    async fn measure_until(&self, load: &mut Load, cut: Instant, end: Instant) -> Stretch {
        let mut whole = Stretch::default();
        loop {
            let next = Instant::now() + LATER_WINDOW;
            let is_last = next + WINDOW > end;
            sleep_until(if is_last { end } else { next }.into()).await;
            whole.extend(&self.take_stretch(load, cut));
            if is_last {
                return whole;
            }
        }
    }

    /// The full rate counts from the end of the first of two full windows in a row. Returns the second.
    async fn watch_recovery(&self, load: &mut Load, cut: Instant, plan: &Plan, full: FullRate) -> Stretch {
        let (dark, mut full_since) = (plan.dark, None);
        loop {
            sleep(WINDOW).await;
            let (stretch, mut record) = (self.take_stretch(load, cut), self.record.lock());
            let mut gaps = load.take_gaps().into_iter();
            let resumed = if plan.survivors(self.cluster) >= MAJORITY {
                let across = gaps.find(|gap| (gap.from..gap.until).contains(&(cut + dark)));
                across.map(|gap| gap.until).or((stretch.latencies().count() > 0).then_some(cut + dark))
            } else {
                // Acknowledgements that were on their way at the cut have long arrived when the power has been off for a while.
                gaps.map(|gap| gap.until).find(|&until| until > cut + dark * 3 / 4)
            };
            record.first_write = record.first_write.or(resumed.map(|at| since(cut, at)));
            let is_full = record.first_write.is_some() && full.is_shown_by(&stretch.window());
            if is_full && full_since.is_some() {
                record.full_rate = full_since;
                return stretch;
            }
            full_since = is_full.then(|| cut.elapsed().as_secs_f64());
        }
    }

    /// Goes on from the `next` time after the full rate until that is `lasting` long, and looks for falls without end.
    async fn watch_sequel(
        &self,
        load: &mut Load,
        cut: Instant,
        mut next: Stretch,
        lasting: Duration,
        full: FullRate,
    ) {
        loop {
            sleep(LATER_WINDOW).await;
            let (stretch, mut record) = (self.take_stretch(load, cut), self.record.lock());
            full.note_any_fall(&stretch.window(), cut.elapsed().as_secs_f64(), &mut record.falls);
            if record.sequel.seconds < lasting.as_secs_f64() {
                next.extend(&stretch);
                let (seconds, failed_calls) = (next.length().as_secs_f64(), next.window().failed_calls);
                record.sequel = Sequel { seconds, latencies: next.latencies().clone(), failed_calls };
            }
        }
    }

    /// Records when each of `members` serves watches. Until the cluster takes writes, there is nothing to show them.
    async fn probe_watches(&self, members: impl Iterator<Item = usize>, cut: Instant, threads: &Threads) {
        while self.record.lock().first_write.is_none() {
            sleep(WINDOW).await;
        }
        let mut probes = JoinSet::new();
        for member in members {
            let event = load::first_event(self.endpoints[member].clone(), self.keys.clone());
            probes.spawn_on(event.map(move |()| (member, cut.elapsed().as_secs_f64())), threads.next());
        }
        while let Some(probed) = probes.join_next().await {
            self.record.lock().watches.extend([probed.expect("a probe panicked")]);
        }
    }
}
