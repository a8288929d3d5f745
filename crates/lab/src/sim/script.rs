//! Golden scripts: short stories of faults, told by hand, in the same world and under the same oracle.
//!
//! They are in `crates/lab/scripts`. `UPDATE_GOLDENFILES=1 cargo test script` rewrites what follows each `---`.
//! A command takes nodes (`n1 n2`, or `all`), and `at=KEY` aims at the entry of the last put of that key.

use super::clients::{linearizable, signed};
use super::dice::millis;
use super::host::Host;
use super::mishap::{Blow, Injury};
use super::network::Packet;
use super::oracle::Written;
use super::outcome::Stop;
use super::process::Input;
use super::setup::Setup;
use super::trace::Detail;
use super::world::{Unpaced, World};
use crate::disk::damage::{Backup, Files, Harm, Spot};
use crate::disk::{Change, Faults, Medium, Remains, Rng};
use bytes::Bytes;
use caulk_consensus::{Identity, Member, Members};
use caulk_node::kv::{Keys, Op, Outcome, Put, Range};
use caulk_node::{Config, Node, Output, Reply, Request, RequestId, Role, Status, VerifyOnStart};
use caulk_storage::Disk;
use goldenscript::{Argument, Command, Context};
use std::collections::BTreeMap;
use std::error::Error;
use std::fmt::Write;
use std::time::Duration;

type Result<T = String> = std::result::Result<T, Box<dyn Error>>;

impl Error for Stop {}

test_each_file::test_each_path! { in "crates/lab/scripts" as scripts => run }

fn run(path: &std::path::Path) {
    goldenscript::run(&mut Runner(None), path).expect("the script runs");
}

struct Runner(Option<Story>);

struct Story {
    world: World,
    /// The last value of each key.
    values: BTreeMap<String, Bytes>,
}

impl goldenscript::Runner for Runner {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result {
        match (&mut self.0, command.name.as_str()) {
            (story, "cluster") => *story = Some(Story::begin(&Args(command))?),
            (Some(story), _) => return story.tell(&Args(command)),
            (None, _) => return Err("a script begins with `cluster`".into()),
        }
        Ok(String::new())
    }
}

struct Args<'a>(&'a Command);

impl Args<'_> {
    fn words(&self) -> impl Iterator<Item = &str> {
        self.0
            .args
            .iter()
            .filter_map(|arg| if let Argument::Positional(word) = arg { Some(word.as_str()) } else { None })
    }

    fn pairs(&self) -> impl Iterator<Item = (&str, &str)> {
        let args = self.0.args.iter();
        args.filter_map(|arg| {
            if let Argument::KeyValue(key, value) = arg { Some((key.as_str(), value.as_str())) } else { None }
        })
    }

    fn has(&self, word: &str) -> bool {
        self.words().any(|given| given == word)
    }

    fn get(&self, key: &str) -> Option<&str> {
        self.pairs().find(|&(given, _)| given == key).map(|(_, value)| value)
    }

    fn number(&self, key: &str) -> Result<Option<u64>> {
        Ok(self.get(key).map(str::parse).transpose()?)
    }

    fn time(&self, key: &str) -> Result<Option<Duration>> {
        Ok(self.get(key).map(humantime::parse_duration).transpose()?)
    }

    fn nodes(&self, everyone: Members) -> Members {
        everyone.filter(|member| self.has("all") || self.has(&format!("{member:?}")))
    }
}

impl Story {
    /// Founds a cluster that n1 leads, and waits until no disk can forget that.
    fn begin(args: &Args) -> Result<Story> {
        let mut setup = Setup::plain(args.words().next().ok_or("of how many?")?.parse()?);
        let config = &mut setup.config;
        config.strict_recovery = args.has("strict");
        if args.has("verify-tail") {
            config.verify_on_start = VerifyOnStart::Tail;
        }
        config.fsync_window = args.time("window")?.unwrap_or(config.fsync_window);
        config.slice_bytes = args.number("slice")?.unwrap_or(config.slice_bytes);
        config.pin_bytes = args.number("pin")?.unwrap_or(config.pin_bytes);
        config.retain_bytes = args.number("retain")?.unwrap_or(config.retain_bytes);
        let mut story =
            Story { world: World::new(setup, Rng::with_seed(0), Detail::Story), values: BTreeMap::new() };
        story.world.clients.wind_down(false);
        story.world.found()?;
        story.world.run_for(millis(1000))?;
        let leader = story.world.leader().ok_or("no leader")?;
        story.call(leader, Request::MoveLeader(Member::new(0)))?;
        story.world.run_for(millis(6000))?;
        Ok(story)
    }

    fn tell(&mut self, args: &Args) -> Result {
        let (everyone, world) = (self.world.setup.everyone(), &mut self.world);
        let nodes = args.nodes(everyone);
        match args.0.name.as_str() {
            "put" => return self.put(args, nodes),
            "put-together" => self.put_together(args, nodes)?,
            "get" => return self.get(args, nodes),
            "status" => return Ok(self.status()),
            "said" => return Ok(self.said(nodes, args.get("about").unwrap_or(""))),
            "verdict" => return Ok(self.verdict()),
            "fence" => world.fence(nodes)?.then_some(()).ok_or("they were not fenced")?,
            "recover" => return self.recover(nodes),
            "fill" => self.fill(args.number("puts")?.ok_or("how many puts?")?)?,
            "wait" => world.run_for(humantime::parse_duration(args.words().next().ok_or("how long?")?)?)?,
            "restart" => world.start_all(nodes)?,
            "partition" => world.network.isolate(nodes, everyone),
            "slow-link" => world.network.distant = (nodes, args.time("by")?.ok_or("by how much?")?),
            "load" => {
                world.setup.load.pause = args.time("pause")?.ok_or("with what pause?")?;
                world.clients.winding_down = false;
            }
            "deliver-late" => {
                for packet in world.network.release(nodes, 100, &mut world.rng) {
                    world.deliver(packet.to, Input::Message(packet));
                }
            }
            "heal" => world.calm(),
            "late-jobs" => world.setup.timing.job = args.time("by")?.ok_or("by how much?")?,
            "hand-over" => self.hand_over(args.number("times")?.ok_or("how many times?")?)?,
            _ => nodes.iter().try_for_each(|member| self.harm(member, args))?,
        }
        Ok(String::new())
    }

    fn harm(&mut self, member: Member, args: &Args) -> Result<()> {
        let at_each = |harm: Harm| -> Result<Vec<Injury>> {
            Ok(self.aim(member, args)?.into_iter().map(|spot| Injury::At(harm.clone(), spot)).collect())
        };
        let injuries = match args.0.name.as_str() {
            "flip" => at_each(Harm::Flip(0))?,
            "zero" => at_each(Harm::Zero)?,
            "truncate" => at_each(Harm::Truncate)?,
            "unreadable" => self.aim(member, args)?.into_iter().map(Injury::Unreadable).collect(),
            "ruin-metadata" => vec![Injury::AllMetadata],
            "wipe" => vec![Injury::Wipe],
            "restore" => vec![Injury::OlderCopy],
            _ => return self.interrupt(member, args),
        };
        injuries.into_iter().for_each(|injury| self.world.injure(member, injury));
        Ok(())
    }

    fn interrupt(&mut self, member: Member, args: &Args) -> Result<()> {
        let (world, forget) = (&mut self.world, args.time("forget")?.unwrap_or_default());
        match args.0.name.as_str() {
            "crash" => world.strike(member, Blow::Crash)?,
            "crash-after-next-write" => world.light_fuse(member, 1, Blow::Crash),
            "power-loss-after" => {
                let calls = args.number("calls")?.ok_or("how many calls to the disk?")? as u32;
                world.light_fuse(member, calls, Blow::PowerLoss { forget, remains: Remains::All });
            }
            "power-loss" if args.has("landed") => {
                world.strike(member, Blow::PowerLoss { forget, remains: Remains::All })?
            }
            "power-loss" => world.strike(member, Blow::PowerLoss { forget, remains: Remains::Nothing })?,
            "tear" => self.tear(member, args)?,
            "back-up" => world[member].backup = Some(Backup::take(&*world[member].host.disk)?),
            "move-disk" => world.move_disk(member),
            "knock-once" => self.knock_once(member)?,
            "disk-full" => world.steer(member, |faults| Faults { capacity: Some(0), ..faults }),
            "reads-fail" => world.steer(member, |faults| Faults { read_errors: 1.0, ..faults }),
            "readable" => world[member].host.state().unreadable.clear(),
            "unwrite" => {
                let (entry, _) = self.entry(args)?;
                self.world.oracle.unwrite(member, entry);
            }
            "syncs-fail" => world.steer(member, |faults| Faults { sync_errors: 1.0, ..faults }),
            name => return Err(format!("no such command: {name}").into()),
        }
        Ok(())
    }

    /// A byte of a key's value, or of that entry's `header`, or the one `after` it, or of every checkpoint, or only of the `newest`; or of the
    /// copies of the `metadata` with these digits.
    fn aim(&self, member: Member, args: &Args) -> Result<Vec<Spot>> {
        if let Some(copies) = args.get("metadata") {
            return Ok(copies
                .chars()
                .map(|copy| Spot { file: format!("meta-{copy}"), offset: 40 })
                .collect());
        }
        if let Some(offset) = args.number("checkpoint")? {
            let mut files = Files::Checkpoints.on(&*self.world[member].host.disk)?;
            files.sort();
            if args.has("newest") {
                files.drain(..files.len().saturating_sub(1));
            }
            return Ok(files.into_iter().map(|(file, _)| Spot { file, offset }).collect());
        }
        let offset = match self.entry(args)? {
            (entry, _) if args.has("header") => entry.start(),
            (entry, _) if args.has("after") => entry.identity.end,
            (entry, within) => entry.start() + within,
        };
        Ok(vec![self.world.oracle.spot(member, offset).ok_or("that is not on the disk")?])
    }

    /// The entry that `at` names, and where its value lies in it.
    fn entry(&self, args: &Args) -> Result<(&Written, u64)> {
        let value = self.values.get(args.get("at").ok_or("at which key?")?).ok_or("no such key")?;
        Ok(self.world.oracle.find(value).ok_or("that was never written")?)
    }

    /// Leaves only the first bytes of the last write, and those `from` a later place on.
    fn tear(&self, member: Member, args: &Args) -> Result<()> {
        let disk = &self.world[member].host.disk;
        let record = disk.records()?.pop().ok_or("nothing was written")?;
        let Change::Wrote { offset, old, .. } = record.change else { return Err("that was no write".into()) };
        let keep = args.number("keep")?.ok_or("keep how many bytes?")? as usize;
        let from = args.number("from")?.map_or(old.len(), |from| from as usize);
        for (name, _) in disk.list()? {
            let file = disk.open(&name)?;
            if Some(file.origin()?.inode) == record.file {
                file.write(offset + keep as u64, &old[keep..from])?;
            }
        }
        Ok(())
    }

    fn send(&mut self, member: Member, request: Request) -> RequestId {
        let (id, world) = (self.world.clients.next_id(), &mut self.world);
        let input = world.clients.send(member, request, world.now);
        world.submit(member, input);
        id
    }

    /// Returns as soon as there is an answer, or the node is dead.
    fn await_answer(&mut self, member: Member, id: RequestId) -> Result<RequestId> {
        while self.world.clients.answer(id).is_none() && self.world.running().contains(member) {
            self.world.run_for(millis(5))?;
        }
        Ok(id)
    }

    fn call(&mut self, member: Member, request: Request) -> Result<RequestId> {
        let id = self.send(member, request);
        self.await_answer(member, id)
    }

    /// The node that is named, or else the first that runs.
    fn server(&self, named: Members) -> Result<Member> {
        Ok(named.iter().chain(self.world.running().iter()).next().ok_or("no node runs")?)
    }

    /// With `together`, no put waits for the one before, so that they share a batch.
    fn put(&mut self, args: &Args, nodes: Members) -> Result {
        let (mut output, mut sent) = (String::new(), Vec::new());
        let padding = ".".repeat(if args.has("large") { 1200 } else { 0 });
        for (key, value) in args.pairs() {
            let value = signed(self.world.clients.next_id(), format!("{value}{padding}").as_bytes());
            self.values.insert(key.into(), value.clone());
            let put = Put { key: key.to_owned().into(), value, ..Put::default() };
            let member = self.server(nodes)?;
            let id = self.send(member, linearizable(Op::Put(put)));
            if !args.has("together") {
                self.await_answer(member, id)?;
            }
            sent.push((key, member, id));
        }
        for (key, member, id) in sent {
            self.await_answer(member, id)?;
            match self.world.clients.answer(id) {
                Some(Ok(_)) => writeln!(output, "put {key}: acknowledged")?,
                Some(Err(error)) => writeln!(output, "put {key}: {}", refusal(error))?,
                None => writeln!(output, "put {key}: no answer")?,
            }
        }
        Ok(output)
    }

    /// Large puts that share a batch. Nobody waits for their answers.
    fn put_together(&mut self, args: &Args, nodes: Members) -> Result<()> {
        let member = self.server(nodes)?;
        for (key, value) in args.pairs() {
            let value = signed(self.world.clients.next_id(), format!("{value:.<1200}").as_bytes());
            let put = Op::Put(Put { key: key.to_owned().into(), value, ..Put::default() });
            let input = self.world.clients.send(member, linearizable(put), self.world.now);
            self.world.submit(member, input);
        }
        Ok(self.world.run_for(millis(100))?)
    }

    /// Makes many short reigns.
    fn hand_over(&mut self, times: u64) -> Result<()> {
        for _ in 0..times {
            let leader = self.world.leader().ok_or("no leader")?;
            self.world.deliver(leader, Input::HandOver);
            self.world.run_for(millis(200))?;
        }
        Ok(())
    }

    /// Delivers the first words of a blank machine at another address, which then says no more.
    fn knock_once(&mut self, from: Member) -> Result<()> {
        let world = &mut self.world;
        let config = Config { address: "http://elsewhere:2380".into(), ..world.setup.config_of(from) };
        let machine = Host::new(&world.setup, world.rng.fork()).machine(0);
        let mut node = Node::open(config, machine, &mut Unpaced)?;
        node.step();
        while let Some(output) = node.poll_output() {
            if let Output::Send { to, message, .. } = output {
                world.deliver(to, Input::Message(Packet { from, to, message }));
            }
        }
        Ok(())
    }

    /// Writes enough to fill segments, or to bring on checkpoints and trimming.
    fn fill(&mut self, puts: u64) -> Result<()> {
        for number in 0..puts {
            let value = signed(self.world.clients.next_id(), &[b'.'; 300]);
            let put = Put { key: format!("fill{}", number % 8).into(), value, ..Put::default() };
            self.call(self.server(Members::default())?, linearizable(Op::Put(put)))?;
            self.world.run_for(millis(100))?;
        }
        Ok(())
    }

    fn get(&mut self, args: &Args, nodes: Members) -> Result {
        let (mut output, member) = (String::new(), self.server(nodes)?);
        for key in args.words().filter(|&word| word != format!("{member:?}")) {
            let keys = Keys { key: key.to_owned().into(), end: Bytes::new() };
            let id = self.call(member, linearizable(Op::Range(Range { keys, ..Range::default() })))?;
            let text = match self.world.clients.answer(id).ok_or("no answer")? {
                Ok(Reply::Kv(caulk_node::kv::Response { outcome: Outcome::Range { kvs, .. }, .. })) => {
                    let value = kvs.first().map(|kv| String::from_utf8_lossy(&kv.value));
                    value.map_or("no such key".into(), |value| {
                        value.rsplit('>').take(1).collect::<String>().replace('.', "")
                    })
                }
                Ok(reply) => format!("{reply:?}"),
                Err(error) => refusal(error),
            };
            writeln!(output, "get {key}: {text}")?;
        }
        Ok(output)
    }

    /// Nodes in the same state share a line. Terms and indexes are left out: they are not what a story is about.
    fn status(&self) -> String {
        let mut lines: Vec<(String, String)> = Vec::new();
        for member in self.world.setup.everyone().iter() {
            let state = self.world.status(member).map_or("down".into(), |status| self.state(status));
            match lines.iter_mut().find(|(_, known)| *known == state) {
                Some((names, _)) => *names += &format!(" {member:?}"),
                None => lines.push((format!("{member:?}"), state)),
            }
        }
        let has_leader =
            !self.world.those(|status| status.role == Role::Leader && status.takes_writes).is_empty();
        let lines = lines.iter().map(|(names, state)| format!("{names}: {state}\n"));
        lines.chain([if has_leader { "writes are taken" } else { "no writes are taken" }.into()]).collect()
    }

    fn state(&self, status: &Status) -> String {
        let mut text = format!("{:?}", status.state).to_lowercase();
        if text == "waiting" {
            text += &format!(" for {}", status.waiting_for.join(" "));
        }
        if let Some(loss) = &status.loss {
            let is_first = |value| {
                self.world.oracle.find(value).is_some_and(|(entry, _)| entry.identity.index.0 == loss.first)
            };
            let key = self
                .values
                .iter()
                .find(|&(_, value)| is_first(value))
                .map(|(key, _)| format!(" the put of {key}"));
            text += &format!(
                "{}, {}",
                key.unwrap_or_default(),
                if loss.certain { "for certain" } else { "perhaps" }
            );
        }
        text + if status.damage.is_empty() { "" } else { ", damaged" }
    }

    /// The reason in each node's last notice about something, to show which rule it followed.
    fn said(&self, nodes: Members, about: &str) -> String {
        let last = |member: Member| {
            let notices = self
                .world
                .trace
                .text
                .lines()
                .filter_map(|line| line.split_once(&format!(" {member:?} says: ")));
            let notice = notices.map(|(_, notice)| notice).rfind(|notice| notice.contains(about));
            let reason = notice
                .map_or("nothing", |notice| notice.split_once(": ").map_or(notice, |(_, reason)| reason));
            format!("{member:?} {about}: {reason}\n")
        };
        nodes.iter().map(last).collect()
    }

    /// `caulk recover --accept-loss`, on these nodes. It ends a story, for the usual judges retire.
    fn recover(&mut self, present: Members) -> Result {
        let top = self.world.oracle.newest_commit();
        self.world.recover_at_once(present)?;
        let rulings = self.world.overrule(present, 0)?;
        let describe = |kept: Identity| match kept {
            Identity::GENESIS => "a ruling keeps nothing\n",
            _ if self.world.oracle.leads_to(top, kept) => "a ruling keeps every commit\n",
            _ => "a ruling gives up some commits\n",
        };
        Ok(rulings.into_iter().map(describe).collect())
    }

    /// Brings everyone back, and has the oracle judge the end as it does a seed's.
    fn verdict(&mut self) -> String {
        self.world.calm();
        match self.world.everyone_ends_whole() {
            Err(stop @ Stop::Excused(excuse)) if excuse.is_refusal() => {
                self.world.overrule_false_loss().err().unwrap_or(stop).to_string()
            }
            Ok(()) => "all serve, and every disk holds every committed entry".into(),
            Err(stop) => stop.to_string(),
        }
    }
}

/// Which of the errors that mean "try later" a client gets is a matter of timing.
fn refusal(error: &caulk_node::Error) -> String {
    use caulk_node::Error::*;
    if matches!(error, NoLeader | TimedOut | LeaderChanged) {
        "unavailable".into()
    } else {
        error.to_string()
    }
}
