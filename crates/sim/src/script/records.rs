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

    /// The first page of the log.
    pub fn records(&mut self, nodes: NodeSet) -> Result {
        let read = Request::ReadLog { from: Index(0), after: None, limit: 100, wait: false };
        let id = self.call(self.server(nodes)?, read)?;
        let Some(Ok(Reply::Records { records, .. })) = self.world.clients.answer(id) else {
            return Err("the log cannot be read".into());
        };
        let name = |record: &[u8]| String::from_utf8_lossy(record).rsplit('>').take(1).collect::<String>();
        Ok(format!("records: {}", Vec::from_iter(records.iter().map(|(_, record)| name(record))).join(" ")))
    }
}
