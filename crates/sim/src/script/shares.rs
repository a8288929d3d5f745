//! What a client's share of memory is charged, and on which node.

use super::args::{Args, Result};
use super::calls::refusal;
use super::story::Story;
use crate::clients::linearizable;
use crate::nodes::{NodeId, NodeSet};
use caulk_node::kv::{Credential, Delete, Keys, Op, Range, Revision, Txn};
use caulk_node::{ClientAddress, MemoryShare, Origin};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

const CLIENT: ClientAddress = ClientAddress([7; 16]);

#[derive(Clone)]
struct Share {
    node: NodeId,
    client: ClientAddress,
    charges: Sender<(NodeId, u64)>,
}

impl MemoryShare for Share {
    fn address(&self) -> ClientAddress {
        self.client
    }

    fn free_bytes(&self) -> u64 {
        u64::MAX
    }

    fn hold(self: Arc<Self>, bytes: u64) -> Box<dyn Send + Sync> {
        assert_eq!(self.client, CLIENT);
        _ = self.charges.send((self.node, bytes));
        Box::new(())
    }
}

impl Story {
    /// A transaction that reads `key` at `revision`, and deletes it. Says what the largest charge was. The key must be absent, for
    /// the oracle knows a write by the value that it puts. So many `puts` are made while it waits.
    pub fn read_in_a_write(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let (member, (charges, charged)) = (self.server(nodes)?, channel());
        for node in self.world.running().iter() {
            let share = Share { node, client: CLIENT, charges: charges.clone() };
            self.world.turn(node, |it| {
                it.set_shares(Box::new(move |client| Arc::new(Share { client, ..share.clone() })))
            })?;
        }
        let keys = Keys { key: args.get("key").ok_or("which key?")?.to_owned().into(), ..Keys::default() };
        let revision = Revision(args.get("revision").ok_or("at which revision?")?.parse()?);
        let read = Op::Range(Range { keys: keys.clone(), revision, ..Range::default() });
        let success = vec![read, Op::Delete(Delete { keys, prev_kv: false })];
        let request = linearizable(Op::Txn(Txn { success, ..Txn::default() }));
        let id = self.world.clients.next_id();
        self.world.clients.send(member, request.clone(), self.world.now);
        let origin =
            Origin { seen: None, share: Some(Arc::new(Share { node: member, client: CLIENT, charges })) };
        self.world.turn(member, |node| node.handle_request(id, Credential::Anonymous, origin, request))?;
        self.fill(args.number("puts")?.unwrap_or(0), 1200, 8)?;
        self.await_answer(member, id)?;
        if let Some(Err(error)) = self.world.clients.answer(id) {
            return Ok(refusal(error));
        }
        let (node, bytes) =
            charged.try_iter().max_by_key(|&(_, bytes)| bytes).ok_or("nothing was charged")?;
        Ok(format!("{node:?} charged at most {} MiB", bytes >> 20))
    }
}
