//! `caulk inspect` on a keeper's directory.

use super::Inspection;
use crate::keeper::head::Head;
use crate::keeper::{commit, read_state, shelf};
use crate::keeper_names::{self as names, Name, STATE_COPIES};
use crate::{Disk, Unsupported, version};
use caulk_consensus::{Version, Versions};
use std::io;

/// The last record of a shelf may have been torn by a power loss, so that one may be missing. Any other that is known of counts as damage.
pub fn inspect(disk: &dyn Disk, files: &[(String, u64)], supported: Versions) -> io::Result<Inspection> {
    let cluster = names::cluster(files).ok_or(io::ErrorKind::NotFound)?;
    let open = |name: &str| {
        disk.open(name).map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}")))
    };
    let mut report = Inspection { is_keeper: true, version: version::marked(files), ..Inspection::default() };
    let mut copies = Vec::new();
    for copy in 0..STATE_COPIES {
        let name = Name::State(copy).of(cluster);
        let length = crate::scan::file_length(files, &name);
        length.map(|_| open(&name)).transpose()?;
        let (version, file) = read_state(disk, cluster, copy).unwrap_or((Version::SECOND, None));
        report.version = report.version.max(version);
        match file {
            Some(file) => copies.push(file),
            None if length == Some(0) => {}
            None => report.damage.push(format!("copy {copy} of the keeper's state is missing or damaged")),
        }
    }
    Unsupported::check("this data directory", report.version, supported).map_err(io::Error::other)?;
    let newest = copies.into_iter().max_by_key(|file| file.sequence);
    let mut headless = newest.as_ref().and_then(|file| file.headed);
    let (name, state) = newest.map(|it| (it.name, it.state)).unzip();
    let mut state = commit::add_to(state.unwrap_or_default(), disk, cluster);

    let mut first = None;
    for (shelf, length) in names::shelves(files, cluster) {
        let mut places = Vec::new();
        let (file, block) = (open(&Name::Shelf(shelf).of(cluster))?, disk.block_bytes());
        let heads = Head::read(&*file, length, cluster, block).unwrap_or_default();
        for head in &heads {
            head.newest.iter().for_each(|(term, range)| state.on_found(*term, range));
        }
        places.extend(heads.first().map(|head| (head.round, 0..Head::bytes(block))));
        headless.take_if(|it| it.shelf == shelf && heads.iter().any(|head| head.round == it.round));
        let (named, mut reached) = (heads.iter().find_map(|head| head.newest), None);
        let is_whole = shelf::scan(&*file, length, block, cluster, |place, record| {
            report.bytes_verified += place.end - place.start;
            state.on_found(record.term, &record.batch.range);
            let needed = state.needed_part(&record.batch.range).map(|range| range.after.index.0 + 1);
            first = first.into_iter().chain(needed).min();
            places.push((record.round, place));
            reached = reached.max(Some(record.batch.range.last.term_index()));
        });
        let newest = places.iter().map(|(round, _)| *round).max();
        places.retain(|(round, _)| Some(*round) == newest);
        let intact: u64 = places.iter().map(|(_, place)| place.end - place.start).sum();
        let damaged = places.last().map_or(0, |(_, place)| place.end - intact);
        if damaged > 0 {
            report.damage.push(format!("{damaged} bytes of the keeper's shelf {shelf} are damaged"));
        } else if let Some((_, last)) = named.filter(|(_, last)| state.needed_part(last).is_some())
            && reached < Some(last.after.term_index())
        {
            report.damage.push(format!(
                "the keeper's shelf {shelf} has lost its last entries, up to {}",
                last.last.index.0
            ));
        } else if !is_whole {
            report.damage.push(format!("a part of the keeper's shelf {shelf} cannot be read"));
        }
        report.segments += 1;
    }
    report.damage.extend(
        headless
            .map(|it| format!("the keeper's newest shelf, {}, is missing or has lost its head", it.shelf)),
    );
    (report.name, report.term, report.commit) = (name, Some(state.term.0), Some(state.commit));
    report.last_index = state.end.index.0;
    report.first_index = first.unwrap_or(report.last_index + 1);
    report
        .notes
        .push("this is a keeper's directory: it holds only entries that had not aged on the voters".into());
    Ok(report)
}
