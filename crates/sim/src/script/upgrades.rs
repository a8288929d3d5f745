//! The commands of an operator who upgrades the program, or rolls it back.

use super::args::{Args, Result};
use super::calls::refusal;
use super::story::Story;
use crate::dice::millis;
use crate::fault_kinds::Kill;
use crate::nodes::{NodeId, NodeSet};
use caulk_consensus::{ChangeError, Versions};
use caulk_node::Error;

impl Story {
    /// One node after another, with time in between for each to serve again.
    pub fn restart_with(&mut self, program: Versions, nodes: NodeSet) -> Result<()> {
        for member in nodes.iter() {
            self.world.kill(member, Kill::Crash)?;
            self.world.install(member, program);
            self.world.start(member)?;
            self.world.run_for(millis(3000))?;
        }
        Ok(())
    }

    pub fn finalize(&mut self, args: &Args, nodes: NodeSet) -> Result {
        let member = self.server(nodes)?;
        let id = self.world.finalize(member);
        if args.has("unawaited") {
            return Ok(String::new());
        }
        self.await_answer(member, id)?;
        let world = &self.world;
        Ok(match world.clients.answer(id).ok_or("no answer")? {
            Ok(_) => "finalize: done".into(),
            &Err(Error::Members(ChangeError::HeldUp(those))) => {
                format!("finalize: held up by {:?}", world.nodes_at(those))
            }
            Err(error) => format!("finalize: {}", refusal(error)),
        })
    }

    pub fn versions(&self) -> String {
        let line = |member: NodeId| match self.world.status(member) {
            Some(status) => {
                let version =
                    status.cluster_version.map_or("no version".into(), |it| format!("version {it}"));
                format!("{member:?} is at {version}, and supports {}\n", status.supported_versions)
            }
            None => format!("{member:?} is down\n"),
        };
        self.world.setup.everyone().iter().map(line).collect()
    }
}
