//! The commands that show how a leader paces its batches.

use super::args::{Args, Result};
use super::story::Story;
use crate::clients::{linearizable, signed};
use crate::nodes::{NodeId, NodeSet};
use crate::process::Input;
use caulk_node::RequestId;
use caulk_node::kv::{Op, Put};
use std::collections::BTreeSet;
use std::time::Duration;

const TICK: Duration = Duration::from_micros(250);
/// As on a busy node.
const LOST_TIME_PERIOD: Duration = Duration::from_millis(400);

impl Story {
    /// `stream`: a `count` of puts through all nodes in turn. They come one `every` so often, or from so many `clients` that
    /// each wait for an answer. Says whether they took at most so many `batches`, and a `mean` time under so much, or `at-least` so much.
    pub fn stream(&mut self, args: &Args) -> Result {
        let count = args.number("count")?.ok_or("how many?")? as usize;
        let (every, clients) = (args.time("every")?.unwrap_or_default(), args.number("clients")?);
        let running = self.world.running().except(self.world.setup.keepers);
        let mut servers = Vec::from_iter(running.iter()).into_iter().cycle().take(count);
        let (mut under_way, mut times, mut ends) = (Vec::new(), Vec::new(), BTreeSet::new());
        let (mut due, give_up_at) = (self.world.now, self.world.now + Duration::from_secs(60));
        while times.len() < count && self.world.now < give_up_at {
            while self.world.now >= due
                && clients.is_none_or(|clients| (under_way.len() as u64) < clients)
                && let Some(server) = servers.next()
            {
                due += every;
                under_way.push((self.stream_one(server, b"v"), self.world.now));
            }
            self.world.run_for(TICK)?;
            ends.insert(self.leaders_end()?);
            let is_done =
                |(id, _): &mut (RequestId, _)| matches!(self.world.clients.answer(*id), Some(Ok(_)));
            times.extend(under_way.extract_if(.., is_done).map(|(_, sent)| self.world.now - sent));
        }
        let mean = times.iter().sum::<Duration>() / count as u32;
        let is_within = times.len() == count
            && args.number("batches")?.is_none_or(|most| ends.len() as u64 <= most)
            && args.time("mean")?.is_none_or(|most| mean < most)
            && args.time("at-least")?.is_none_or(|least| mean >= least);
        let found = format!("{} puts in {} batches, with a mean of {mean:?}", times.len(), ends.len());
        Ok(if is_within { "within bounds".into() } else { found })
    }

    /// `backlog`: the leader gets a `count` of puts, one `every` so often, and nobody waits for them. Says whether its uncommitted log
    /// stayed `under` so many bytes.
    pub fn backlog(&mut self, args: &Args) -> Result {
        let (count, every) =
            args.number("count")?.zip(args.time("every")?).ok_or("how many, and how often?")?;
        let (leader, mut most) = (self.world.leader().ok_or("no leader")?, 0);
        for _ in 0..count {
            self.stream_one(leader, b"v");
            self.world.run_for(every)?;
            let node = &self.world[leader].process.as_ref().ok_or("the leader does not run")?.node;
            most = most.max(node.end().end - node.commit().end);
        }
        let limit = args.number("under")?.ok_or("under how many bytes?")?;
        Ok(format!(
            "the backlog {}",
            if most < limit { "stayed short".into() } else { format!("reached {most}") }
        ))
    }

    /// `overload`: the `nodes` get puts of so many `bytes` in turn, one `every` so often, `for` so long. Says whether some put was
    /// acknowledged in every 10 s, and which errors the others got in the second half of that time.
    pub fn overload(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (every, time) = args.time("every")?.zip(args.time("for")?).ok_or("how often, and how long?")?;
        let padding = vec![b'.'; args.number("bytes")?.ok_or("of how many bytes?")? as usize];
        let (began, mut under_way, mut errors) = (self.world.now, Vec::new(), BTreeSet::new());
        let (mut served_at, mut gap) = (began, Duration::ZERO);
        let count = time.div_duration_f64(every) as usize;
        for server in Vec::from_iter(nodes.iter()).into_iter().cycle().take(count) {
            under_way.push(self.stream_one(server, &padding));
            self.world.run_for(every)?;
            let (now, clients) = (self.world.now, &self.world.clients);
            gap = gap.max(now - served_at);
            under_way.retain(|&id| {
                match clients.answer(id) {
                    Some(Ok(_)) => served_at = now,
                    Some(Err(error)) if now > began + time / 2 => _ = errors.insert(error.to_string()),
                    _ => {}
                }
                clients.answer(id).is_none()
            });
        }
        let service = if gap.as_secs() < 10 { "puts went on".into() } else { format!("none for {gap:?}") };
        Ok(format!("{service}, with the errors {errors:?}"))
    }

    /// `starve`: `for` so long, the machines of the `nodes` lose so many `percent` of the time, and the rest what `others` says. The nodes
    /// are only told so, and run as quickly as ever.
    pub fn starve(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (percent, time) =
            args.number("percent")?.zip(args.time("for")?).ok_or("how much, and how long?")?;
        let nodes = nodes.union(self.world.leader().filter(|_| args.has("leader")).into_iter().collect());
        let (others, end) = (args.number("others")?.unwrap_or(0), self.world.now + time);
        while self.world.now < end {
            for member in self.world.running().iter() {
                let lost = if nodes.contains(member) { percent } else { others };
                self.world.deliver(member, Input::LostTime(lost.try_into()?));
            }
            self.world.run_for(LOST_TIME_PERIOD)?;
        }
        Ok(String::new())
    }

    pub fn leaders_end(&self) -> Result<u64> {
        let leader = self.world.leader().and_then(|leader| self.world[leader].process.as_ref());
        Ok(leader.ok_or("no leader")?.node.end().index.0)
    }

    fn stream_one(&mut self, server: NodeId, value: &[u8]) -> RequestId {
        let value = signed(self.world.clients.next_id(), value);
        self.send(server, linearizable(Op::Put(Put { key: "streamed".into(), value, ..Put::default() })))
    }
}
