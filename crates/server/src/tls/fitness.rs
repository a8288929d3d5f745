//! Whether a port's files would still work for a new connection, or after a restart.
//!
//! Open connections outlive the files that they were made with, so a bad renewal harms nothing until the links break, which may be
//! all at once. Only its peers can say what they accept, and `peer::rehearsal` asks them.

use super::trust::{self, Role};
use super::{Loaded, Tls, certificates};
use rustls::pki_types::UnixTime;
use std::sync::Arc;

/// The files as they were at one moment.
#[derive(Clone)]
pub(crate) struct Edition {
    loaded: Arc<Loaded>,
    /// For each certificate and authority, whether it had begun and whether it had ended. Time changes them too.
    ages: Vec<[bool; 2]>,
}

impl PartialEq for Edition {
    fn eq(&self, other: &Edition) -> bool {
        Arc::ptr_eq(&self.loaded, &other.loaded) && self.ages == other.ages
    }
}

/// What the peers made of one edition.
pub(super) struct Rehearsed {
    edition: Edition,
    failure: Option<String>,
}

impl Tls {
    pub fn edition(&self) -> Edition {
        let (loaded, now) = (self.current(), UnixTime::now().as_secs() as i64);
        let ages =
            self.expiries_in(&loaded).into_iter().map(|(.., life)| [life.start <= now, life.end < now]);
        Edition { ages: ages.collect(), loaded }
    }

    pub fn note_rehearsal(&self, edition: Edition, failure: Option<String>) {
        *self.rehearsed.lock() = Some(Rehearsed { edition, failure });
    }

    /// The files have changed since they were last tried on the peers. To find that out also wakes whoever tries them.
    pub fn is_unrehearsed(&self) -> bool {
        let last = self.rehearsed.lock().as_ref().map(|it| it.edition.clone());
        last.is_some_and(|last| last != self.edition()).then(|| self.has_changed.notify_one()).is_some()
    }

    pub async fn has_changed(&self) {
        self.has_changed.notified().await;
    }

    /// The certificate's file, and what is wrong, if anything is.
    pub fn trouble(&self) -> (String, Option<String>) {
        let file = self.files.certificate.clone().unwrap_or_default().display().to_string();
        let unreadable = self.reload().err().map(|error| format!("would fail a restart: {error:#}"));
        let shut = || Some(format!("is of no use: {}", self.revocations.as_ref()?.failure()?));
        let refused = || self.rehearsed.lock().as_ref()?.failure.clone();
        let invalid = || {
            let loaded = self.loaded.lock().clone();
            let own = certificates(loaded.contents[0].as_ref()?).ok()?;
            let error = trust::check_alone(&own[0], Role::Server, UnixTime::now()).err()?;
            Some(format!("is of no use: {error:#}"))
        };
        (file, unreadable.or_else(shut).or_else(invalid).or_else(refused))
    }
}
