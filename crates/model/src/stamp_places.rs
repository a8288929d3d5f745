//! R5: which stamps a survey may read, since a stamp names each voter only by its place.
//!
//! This has one place, and one disk that tells of one stamp for it. Its search is exhaustive, over all short logs. A survey knows
//! only the newest committed configuration and the later ones, and may know of a later commit than the disk does.

const ENTRIES: usize = 5;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// L1600: a stamp is passed over if its own entry states the configuration.
    SkipsStatements,
    /// L1600: a disk tells of the stamp that says most, even if it cannot be read.
    TellsTheMost,
    /// A disk tells only of what came after the last statement.
    ForgetsAtTrims,
    /// The committed configuration is used for its own entry too.
    ReadsTheCommitted,
    /// An earlier stamp is carried past a change, or past an entry that the disk lacks.
    CarriesPastChanges,
    CarriesPastHoles,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Data,
    /// It states the configuration, and changes nothing.
    Trim,
    /// It gives the place to another voter.
    Change,
}

/// Entries count from 1, and 0 stands for the first configuration.
struct Case {
    kinds: [Kind; ENTRIES + 1],
    /// Each is an entry, and how far it says that the voter had acknowledged the log.
    stamps: [(usize, usize); 2],
    /// The disk lacks this entry, unless it is 0.
    hole: usize,
    own_commit: usize,
    surveys_commit: usize,
}

impl Case {
    fn voter_after(&self, entry: usize) -> usize {
        self.kinds[..=entry].iter().filter(|&&kind| kind == Kind::Change).count()
    }

    fn last_statement(&self, upto: usize) -> usize {
        (0..=upto).rfind(|&entry| self.kinds[entry] != Kind::Data).unwrap_or(0)
    }

    fn most_after(&self, floor: usize) -> Option<(usize, usize)> {
        let later = self.stamps.into_iter().filter(|&(entry, _)| entry > floor && entry != self.hole);
        later.max_by_key(|&(entry, upto)| (upto, std::cmp::Reverse(entry)))
    }

    fn told(&self, rule: Rule) -> Option<(usize, usize)> {
        let since = self.last_statement(self.own_commit);
        let pending = (since + 1..=ENTRIES).filter(|&it| self.kinds[it] != Kind::Data && it != self.hole);
        let mut floors = pending.clone().rev().chain([since, 0]);
        let (entry, upto) = match rule {
            Rule::TellsTheMost => return self.most_after(0),
            _ => floors.find_map(|floor| self.most_after(floor))?,
        };
        let is_same = pending.into_iter().all(|it| self.voter_after(it) == self.voter_after(since));
        let earlier = self.most_after(since).filter(|&(from, _)| {
            (is_same || rule == Rule::CarriesPastChanges)
                && (!(from..entry).contains(&self.hole) || rule == Rule::CarriesPastHoles)
                && rule != Rule::ForgetsAtTrims
        });
        Some((entry, earlier.map_or(upto, |(_, more)| more)))
    }

    /// Whom the survey takes to have acknowledged how much.
    fn read(&self, rule: Rule) -> Option<(usize, usize)> {
        let ((entry, upto), committed) = (self.told(rule)?, self.last_statement(self.surveys_commit));
        match rule {
            Rule::SkipsStatements if self.kinds[entry] != Kind::Data => None,
            Rule::ReadsTheCommitted if entry == committed => Some((self.voter_after(entry), upto)),
            _ => (entry > committed).then(|| (self.voter_after(entry - 1), upto)),
        }
    }

    fn check(&self, rule: Rule) -> Result<(), &'static str> {
        let require = |holds: bool, broken| if holds { Ok(()) } else { Err(broken) };
        let read = self.read(rule);
        let is_true = |(voter, upto)| {
            self.stamps.iter().any(|&(entry, most)| self.voter_after(entry - 1) == voter && upto <= most)
        };
        require(read.is_none_or(is_true), "an honest disk may be caught")?;
        // Where only trims follow, every stamp counts that comes after the committed configuration. Otherwise those after the last.
        let is_settled = !self.kinds[self.last_statement(self.own_commit) + 1..].contains(&Kind::Change);
        let floor =
            self.last_statement(if is_settled && self.hole == 0 { self.surveys_commit } else { ENTRIES });
        let due = self.most_after(floor).filter(|_| self.hole == 0 || self.hole != floor);
        require(read.map(|(_, upto)| upto) >= due.map(|(_, upto)| upto), "a stamp is overlooked")
    }
}

fn cases() -> impl Iterator<Item = Case> {
    let pairs = || (0..=ENTRIES).flat_map(|high| (0..=high).map(move |low| (high, low)));
    let stamps = move || pairs().filter(|(entry, upto)| upto < entry);
    (0..3_usize.pow(ENTRIES as u32)).flat_map(move |number| {
        let kind = |entry| [Kind::Data, Kind::Trim, Kind::Change][number * 3 / 3_usize.pow(entry as u32) % 3];
        let kinds = std::array::from_fn(kind);
        let two = stamps().flat_map(move |a| stamps().filter(move |b| a.0 < b.0).map(move |b| [a, b]));
        two.flat_map(move |stamps| {
            pairs().flat_map(move |(surveys_commit, own_commit)| {
                (0..=ENTRIES).map(move |hole| Case { kinds, stamps, hole, own_commit, surveys_commit })
            })
        })
    })
}

#[test]
fn a_stamp_is_read_by_its_own_voters_and_hides_no_other() {
    let search = |rule| cases().try_for_each(|case| case.check(rule));
    assert_eq!(search(Rule::Whole), Ok(()));
    for rule in [Rule::SkipsStatements, Rule::TellsTheMost, Rule::ForgetsAtTrims] {
        assert_eq!(search(rule), Err("a stamp is overlooked"));
    }
    for rule in [Rule::ReadsTheCommitted, Rule::CarriesPastChanges, Rule::CarriesPastHoles] {
        assert_eq!(search(rule), Err("an honest disk may be caught"));
    }
}
