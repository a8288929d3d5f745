//! The commands that are a client's calls.

use super::args::{Args, Result};
use super::story::Story;
use crate::clients::{guarded, is_refusal, linearizable, signed};
use crate::dice::millis;
use crate::nodes::{NodeId, NodeSet};
use crate::process::Input;
use bytes::Bytes;
use caulk_consensus::Change;
use caulk_node::kv::{
    Command, Credential, Keys, Op, Operand, Outcome, Put, Range, Revision, Watch, WatchRequest,
};
use caulk_node::{Reply, Request, RequestId, StreamId};
use std::fmt::Write;
use std::time::Duration;

impl Story {
    pub fn send(&mut self, member: NodeId, request: Request) -> RequestId {
        let (id, world) = (self.world.clients.next_id(), &mut self.world);
        let input = world.clients.send(member, request, world.now);
        world.submit(member, input);
        id
    }

    /// Returns as soon as there is an answer, or the node is dead.
    pub fn await_answer(&mut self, member: NodeId, id: RequestId) -> Result<RequestId> {
        let give_up_at = self.world.now + Duration::from_secs(600);
        while self.world.clients.answer(id).is_none() && self.world.running().contains(member) {
            // After a forced recovery, a node's answers are not recorded until the oracle can judge its era.
            if self.world.now > give_up_at {
                return Err(format!("no answer from {member:?} was recorded in ten minutes").into());
            }
            self.world.run_for(millis(5))?;
        }
        Ok(id)
    }

    pub fn call(&mut self, member: NodeId, request: Request) -> Result<RequestId> {
        let id = self.send(member, request);
        self.await_answer(member, id)
    }

    /// What is told in place of an answer, if what `began` then has not taken `under` the time given.
    pub fn lateness(&self, args: &Args, began: Duration) -> Result<Option<String>> {
        let took = self.world.now - began;
        let is_late = args.time("under")?.is_some_and(|limit| took >= limit);
        Ok(is_late.then(|| format!("it took {took:?}")))
    }

    /// The node that is named, or else the first that runs.
    pub fn server(&self, named: NodeSet) -> Result<NodeId> {
        Ok(named.iter().chain(self.world.running().iter()).next().ok_or("no node runs")?)
    }

    /// With `together`, no put waits for the one before, so that they share a batch. With `unawaited`, each has its
    /// own, and nobody waits for the answer. With `abandoned` too, the node is soon told so.
    pub fn put(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (mut output, mut sent) = (String::new(), Vec::new());
        let filler = if args.has("zeros") { "\0" } else { "." };
        let size = [("large", 1200), ("huge", 20_000)].into_iter().find(|(word, _)| args.has(word));
        let padding = filler.repeat(size.map_or(0, |(_, bytes)| bytes));
        for (key, value) in args.pairs() {
            let value = signed(self.world.clients.next_id(), format!("{value}{padding}").as_bytes());
            self.values.insert(key.into(), value.clone());
            let put = Put { key: key.to_owned().into(), value, ..Put::default() };
            let member = self.server(nodes)?;
            let id = self.send(member, linearizable(Op::Put(put)));
            self.last_put = Some((member, id));
            if args.has("unawaited") {
                self.world.run_for(millis(100))?;
                if args.has("abandoned") {
                    self.world.submit(member, Input::Abandoned(id));
                }
                continue;
            } else if !args.has("together") {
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

    /// Waits for the answer to a put that was `unawaited`.
    pub fn last_put(&mut self) -> Result {
        let (member, id) = self.last_put.ok_or("there was none")?;
        self.await_answer(member, id)?;
        let answer = self.world.clients.answer(id).ok_or("no answer")?;
        Ok(format!("last put: {}", answer.as_ref().map_or_else(refusal, |_| "acknowledged".into())))
    }

    /// A put that is made only if its key's last change is `at` that revision, or if it has none. It may be `unawaited`.
    pub fn claim(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (key, value) = args.pairs().find(|&(key, _)| key != "at").ok_or("of which key?")?;
        let (key, value) =
            (Bytes::from(key.to_owned()), signed(self.world.clients.next_id(), value.as_bytes()));
        let put = Op::Put(Put { key: key.clone(), value, ..Put::default() });
        let (member, at) = (self.server(nodes)?, Revision(args.number("at")?.unwrap_or(0) as i64));
        let id = self.send(member, guarded(key, Operand::Mod(at), vec![put]));
        if args.has("unawaited") {
            self.last_put = Some((member, id));
            self.world.run_for(millis(50))?;
            return Ok(String::new());
        }
        self.outcome_of_claim(member, id)
    }

    pub fn last_claim(&mut self) -> Result {
        let (member, id) = self.last_put.ok_or("there was none")?;
        self.outcome_of_claim(member, id)
    }

    fn outcome_of_claim(&mut self, member: NodeId, id: RequestId) -> Result {
        self.await_answer(member, id)?;
        Ok(match self.world.clients.answer(id).ok_or("no answer")? {
            Err(error) => format!("claim: {error}"),
            answer if is_refusal(answer) => "claim: refused".into(),
            _ => "claim: granted".into(),
        })
    }

    /// A client puts through one node, and asks again at once whenever it is refused. Says whether that took `under` some time.
    pub fn time_put(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (member, limit, began) =
            (self.server(nodes)?, args.time("under")?.ok_or("under what?")?, self.world.now);
        while self.world.now < began + limit * 10 {
            let value = signed(self.world.clients.next_id(), b"v");
            let put = Put { key: "timed".into(), value, ..Put::default() };
            let id = self.call(member, linearizable(Op::Put(put)))?;
            if matches!(self.world.clients.answer(id), Some(Ok(_))) {
                break;
            }
        }
        let took = self.world.now - began;
        Ok(if took < limit { format!("a put took under {limit:?}") } else { format!("a put took {took:?}") })
    }

    /// Removes `member`, while a client writes through it until a write fails.
    pub fn depart(&mut self, member: NodeId, within: Option<Duration>) -> Result {
        let within = within.unwrap_or(self.world.setup.config.election_timeout / 2);
        let other = self.server(self.world.voters().filter(|node| node != member))?;
        self.world.ask_for(Change::Remove(self.world.member(member)), other);
        for _ in 0..1000 {
            let (sent, value) = (self.world.now, signed(self.world.clients.next_id(), b"v"));
            let id =
                self.call(member, linearizable(Op::Put(Put { key: "k".into(), value, ..Put::default() })))?;
            let is_soon = self.world.now - sent < within;
            match self.world.clients.answer(id) {
                _ if !is_soon => return Ok(format!("a put waited for {:?}", self.world.now - sent)),
                Some(Err(error)) => return Ok(format!("a put was refused at once: {error}")),
                _ => self.world.run_for(millis(20))?,
            }
        }
        Err("it was never removed".into())
    }

    /// A `count` of puts of a kilobyte at once. Says how many have been acknowledged after some `time`.
    pub fn put_burst(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (member, count) = (self.server(nodes)?, args.number("count")?.ok_or("how many?")?);
        let ids = Vec::from_iter((0..count).map(|_| {
            let value = signed(self.world.clients.next_id(), &[b'.'; 1000]);
            self.send(member, linearizable(Op::Put(Put { key: "burst".into(), value, ..Put::default() })))
        }));
        self.world.run_for(args.time("time")?.ok_or("in what time?")?)?;
        let acknowledged = ids.into_iter().filter(|&id| matches!(self.world.clients.answer(id), Some(Ok(_))));
        Ok(format!("{} were acknowledged", acknowledged.count()))
    }

    /// Large puts that share a batch. Nobody waits for their answers.
    pub fn put_together(&mut self, args: &Args, nodes: NodeSet) -> Result<()> {
        let member = self.server(nodes)?;
        for (key, value) in args.pairs() {
            let value = signed(self.world.clients.next_id(), format!("{value:.<1200}").as_bytes());
            self.values.insert(key.into(), value.clone());
            let put = Op::Put(Put { key: key.to_owned().into(), value, ..Put::default() });
            let input = self.world.clients.send(member, linearizable(put), self.world.now);
            self.world.submit(member, input);
        }
        Ok(self.world.run_for(millis(100))?)
    }

    /// `add`, `promote` or `remove` a node, `through` the leader or another. With `unawaited`, the story goes on while the change is under way.
    pub fn change(&mut self, args: &Args) -> Result {
        let (world, name) = (&mut self.world, args.0.name.as_str());
        let node = args.node(world.setup.everyone())?;
        let change = match name {
            "add" => world.bring_in(node, !args.has("learner")),
            "promote" => Change::Promote(world.member(node)),
            _ if args.has("the-founder") => Change::RemoveTenant(world.member(node), Default::default()),
            _ => Change::Remove(world.member(node)),
        };
        let through = args.nodes_in("through", world.setup.everyone()).and_then(|nodes| nodes.iter().next());
        let id = world.ask_for(change, through.or(world.leader()).ok_or("no leader")?);
        if args.has("unawaited") {
            return Ok(String::new());
        }
        let end = world.now + Duration::from_secs(60);
        while world.clients.answer(id).is_none() && world.now < end {
            world.run_for(millis(5))?;
        }
        let answer = world.clients.answer(id).ok_or("no answer")?;
        Ok(format!("{name} {node:?}: {}", answer.as_ref().map_or_else(refusal, |_| "done".into())))
    }

    pub fn lead(&mut self, member: NodeId) -> Result<()> {
        let leader = self.world.leader().ok_or("no leader")?;
        self.call(leader, Request::MoveLeader(self.world.member(member))).map(drop)
    }

    /// Makes many short leaderships.
    pub fn transfer_leadership(&mut self, times: u64) -> Result<()> {
        for _ in 0..times {
            let leader = self.world.leader().ok_or("no leader")?;
            self.world.deliver(leader, Input::TransferLeadership);
            self.world.run_for(millis(200))?;
        }
        Ok(())
    }

    /// Writes enough to fill segments, or to bring on checkpoints and trimming.
    pub fn fill(&mut self, puts: u64, bytes: u64, keys: u64) -> Result<()> {
        (0..puts).try_for_each(|number| self.fill_key(number % keys, bytes))
    }

    pub fn fill_key(&mut self, key: u64, bytes: u64) -> Result<()> {
        let member = self.server(NodeSet::default())?;
        let id = self.send_fill(member, key, bytes);
        self.await_answer(member, id)?;
        Ok(self.world.run_for(millis(100))?)
    }

    pub fn send_fill(&mut self, member: NodeId, key: u64, bytes: u64) -> RequestId {
        let value = signed(self.world.clients.next_id(), &vec![b'.'; bytes as usize]);
        let put = Put { key: format!("fill{key}").into(), value, ..Put::default() };
        self.send(member, linearizable(Op::Put(put)))
    }

    /// Opens a watch on each node. Nobody reads it, or opens it again once it has ended. It begins now, or `from` a revision.
    pub fn watch(&mut self, args: &Args, nodes: NodeSet) -> Result<()> {
        let start = Revision(args.number("from")?.unwrap_or(0) as i64);
        let as_user = |user: &str| Credential::Certificate(user.into());
        for member in nodes.iter() {
            let credential = args.get("user").map_or(Credential::Anonymous, as_user);
            let watch = Watch {
                keys: Keys { key: "watched".into(), end: Bytes::new() },
                start,
                credential,
                ..Watch::default()
            };
            self.world.submit(member, Input::Watch(StreamId(u64::MAX), WatchRequest::Create(watch)));
        }
        Ok(())
    }

    /// A read that only this node can serve, from a state that is current.
    pub fn hash(&mut self, nodes: NodeSet) -> Result {
        let request = Request::Kv { command: Command::Hash(Revision(0)), serializable: false };
        let id = self.call(self.server(nodes)?, request)?;
        let answer = self.world.clients.answer(id).ok_or("no answer")?;
        Ok(format!("hash: {}", answer.as_ref().map_or_else(refusal, |_| "answered".into())))
    }

    /// With `serializable`, the node may answer from an old state. It may read at a `revision`, and have to take `under` some time.
    pub fn get(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (mut output, member) = (String::new(), self.server(nodes)?);
        for key in args.words().filter(|&word| word != format!("{member:?}") && word != "serializable") {
            let keys = Keys { key: key.to_owned().into(), end: Bytes::new() };
            let (revision, began) = (Revision(args.number("revision")?.unwrap_or(0) as i64), self.world.now);
            let command = Command::Op(Op::Range(Range { keys, revision, ..Range::default() }));
            let id = self.call(member, Request::Kv { command, serializable: args.has("serializable") })?;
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
            writeln!(output, "get {key}: {}", self.lateness(args, began)?.unwrap_or(text))?;
        }
        Ok(output)
    }
}

/// Which of the errors that mean "try later" a client gets is a matter of timing.
pub fn refusal(error: &caulk_node::Error) -> String {
    use caulk_node::Error::*;
    if matches!(error, NoLeader | TimedOut | OutcomeUnknown) {
        "unavailable".into()
    } else {
        error.to_string()
    }
}
