//! What `--at` names, and which entry of an archive that is.

use super::changes::MOST_LAG;
use super::{Archive, ChangesFile, FullBackup, Place, Run};
use anyhow::{Result, anyhow, bail};
use caulk_node::kv::{Effects, Revision};
use caulk_node::{Index, Redo};
use std::str::FromStr;
use std::time::SystemTime;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Latest,
    /// The last moment at which the store had this revision.
    Revision(Revision),
    Time(SystemTime),
}

/// Where the store of a moment can come from.
pub(super) enum Way<'a> {
    /// One that was taken while nobody followed the cluster is a moment by itself.
    Backup(&'a FullBackup),
    /// A place in this file of the run.
    Changes(&'a Run, usize, Place),
}

impl Way<'_> {
    pub fn order(&self) -> (Option<Revision>, Option<Index>) {
        match self {
            Way::Backup(backup) => backup.order(),
            Way::Changes(.., place) => place.order(),
        }
    }

    pub fn cluster(&self) -> Option<u64> {
        match self {
            Way::Backup(backup) => backup.cluster,
            Way::Changes(run, ..) => Some(run.cluster),
        }
    }

    pub fn saved_at(&self) -> Option<SystemTime> {
        match self {
            Way::Backup(backup) => backup.taken_at(),
            Way::Changes(.., place) => Some(place.complete_at),
        }
    }
}

impl FromStr for Moment {
    type Err = String;

    fn from_str(text: &str) -> Result<Moment, String> {
        if text == "latest" {
            Ok(Moment::Latest)
        } else if let Ok(revision @ 1..) = text.parse() {
            Ok(Moment::Revision(Revision(revision)))
        } else {
            // A time with no zone is refused: an hour's error could bring the mistake back.
            let advice = "give a revision, a time in UTC such as 2027-01-05T06:15:00Z, or `latest`";
            humantime::parse_rfc3339(text).map(Moment::Time).map_err(|_| advice.into())
        }
    }
}

impl Moment {
    fn is_before(self, place: &Place) -> bool {
        match self {
            Moment::Latest => false,
            Moment::Revision(revision) => revision < place.revision,
            Moment::Time(time) => time < place.read_at,
        }
    }

    /// Where the changes have it, newest first. A revision may last from one file into the next, and a time comes
    /// twice if the clock was set back.
    pub(super) fn find(self, archive: &Archive) -> Vec<Result<Way<'_>>> {
        let may_have = |&(run, at): &(&Run, usize)| {
            let begins = run.files[at].head.after;
            !self.is_before(&begins)
                && (run.breaks_off_at(at) || self.may_precede(begins, run.files[at + 1].head.after))
        };
        let mut files = Vec::from_iter(archive.files().rev().filter(may_have));
        files.sort_by_key(|&(run, at)| std::cmp::Reverse(run.files[at].head.after.order()));
        files.into_iter().map(|(run, at)| self.find_in(run, at)).collect()
    }

    /// Whether a file that `begins` there may reach it before the `next` begins.
    fn may_precede(self, begins: Place, next: Place) -> bool {
        match self {
            Moment::Latest => false,
            Moment::Revision(revision) => revision <= next.revision,
            Moment::Time(time) => {
                time < next.read_at
                    || next.set_back_from().is_some_and(|it| time < it + MOST_LAG)
                    || next.read_at < begins.read_at
            }
        }
    }

    fn find_in(self, run: &Run, at: usize) -> Result<Way<'_>> {
        let ((end, read), place) = (run.files[at].end(), self.last_place_in(&run.files[at])?);
        let is_reached = match self {
            Moment::Latest => true,
            Moment::Revision(revision) => place.revision == revision,
            Moment::Time(time) => {
                // The clock may have run on for a while after its last note.
                let reaches = |next: Place| time < next.read_at || next.set_back_from().is_some();
                let goes_on = run.goes_on_from(at) && reaches(run.files[at + 1].head.after);
                time < place.complete_at + MOST_LAG && (time <= end.read_at || place != end || goes_on)
            }
        };
        if !is_reached {
            let damage = read.err().map(|error| format!("\n{error:#}")).unwrap_or_default();
            bail!("it does not show the store at that moment; the nearest before it is {place}{damage}");
        }
        Ok(Way::Changes(run, at, place))
    }

    /// Of the pages that can be read.
    fn last_place_in(self, file: &ChangesFile) -> Result<Place> {
        let mut place = file.head.after;
        for page in file.pages()?.flatten() {
            if !self.is_before(&page.end) {
                place = page.end;
                continue;
            }
            for (entry, redo) in page.entries {
                let revision = match redo {
                    Redo::Effects(payload) => Effects::decode(&payload).map_err(|it| anyhow!(it))?.revision(),
                    _ => place.revision,
                };
                let next = Place { entry, revision, read_at: page.end.read_at, ..place };
                if self.is_before(&next) {
                    break;
                }
                place = next;
            }
            break;
        }
        Ok(place)
    }
}
