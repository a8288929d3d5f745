//! The commands by which many callers read at once, and so may share their reading. The oracle judges each answer.

use super::args::{Args, Result};
use super::calls::refusal;
use super::story::Story;
use crate::clients::{linearizable, signed};
use crate::nodes::NodeSet;
use bytes::Bytes;
use caulk_consensus::Index;
use caulk_node::kv::{Delete, Keys, Op, Put, Range, Revision, Txn};
use caulk_node::{Receipt, Reply, Request};
use std::collections::BTreeMap;
use std::time::Duration;

fn filled_keys() -> Keys {
    Keys { key: "fill".into(), end: "film".into() }
}

impl Story {
    /// One page for each of so many `callers`, who follow the log `after` a record. The second half have a `forged` receipt,
    /// or a `limit`, if that is given.
    pub fn tails(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let genuine = *args.get("after").and_then(|name| self.receipts.get(name)).ok_or("after what?")?;
        let (callers, limit) = (args.number("callers")?.unwrap_or(1), args.number("limit")?);
        let requests = (0..callers).map(|caller| {
            let (mut after, is_odd) = (genuine, caller >= callers / 2);
            after.hash.0[0] ^= u8::from(is_odd && args.has("forged"));
            let limit = limit.filter(|_| is_odd).unwrap_or(100) as usize;
            Request::ReadLog { from: Index(after.index.0 + 1), after: Some(after), limit, wait: true }
        });
        self.ask_together(nodes, requests, |reply| {
            let Reply::Records { records, lost, .. } = reply else { return "no records".into() };
            let name = |record| String::from_utf8_lossy(record).rsplit('>').take(1).collect::<String>();
            let names = records.iter().map(|(_, record)| name(record));
            Vec::from_iter(lost.map(|_| "(gap)".into()).into_iter().chain(names)).join(" ")
        })
    }

    /// So many `callers` follow the log `after` a record, and begin one by one while keys are put. Another `record` comes ten seconds later.
    pub fn idle_tails(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let first = *args.get("after").and_then(|name| self.receipts.get(name)).ok_or("after what?")?;
        let (callers, member) = (args.number("callers")?.ok_or("how many callers?")?, self.server(nodes)?);
        let tail = |after: Receipt| Request::ReadLog {
            from: Index(after.index.0 + 1),
            after: Some(after),
            limit: 100,
            wait: true,
        };
        let (mut calls, mut records) = (Vec::new(), 0);
        for round in 0..200 {
            if round < callers {
                calls.push(self.send(member, tail(first)));
            }
            if round == 160 {
                self.append(args, nodes)?;
            }
            let value = signed(self.world.clients.next_id(), b"v");
            self.call(member, linearizable(Op::Put(Put { key: "busy".into(), value, ..Put::default() })))?;
            self.world.run_for(Duration::from_millis(60))?;
            for call in &mut calls {
                let (count, last) = match self.world.clients.answer(*call) {
                    None => continue,
                    Some(Ok(Reply::Records { records, last: Some(last), .. })) => (records.len(), *last),
                    Some(other) => return Err(format!("a Tail got {other:?}").into()),
                };
                (records, *call) = (records + count, self.send(member, tail(last)));
            }
        }
        Ok(format!("{callers} Tails have had {records} records"))
    }

    /// So many `callers` each put a key, after they have read the keys of `fill` and those of the callers. Nobody waits for the answers.
    pub fn ranged_writes(&mut self, args: &Args, nodes: NodeSet) -> Result<()> {
        let member = self.server(nodes)?;
        for caller in 0..args.number("callers")?.ok_or("how many callers?")? {
            let value = signed(self.world.clients.next_id(), b"v");
            let put = Op::Put(Put { key: format!("z{}", caller % 7).into(), value, ..Put::default() });
            let ranges = [filled_keys(), Keys { key: "z".into(), end: "zz".into() }];
            let reads = ranges.map(|keys| Op::Range(Range { keys, ..Range::default() }));
            let success = reads.into_iter().chain([put]).collect();
            self.send(member, linearizable(Op::Txn(Txn { success, ..Txn::default() })));
        }
        Ok(())
    }

    /// So many `callers` each read another of the keys of `fill` at a `revision`. With `lists`, each does so in a transaction
    /// that first lists all keys so many times.
    pub fn old_reads(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let revision = Revision(args.number("revision")?.ok_or("at which revision?")? as i64);
        let lists = args.number("lists")?;
        let requests = (0..args.number("callers")?.ok_or("how many callers?")?).map(|caller| {
            let keys = Keys { key: format!("fill{caller}").into(), end: Bytes::new() };
            let read = Op::Range(Range { keys, revision, ..Range::default() });
            let Some(lists) = lists else { return linearizable(read) };
            let all = Range { keys: filled_keys(), ..Range::default() };
            let success = std::iter::repeat_n(Op::Range(all), lists as usize).chain([read]).collect();
            linearizable(Op::Txn(Txn { compares: Vec::new(), success, failure: Vec::new() }))
        });
        self.ask_together(nodes, requests, |_| "answered".into())
    }

    /// Watches the keys of `fill`, with previous values, `from` each of several revisions. Tells where all watchers then stand.
    pub fn resume_watches(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let member = self.server(nodes)?;
        for from in args.get("from").ok_or("from which revisions?")?.split('-') {
            let input = self.world.clients.add_watcher(member, filled_keys(), Revision(from.parse()?));
            self.world.submit(member, input);
        }
        self.world.run_for(Duration::from_secs(20))?;
        Ok(self.world.clients.describe_watchers())
    }

    /// The same for one watch, of which it tells only whether it survives.
    pub fn resume_watch(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let before = self.world.clients.watcher_count();
        self.resume_watches(args, nodes)?;
        let fate = if self.world.clients.watcher_count() > before { "goes on" } else { "is compacted" };
        Ok(format!("the watch from {} {fate}", args.get("from").unwrap_or_default()))
    }

    /// Deletes the keys `from` one `to` another, in one revision.
    pub fn delete_range(&mut self, args: &Args, nodes: NodeSet) -> Result<()> {
        let (key, end) = args.get("from").zip(args.get("to")).ok_or("which keys?")?;
        let keys = Keys { key: key.to_owned().into(), end: end.to_owned().into() };
        // The oracle knows a write by the value that it puts.
        let value = signed(self.world.clients.next_id(), b"v");
        let put = Op::Put(Put { key: "deleter".into(), value, ..Put::default() });
        let success = vec![put, Op::Delete(Delete { keys, prev_kv: false })];
        let txn = Txn { compares: Vec::new(), success, failure: Vec::new() };
        self.call(self.server(nodes)?, linearizable(Op::Txn(txn))).map(drop)
    }

    /// Tells how many callers had each outcome.
    fn ask_together(
        &mut self,
        nodes: NodeSet,
        requests: impl Iterator<Item = Request>,
        describe: impl Fn(&Reply) -> String,
    ) -> Result {
        let (member, mut counts) = (self.server(nodes)?, BTreeMap::<String, usize>::new());
        for id in Vec::from_iter(requests.map(|request| self.send(member, request))) {
            self.await_answer(member, id)?;
            let answer = self.world.clients.answer(id).ok_or("no answer")?;
            *counts.entry(answer.as_ref().map_or_else(refusal, &describe)).or_default() += 1;
        }
        Ok(counts.iter().map(|(outcome, count)| format!("{count} callers: {outcome}\n")).collect())
    }
}
