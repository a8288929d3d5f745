//! The commands for the log service. A story names its records as it does its keys.

use super::args::{Args, Result};
use super::calls::refusal;
use super::story::Story;
use crate::clients::signed;
use crate::nodes::NodeSet;
use caulk_consensus::Index;
use caulk_node::{Reply, Request};

impl Story {
    /// Appends a `record`, perhaps `after` another. With `unawaited`, nobody waits for the answer.
    pub fn append(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let name = args.get("record").ok_or("which record?")?;
        let receipt_of = |name| self.receipts.get(name).copied().ok_or("that has no receipt");
        let after = args.get("after").map(receipt_of).transpose()?;
        let record = signed(self.world.clients.next_id(), name.as_bytes());
        self.values.insert(name.into(), record.clone());
        let member = self.server(nodes)?;
        let id = self.send(member, Request::Append { record, after });
        if args.has("unawaited") {
            return Ok(String::new());
        }
        self.await_answer(member, id)?;
        match self.world.clients.answer(id).ok_or("no answer")? {
            Ok(Reply::Appended(receipt)) => {
                self.receipts.insert(name.into(), *receipt);
                Ok(format!("append {name}: acknowledged"))
            }
            Ok(_) => Err("the answer is of the wrong kind".into()),
            Err(error) => Ok(format!("append {name}: {}", refusal(error))),
        }
    }

    /// The whole log, page by page.
    pub fn records(&mut self, nodes: NodeSet) -> Result {
        let (mut from, mut after, mut names) = (Index(0), None, Vec::new());
        let name = |record: &[u8]| String::from_utf8_lossy(record).rsplit('>').take(1).collect::<String>();
        loop {
            let id =
                self.call(self.server(nodes)?, Request::ReadLog { from, after, limit: 100, wait: false })?;
            let Some(Ok(Reply::Records { records, next, last, more, lost })) = self.world.clients.answer(id)
            else {
                return Err("the log cannot be read".into());
            };
            names.extend(lost.map(|_| "(gap)".into()));
            names.extend(records.iter().map(|(_, record)| name(record)));
            if !more {
                return Ok(format!("records: {}", names.join(" ")));
            }
            (from, after) = (*next, *last);
        }
    }

    /// What the cluster says of a `record`'s receipt.
    pub fn check(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let name = args.get("record").ok_or("which record?")?;
        let receipt = *self.receipts.get(name).ok_or("that has no receipt")?;
        let id = self.call(self.server(nodes)?, Request::Check(receipt))?;
        match self.world.clients.answer(id) {
            Some(Ok(Reply::Checked(verdict))) => Ok(format!("check {name}: {verdict:?}")),
            _ => Err("the receipt cannot be checked".into()),
        }
    }
}
