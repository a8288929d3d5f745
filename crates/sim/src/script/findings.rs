//! The commands that say how things stand, in words that do not depend on timing.

use super::args::{Args, Result};
use super::story::{Story, notices};
use crate::disk::damage::Files;
use crate::nodes::{NodeId, NodeSet};
use crate::outcome::Stop;
use caulk_node::{LossCause, Role, RosterStatus, Status};
use caulk_storage::Disk;

impl Story {
    /// Nodes in the same state share a line. Terms and indexes are left out: they are not what a story is about.
    pub fn status(&self) -> String {
        let mut lines: Vec<(String, String)> = Vec::new();
        for member in self.world.setup.machines().iter() {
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
            let mut waiting_for = status.waiting_for.clone();
            waiting_for.sort();
            text += &format!(" for {}", waiting_for.join(" "));
        }
        if status.loss.as_ref().is_some_and(|loss| loss.cause == LossCause::Unproven) {
            text = "no proof that nothing is lost".into();
        } else if let Some(loss) = &status.loss {
            let is_first = |value| {
                self.world.oracle.find(value).is_some_and(|(entry, _)| entry.id.index.0 == loss.first)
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

    /// Each node's list, oldest first.
    pub fn rosters(&self, nodes: NodeSet) -> String {
        let describe = |roster: &RosterStatus| {
            let parts = [("trio", &roster.trio), ("away", &roster.away)].into_iter();
            let parts = parts
                .filter(|(_, names)| !names.is_empty())
                .map(|(what, names)| format!("{what} {:?}", NodeSet::named(names)));
            parts.reduce(|both, part| format!("{both}, {part}")).unwrap_or("any four".into())
        };
        let line = |member: NodeId| {
            let list = self.world.status(member)?.rosters.iter().map(describe);
            Some(format!(
                "{member:?}: {}\n",
                list.reduce(|all, next| format!("{all}; then {next}")).unwrap_or("no rosters".into())
            ))
        };
        nodes.iter().filter_map(line).collect()
    }

    /// Whether the nodes have one term, and whether that is `under` a limit.
    pub fn terms(&self, args: &Args, nodes: NodeSet) -> Result {
        let limit = args.number("under")?.ok_or("under what?")?;
        let terms = Vec::from_iter(nodes.iter().filter_map(|member| Some(self.world.status(member)?.term)));
        let (is_one, is_under) =
            (terms.iter().min() == terms.iter().max(), terms.iter().all(|&term| u64::from(term) < limit));
        Ok(format!("one term: {is_one}, under {limit}: {is_under}"))
    }

    /// The reason in each node's last notice about something, to show which rule it followed.
    pub fn said(&self, nodes: NodeSet, about: &str) -> String {
        let last = |member: NodeId| {
            let notice = notices(&self.world.trace.text, member).rfind(|notice| notice.contains(about));
            let reason = notice
                .map_or("nothing", |notice| notice.split_once(": ").map_or(notice, |(_, reason)| reason));
            format!("{member:?} {about}: {reason}\n")
        };
        nodes.iter().map(last).collect()
    }

    /// Whether a node has said something `about` a matter `under` so many times.
    pub fn repeats(&self, member: NodeId, args: &Args) -> Result {
        let (about, limit) = args.get("about").zip(args.number("under")?).ok_or("what, and how often?")?;
        let count = notices(&self.world.trace.text, member).filter(|it| it.contains(about)).count() as u64;
        Ok(if count < limit { format!("under {limit} times") } else { format!("{count} times") })
    }

    /// Whether a node has opened its disk `under` so many times.
    pub fn openings(&self, member: NodeId, args: &Args) -> Result {
        let count =
            notices(&self.world.trace.text, member).filter(|it| it.starts_with("starts ")).count() as u64;
        let limit = args.number("under")?.ok_or("under how many?")?;
        Ok(format!(
            "{member:?} has opened its disk {} times",
            if count < limit { format!("under {limit}") } else { count.to_string() }
        ))
    }

    /// Which nodes say that there is a leader, and whether that is `among` some. With `term`, also whether the term has changed since
    /// this was last asked.
    pub fn leader(&mut self, args: &Args) -> String {
        let world = &self.world;
        let term = world.running().iter().filter_map(|node| Some(world.status(node)?.term)).max();
        let who = match (world.leader(), args.nodes_in("among", world.setup.everyone())) {
            (None, _) => "nobody".into(),
            (Some(leader), Some(nodes)) if nodes.contains(leader) => format!("one of {nodes:?}"),
            (Some(leader), _) => format!("{leader:?}"),
        };
        let is_same = std::mem::replace(&mut self.term, term) == term;
        let term = match (args.has("term"), is_same) {
            (false, _) => "",
            (true, true) => ", in the same term",
            (true, false) => ", in a new term",
        };
        format!("{who} leads{term}; a leader is known to {:?}", world.those(|status| status.leader.is_some()))
    }

    /// As the leader has them.
    pub fn members(&self) -> Result {
        let configuration = self.world.configuration().ok_or("no leader")?;
        let [voters, learners] =
            [configuration.voters(), configuration.learners()].map(|it| self.world.nodes_at(it));
        Ok(format!("voters {voters:?}, learners {learners:?}, step {:?}", configuration.step()))
    }

    /// The disks on which an entry is intact and can be read.
    pub fn copies(&self, args: &Args) -> Result {
        let (oracle, (entry, _)) = (&self.world.oracle, self.entry(args)?);
        let holders = oracle.copies(entry).union(oracle.keepers_with(entry));
        Ok(format!("{} is on {holders:?}", args.get("at").unwrap_or_default()))
    }

    /// The keys whose last put has been in some node's log, committed or not.
    pub fn written(&self) -> String {
        let written = self.values.iter().filter(|(_, value)| self.world.oracle.find(value).is_some());
        format!("written: {}", Vec::from_iter(written.map(|(key, _)| key.as_str())).join(" "))
    }

    /// The nodes that have read from their disks for a peer since they started.
    pub fn sources(&self) -> String {
        format!("sources: {:?}", self.world.those(|status| status.counters.bytes_served > 0))
    }

    /// Whose state follows the log, and who waits for a job. Nodes go by their roles, since chance picks the leader.
    pub fn loaded(&self) -> String {
        let world = &self.world;
        let is_held =
            |&member: &NodeId| world[member].held.as_ref().is_some_and(|(_, jobs)| !jobs.is_empty());
        let describe = |members: NodeSet| {
            let leads = world.leader().is_some_and(|leader| members.contains(leader));
            let followers = members.len() - usize::from(leads);
            format!("{}{followers} of the followers", if leads { "the leader and " } else { "" })
        };
        format!(
            "loaded: {}; with a job held: {}",
            describe(world.those(|status| status.loaded)),
            describe(world.setup.everyone().iter().filter(is_held).collect()),
        )
    }

    /// Whether a node's loading has `read` under so many bytes, and under so many of them `unpaid`, since it was given a budget.
    pub fn loading_bytes(&self, member: NodeId, args: &Args) -> Result {
        let budget = self.world[member].budget;
        let compare = |bytes: u64, key| -> Result {
            let limit = args.number(key)?.ok_or("under how many?")?;
            Ok(if bytes < limit { format!("under {limit}") } else { bytes.to_string() })
        };
        let read = compare(budget.read_bytes, "read")?;
        let unpaid = compare(budget.read_bytes.saturating_sub(budget.paid_bytes), "unpaid")?;
        Ok(format!("{member:?} has read {read} bytes to load, {unpaid} of them ahead of the budget"))
    }

    /// Whether a node has moved `under` so many bytes to prepare segments, since that was last asked.
    pub fn prepared(&mut self, member: NodeId, args: &Args) -> Result {
        let bytes = std::mem::take(&mut self.world[member].budget.prepared_bytes);
        let Some(limit) = args.number("under")? else { return Ok(String::new()) };
        let how_many = if bytes < limit { "under" } else { "at least" };
        Ok(format!("{member:?} has moved {how_many} {limit} bytes to prepare segments"))
    }

    /// How many segments a node has beyond the one in which the newest commit ends.
    pub fn room(&self, member: NodeId) -> Result {
        let (end, files) =
            (self.world.oracle.newest_commit().end, Files::Segments.on(&*self.world[member].host.disk)?);
        let start_of = |name: &str| u64::from_str_radix(name.split('-').nth(1)?, 16).ok();
        let ahead = files.iter().filter(|(name, _)| start_of(name) > Some(end)).count();
        let how_many = match ahead {
            0..2 => "under two",
            2..6 => "two or more",
            _ => "six or more",
        };
        Ok(format!("{member:?} has {how_many} segments ready"))
    }

    /// Who has an index file, who has started from one, and who has written a checkpoint since it started.
    pub fn indexes(&self, nodes: NodeSet) -> Result {
        let has_one =
            |member| Files::Indexes.on(&*self.world[member].host.disk).is_ok_and(|it| !it.is_empty());
        let [started, wrote] = [
            |it: &Status| it.counters.starts_from_index > 0,
            |it: &Status| it.counters.checkpoints_written > 0,
        ]
        .map(|test| nodes.filter(|member| self.world.those(test).contains(member)));
        Ok(format!(
            "have an index: {:?}; started from it: {started:?}; wrote a checkpoint: {wrote:?}",
            nodes.filter(has_one)
        ))
    }

    /// Whose own thread has, since this was last asked.
    pub fn waited_for_disk(&mut self) -> String {
        let mut waited = NodeSet::default();
        for node in self.world.running().iter() {
            if self.world[node].process.as_mut().is_some_and(|it| std::mem::take(&mut it.waits_for_disk) > 0)
            {
                waited = waited.with(node);
            }
        }
        format!("waited for the disk: {waited:?}")
    }

    /// The nodes that have lacked room for a segment at any time.
    pub fn have_been_full(&self) -> String {
        let says_so =
            |member| notices(&self.world.trace.text, member).any(|it| it.contains("cannot prepare"));
        format!("have been full: {:?}", self.world.setup.everyone().filter(says_so))
    }

    pub fn watching(&self) -> String {
        format!("{:?} have a watch", self.world.those(|status| status.watches > 0))
    }

    /// What `caulk inspect` would find.
    pub fn inspect(&self, member: NodeId) -> String {
        match self.world.oracle.damage(member).as_slice() {
            [] => format!("{member:?}'s disk is whole"),
            damage => damage.join("\n"),
        }
    }

    /// What each node's log ends in, and whether it has files that are out of use.
    pub fn recycling(&self, nodes: NodeSet) -> Result {
        let mut output = String::new();
        for member in nodes.iter() {
            let kind = if self.world.oracle.ends_in_recycled_segment(member) { "recycled" } else { "new" };
            let files = self.world[member].host.disk.list()?;
            let waiting = if files.iter().any(|(name, _)| name.starts_with("tmp-")) { "some" } else { "no" };
            output += &format!("{member:?} writes to a {kind} segment, and {waiting} files wait\n");
        }
        Ok(output)
    }

    /// Brings everyone back, and has the oracle judge the end as it does a seed's.
    pub fn verdict(&mut self) -> String {
        self.world.calm();
        match self.world.settle_members().and_then(|()| self.world.everyone_ends_whole()) {
            Err(stop @ Stop::Excused(excuse)) if excuse.is_refusal() => {
                self.world.recover_from_false_loss().err().unwrap_or(stop).to_string()
            }
            Ok(()) => "all serve, and every disk holds every committed entry".into(),
            Err(stop) => stop.to_string(),
        }
    }
}
