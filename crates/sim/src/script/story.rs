//! The cluster that a script is about, and the keys by which the script names its entries.

use super::args::{Args, Result};
use crate::dice::millis;
use crate::disk::Rng;
use crate::nodes::{NodeId, NodeSet};
use crate::oracle::Written;
use crate::setup::{OLD_PROGRAM, Setup};
use crate::trace::Detail;
use crate::world::World;
use bytes::Bytes;
use caulk_node::kv::LeaseId;
use caulk_node::{AfterBlackout, VerifyOnStart};
use caulk_storage::Compression;
use std::collections::BTreeMap;
use std::time::Duration;

/// Promise 5: nothing that a story waits for may take longer.
const PATIENCE: Duration = Duration::from_secs(30);
/// No message is quicker, so what a node has just sent is still on its way.
const GLANCE: Duration = Duration::from_micros(100);

pub struct Story {
    pub world: World,
    /// The last value of each key.
    pub values: BTreeMap<String, Bytes>,
    /// The last lease that was granted, and when its grant or renewal was last answered.
    pub lease: Option<(LeaseId, Duration)>,
    /// The grant or renewal that has yet to be answered, and who was asked.
    pub promised: Option<(LeaseId, NodeId, caulk_node::RequestId)>,
    /// The last `put`, and who was asked.
    pub last_put: Option<(NodeId, caulk_node::RequestId)>,
    /// The last receipt of each record.
    pub receipts: BTreeMap<String, caulk_node::Receipt>,
    /// The name of the last plan that `plan-recovery` was shown.
    pub plan: Option<caulk_admin::recover::PlanHash>,
    /// Those whom `gone` has declared so.
    pub gone: NodeSet,
    /// The highest term when `leader` was last asked.
    pub term: Option<u32>,
}

impl Story {
    /// Founds a cluster that n1 leads, unless it is `left-alone`, and waits until no disk can forget that. `racks` and `keepers` have a
    /// letter for the rack of each. The keepers may be `power-safe`, or `falsely-power-safe`. `resume` is `--after-blackout resume`.
    pub fn begin(args: &Args) -> Result<Story> {
        let mut setup = Setup::plain(args.words().next().ok_or("of how many?")?.parse()?);
        setup.racks = args.get("racks").unwrap_or_default().into();
        setup.keeper_racks =
            NodeSet::keepers().iter().zip(args.get("keepers").unwrap_or_default().chars()).collect();
        setup.keepers = setup.keeper_racks.keys().copied().collect();
        setup.declare_as_told(setup.keepers, args);
        if args.has("old-program") {
            setup.program = OLD_PROGRAM;
        }
        setup.timing.message = args.time("latency")?.unwrap_or(setup.timing.message);
        setup.timing.drift_percent = args.number("drift")?.unwrap_or(0) as u32;
        setup.timing.link_hints &= !args.has("no-link-hints");
        setup.mends_caches = args.has("mends-caches");
        let config = &mut setup.config;
        config.strict_recovery = args.has("strict");
        config.after_blackout = after_blackout(args).unwrap_or(config.after_blackout);
        if args.has("verify-tail") {
            config.verify_on_start = VerifyOnStart::Tail;
        } else if args.has("verify-full") {
            config.verify_on_start = VerifyOnStart::Full;
        }
        config.allows_lone_voter_changes = args.has("lone-voter-changes");
        config.survives = args.get("survives").map_or(Ok(config.survives), str::parse)?;
        config.fsync_window = args.time("window")?.unwrap_or(config.fsync_window);
        config.background_batch_commands =
            args.number("aside")?.map_or(config.background_batch_commands, |count: u64| count as usize);
        config.io_unit_bytes = args.number("io-unit")?.unwrap_or(config.io_unit_bytes);
        config.huge_entry_bytes = args.number("huge")?.unwrap_or(config.huge_entry_bytes);
        config.segment_bytes = args.number("segment")?.unwrap_or(config.segment_bytes);
        config.segments_in_stock = args.number("stock")?.unwrap_or(config.segments_in_stock);
        config.index_bytes = args.number("index")?.or(config.index_bytes);
        config.compression = match args.get("compression") {
            None => config.compression,
            Some("none") => Compression::None,
            Some("lz4") => Compression::Lz4,
            Some(other) => return Err(format!("no compression is called {other}").into()),
        };
        config.pin_bytes = args.number("pin")?.unwrap_or(config.pin_bytes);
        config.retain_bytes = args.number("retain")?.unwrap_or(config.retain_bytes);
        config.retain_time = args.time("retain-time")?.unwrap_or(config.retain_time);
        config.max_retain_bytes = args.number("max-retain")?.unwrap_or(config.max_retain_bytes);
        config.large_state_bytes = args.number("large")?.unwrap_or(config.large_state_bytes);
        let detail = if args.has("trace") { Detail::All } else { Detail::Story };
        let mut story = Story {
            world: World::new(setup, Rng::with_seed(args.number("seed")?.unwrap_or(0)), detail),
            values: BTreeMap::new(),
            lease: None,
            plan: None,
            gone: NodeSet::default(),
            term: None,
            promised: None,
            last_put: None,
            receipts: BTreeMap::new(),
        };
        story.world.clients.wind_down(false);
        story.world.disk_use.grace = None;
        story.world.found()?;
        story.world.run_for(millis(1000))?;
        if !args.has("left-alone") {
            story.lead(NodeId::new(0))?;
        }
        story.world.run_for(millis(6000))?;
        if args.get("keepers").is_some() {
            story.world.add_first_keepers()?;
            story.settle_keepers()?;
        }
        Ok(story)
    }

    /// Each node takes these on when it next starts. Nothing here keeps apart those that differ, as a real handshake does.
    pub fn change_settings(&mut self, args: &Args) -> Result<()> {
        let config = &mut self.world.setup.config;
        config.strict_recovery = args.has("strict");
        config.after_blackout = after_blackout(args).unwrap_or(config.after_blackout);
        config.survives = args.get("survives").map_or(Ok(config.survives), str::parse)?;
        config.fsync_window = args.time("window")?.unwrap_or(config.fsync_window);
        if let Some(bytes) = args.number("index")? {
            config.index_bytes = Some(bytes).filter(|&bytes| bytes > 0);
        }
        self.world.oracle.handle_setting(config.after_blackout);
        Ok(())
    }

    /// The entry that `at` names, and where its value lies in it.
    pub fn entry(&self, args: &Args) -> Result<(&Written, u64)> {
        let value = self.values.get(args.get("at").ok_or("at which key?")?).ok_or("no such key")?;
        Ok(self.world.oracle.find(value).ok_or("that was never written")?)
    }

    /// Runs until one of the nodes `says` some words, or a job of its is `held`, or it is `down`, or it `trims`, `holds` or `replaces` the entry `at`,
    /// or it `logs-version` for `finalize`. With `releasing`, jobs that are held run one by one, and the last stays held.
    pub fn until(&mut self, args: &Args) -> Result<()> {
        let index = if args.has("trims") { self.entry(args)?.0.id.index.0 } else { 0 };
        let value = args.get("at").and_then(|key| self.values.get(key));
        let world = &mut self.world;
        let (nodes, end) = (args.nodes(world.setup.everyone()), world.now + PATIENCE);
        while world.now < end {
            for member in nodes.iter().filter(|_| args.has("releasing")) {
                let name = world[member].held.as_ref().ok_or("it holds no jobs")?.0.clone();
                world.release_jobs(member)?;
                world[member].held = Some((name, Vec::new()));
            }
            let told = world.trace.text.len();
            world.run_for(GLANCE)?;
            let has_happened = |member: NodeId| match args.get("says") {
                Some(words) => {
                    notices(&world.trace.text[told..], member).any(|notice| notice.contains(words))
                }
                None if args.has("held") => {
                    world[member].held.as_ref().is_some_and(|(_, jobs)| !jobs.is_empty())
                }
                None if args.has("logs-version") => world.has_logged_the_version(member),
                None if args.has("trims") => {
                    world.status(member).is_some_and(|status| status.first_index > index)
                }
                None if args.has("replaces") => {
                    let end = world[member].process.as_ref().map(|process| process.node.end());
                    let old = value.and_then(|value| world.oracle.find(value)).map(|(entry, _)| entry.id);
                    end.zip(old).is_some_and(|(end, old)| end.leader_id > old.leader_id)
                }
                None if args.has("holds") => {
                    value.and_then(|value| world.oracle.find(value)).is_some_and(|(entry, _)| {
                        world.oracle.copies(entry).union(world.oracle.keepers_with(entry)).contains(member)
                    })
                }
                None => args.has("down") && world.status(member).is_none(),
            };
            if nodes.iter().any(has_happened) {
                return Ok(());
            }
        }
        Err(format!("that did not happen in {PATIENCE:?}: {}", world.describe(world.setup.everyone())).into())
    }
}

/// What `member` has told its operator, in this part of the trace.
pub fn notices(trace: &str, member: NodeId) -> impl DoubleEndedIterator<Item = &str> {
    trace.lines().filter_map(move |line| Some(line.split_once(&format!(" {member:?} says: "))?.1))
}

fn after_blackout(args: &Args) -> Option<AfterBlackout> {
    [AfterBlackout::Report, AfterBlackout::Resume].into_iter().find(|it| args.has(&it.to_string()))
}
