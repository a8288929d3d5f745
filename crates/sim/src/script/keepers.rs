//! The commands that are about keepers. Those that befall a machine take `k1` to `k3`, or `keepers`, as they do any node.

use super::args::{Args, Result};
use super::calls::refusal;
use super::story::Story;
use crate::nodes::{NodeId, NodeSet};
use crate::oracle::named_by;
use crate::setup::Setup;
use caulk_consensus::Change;

impl Setup {
    /// From their next start on, these `keepers` are `power-safe`, `falsely-power-safe`, or else `ordinary`. A disk stays what it was
    /// when its flag is dropped.
    pub(super) fn declare_as_told(&mut self, keepers: NodeSet, args: &Args) {
        if args.has("power-safe") {
            (self.declared_safe, self.safe_disks) =
                (self.declared_safe.union(keepers), self.safe_disks.union(keepers));
        } else if args.has("falsely-power-safe") {
            (self.declared_safe, self.safe_disks) =
                (self.declared_safe.union(keepers), self.safe_disks.except(keepers));
        } else if args.has("ordinary") {
            self.declared_safe = self.declared_safe.except(keepers);
        }
    }
}

impl Story {
    /// `add-keeper`, in a `rack`, or `remove-keeper`. A new one is started first, unless it stays `down`. With `unawaited`, the story goes
    /// on while the change is under way.
    pub fn change_keepers(&mut self, args: &Args) -> Result {
        let keeper = args.node(NodeSet::default())?;
        let change = if args.0.name == "add-keeper" {
            self.relabel(keeper, args)?;
            self.world.setup.declare_as_told(NodeSet::default().with(keeper), args);
            self.world.setup.keepers = self.world.setup.keepers.with(keeper);
            self.world.start_keepers(NodeSet::default().with(keeper).filter(|_| !args.has("down")))?;
            self.world.addition_of(keeper)
        } else {
            Change::RemoveKeeper(self.world.member(keeper))
        };
        let leader = self.world.leader().ok_or("no leader")?;
        let id = self.world.change_keepers(change, leader);
        if args.has("unawaited") {
            return Ok(String::new());
        }
        self.await_answer(leader, id)?;
        let answer = self.world.clients.answer(id).ok_or("no answer")?;
        Ok(format!("{} {keeper:?}: {}", args.0.name, answer.as_ref().map_or_else(refusal, |_| "done".into())))
    }

    /// The node has that `rack` from its next start on.
    pub fn relabel(&mut self, node: NodeId, args: &Args) -> Result<()> {
        let (setup, rack) = (&mut self.world.setup, args.get("rack").ok_or("in which rack?")?);
        if node.is_keeper() {
            setup.keeper_racks.insert(node, rack.parse()?);
        } else {
            setup.racks.replace_range(node.position()..=node.position(), rack);
        }
        Ok(())
    }

    /// Until the rosters name just the keepers that are of use, and no disk can forget that.
    pub fn settle_keepers(&mut self) -> Result<()> {
        let world = &mut self.world;
        world.await_settled_keepers()?;
        Ok(world.run_for(world.setup.config.fsync_window * 10 / 9)?)
    }

    /// Those that the leader takes for power-safe.
    pub fn safe_keepers(&self) -> Result {
        let leader = self.world.leader().and_then(|leader| self.world.status(leader)).ok_or("no leader")?;
        let safe = leader.keepers.iter().filter(|it| it.power_safe).map(|it| it.name.clone());
        Ok(format!("power-safe keepers: {:?}", NodeSet::named(&Vec::from_iter(safe))))
    }

    /// Those of whom the leader says that commits wait for them.
    pub fn backstops(&self) -> Result {
        let leader = self.world.leader().and_then(|leader| self.world.status(leader)).ok_or("no leader")?;
        let those = |is| {
            let keepers = leader.keepers.iter().filter(|it| it.backstop == Some(is));
            NodeSet::named(&Vec::from_iter(keepers.map(|it| it.name.clone())))
        };
        Ok(format!("backstops {:?}, and {:?} should be", those(true), those(false)))
    }

    /// Those that say so of themselves, as their probes do.
    pub fn ready_backstops(&self) -> String {
        let is_one = |keeper| self.world.status(keeper).is_some_and(|it| it.has_backstop() == Some(true));
        format!("{:?} say that they are backstops", self.world.setup.keepers.filter(is_one))
    }

    /// As the leader sees them.
    pub fn keepers(&self) -> Result {
        let leader = self.world.leader().and_then(|leader| self.world.status(leader)).ok_or("no leader")?;
        Ok(format!("keepers {:?}, of which {:?} count", self.world.listed_keepers(), named_by(leader)))
    }
}
