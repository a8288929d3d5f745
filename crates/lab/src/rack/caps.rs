//! Which disk and link each node of a drill queues for, and how quick those are.
//!
//! The rack's nodes form groups, one for each machine that the drill pretends they stand in. A group shares a link. It shares a disk
//! too, unless each node has a private share, or all nodes queue for the one disk of `--disk`.

use super::plan::Plan;
use crate::cap::{Cap, Rates};
use anyhow::Result;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub struct Caps<'a> {
    plan: &'a Plan,
    memory: PathBuf,
    groups: Vec<Cap>,
    private: Vec<Cap>,
    machine: Option<Cap>,
    /// The totals at the cut.
    moved_before: [u64; 4],
}

impl<'a> Caps<'a> {
    pub fn new(plan: &'a Plan, memory: &Path) -> Caps<'a> {
        let (groups, private, machine, moved_before) = Default::default();
        Caps { plan, memory: memory.into(), groups, private, machine, moved_before }
    }

    fn file(&self, name: impl std::fmt::Display) -> PathBuf {
        self.memory.join(format!("cap-{name}"))
    }

    /// The file of the disk that a `node` queues for, if any. Only one in the rack has a `group`.
    pub fn disk_for(&mut self, node: &str, group: Option<usize>) -> Result<Option<PathBuf>> {
        if self.plan.disk.is_some() {
            self.machine = Some(Cap::open(&self.file("machine"))?);
            Ok(Some(self.file("machine")))
        } else if self.plan.private_shares && group.is_some() {
            self.private.push(Cap::open(&self.file(node))?);
            Ok(Some(self.file(node)))
        } else {
            Ok(group.map(|group| self.file(group)))
        }
    }

    /// Returns their files.
    pub fn open_groups(&mut self, count: usize) -> Result<Vec<PathBuf>> {
        let files: Vec<_> = (0..count).map(|group| self.file(group)).collect();
        self.groups = files.iter().map(|file| Cap::open(file)).collect::<Result<_, _>>()?;
        Ok(files)
    }

    fn all(&self) -> impl Iterator<Item = &Cap> {
        self.groups.iter().chain(&self.private).chain(&self.machine)
    }

    /// Each group gets what is due to as many nodes as `run` in it.
    pub fn set(&self, run: impl Fn(usize) -> usize) -> Result<()> {
        (0..).zip(&self.groups).try_for_each(|(group, cap)| cap.set(self.plan.cap_for(run(group))))?;
        self.private.iter().try_for_each(|cap| cap.set(self.plan.cap_for(1)))?;
        if let Some((cap, disk)) = self.machine.as_ref().zip(self.plan.disk.as_ref()) {
            cap.set(Rates { disk: disk.first, link: 0, is_in_order: true })?;
        }
        Ok(())
    }

    /// Makes the last change of speed that is due when the power has been `back` for so long.
    pub fn change_disk(&self, back: Duration) -> Result<()> {
        let due = self.plan.disk.iter().flat_map(|disk| &disk.changes).rfind(|(at, _)| *at <= back);
        Ok(self.machine.iter().zip(due).try_for_each(|(cap, &(_, speed))| cap.change_disk(speed))?)
    }

    /// See [`Cap::hold`].
    pub fn hold(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let work: Box<dyn FnOnce() -> Result<()> + '_> = Box::new(work);
        self.all().fold(work, |work, cap| Box::new(move || cap.hold(work)?))()
    }

    pub fn lift(&self) -> Result<()> {
        Ok(self.all().try_for_each(|cap| cap.set(Rates::default()))?)
    }

    pub fn count_from_now(&mut self) -> Result<()> {
        self.moved_before = [0; 4];
        self.moved().map(|moved| self.moved_before = moved)
    }

    /// The bytes since then, for each [`Use`](crate::cap::Use).
    pub fn moved(&self) -> Result<[u64; 4]> {
        let mut moved = [0; 4];
        for cap in self.all() {
            moved.iter_mut().zip(cap.totals()?).for_each(|(sum, bytes)| *sum += bytes);
        }
        Ok(std::array::from_fn(|purpose| moved[purpose] - self.moved_before[purpose]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cap::Use;

    /// Two nodes of one group and a survivor each read a gigabyte, 20 s after the power's return. How many seconds do they wait?
    fn waits(flag: &str) -> [Option<f64>; 3] {
        let (plan, memory) = (Plan::parse(&format!("--clusters=1 {flag}")), tempfile::tempdir().unwrap());
        let mut caps = Caps::new(&plan, memory.path());
        let files = [("0-0", Some(0)), ("0-1", Some(0)), ("0-2", None)];
        let files = files.map(|(node, group)| caps.disk_for(node, group).unwrap());
        caps.open_groups(1).unwrap();
        caps.set(|_| 2).unwrap();
        caps.change_disk(Duration::from_secs(20)).unwrap();
        let read =
            |file: PathBuf| Cap::open(&file)?.reserve(Use::Read, 1_000_000_000, Duration::from_secs(100));
        files.map(|file| Some(read(file?).unwrap().as_secs_f64().round()))
    }

    #[test]
    fn a_node_waits_for_its_group_or_for_nobody_or_for_the_whole_machine() {
        assert_eq!(waits("--busy=1"), [Some(22.0), Some(45.0), None]);
        assert_eq!(waits("--private-shares"), [Some(45.0), Some(45.0), None]);
        assert_eq!(waits("--disk=1GB,500MB@30s"), [Some(1.0), Some(2.0), Some(3.0)]);
        assert_eq!(waits("--disk=1GB,500MB@10s"), [Some(2.0), Some(4.0), Some(6.0)]);
    }
}
