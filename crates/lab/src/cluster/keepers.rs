//! A cluster's keepers. Each has a number, as a node has, so whatever can happen to a node can happen to one.

use super::{Cluster, Node, PROMISED_RECOVERY, poll};
use anyhow::{Context, Result};

/// The number of `k1`. It leaves room for machines that are added later.
pub(super) const FIRST_KEEPER: usize = 1000;

impl Cluster {
    /// Their numbers. They are not among [`Cluster::all`] or [`Cluster::endpoints`].
    pub fn keepers(&self) -> Vec<usize> {
        (FIRST_KEEPER..FIRST_KEEPER + self.keepers.len()).collect()
    }

    /// The members, and then the keepers.
    pub fn everyone(&self) -> Vec<usize> {
        [self.all(), self.keepers()].concat()
    }

    /// A blank machine for one more keeper, with the first node's flags. It is neither started nor added. Returns its number.
    pub fn add_keeper_machine(&mut self, rack: &str) -> Result<usize> {
        let name = format!("k{}", self.keepers.len() + 1);
        let mut new = self.new_machine(&name, |_| name.clone())?;
        (new.program, new.args, new.scheme) = (self[0].program.clone(), self[0].args.clone(), self[0].scheme);
        new.args.retain(|flag| !flag.starts_with("--rack="));
        new.args.extend([
            "--keeper".into(),
            "--initial-cluster-state=existing".into(),
            format!("--rack={rack}"),
        ]);
        new.run_dir = self.memory.path().join(&name);
        new.peers = self.peers();
        new.peers.insert(name, new.peer_address);
        self.keepers.push(new);
        Ok(FIRST_KEEPER + self.keepers.len() - 1)
    }

    /// `caulk keeper add`, for all of these at once. Returns when they count.
    pub fn add_keepers(&self, keepers: &[usize]) -> Result<()> {
        let add = |keeper: &Node| {
            let url = format!("{}://{}", keeper.scheme, keeper.peer_address);
            self.administer(&["keeper", "add", &keeper.name, "--peer-urls", &url])
        };
        std::thread::scope(|scope| {
            let runs = Vec::from_iter(keepers.iter().map(|&i| scope.spawn(move || add(&self[i]))));
            runs.into_iter().try_for_each(|run| run.join().expect("it does not panic"))
        })
    }

    /// `caulk keeper remove`. Its machine keeps its number, and its process runs on.
    pub fn remove_keeper(&self, keeper: usize) -> Result<()> {
        self.administer(&["keeper", "remove", &self[keeper].name])
    }

    /// Waits until the leader counts each of these, as it does a few seconds after their start.
    pub fn wait_for_keepers(&self, keepers: &[usize]) -> Result<()> {
        let count = || {
            let listed = self[self.leader()?].status().ok()?.keepers;
            let counts = |&i: &usize| {
                listed.iter().any(|it| it.name == self[i].name && it.is_ready())
                    && self[i].status().is_ok_and(|own| own.counts)
            };
            keepers.iter().all(counts).then_some(())
        };
        poll(PROMISED_RECOVERY, count)
            .with_context(|| format!("the keepers do not count\n{}", self.describe()))
    }
}
