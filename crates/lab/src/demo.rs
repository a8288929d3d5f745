//! `caulk-lab demo`: the two things that caulk is for, on real processes, told as they happen.
//!
//! Indented lines are not the demo's own: they are what the nodes logged, and what `caulk` printed.

use crate::Findings;
use crate::clients::Clients;
use crate::cluster::{Cluster, Options, PROMISED_RECOVERY, Program, caulk};
use crate::disk::damage::{Files, Harm, Spot};
use anyhow::{Context, Result, ensure};
use caulk_node::State;
use serde::Serialize;
use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const WRITES: usize = 3000;
/// What is worth showing of a node's log.
const NEWS: [&str; 6] = ["unproven", "damaged", "recover", "waiting", "leads in", "lost"];

/// Watch a cluster repair itself after an outage, and then refuse to guess. It takes under a minute
#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster's files go while it runs [default: the system's temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(Serialize)]
pub struct Report {
    writes_acknowledged: u64,
    resumed_after_s: f64,
    violations: Vec<String>,
    seconds: f64,
}

struct Demo {
    cluster: Cluster,
    clients: Clients,
    /// How much of each node's log has been shown, or passed over.
    shown: Vec<usize>,
}

pub fn run(args: Args) -> Result<Report> {
    let began = Instant::now();
    println!("1. Five nodes, each a process with a disk of its own.\n");
    let cluster = Cluster::found(&Options {
        program: Program::Lab,
        args: vec!["--segment-bytes=256KiB".into()],
        parent: args.dir.unwrap_or_else(std::env::temp_dir),
        ..Options::default()
    })?;
    let clients = Clients::idle(&cluster, Duration::from_millis(25))?;
    let mut demo = Demo { shown: vec![0; cluster.all().len()], cluster, clients };
    let report = demo.play(began);
    demo.cluster.keep_on_error(report)
}

impl Demo {
    fn play(&mut self, began: Instant) -> Result<Report> {
        let values = self.clients.write_many(WRITES)?;
        self.cluster.wait_until_whole()?;
        self.clients.start();
        self.clients.wait_for_write()?;
        println!("They have taken {WRITES} writes, and clients go on writing, reading and watching.");
        self.show_command(&["status"])?;

        let resumed_after = self.outage(&values)?;
        let violations = self.clients.finish(&self.cluster)?;
        let writes_acknowledged = self.clients.progress().writes_acknowledged;
        if violations.is_empty() {
            println!("All {writes_acknowledged} acknowledged writes were read back from every node.");
        }

        self.loss(&values[WRITES - 10])?;
        let (resumed_after_s, seconds) = (resumed_after.as_secs_f64(), began.elapsed().as_secs_f64());
        Ok(Report { writes_acknowledged, resumed_after_s, violations, seconds })
    }

    /// Returns how soon after the nodes' start a write was taken.
    fn outage(&mut self, values: &[Vec<u8>]) -> Result<Duration> {
        let leader = self.cluster.wait_for_leader()?;
        let rack = [0, 1, 2].map(|next| (leader + next) % 5);
        println!("\n2. A rack loses power: the leader and two more, in the middle of their writes.\n");
        self.cluster.power_loss(&rack)?;
        let harms = [
            (Harm::Flip(3), "a bit has flipped"),
            (Harm::Remove, "a whole segment is missing"),
            (Harm::Zero, "a block has become zeros"),
        ];
        for (n, (node, (harm, words))) in rack.into_iter().zip(harms).enumerate() {
            let spot = self.spot(node, &values[(n + 1) * WRITES / 4])?;
            self.cluster[node].harm(&harm, &spot)?;
            println!("On {}, {words}.", self.cluster[node].name);
        }

        println!("\n3. The power returns. Nobody touches anything.\n");
        self.news()?;
        self.cluster.start(&rack)?;
        let resumed_after = self.clients.wait_for_write()?;
        self.cluster.wait_until_whole()?;
        self.news()?.iter().for_each(|line| println!("    {line}"));
        println!("\nWrites resumed {resumed_after:.2?} after the start.");
        Ok(resumed_after)
    }

    fn loss(&mut self, value: &[u8]) -> Result<()> {
        println!("\n4. Now the worst: all five stop, and one write is ruined on every disk.");
        let all = self.cluster.all();
        self.cluster.power_loss_then_resume(&all)?;
        for &node in &all {
            self.cluster[node].harm(&Harm::Flip(3), &self.spot(node, value)?)?;
        }
        self.cluster.start(&all)?;
        self.cluster.wait_for(&all, "lost", PROMISED_RECOVERY, |status| status.state == State::Lost)?;
        ensure!(!self.show_command(&["status"])?, "`caulk status` finds nothing wrong");
        let refusal = self.clients.write(0).err().context("a write was taken after a loss")?;
        println!(
            "A write is answered with {:?}. caulk will not go on with a hole in the history.",
            refusal.code()
        );

        println!("\n5. Only a person can accept that loss, and is told first what it is.");
        ensure!(self.show_command(&["recover"])?, "`caulk recover` failed");
        Ok(())
    }

    fn spot(&self, node: usize, value: &[u8]) -> Result<Spot> {
        self.cluster[node].locate(Files::Segments, value)?.pop().context("a write is not in the log")
    }

    /// Returns whether it succeeded.
    fn show_command(&self, words: &[&str]) -> Result<bool> {
        let output = caulk(words.iter().chain(&["--endpoints", &self.cluster.endpoints().join(",")]))?;
        println!("\n    $ caulk {}", words.join(" "));
        let printed = [output.stdout, output.stderr].concat();
        String::from_utf8_lossy(&printed).lines().for_each(|line| println!("    {line}"));
        println!();
        Ok(output.status.success())
    }

    /// What the nodes have logged since the last call, in the order of time.
    fn news(&mut self) -> Result<Vec<String>> {
        let mut lines = Vec::new();
        for (node, shown) in self.shown.iter_mut().enumerate() {
            let (name, log) = (&self.cluster[node].name, std::fs::read_to_string(&self.cluster[node].log)?);
            for line in log.lines().skip(*shown) {
                *shown += 1;
                // Such as `2027-01-04T16:10:25.767029Z  WARN text`.
                let parts =
                    line.split_once(' ').and_then(|(at, rest)| Some((at, rest.trim().split_once(' ')?)));
                if let Some((at, (level, text))) = parts
                    && level != "LAB"
                    && NEWS.iter().any(|word| text.contains(word))
                {
                    lines.push((at.to_owned(), format!("{}  {name}  {text}", at.get(11..23).unwrap_or(at))));
                }
            }
        }
        lines.sort_by(|a, b| a.0.cmp(&b.0));
        Ok(lines.into_iter().map(|(_, line)| line).collect())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.violations.iter().try_for_each(|violation| writeln!(f, "VIOLATION: {violation}"))?;
        write!(
            f,
            "That took {:.0} s. docs/operating/runbook.md says what to do in each of these states.",
            self.seconds
        )
    }
}

impl Findings for Report {
    fn held(&self) -> bool {
        self.violations.is_empty()
    }
}
