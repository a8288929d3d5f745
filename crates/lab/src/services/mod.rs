//! `caulk-lab services`: each kind of call by itself, on caulk or on etcd, from clients that wait for each answer.

mod client;

use crate::Findings;
use crate::cluster::{Cluster, Options, Program};
use crate::compare::{ETCD_FLAGS, etcd_launcher, found};
use crate::load::Threads;
use crate::usage::Usage;
use anyhow::Result;
use clap::ValueEnum;
use client::{Client, Service};
use futures_util::future::try_join_all;
use hdrhistogram::Histogram;
use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Time reads, the JSON gateway, leases, locks and the log service on five nodes of caulk or etcd, checking every answer
#[derive(clap::Args)]
pub struct Args {
    /// [default: all that the program has]
    #[arg(long, value_enum, value_delimiter = ',')]
    services: Vec<Service>,
    /// Each service is run with each of these numbers of clients
    #[arg(long, value_delimiter = ',', default_value = "1,200", value_parser = clap::value_parser!(u16).range(1..))]
    clients: Vec<u16>,
    /// How long each is run
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// The build of `caulk` to measure [default: the one beside this program]
    #[arg(long, value_name = "PROGRAM")]
    caulk: Option<PathBuf>,
    /// Measure this etcd in place of caulk
    #[arg(long, value_name = "PROGRAM", conflicts_with = "caulk")]
    etcd: Option<PathBuf>,
    /// Where the nodes keep their data: a real disk
    #[arg(long, default_value = "/var/tmp", env = "TMPDIR")]
    dir: PathBuf,
}

#[derive(serde::Serialize)]
pub struct Report {
    rows: Vec<Row>,
}

#[derive(serde::Serialize)]
struct Row {
    service: String,
    clients: usize,
    per_s: f64,
    p50_ms: f64,
    p99_ms: f64,
    /// For each use, of all nodes together.
    cpu_us: f64,
    disk_bytes: f64,
}

impl Findings for Report {
    /// A call that fails, or a wrong answer, ends the run with an error.
    fn held(&self) -> bool {
        true
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "service     clients   per s  p50 ms  p99 ms us each disk bytes")?;
        self.rows.iter().try_for_each(|Row { service, clients, per_s, p50_ms, p99_ms, cpu_us, disk_bytes }| {
            write!(f, "\n{service:<12} {clients:6} {per_s:7.0} {p50_ms:7.2} {p99_ms:7.2} {cpu_us:7.0} {disk_bytes:10.0}")
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<Report> {
    let mut options = Options { parent: args.dir.clone(), ..Options::default() };
    match (&args.etcd, &args.caulk) {
        (Some(etcd), _) => {
            (options.program, options.args) =
                (Program::Etcd(etcd.clone()), ETCD_FLAGS.map(String::from).into())
        }
        (None, caulk) => options.program = caulk.clone().map_or(Program::Caulk, Program::CaulkAt),
    }
    let mut cluster = Cluster::new(&options)?;
    for node in cluster.all().into_iter().filter(|_| args.etcd.is_some()) {
        cluster[node].launcher = etcd_launcher()?;
    }
    let report = measure_all(&mut cluster, &args).await;
    cluster.keep_on_error(report)
}

async fn measure_all(cluster: &mut Cluster, args: &Args) -> Result<Report> {
    found(cluster).await?;
    let (threads, mut rows) = (Threads::new(Threads::usual_count())?, Vec::new());
    let is_wanted = |service: &&Service| match args.services.is_empty() {
        true => args.etcd.is_none() || !matches!(service, Service::Append | Service::LogRead),
        false => args.services.contains(service),
    };
    for &count in &args.clients {
        let mut clients = Client::all(&cluster.endpoints(), count.into(), &threads).await?;
        for &service in Service::value_variants().iter().filter(is_wanted) {
            rows.push(measure(cluster, &mut clients, service, Duration::from_secs(args.seconds)).await?);
        }
    }
    Ok(Report { rows })
}

async fn measure(
    cluster: &Cluster,
    clients: &mut Vec<Client>,
    service: Service,
    time: Duration,
) -> Result<Row> {
    let (before, began) = (Usage::of_all(cluster.pids())?, Instant::now());
    let runs = clients.drain(..).map(|mut client| {
        client.thread.clone().spawn(async move {
            let mut micros = Vec::new();
            while micros.is_empty() || began.elapsed() < time {
                let asked = Instant::now();
                client.use_once(service).await?;
                micros.push(asked.elapsed().as_micros() as u64);
            }
            anyhow::Ok((client, micros))
        })
    });
    let runs = try_join_all(runs).await?;
    let (seconds, used) = (began.elapsed().as_secs_f64(), Usage::of_all(cluster.pids())?.since(&before));
    let mut took = Histogram::<u64>::new(3)?;
    for run in runs {
        let (client, micros) = run?;
        micros.into_iter().try_for_each(|micros| took.record(micros))?;
        clients.push(client);
    }
    let (uses, millis) = (took.len() as f64, |share| took.value_at_quantile(share) as f64 / 1e3);
    Ok(Row {
        service: service.to_possible_value().expect("none is hidden").get_name().into(),
        clients: clients.len(),
        per_s: uses / seconds,
        p50_ms: millis(0.5),
        p99_ms: millis(0.99),
        cpu_us: used.cpu_seconds * 1e6 / uses,
        disk_bytes: used.disk_written_bytes as f64 / uses,
    })
}
