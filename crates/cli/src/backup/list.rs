//! `caulk backup list`: what a folder can restore, and when keys were deleted.

use anyhow::{Result, ensure};
use caulk_node::Redo;
use caulk_node::kv::Effects;
use caulk_server::archive::{Archive, ChangesFile, Run};
use humantime::format_rfc3339_millis;
use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct List {
    /// The folder of one cluster's backups
    #[arg(long, env = "CAULK_BACKUP_DIR", value_name = "DIR")]
    dir: PathBuf,
    /// List instead each revision that deleted keys with this prefix. It reads all the changes
    #[arg(long, value_name = "PREFIX")]
    deleted: Option<std::ffi::OsString>,
}

impl List {
    /// Returns whether all that it needed could be read.
    pub fn run(self) -> Result<bool> {
        let Archive { runs, lone_backups, unreadable: mut failures, .. } = Archive::open(&self.dir)?;
        let out = &mut BufWriter::new(stdout());
        if self.deleted.is_some() {
            ensure!(!runs.is_empty(), "{} has no changes from `caulk backup follow`", self.dir.display());
        } else {
            ensure!(
                runs.len() + lone_backups.len() + failures.len() > 0,
                "{} has no backups",
                self.dir.display()
            );
            lone_backups.iter().try_for_each(|path| writeln!(out, "Only as it is: {}", path.display()))?;
        }
        let mut deletions = 0;
        for run in &runs {
            if let Some(gap) = run.gap {
                writeln!(out, "A gap before {}: {gap}.", run.files[0].head.after)?;
            }
            let listed = match &self.deleted {
                None => describe(run, out),
                Some(prefix) => {
                    for file in &run.files {
                        deletions += list_deletions(file, prefix.as_encoded_bytes(), out)?;
                    }
                    run.verify()
                }
            };
            failures.extend(listed.err());
        }
        if self.deleted.is_some() && deletions == 0 {
            writeln!(out, "None of the changes that were read deletes such a key.")?;
        }
        out.flush()?;
        failures.iter().for_each(|error| eprintln!("{error:#}"));
        Ok(failures.is_empty())
    }
}

fn describe(run: &Run, out: &mut impl Write) -> Result<()> {
    let (end, read) = run.last_file().end();
    let cluster = run.last_file().head.cluster;
    match run.backups.first().filter(|first| first.stamp.entry.index <= end.entry.index) {
        Some(first) => {
            let (revision, at) =
                (first.revision.0, format_rfc3339_millis(first.stamp.at.min(end.complete_at)));
            writeln!(out, "Any moment of cluster {cluster:x} from revision {revision} ({at}) to {end}.")?
        }
        None => writeln!(
            out,
            "Changes of cluster {cluster:x} up to {end}, but no full backup that leads to them."
        )?,
    }
    run.backups.iter().try_for_each(|backup| writeln!(out, "  {}", backup.path.display()))?;
    read
}

/// Of the pages that can be read. Returns how many revisions it has listed.
fn list_deletions(file: &ChangesFile, prefix: &[u8], out: &mut impl Write) -> Result<usize> {
    let mut listed = 0;
    for page in file.pages()?.flatten() {
        for (_, redo) in page.entries {
            let Redo::Effects(payload) = redo else { continue };
            let effects = Effects::decode(&payload)?;
            let records = effects.changes().iter().map(|(record, _)| record);
            let mut gone = records.filter(|record| record.is_deletion() && record.key().starts_with(prefix));
            let Some(first) = gone.next() else { continue };
            let (revision, by) = (effects.revision().0, format_rfc3339_millis(page.end.read_at));
            let more = Some(gone.count()).filter(|&more| more > 0).map(|more| format!(" and {more} more"));
            let keys = format!("{}{}", first.key().escape_ascii(), more.unwrap_or_default());
            writeln!(
                out,
                "Revision {revision}, by {by}, deleted {keys}. Before it is --at {}",
                revision - 1
            )?;
            listed += 1;
        }
    }
    Ok(listed)
}
