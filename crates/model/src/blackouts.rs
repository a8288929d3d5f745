//! R5: what five disks show after a blackout, and whether that is still known later.
//!
//! The big model has no stamps, and its disks take no target. This one has only those, so its search is exhaustive. One leader
//! has committed a few entries, each on four voters, and each with a stamp that says who had the one before.

const VOTERS: usize = 5;
const QUORUM: usize = 4;
const COMMITS: u8 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// L1401: a voter that lacks a stamped commit still shows the end.
    LaggardsShowTheEnd,
    /// L1402: only a target puts a disk on record.
    RefusalsCatchNobody,
    /// L1403: a disk whose metadata has a target keeps its record to itself.
    TargetsHideRecords,
    /// L1405: a doubt saves nothing.
    DoubtsSaveNothing,
    /// K1001: a doubt is reported while a disk is missing.
    DoubtsComeFirst,
    /// L1611: a keeper that was fed only later entries stands for the stamped commit.
    LateKeepersShowTheEnd,
}

#[derive(Clone, Copy, Default)]
struct Disk {
    /// What the stamps say of it, and what it has left.
    acknowledged: u8,
    end: u8,
    is_on_record: bool,
    /// It has gone back to when it had a target, and was not yet proven.
    shows_a_target: bool,
    is_unmounted: bool,
    /// No target may be shorter.
    owed: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verdict {
    Target(u8),
    Waiting,
    Lost,
}

/// A keeper is fed only while a voter is slow, so its entries may begin anywhere.
#[derive(Clone, Copy, Default)]
struct Kept {
    after: u8,
    last: u8,
}

#[derive(Clone, Copy)]
struct Cluster([Disk; VOTERS], Kept);

impl Cluster {
    fn count(&self, test: impl Fn(&Disk) -> bool) -> usize {
        self.0.iter().filter(|disk| !disk.is_unmounted && test(disk)).count()
    }

    fn best(&self) -> u8 {
        self.0.iter().filter(|disk| !disk.is_unmounted).map(|disk| disk.end).max().unwrap()
    }

    /// The newest commit that a surviving stamp names.
    fn stamped(&self) -> u8 {
        self.best().saturating_sub(1)
    }

    fn is_kept(&self, entry: u8) -> bool {
        (self.1.after + 1..=self.1.last).contains(&entry)
    }

    fn is_caught(&self, disk: &Disk) -> bool {
        !disk.is_unmounted && disk.end < disk.acknowledged.min(self.stamped())
    }

    fn is_in_doubt(&self, rule: Rule) -> bool {
        let shows_the_end = |disk: &Disk| match rule {
            Rule::LaggardsShowTheEnd => !self.is_caught(disk),
            _ => disk.end >= self.stamped(),
        };
        let is_blamed =
            |disk: &Disk| disk.is_on_record && !(disk.shows_a_target && rule == Rule::TargetsHideRecords);
        let is_kept = match rule {
            Rule::LateKeepersShowTheEnd => self.1.after < self.1.last && self.1.last >= self.stamped(),
            _ => self.is_kept(self.stamped()),
        };
        self.count(|disk| self.is_caught(disk)) >= 2 && self.count(shows_the_end) + usize::from(is_kept) < 2
            || self.count(is_blamed) >= QUORUM
    }

    fn survey(&mut self, rule: Rule) -> Verdict {
        let (seen, is_in_doubt) = (*self, self.is_in_doubt(rule));
        let verdict = match () {
            () if self.count(|disk| disk.owed > seen.best()) > 0 => Verdict::Lost,
            () if is_in_doubt && rule == Rule::DoubtsComeFirst => Verdict::Lost,
            () if self.count(|_| true) < VOTERS => Verdict::Waiting,
            () if is_in_doubt => Verdict::Lost,
            () => Verdict::Target(seen.best()),
        };
        let is_refused = !matches!(verdict, Verdict::Target(_));
        for disk in self.0.iter_mut().filter(|disk| !disk.is_unmounted) {
            let catches = verdict != Verdict::Waiting && !(is_refused && rule == Rule::RefusalsCatchNobody);
            disk.is_on_record |= catches && seen.is_caught(disk);
            if is_refused && is_in_doubt && rule != Rule::DoubtsSaveNothing {
                disk.owed = disk.owed.max(seen.best());
            }
        }
        verdict
    }

    /// All commit one more entry, and all drop it.
    fn drop_the_same(mut self, shows_a_target: bool) -> Cluster {
        self.0
            .iter_mut()
            .for_each(|disk| (disk.acknowledged, disk.end, disk.owed) = (COMMITS + 1, COMMITS, 0));
        self.0.iter_mut().take(3).for_each(|disk| disk.shows_a_target = shows_a_target);
        self
    }
}

/// The first voter may have gone dark early, and each disk may have gone back to any entry.
fn blackouts() -> impl Iterator<Item = Cluster> {
    let choices = u32::from(COMMITS) + 1;
    let voters = (0..choices.pow(VOTERS as u32 + 1)).filter_map(move |number| {
        let digit = |place: usize| (number / choices.pow(place as u32) % choices) as u8;
        let disks: [Disk; VOTERS] = std::array::from_fn(|place| Disk {
            acknowledged: if place == 0 { digit(VOTERS) } else { COMMITS },
            end: digit(place),
            ..Disk::default()
        });
        disks.iter().all(|disk| disk.end <= disk.acknowledged).then_some(disks)
    });
    voters.flat_map(|disks| {
        let best = Cluster(disks, Kept::default()).best();
        let fed = (1..=best).flat_map(|last| (0..last).map(move |after| Kept { after, last }));
        [Kept::default()].into_iter().chain(fed).map(move |kept| Cluster(disks, kept))
    })
}

fn check(before: Cluster, rule: Rule) -> Result<(), &'static str> {
    let require = |holds: bool, broken| if holds { Ok(()) } else { Err(broken) };
    let mut after = before;
    let verdict = after.survey(rule);
    let mut ends = before.0.map(|disk| disk.end);
    ends.sort();
    if let Verdict::Target(target) = verdict {
        let is_lost = target < COMMITS;
        require(
            !is_lost || ends[VOTERS - 2] + 1 >= target || before.is_kept(target - 1),
            "the two best disks ended far apart, in silence",
        )?;
    } else {
        require(before.count(|disk| disk.end < disk.acknowledged) >= 2, "honest disks need a person")?;
    }
    if before.count(|disk| before.is_caught(disk)) >= QUORUM {
        let next = |shows_a_target| after.drop_the_same(shows_a_target).survey(rule);
        require(next(false) == Verdict::Lost, "disks that were caught are believed")?;
        require(next(true) == Verdict::Lost, "disks that go back to a target are believed")?;
    }
    for voter in 0..VOTERS {
        let mut damaged = after;
        damaged.0[voter].end = 0;
        let stands = verdict != Verdict::Lost || damaged.survey(rule) == Verdict::Lost;
        require(stands || damaged.best() == before.best(), "a report ended with the last copy")?;

        let mut late = before;
        late.0[voter].is_unmounted = true;
        let first = late.survey(rule);
        late.0[voter].is_unmounted = false;
        require(first != Verdict::Lost || late.survey(rule) == Verdict::Lost, "a report was taken back")?;
    }
    Ok(())
}

fn search(rule: Rule) -> Result<(), &'static str> {
    blackouts().try_for_each(|blackout| check(blackout, rule))
}

#[test]
fn what_a_blackout_shows_is_reported_and_not_forgotten() {
    assert_eq!(search(Rule::Whole), Ok(()));
    for (rule, broken) in [
        (Rule::LaggardsShowTheEnd, "the two best disks ended far apart, in silence"),
        (Rule::LateKeepersShowTheEnd, "the two best disks ended far apart, in silence"),
        (Rule::RefusalsCatchNobody, "disks that were caught are believed"),
        (Rule::TargetsHideRecords, "disks that go back to a target are believed"),
        (Rule::DoubtsSaveNothing, "a report ended with the last copy"),
        (Rule::DoubtsComeFirst, "a report was taken back"),
    ] {
        assert_eq!(search(rule), Err(broken));
    }
}
