//! `caulk backup list`: what a folder can restore, and when keys were deleted.

use anyhow::{Result, ensure};
use caulk_node::Redo;
use caulk_node::kv::PartsSeen;
use caulk_server::archive::{ChangesFile, Inventory, Place, Run, Span};
use humantime::format_rfc3339_millis;
use std::io::{BufWriter, Write, stdout};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

#[derive(clap::Args)]
pub struct List {
    /// The folder of one cluster's backups
    #[arg(long, env = "CAULK_BACKUP_DIR", value_name = "DIR")]
    dir: PathBuf,
    /// List instead each revision that deleted keys with this prefix
    #[arg(long, value_name = "PREFIX")]
    deleted: Option<std::ffi::OsString>,
}

impl List {
    /// Returns whether nothing is damaged or missing.
    pub fn run(self) -> Result<bool> {
        let (inventory, out) = (Inventory::of(&self.dir)?, &mut BufWriter::new(stdout()));
        let (Inventory { archive, lone_backups, flaws, .. }, dir) = (&inventory, self.dir.display());
        if let Some(prefix) = self.deleted {
            ensure!(!archive.runs.is_empty(), "{dir} has no changes from `caulk backup follow`");
            let mut deletions = 0;
            for run in &archive.runs {
                describe_gap(run, out)?;
                let mut parts = PartsSeen::default();
                for file in &run.files {
                    deletions += list_deletions(file, prefix.as_encoded_bytes(), &mut parts, out)?;
                }
            }
            if deletions == 0 {
                writeln!(out, "None of the changes that were read deletes such a key.")?;
            }
        } else {
            ensure!(archive.backups.len() + flaws.len() > 0, "{dir} has no backups");
            lone_backups.iter().try_for_each(|path| writeln!(out, "Only as it is: {}", path.display()))?;
            describe_changes(&inventory, out)?;
        }
        out.flush()?;
        describe_flaws(&inventory, &mut std::io::stderr())?;
        Ok(flaws.is_empty())
    }
}

pub fn describe_changes(Inventory { archive, spans, .. }: &Inventory, out: &mut impl Write) -> Result<()> {
    for (run, spans) in archive.runs.iter().zip(spans) {
        describe_gap(run, out)?;
        spans.iter().try_for_each(|span| describe_span(run.cluster, span, out))?;
        run.files.iter().try_for_each(|file| describe_setback(file.head.after, out))?;
    }
    if let Some(error) = archive.check_latest().err().filter(|_| !archive.runs.is_empty()) {
        writeln!(out, "`--at latest` is refused: {error:#}.")?;
    }
    Ok(())
}

pub fn describe_flaws(Inventory { flaws, .. }: &Inventory, out: &mut impl Write) -> Result<()> {
    flaws.iter().try_for_each(|flaw| writeln!(out, "{flaw:#}"))?;
    if !flaws.is_empty() {
        writeln!(
            out,
            "What is listed can still be restored. Put the rest back from a copy, if you have one. Otherwise take a new \
             backup, and delete those before it once you can spare them. `caulk backup follow` mends the end of the \
             changes when it starts, and after each of its backups deletes those that no backup leads to."
        )?;
    }
    Ok(())
}

fn describe_gap(run: &Run, out: &mut impl Write) -> std::io::Result<()> {
    run.gap.iter().try_for_each(|gap| writeln!(out, "A gap before {}: {gap}.", run.files[0].head.after))
}

fn describe_setback(place: Place, out: &mut impl Write) -> std::io::Result<()> {
    let Some(from) = place.set_back_from() else { return Ok(()) };
    let ([from, to], revision) = ([from, place.read_at].map(format_rfc3339_millis), place.revision.0);
    writeln!(
        out,
        "At revision {revision} the clock went back from {from} to {to}. A time that it showed twice is refused."
    )
}

fn describe_span(cluster: u64, span: &Span, out: &mut impl Write) -> std::io::Result<()> {
    let Span { from, since, to, unwatched, backups } = span;
    let rounded_up = |time: SystemTime| time + Duration::from_nanos(999_999);
    let since = match rounded_up(*since) {
        since if rounded_up(since) <= to.complete_at => format_rfc3339_millis(since).to_string(),
        _ => "not by time".into(),
    };
    writeln!(out, "Any moment of cluster {cluster:x} from revision {} ({since}) to {to}.", from.0)?;
    for times in unwatched {
        let [start, end] = [times.start, rounded_up(times.end)].map(format_rfc3339_millis);
        writeln!(out, "  Only by revision between {start} and {end}, when `follow` was away or behind.")?;
    }
    backups.iter().try_for_each(|path| writeln!(out, "  {}", path.display()))
}

/// Of the pages that can be read. Returns how many revisions it has listed.
fn list_deletions(
    file: &ChangesFile,
    prefix: &[u8],
    parts: &mut PartsSeen,
    out: &mut impl Write,
) -> Result<usize> {
    let mut listed = 0;
    for page in file.pages()?.flatten() {
        for (_, redo) in page.entries {
            let Redo::Effects(payload) = redo else { continue };
            let effects = parts.decode(&payload)?;
            let records = effects.changes().iter().map(|(record, _)| record);
            let mut gone = records.filter(|record| record.is_deletion() && record.key().starts_with(prefix));
            let keys = match (gone.next(), gone.count(), effects.omitted_deletions()) {
                (None, _, 0) => continue,
                (Some(first), 0, 0) => first.key().escape_ascii().to_string(),
                (Some(first), more, 0) => format!("{} and {more} more", first.key().escape_ascii()),
                (.., unnamed) => format!("over {unnamed} keys, whose names these changes lack"),
            };
            let (revision, by) = (effects.revision().0, format_rfc3339_millis(page.end.read_at));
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
