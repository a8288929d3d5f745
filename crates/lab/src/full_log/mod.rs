//! `caulk-lab full-log`: what a full log costs in restarts, memory, disk and repair, beside the limits that
//! caulk is designed to keep.

mod backup;
mod observer;
mod probes;
mod restart;
mod soak;
mod steady;
mod transfer;

use crate::Findings;
use crate::cluster::{Cluster, Options};
use crate::grpc::{self, Endpoint};
use crate::load::{self, Checks, Keys, Load, Pace, Plan, Shape, State, Threads};
use crate::page::{rounded, table};
use anyhow::{Context, Result};
use caulk_node::Config;
use caulk_server::units::parse_size;
use clap::ValueEnum;
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Long enough to read a large state and a whole log.
const PATIENCE: Duration = Duration::from_secs(300);
const FULL_SPEED: Pace = Pace::Closed { clients: 500 };

/// Measure restarts, memory, disk use and repair with a full log
#[derive(clap::Args)]
pub struct Args {
    /// [default: `steady` if --keys is given, and otherwise all but that and `backup`]
    #[arg(long, value_enum, value_delimiter = ',')]
    trials: Vec<Trial>,
    /// Keys in the state, in place of the usual 100,000
    #[arg(long, value_parser = clap::value_parser!(u32).range(1000..))]
    keys: Option<u32>,
    /// The average length of their values. A key's name takes 18 bytes more
    #[arg(long, default_value_t = State::Usual.shape().value_bytes as u32, value_parser = clap::value_parser!(u32).range(24..=100_000))]
    value_bytes: u32,
    /// Members in `steady`. Fewer than four run with --fsync-window=0, since every write would wait that out
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(1..=5))]
    nodes: u8,
    /// Let `steady` fill the log with transactions of many keys, and not wait for a whole interval between checkpoints
    // With 10,000,000 keys of 100 B, that takes minutes in place of an hour. Off because no bytes are then counted, and the
    // cold start replays fewer entries than ordinary writes would leave. See journal/scaled-units.md.
    #[arg(long)]
    hurry: bool,
    #[arg(long, default_value = "2GB", value_parser = parse_size)]
    log_size: u64,
    /// Writes a second during the soak, the transfers, `steady` and the checkpoint of `backup`
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long the soak lasts
    #[arg(long, default_value = "1h")]
    soak: humantime::Duration,
    /// Keys in the large state, each of about 2 kB
    #[arg(long, default_value_t = State::Large.shape().keys, value_parser = clap::value_parser!(u32).range(1000..))]
    large_keys: u32,
    /// What nodes retain during the transfers: little, so that they trim often
    #[arg(long, default_value = "100MB", value_parser = parse_size)]
    transfer_log_size: u64,
    /// What each connection to the receiver of a transfer carries in a second
    #[arg(long, default_value = "12MB", value_parser = parse_size)]
    link: u64,
    /// Where the nodes keep their data. The large state needs about 45 GB there, the other trials 12 GB. With --keys, each
    /// node needs --log-size and six times its keys and values
    #[arg(long, default_value = "/var/tmp", env = "TMPDIR")]
    dir: PathBuf,
    /// Write the soak's plots as a page that needs nothing else
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Trial {
    /// A cold restart and the repair of a flipped bit, with the usual state and a tenth of the log
    ShortRestart,
    /// The same with the whole log
    Restart,
    /// The same with the large state
    LargeRestart,
    /// Disk use, memory and gaps in acknowledgements under a long load
    Soak,
    /// Repairs, and transfers to a wiped node, that race trimming over a slow link
    Transfers,
    /// Bytes, traffic and latency from one checkpoint to the next, and a cold start at the worst moment
    Steady,
    /// The time and memory in which one node is loaded, restarted, backed up and restored
    Backup,
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Serialize)]
struct Figure {
    name: String,
    value: f64,
    limit: Option<f64>,
}

impl Figure {
    fn new(name: impl Into<String>, value: f64) -> Figure {
        Figure { name: name.into(), value: rounded(value), limit: None }
    }

    fn megabytes(name: impl Into<String>, bytes: u64) -> Figure {
        Figure::new(name.into() + ", MB", bytes as f64 / 1e6)
    }

    fn at_most(self, limit: impl Into<Option<f64>>) -> Figure {
        Figure { limit: limit.into(), ..self }
    }

    fn held(&self) -> bool {
        self.limit.is_none_or(|limit| self.value <= limit)
    }
}

#[derive(Default, Serialize)]
pub struct Report {
    #[serde(flatten)]
    checks: Checks,
    trials: Vec<(Trial, Vec<Figure>)>,
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.checks.held() && self.trials.iter().flat_map(|(_, figures)| figures).all(Figure::held)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let row = |trial: &Trial, figure: &Figure| {
            let missed = if figure.held() { "" } else { ": MISSED" };
            let limit = figure.limit.map(|limit| format!("{}{missed}", rounded(limit))).unwrap_or_default();
            [trial.to_string(), figure.name.clone(), figure.value.to_string(), limit]
        };
        let rows =
            self.trials.iter().flat_map(|(trial, figures)| figures.iter().map(|figure| row(trial, figure)));
        write!(f, "{}\n{}", table(["trial", "figure", "measured", "limit"], rows), self.checks)
    }
}

/// A cluster with a full log, and all that is needed to load it.
struct Subject {
    cluster: Cluster,
    endpoints: Vec<Endpoint>,
    keys: Arc<Keys>,
    threads: Threads,
    log_bytes: u64,
    checks: Checks,
}

impl Subject {
    fn found(trial: Trial, args: &Args) -> Result<Subject> {
        let keys = args.keys.unwrap_or(State::Usual.shape().keys);
        let (usual, whole) = (Shape { keys, value_bytes: args.value_bytes as usize }, args.log_size);
        let (shape, log_bytes) = match trial {
            Trial::ShortRestart => (usual, whole / 10),
            Trial::Restart | Trial::Soak | Trial::Steady | Trial::Backup => (usual, whole),
            Trial::LargeRestart => (Shape { keys: args.large_keys, ..State::Large.shape() }, whole),
            Trial::Transfers => (usual, args.transfer_log_size),
        };
        let nodes = match trial {
            Trial::Steady => args.nodes.into(),
            Trial::Backup => 1,
            _ => Options::default().nodes,
        };
        let quota = Config::DEFAULT_QUOTA_BYTES.max(4 * shape.live_bytes());
        let mut flags = vec![format!("--retain-bytes={log_bytes}"), format!("--quota-backend-bytes={quota}")];
        flags.push("--verify-on-start=tail".into());
        flags.extend((nodes < 4).then(|| "--fsync-window=0".into()));
        let cluster = Cluster::found(&Options {
            nodes,
            args: flags,
            links: matches!(trial, Trial::Transfers),
            parent: args.dir.clone(),
            ..Options::default()
        })?;
        let endpoints = Endpoint::all(&grpc::plain(&cluster.endpoints())?)?;
        let (keys, threads) = (Arc::new(Keys::new(shape)), Threads::new(Threads::usual_count())?);
        Ok(Subject { cluster, endpoints, keys, threads, log_bytes, checks: Checks::default() })
    }

    /// The newest quarter is ordinary writes, because that is what a restart replays.
    async fn fill(&mut self) -> Result<()> {
        let ordinary_bytes = self.log_bytes / 4;
        load::fill_log(&self.endpoints, self.log_bytes - ordinary_bytes).await?;
        load::populate(&self.endpoints, &self.keys).await?;
        let (mut load, mut written) = (self.load(&self.endpoints, FULL_SPEED).await, 0);
        while written < ordinary_bytes {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let window = load.take_window();
            written += window.payload_bytes;
            anyhow::ensure!(window.longest_gap_ms < 30e3, "writes have stopped\n{}", self.cluster.describe());
        }
        self.checks.watchers_behind += load.stop().await;
        Ok(())
    }

    async fn load(&self, endpoints: &[Endpoint], pace: Pace) -> Load {
        Load::start(endpoints, &self.keys, Plan::new(pace), &self.threads).await
    }

    async fn measure(&mut self, trial: Trial, args: &Args) -> Result<Vec<Figure>> {
        if !matches!(trial, Trial::Steady | Trial::Backup) {
            self.fill().await?;
        }
        let figures = match trial {
            Trial::ShortRestart | Trial::Restart | Trial::LargeRestart => restart::measure(self).await?,
            Trial::Soak => soak::measure(self, args).await?,
            Trial::Transfers => transfer::measure(self, args).await?,
            Trial::Steady => steady::measure(self, args).await?,
            Trial::Backup => backup::measure(self, args).await?,
        };
        self.checks.add(&Checks::read_back(&self.endpoints, &self.keys).await?);
        Ok(figures)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<Report> {
    let mut report = Report::default();
    let trials: &[Trial] = match (&args.trials[..], args.keys) {
        ([], Some(_)) => &[Trial::Steady],
        ([], None) => {
            &[Trial::ShortRestart, Trial::Restart, Trial::LargeRestart, Trial::Soak, Trial::Transfers]
        }
        (trials, _) => trials,
    };
    for &trial in trials {
        eprintln!("== {trial}");
        let mut subject = Subject::found(trial, &args)?;
        let measured =
            subject.measure(trial, &args).await.with_context(|| format!("{trial}, after\n{report}"));
        report.trials.push((trial, subject.cluster.keep_on_error(measured)?));
        report.checks.add(&subject.checks);
    }
    Ok(report)
}
