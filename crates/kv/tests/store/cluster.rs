//! A store that executes, another that applies, and the log between them, which really loses what is trimmed.

use crate::index::Files;
use bytes::Bytes;
use caulk_kv::*;
use std::collections::BTreeMap;
use std::time::Duration;

pub struct Cluster {
    pub leader: Store,
    pub follower: Store,
    /// The follower's.
    pub recent: Recent,
    pub deletions: Deletions,
    pub log: BTreeMap<LogOffset, Vec<u8>>,
    pub end: LogOffset,
    pub lease_clock: Duration,
    pub files: Files,
    /// Every entry is abridged as far as this allows, whichever command it was written for.
    pub preface: Preface,
}

pub fn load(chunks: impl IntoIterator<Item = Vec<u8>>) -> Result<Store, Malformed> {
    let mut loader = Loader::default();
    chunks.into_iter().try_for_each(|chunk| loader.push(&chunk))?;
    loader.finish()
}

impl Cluster {
    pub fn new() -> Cluster {
        let (leader, follower, recent) = (Store::default(), Store::default(), Recent::new(Revision(1)));
        let deletions = Deletions::new(Revision(1), 200);
        Cluster {
            files: Files::new(&leader),
            leader,
            follower,
            recent,
            deletions,
            log: BTreeMap::new(),
            end: 0,
            preface: Preface::default(),
            lease_clock: Duration::ZERO,
        }
    }

    pub fn exec_context(&self) -> ExecContext {
        ExecContext { offset: self.end, lease_clock: self.lease_clock, salt: 7 }
    }

    pub fn op(&mut self, op: Op) -> Result<Response, Error> {
        self.run(&Command::Op(op))
    }

    /// Reads run on the follower.
    pub fn run(&mut self, command: &Command) -> Result<Response, Error> {
        command.validate(128)?;
        let mut views = Vec::new();
        loop {
            let before = (self.preface.rounds() > 0).then(|| self.leader.clone());
            let result = match command.is_read() {
                true => self.follower.read(command, &views).map(|response| (response, None)),
                false => self.leader.execute(command, &views, self.exec_context()),
            };
            match result {
                Ok((response, effects)) => {
                    if let Some(effects) = effects {
                        let entry = before.map(|before| self.preface.abridge(&effects, &before));
                        let offset = self.end;
                        self.commit(entry.unwrap_or(effects.clone()));
                        assert!(self.read(&self.log[&offset]) == effects);
                        // A renewal is simply sent again.
                        if !matches!(command, Command::Renew(..)) {
                            self.check_rebuild(command, &effects, &response);
                        }
                    }
                    return Ok(response);
                }
                Err(NotRun::Refused(error)) => return Err(error),
                Err(NotRun::Needs(keys, revision)) => views.push(self.view(&keys, revision)),
                Err(NotRun::Absent(absent)) => self.files.fill(absent.records()),
            }
        }
    }

    /// The follower must be able to tell what the leader answered.
    fn check_rebuild(&mut self, command: &Command, effects: &Effects, response: &Response) {
        let mut views = Vec::new();
        loop {
            match effects.rebuild_response(command, &views) {
                Err(NotRebuilt::Needs(keys, revision)) => views.push(self.view(&keys, revision)),
                Err(NotRebuilt::Absent(absent)) => self.files.fill(absent.records()),
                rebuilt => return assert_eq!(rebuilt.as_ref(), Ok(response), "{command:#?}"),
            }
        }
    }

    pub fn tick(&mut self, seconds: u64) {
        self.lease_clock += Duration::from_secs(seconds);
        let effects = self.leader.tick(self.exec_context());
        self.commit(effects);
    }

    /// Lists what `command` would replace now.
    pub fn extend_preface(&mut self, command: &Command) {
        if let Ok((_, Some(effects))) = self.leader.clone().execute(command, &[], self.exec_context()) {
            self.preface.extend(&self.preface.abridge(&effects, &self.leader), &self.leader);
        }
    }

    /// Returns false if none was left to write.
    pub fn write_part(&mut self, bytes: usize) -> bool {
        let context = self.exec_context();
        self.preface.next_part(&mut self.leader, bytes, context).map(|part| self.commit(part)).is_some()
    }

    /// An entry, with all that its preface has.
    pub fn read(&self, payload: &[u8]) -> Effects {
        Effects::decode(payload).unwrap().complete(|offset| Effects::decode(&self.log[&offset]).ok()).unwrap()
    }

    pub fn begin_trim_unit(&mut self) {
        self.preface = Preface::default();
        let effects = self.leader.begin_trim_unit(
            Bytes::from_static(b"anchor"),
            Default::default(),
            self.exec_context(),
        );
        self.commit(effects);
    }

    /// As from version 5. To be called before the first entry.
    pub fn keep_footprints(&mut self) {
        self.follower.keep_footprints();
        self.files = Files::new(&self.follower);
    }

    /// As far as is allowed.
    pub fn trim(&mut self) {
        if let Some(to) = self.leader.trim_points().last().map(|(unit, _)| unit.start).filter(|&to| to > 0) {
            self.both(|store| store.apply_trim(to));
            self.log = self.log.split_off(&to);
        }
    }

    pub fn both(&mut self, apply: impl Fn(&mut Store)) {
        apply(&mut self.leader);
        apply(&mut self.follower);
    }

    pub fn commit(&mut self, effects: Effects) {
        let mut payload = Vec::new();
        effects.encode(&mut payload);
        let decoded = Effects::decode(&payload).unwrap();
        assert!(decoded == effects);
        for limit in 0..4 {
            assert_eq!(Effects::has_more_changes_than(&payload, limit), Ok(effects.changes().len() > limit));
        }
        let observe = |change| {
            self.deletions.note(&change);
            self.recent.push(change);
        };
        self.follower.apply(&decoded, observe).unwrap();
        self.files.note(&self.read(&payload), &payload);
        let offset = self.end;
        self.end += payload.len() as u64;
        self.log.insert(offset, payload);
    }

    /// From the log alone.
    pub fn changes_from(&self, first: Revision) -> Vec<Change> {
        let read = |payload: &Vec<u8>| self.read(payload);
        let entries = self.log.values().filter(|payload| Effects::revision_of(payload).unwrap() >= first);
        let changes = entries.flat_map(|payload| read(payload).changes().to_vec()).map(|(record, prev)| {
            let previous = match prev {
                PrevVersion::None | PrevVersion::Forgotten => None,
                PrevVersion::InPreface(_) => panic!("it has been completed"),
                PrevVersion::Inline(previous) => Some(previous),
                PrevVersion::At(offset) => {
                    let older = read(&self.log[&offset]).changes().to_vec().into_iter().map(|(put, _)| put);
                    older.filter(|put| put.key() == record.key()).find(|put| !put.is_deletion())
                }
            };
            Change { record, previous }
        });
        changes.collect()
    }

    /// The ways through the log are mixed differently each time: only forwards, only backwards, or both.
    pub fn view(&self, keys: &Keys, revision: Revision) -> HistoricalView {
        let mut rng = fastrand::Rng::with_seed(self.end);
        let backwards_share = rng.u8(..=4);
        let from_log = || self.search(keys, revision, || rng.u8(..4) < backwards_share).0;
        self.recent.rewind(&self.follower, keys, revision).unwrap_or_else(from_log)
    }

    /// From the log. Also returns how many entries it took.
    pub fn search(
        &self,
        keys: &Keys,
        revision: Revision,
        goes_backwards: impl FnMut() -> bool,
    ) -> (HistoricalView, usize) {
        self.complete(Rewind::new(&self.follower, keys, revision), revision, goes_backwards)
    }

    pub fn listing(&self, keys: &Keys, revision: Revision) -> HistoricalView {
        self.complete(Rewind::new(&self.follower, keys, revision).into_listing(), revision, || true).0
    }

    /// A page of `listing`. It goes by the links of those stretches of the log that it finds `is_known`.
    pub fn page(
        &self,
        listing: &HistoricalView,
        keys: &Keys,
        revision: Revision,
        mut is_known: impl FnMut() -> bool,
    ) -> (HistoricalView, usize) {
        const STRETCH_BYTES: u64 = 200;
        let read = |(_, payload): (_, &Vec<u8>)| self.read(payload);
        let first_change =
            self.log.iter().find(|(_, payload)| Effects::revision_of(payload).unwrap() > revision);
        let mut link_of = |key: &[u8], at: u64| {
            let stretch = at - at % STRETCH_BYTES..(at / STRETCH_BYTES + 1) * STRETCH_BYTES;
            is_known().then(|| Links::of(stretch.clone(), self.log.range(stretch).map(read)))?.get(key, at)
        };
        let (mut search, mut reads) = (Search::for_page(listing, keys, u64::MAX), 0);
        while let Some(offset) = search.next_backwards() {
            if !search.skip_backwards(*first_change.unwrap().0, &mut link_of) {
                search.step_backwards(&self.read(&self.log[&offset])).unwrap();
                reads += 1;
            }
        }
        let (view, more_reads) = self.finish(search, revision, || true);
        (view, reads + more_reads)
    }

    fn complete(
        &self,
        rewind: Rewind,
        revision: Revision,
        goes_backwards: impl FnMut() -> bool,
    ) -> (HistoricalView, usize) {
        self.finish(Search::new(rewind, &self.deletions, u64::MAX), revision, goes_backwards)
    }

    pub fn finish(
        &self,
        mut search: Search,
        revision: Revision,
        mut goes_backwards: impl FnMut() -> bool,
    ) -> (HistoricalView, usize) {
        let read = |payload: &Vec<u8>| self.read(payload);
        let later = self.log.values().filter(|payload| Effects::revision_of(payload).unwrap() > revision);
        let mut forwards = later.map(read).filter(|effects| effects.revision_before().is_some());
        let mut reads = 0;
        while search.next_forwards().is_some() {
            reads += 1;
            match search.next_backwards().filter(|_| goes_backwards()) {
                Some(offset) => search.step_backwards(&read(&self.log[&offset])).unwrap(),
                None => search.step_forwards(&forwards.next().unwrap()).unwrap(),
            }
        }
        let located = search.located();
        located.iter().for_each(|offset| search.take_versions(&read(&self.log[offset])));
        (search.finish().unwrap(), reads + located.len())
    }
}
