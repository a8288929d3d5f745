//! `caulk aside`: prints the writes that a node has removed from its log, so that a person can make them again.

use crate::log::escape;
use anyhow::{Context, Result, ensure};
use caulk_node::kv::{Action, Effects, PartsSeen};
use caulk_node::storage::{ASIDE_CHECKPOINT_PREFIX, ASIDE_PREFIX, Content, Directory, entries};
use std::io::{BufWriter, Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Aside {
    /// The node's data directory. The node may be running
    #[arg(long, env = "CAULK_DATA_DIR", value_name = "DIR", required_unless_present = "files")]
    data_dir: Option<PathBuf>,
    /// Read just these aside-* files, wherever they are
    files: Vec<PathBuf>,
    /// Print one JSON object for each write
    // Only changes the form, so there is no gain to measure. Off because people read the default. Turn it on for a
    // script. It has no journal entry.
    #[arg(long)]
    json: bool,
}

/// One thing that an entry did. Keys and values are escaped, as by `caulk log read`.
#[derive(Default, serde::Serialize)]
struct Line {
    op: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lease: Option<i64>,
}

impl Aside {
    pub fn run(self) -> Result<ExitCode> {
        let (mut out, mut is_whole) = (BufWriter::new(stdout().lock()), true);
        for path in self.paths()? {
            let damaged = self.print(&path, &mut out)?;
            if damaged > 0 {
                eprintln!(
                    "warning: {damaged} blocks of {} are damaged, and were passed over",
                    path.display()
                );
                is_whole = false;
            }
        }
        out.flush()?;
        Ok(crate::exit_code(is_whole))
    }

    fn paths(&self) -> Result<Vec<PathBuf>> {
        let Some(dir) = self.data_dir.as_ref().filter(|_| self.files.is_empty()) else {
            return Ok(self.files.clone());
        };
        let mut paths = Vec::new();
        for file in dir.read_dir().with_context(|| format!("cannot read {}", dir.display()))? {
            let name = file?.file_name().to_string_lossy().into_owned();
            if name.starts_with(ASIDE_CHECKPOINT_PREFIX) {
                eprintln!(
                    "note: {name} is a checkpoint that was given up. It is kept as it was, and not printed"
                );
            } else if name.starts_with(ASIDE_PREFIX) {
                paths.push(dir.join(name));
            }
        }
        ensure!(!paths.is_empty(), "no entries have been set aside in {}", dir.display());
        paths.sort();
        Ok(paths)
    }

    /// Returns how many blocks of the file are damaged.
    fn print(&self, path: &Path, out: &mut impl Write) -> Result<u64> {
        let (name, mut damaged) = (path.file_name().unwrap_or_default().to_string_lossy(), 0);
        if !self.json {
            writeln!(out, "# {name}")?;
        }
        let mut parts = PartsSeen::default();
        for batch in Directory::read_aside(path).with_context(|| format!("cannot read {}", path.display()))? {
            damaged += u64::from(batch.is_none());
            for entry in batch.iter().flat_map(entries) {
                let Content::Data(payload) = &entry.content else { continue };
                let (index, term) = (entry.id.index.0, entry.id.leader_id.term.0);
                let effects =
                    parts.decode(payload).with_context(|| format!("cannot decode entry {index}"))?;
                let revision = effects.revision().0;
                for line in lines(&effects) {
                    if self.json {
                        let mut object = serde_json::to_value(line)?;
                        (object["file"], object["index"]) = (name.as_ref().into(), index.into());
                        (object["term"], object["revision"]) = (term.into(), revision.into());
                        writeln!(out, "{object}")?;
                    } else {
                        let lease = line.lease.map(|lease| format!("lease={lease:x}"));
                        let words =
                            Vec::from_iter([line.key, line.value, lease].into_iter().flatten()).join("\t");
                        writeln!(out, "entry {index}\trevision {revision}\t{}\t{words}", line.op)?;
                    }
                }
            }
        }
        Ok(damaged)
    }
}

fn lines(effects: &Effects) -> impl Iterator<Item = Line> {
    let action = match effects.action() {
        Action::Grant { lease, .. } => Some(Line { op: "grant", lease: Some(lease.0), ..Line::default() }),
        Action::Revoke(lease) => Some(Line { op: "revoke", lease: Some(lease.0), ..Line::default() }),
        Action::LogRecord(record) => {
            Some(Line { op: "append", value: Some(escape(record)), ..Line::default() })
        }
        _ => None,
    };
    // Their names lie in the log that was kept.
    let unnamed = Some(effects.omitted_deletions()).filter(|&count| count > 0);
    let unnamed =
        unnamed.map(|count| Line { op: "delete-more", value: Some(count.to_string()), ..Line::default() });
    action.into_iter().chain(unnamed).chain(effects.changes().iter().map(|(record, _)| {
        let (key, version) = (Some(escape(record.key())), record.to_key_value());
        let lease = Some(version.lease.0).filter(|&lease| lease != 0);
        match record.is_deletion() {
            true => Line { op: "delete", key, ..Line::default() },
            false => Line { op: "put", key, value: Some(escape(&version.value)), lease },
        }
    }))
}
