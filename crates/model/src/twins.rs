//! Why a member and an image of its disk do not both count: incarnations.
//!
//! The rest of the model has one process for each member. Here member 0 has two, on different machines, and nothing is kept of the
//! protocol but who is proven, and what each process knows of that member's incarnations. Two majorities that share only that member
//! must never both be able to work.

use crate::rng::Rng;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Whole,
    /// Peers remember no incarnations.
    Forgetful,
    /// A disk that has moved is content with the answers that any other needs.
    NarrowSurvey,
    /// A peer answers it at once.
    NoAgeing,
    /// A process that hears of a move does not take its own return for another.
    ReturnIsNoMove,
    /// Nor does it, once it has restarted.
    RestartEndsMove,
    /// A peer that runs without its disk counts as having heard of a move.
    AnyDirectoryHears,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Eq, Ord)]
struct Incarnation {
    moved_at: u32,
    began_at: u32,
}

#[derive(Clone, Copy, Default)]
struct Disk {
    /// For a process of member 0, its own.
    newest: Incarnation,
    /// It has not been proven since it moved.
    is_moving: bool,
}

#[derive(Clone, Copy, Default)]
struct Process {
    disk: Disk,
    aged: Disk,
    is_proven: bool,
    /// The members that have answered its survey.
    heard: u32,
}

struct World {
    rule: Rule,
    /// One for each member, and then the twin.
    processes: Vec<Process>,
    voters: usize,
    now: u32,
}

impl World {
    fn new(rule: Rule, voters: usize) -> World {
        let mut processes = vec![Process { is_proven: true, ..Process::default() }; voters];
        let image = Disk { is_moving: true, ..Disk::default() };
        processes.push(Process { disk: image, aged: image, ..Process::default() });
        let mut world = World { rule, processes, voters, now: 1 };
        world.begin_recovery(voters);
        world
    }

    fn is_twin(&self, process: usize) -> bool {
        process.is_multiple_of(self.voters)
    }

    fn begin_recovery(&mut self, process: usize) {
        let (is_twin, now) = (self.is_twin(process), self.now);
        let Process { disk, is_proven, heard, .. } = &mut self.processes[process];
        (*is_proven, *heard) = (false, 0);
        if is_twin {
            let moved_at = if disk.is_moving { now } else { disk.newest.moved_at };
            disk.newest = Incarnation { moved_at, began_at: now };
        }
    }

    fn lose_power(&mut self, process: usize, drops_syncs: bool) {
        let Process { disk, aged, .. } = &mut self.processes[process];
        *disk = if drops_syncs { *aged } else { *disk };
        disk.is_moving &= self.rule != Rule::RestartEndsMove || process == self.voters;
        self.begin_recovery(process);
    }

    fn tell(&mut self, from: usize, to: usize) {
        let (news, Process { disk, is_proven, .. }) = (self.processes[from].disk.newest, self.processes[to]);
        if news > disk.newest && self.rule != Rule::Forgetful {
            let returns =
                (is_proven || news.moved_at > disk.newest.moved_at) && self.rule != Rule::ReturnIsNoMove;
            let is_moving = self.is_twin(to) && (disk.is_moving || returns);
            self.processes[to].disk = Disk { newest: news, is_moving };
            if self.is_twin(to) {
                self.begin_recovery(to);
            }
        }
    }

    /// Two witnesses are the fewest that end a survey, of three voters or of five.
    fn survey(&mut self, asker: usize, peer: usize) {
        self.tell(peer, asker);
        self.tell(asker, peer);
        let (aged, own) = (self.processes[peer].aged.newest, &mut self.processes[asker]);
        if !own.disk.is_moving
            || aged == own.disk.newest
            || matches!(self.rule, Rule::NoAgeing | Rule::Forgetful)
        {
            own.heard |= 1 << (peer % self.voters);
        }
        self.end_survey(asker);
    }

    /// Member 1 answers from an empty directory, and its own hears nothing. It is no witness, so that only widens the survey of a move.
    fn survey_unmounted(&mut self, asker: usize) {
        let own = &mut self.processes[asker];
        if self.rule == Rule::AnyDirectoryHears && own.disk.is_moving {
            own.heard |= 1 << 1;
        }
        self.end_survey(asker);
    }

    fn end_survey(&mut self, asker: usize) {
        let own = &mut self.processes[asker];
        let is_wide = own.disk.is_moving && self.rule != Rule::NarrowSurvey;
        if own.heard.count_ones() as usize >= if is_wide { self.voters / 2 + 1 } else { 2 } {
            (own.is_proven, own.disk.is_moving) = (true, false);
        }
    }

    /// Whether half of the other members would count each twin, after telling it what they know.
    fn is_split(&self) -> bool {
        let counts = |twin: usize, peer: usize| {
            let (twin, peer) = (self.processes[twin], self.processes[peer]);
            twin.is_proven && peer.is_proven && peer.disk.newest <= twin.disk.newest
        };
        let mut halves =
            (0..1u32 << self.voters).step_by(2).filter(|it| it.count_ones() as usize == self.voters / 2);
        halves
            .any(|half| (1..self.voters).all(|peer| counts((half >> peer & 1) as usize * self.voters, peer)))
    }
}

/// Whether this schedule splits the cluster. If not, either twin must recover once the other has gone.
fn splits(rule: Rule, voters: usize, seed: u64) -> bool {
    let (mut rng, mut world) = (Rng(seed), World::new(rule, voters));
    for _ in 0..300 {
        world.now += 1;
        let (process, peer) = (rng.below(voters + 1), rng.below(voters + 1));
        match rng.below(10) {
            0 => world.lose_power(process, rng.percent(70)),
            1..=3 => world.processes[process].aged = world.processes[process].disk,
            // Some schedules keep the original out of touch for long.
            _ if process.min(peer) == 0 && rng.percent(seed as usize % 100) => {}
            _ if process % voters != peer % voters => world.survey(process, peer),
            _ => world.survey_unmounted(voters),
        }
        if world.is_split() {
            return true;
        }
    }
    let survivor = rng.pick(&[0, voters]);
    for peer in (1..voters).cycle().take(4 * voters) {
        world.now += 1;
        world.survey(survivor, peer);
        world.processes[peer].aged = world.processes[peer].disk;
    }
    assert!(world.processes[survivor].is_proven, "{rule:?}, seed {seed}");
    false
}

#[test]
fn twins_never_both_count() {
    for voters in [3, 5] {
        assert_eq!((0..50_000).find(|&seed| splits(Rule::Whole, voters, seed)), None);
    }
}

#[test]
fn they_do_without_any_part_of_the_rule() {
    use Rule::*;
    for rule in [Forgetful, NarrowSurvey, NoAgeing, ReturnIsNoMove, RestartEndsMove, AnyDirectoryHears] {
        assert!((0..50_000).any(|seed| splits(rule, 5, seed)), "{rule:?}");
    }
}
