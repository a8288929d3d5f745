//! All that can be done to one node: faults, which pass, and harm, which destroys some of what it stored.

use super::trial::{Trial, pick};
use crate::cluster::Link;
use crate::disk::damage::{Files, Harm, Spot};
use crate::disk::{Faults, PowerLoss, Remains, wall_clock};
use anyhow::{Result, ensure};
use std::io::{self, ErrorKind};
use std::time::Duration;

const SLOW: Link = Link::Slow { bytes_per_second: 200_000 };

/// A disk at its best still drops syncs. That shows only in a power loss that is told to forget.
const USUAL_DISK: Faults = Faults {
    read_errors: 0.0,
    write_errors: 0.0,
    sync_errors: 0.0,
    dropped_syncs: 0.9,
    capacity: None,
    out_of_inodes: false,
    read_only: false,
    stalled: false,
    latency: Duration::ZERO,
    unjournalled: false,
};

/// What a node still knows after a harm.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kept {
    /// A copy of its own metadata, so it can show which permits it held.
    Metadata,
    Nothing,
}

impl Trial<'_> {
    /// Makes a node useless to the others, or nearly, without touching anything that it has synced.
    pub fn disable(&mut self, node: usize) -> Result<()> {
        match self.rng.u8(..17) {
            0..3 => {
                self.tally("crash");
                self.crash(&[node])
            }
            3..6 => self.cut_power(&[node], &[]),
            6..8 => {
                self.tally("pause");
                self.cluster[node].note("pause");
                self.cluster[node].pause();
                Ok(())
            }
            8..13 => {
                self.fail_links(node);
                Ok(())
            }
            13..16 => self.fail_disk(node),
            _ => {
                self.tally("clean stop");
                let machine = &mut self.cluster[node];
                machine.check_alive()?;
                ensure!(
                    machine.pid().is_none() || machine.stop().is_some(),
                    "{} ignored SIGTERM",
                    machine.name
                );
                Ok(())
            }
        }
    }

    fn fail_links(&mut self, node: usize) {
        let (one, others) = (vec![node], self.cluster.all_but(&[node]));
        let link = self.pick_link(&[Link::Cut, Link::Cut, Link::Stalled, Link::Stalled, SLOW]);
        let (outward, inward) =
            pick(&mut self.rng, &[(true, true), (true, true), (true, false), (false, true)]);
        self.tally(if outward && inward { "bad links" } else { "bad links one way" });
        self.cluster[node].note(format_args!("links {link:?}: outward {outward}, inward {inward}"));
        if outward {
            self.cluster.set_links(&one, &others, link);
        }
        if inward {
            self.cluster.set_links(&others, &one, link);
        }
    }

    fn fail_disk(&mut self, node: usize) -> Result<()> {
        let share = pick(&mut self.rng, &[0.02, 1.0]);
        let choices = [
            ("stalled disk", Faults { stalled: true, ..USUAL_DISK }),
            ("slow disk", Faults { latency: Duration::from_millis(30), ..USUAL_DISK }),
            ("full disk", Faults { capacity: Some(0), ..USUAL_DISK }),
            ("read errors", Faults { read_errors: share, ..USUAL_DISK }),
            ("write errors", Faults { write_errors: share, ..USUAL_DISK }),
            ("sync errors", Faults { sync_errors: share, ..USUAL_DISK }),
        ];
        let (name, faults) = pick(&mut self.rng, &choices);
        self.tally(name);
        self.cluster[node].steer(faults)
    }

    /// Gives each of `nodes` a disk of its own speed, until it is brought back. The delay is that of every read and write too.
    pub fn vary_disk_speeds(&mut self, nodes: &[usize]) -> Result<()> {
        self.tally("disks of very different speeds");
        nodes.iter().try_for_each(|&node| {
            let latency = Duration::from_millis(pick(&mut self.rng, &[0, 0, 10, 100]));
            self.cluster[node].steer(Faults { latency, ..USUAL_DISK })
        })
    }

    /// Ends a node's faults, apart from those of its links.
    pub fn bring_back(&mut self, node: usize) -> Result<()> {
        let machine = &mut self.cluster[node];
        machine.disk()?.steer(&USUAL_DISK).map(|()| machine.note("its faults end"))?;
        machine.resume();
        if machine.pid().is_none() { self.cluster.start(&[node]) } else { machine.check_alive() }
    }

    /// All at the same moment. The disks of the `forgetful` lose syncs that they dropped within the window.
    pub fn cut_power(&mut self, nodes: &[usize], forgetful: &[usize]) -> Result<()> {
        self.crash(nodes)?;
        let at = wall_clock();
        for &node in nodes {
            let share =
                if forgetful.contains(&node) { pick(&mut self.rng, &[0.0, 0.1, 0.5, 1.0]) } else { 0.0 };
            let loss =
                PowerLoss { at, forget: self.window.mul_f64(share), remains: Remains::random(&mut self.rng) };
            let aftermath = self.cluster[node].lose_power(loss, &mut self.rng.fork())?;
            // Each round chooses afresh which disks drop syncs, so none may stay on record for that.
            self.cluster[node].forget_dropped_syncs();
            self.tally("power loss");
            if self.cluster[node].is_recycling()? {
                self.tally("power loss in a recycled segment");
            }
            if aftermath.broken_promises > 0 {
                self.tally("forgotten syncs");
            }
            if aftermath.broken_promises + aftermath.garbled > 0 {
                self.round.harmed.insert(node);
            }
            if aftermath.garbled > 0 {
                self.round.ruined.insert(node);
            }
            if aftermath.torn > 0 {
                self.tally("torn writes");
            }
        }
        Ok(())
    }

    /// A tear ruins the copy of the metadata that names the newest writes. Without it, a log cannot show that none was misplaced.
    pub fn note_torn_metadata(&mut self, nodes: &[usize]) {
        let is_torn = |&&node: &&usize| {
            self.cluster[node].inspect().is_err_and(|said| said.to_string().contains("meta-3 is damaged"))
        };
        self.round.ruined.extend(nodes.iter().filter(is_torn));
    }

    pub fn back_up(&mut self, node: usize) -> Result<()> {
        // Disks that are declared honest are trusted not to be older images.
        if !self.window.is_zero() {
            self.backups.insert(node, self.cluster[node].back_up()?);
        }
        Ok(())
    }

    /// Does anything at all to the disk of a node that is down, short of a wipe unless `may_wipe`. A copy is
    /// another directory, and so counts as one.
    pub fn harm(&mut self, node: usize, may_wipe: bool) -> Result<Kept> {
        self.round.harmed.insert(node);
        self.round.ruined.insert(node);
        let machine = &self.cluster[node];
        match (self.rng.u8(..10), self.backups.get(&node)) {
            (0, _) if may_wipe => machine.wipe().map(|()| self.tally("wipe"))?,
            (1, Some(backup)) if may_wipe => machine.restore(backup).map(|()| self.tally("old copy"))?,
            (2, _) if may_wipe => {
                machine.ruin_metadata(&mut self.rng.fork()).map(|()| self.tally("all metadata"))?
            }
            _ => return self.harm_files(node).map(|()| Kept::Metadata),
        }
        Ok(Kept::Nothing)
    }

    /// A few flips, zeroed or misplaced blocks and cut or missing files, in at most one copy of the metadata.
    pub fn harm_files(&mut self, node: usize) -> Result<()> {
        let mut rng = self.rng.fork();
        let kinds = [Files::Segments, Files::Segments, Files::Segments, Files::Checkpoints];
        let mut targets: Vec<_> = (0..rng.usize(1..5)).map(|_| pick(&mut rng, &kinds)).collect();
        targets.extend(rng.bool().then_some(Files::Metadata));
        let disk = self.cluster[node].disk()?;
        for files in targets {
            let Some(spot) = files.spot(&disk, &mut rng)? else { continue };
            self.harm_spot(node, &spot)?;
        }
        Ok(())
    }

    pub fn harm_spot(&mut self, node: usize, spot: &Spot) -> Result<()> {
        self.round.harmed.insert(node);
        self.round.ruined.insert(node);
        let machine = &self.cluster[node];
        match machine.harm(&Harm::random(&machine.disk()?, &mut self.rng.fork())?, spot) {
            // A running node has removed the file meanwhile.
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::NotFound) => {}
            other => other.map(|()| self.tally("damaged file"))?,
        }
        if self.cluster[node].pid().is_some() {
            self.round.unaware.insert(node);
        }
        Ok(())
    }
}
