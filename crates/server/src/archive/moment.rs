//! What `--at` names, and which entry of an archive that is.

use super::{Archive, ChangesFile, Place, Run};
use anyhow::{Context, Result, anyhow, bail, ensure};
use caulk_node::Redo;
use caulk_node::kv::{Effects, Revision};
use std::str::FromStr;
use std::time::{Duration, SystemTime};

/// A state stands for a time only if it has every write from longer before that than this.
const MOST_LAG: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Latest,
    /// The last moment at which the store had this revision.
    Revision(Revision),
    Time(SystemTime),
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

    pub(super) fn find(self, archive: &Archive) -> Result<(&Run, Place)> {
        if self == Moment::Latest && (archive.last_file().is_err() || archive.has_lost_its_end) {
            bail!("the last changes cannot be read, so give a revision or a time");
        }
        ensure!(
            !archive.runs.is_empty(),
            "it has no changes from `caulk backup follow`; name one backup's file"
        );
        let mut files = archive.runs.iter().flat_map(|run| run.files.iter().map(move |file| (run, file)));
        let (run, file) =
            files.rfind(|(_, file)| !self.is_before(&file.head.after)).context("its changes begin later")?;
        let place = self.last_place_in(file)?;
        let is_reached = match self {
            Moment::Latest => true,
            Moment::Revision(revision) => place.revision == revision,
            Moment::Time(time) => {
                let is_past_the_end =
                    time > place.read_at && file.path == run.last_file().path && file.end().0 == place;
                time <= place.complete_at + MOST_LAG && !is_past_the_end
            }
        };
        ensure!(is_reached, "it does not show the store at that moment; the nearest before it is {place}");
        Ok((run, place))
    }

    fn last_place_in(self, file: &ChangesFile) -> Result<Place> {
        let mut place = file.head.after;
        for page in file.pages()? {
            let page = match page {
                Ok(page) => page,
                Err(_) if self == Moment::Revision(place.revision) => break,
                Err(error) => return Err(error.context(format!("its changes are whole only up to {place}"))),
            };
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
