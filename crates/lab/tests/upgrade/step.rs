//! The two programs of one upgrade, and what the stories ask of them.

use anyhow::{Context, Result, ensure};
use caulk_lab::cluster::{Cluster, Node, PROMISED_RECOVERY, Program, built, poll, program};
use caulk_node::{Status, Version};
use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

#[derive(Clone, Copy)]
pub struct Step {
    pub old: &'static str,
    pub new: &'static str,
    /// The newest version that the old program supports.
    pub from: Version,
    /// The same for the new one.
    pub to: Version,
}

impl Step {
    pub const FROM_0_3: Step =
        Step { old: "caulk-0.3", new: "caulk", from: Version::THIRD, to: Version::FIFTH };
    pub const FROM_0_4: Step =
        Step { old: "caulk-0.4", new: "caulk", from: Version::FOURTH, to: Version::FIFTH };
    pub const TO_NEXT_RELEASE: Step =
        Step { old: "caulk", new: "caulk-next", from: Version::FIFTH, to: Version::MADE_UP };

    /// What the old program says of the new version.
    pub fn refusal(self) -> String {
        format!("run a caulk that supports version {}", self.to)
    }

    /// Starts the old program, which must say what to do, exit, and leave every file as it was.
    pub fn expect_refusal(self, node: &mut Node) -> Result<()> {
        let (before, logged) = (files(&node.data_dir)?, fs::read(&node.log).unwrap_or_default().len());
        node.program = serve_with(self.old)?;
        node.start()?;
        let status = poll(PROMISED_RECOVERY, || node.exited()).context("the old program runs")?;
        node.crash();
        let said = fs::read_to_string(&node.log)?.split_off(logged);
        ensure!(
            status.code() == Some(1) && said.contains(&self.refusal()),
            "it ended with {status}, and said:\n{said}"
        );
        ensure!(files(&node.data_dir)? == before, "the old program changed {}'s files", node.name);
        Ok(())
    }
}

pub fn serve_with(name: &str) -> Result<Program> {
    let path = built(name).ok().filter(|path| path.is_file());
    path.map(Program::CaulkAt)
        .with_context(|| format!("there is no {name}; run this through `cargo xtask test`"))
}

pub fn run(name: &str, line: &str, succeeds: bool, words: &str) -> Result<()> {
    let output = program(name)?.args(line.split_whitespace()).output()?;
    let printed = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success() == succeeds && printed.contains(words), "{name} {line}:\n{printed}");
    Ok(())
}

pub fn expect_version(cluster: &Cluster, version: Version) -> Result<()> {
    let is_at_it = |status: &Status| status.cluster_version == Some(version);
    cluster.wait_for(&cluster.all(), &format!("version {version}"), PROMISED_RECOVERY, is_at_it).map(drop)
}

fn files(dir: &Path) -> io::Result<BTreeMap<std::ffi::OsString, Vec<u8>>> {
    fs::read_dir(dir)?
        .map(|file| file.and_then(|file| Ok((file.file_name(), fs::read(file.path())?))))
        .collect()
}
