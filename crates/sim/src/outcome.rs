//! How a run ends, and what is counted on the way.

use std::collections::BTreeMap;
use std::fmt;

/// Why a run goes no further.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    Violation(String),
    /// The cluster could have served, and did not.
    NeedlessRefusal(String),
    /// Something acknowledged is gone, and the cluster says so.
    CorrectRefusal(&'static str),
    /// It met one of the limits that come with the promises.
    Excused(Excuse),
}

pub type Check<T = ()> = Result<T, Stop>;

/// The cases that no protocol can tell apart from others in which it must act as it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// Went on: every disk that had a commit silently dropped it.
    QuorumDropped,
    /// Went on: some disks dropped a commit, and a minority lost it to damage, along with every record of it.
    DroppedAndDestroyed,
    /// Went on, under `--after-blackout report`: the cluster was not yet at version 5, where that begins.
    LostBeforeVersion5,
    /// The same: since the commit, a disk has gone back by more than W.
    LostToAnImage,
    /// The same: a keeper that had the commit, and was declared power-safe, has gone back.
    LostToAFalseDeclaration,
    /// The same: there was only one voter.
    LostByALoneVoter,
    /// Refused: a node finished writing an entry that now has no copy. Others might have acknowledged it, and dropped it.
    FinishedEntryGone,
    /// Refused: a majority lost power, and damage hides where their logs ended.
    TailsUnknown,
    /// Refused: the same, though some kept their power. Their disks are gone, and a memo says nothing without its disk.
    MajorityWiped,
    /// Refused: the same, where some are on directories that the cluster has not admitted. Or half the voters are.
    OtherDirectories,
    /// Refused: the same, where one of them has only an old copy of its metadata, which may lack a later term.
    OldMetadata,
    /// Refused: the same, where one of them lost its metadata or is a copy, and has a gap that may be a tear or a dropped write.
    TornWithoutMetadata,
    /// Refused: every voter lost its metadata before the first commit, so nothing says who the members are.
    MembersUnknown,
    /// Refused: a voter is on another directory, and with those who have lost their terms or their ends, that is a majority.
    TermsUnknown,
    /// Refused: a change that leaves one voter was announced, and that one cannot show that it did not go on alone.
    LoneVoterUnproven,
    /// Waited: after a blackout, a voter is on another directory. Only a person can say that its own is gone.
    DiskMayComeBack,
    /// Waited: a disk has moved, and would be a majority with the voters that are on other directories. Its original may be one with their own.
    MoveUnheard,
    /// Refused: a majority cannot tell where their logs ended, one of them because its disk has gone back by more than W.
    OldImages,
    /// Refused: a majority lost power and may have run on keepers, none of which has outlived that.
    NoKeeperVouches,
    /// Refused: in a blackout several disks dropped entries, and at most one other was there to the end, and shows it.
    OneHonestDisk,
    /// Refused: a whole quorum lost power, and each of its disks had gone back in an earlier outage.
    KnownToDrop,
    /// Refused: a whole quorum lost its memory, and the cluster demands proof that it dropped nothing.
    NoProof,
    /// Refused: a majority cannot tell where their logs ended, one of them because it may have forgotten a jump.
    PastAHole,
}

impl Excuse {
    /// Those in which the cluster went on without a commit.
    pub const LOST_WRITES: [Excuse; 6] = [
        Excuse::QuorumDropped,
        Excuse::DroppedAndDestroyed,
        Excuse::LostBeforeVersion5,
        Excuse::LostToAnImage,
        Excuse::LostToAFalseDeclaration,
        Excuse::LostByALoneVoter,
    ];

    /// Whether the cluster refused with nothing lost. Otherwise it went on without a commit.
    pub fn is_refusal(self) -> bool {
        !Excuse::LOST_WRITES.contains(&self)
    }

    pub fn text(self) -> &'static str {
        match self {
            Excuse::QuorumDropped => "went on without a write that its whole quorum silently dropped",
            Excuse::DroppedAndDestroyed => {
                "went on without a write that some dropped, and the rest lost along with all record of it"
            }
            Excuse::LostBeforeVersion5 => {
                "went on without a write, before the upgrade to version 5 was finalized"
            }
            Excuse::LostToAnImage => {
                "went on without a write, after a disk had gone back by more than the window"
            }
            Excuse::LostToAFalseDeclaration => {
                "went on without a write that a keeper dropped, though it was declared power-safe"
            }
            Excuse::LostByALoneVoter => "went on without a write that a lone voter dropped",
            Excuse::PastAHole => {
                "refused because a majority cannot tell where their logs end, one having bytes past a hole"
            }
            Excuse::FinishedEntryGone => {
                "refused for an entry that was finished, never acknowledged, and is gone"
            }
            Excuse::TailsUnknown => {
                "refused because a majority lost both their memos and the ends of their logs"
            }
            Excuse::MajorityWiped => {
                "refused because a majority lost the ends of their logs, some to a wipe that left the memo"
            }
            Excuse::OtherDirectories => {
                "refused because too many voters are on directories that were not admitted"
            }
            Excuse::OldImages => {
                "refused because a majority cannot tell where their logs end, one being an old image"
            }
            Excuse::NoKeeperVouches => {
                "refused because a majority and the keepers that it may have run on all stopped"
            }
            Excuse::OneHonestDisk => {
                "refused because all disks but one dropped writes in a blackout, or were behind"
            }
            Excuse::KnownToDrop => "refused after a blackout of disks that had all dropped writes before",
            Excuse::NoProof => "refused after a blackout that nothing proves to have cost no write",
            Excuse::DiskMayComeBack => "waited after a blackout for a disk that is wiped or not mounted",
            Excuse::MoveUnheard => {
                "waited for a disk that is wiped or not mounted to hear that another has moved"
            }
            Excuse::MembersUnknown => {
                "refused because no disk says who the members are, and nothing was committed"
            }
            Excuse::TermsUnknown => "refused because a majority have lost their terms or their directories",
            Excuse::LoneVoterUnproven => {
                "refused because the one voter that a change leaves may have gone on alone"
            }
            Excuse::OldMetadata => {
                "refused because a majority cannot tell where their logs end, one having only old metadata"
            }
            Excuse::TornWithoutMetadata => {
                "refused for a write that was torn before its end, on a disk that then lost all its metadata or was put back"
            }
        }
    }
}

/// A listed bug that a seed meets now and then, and that is known by exactly how it shows. None loses a write or gives a wrong answer.
/// The seed goes on, under every other check, and is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OpenBug {
    H647,
    H1940,
}

impl OpenBug {
    pub fn text(self) -> &'static str {
        match self {
            OpenBug::H647 => {
                "H647: a healthy voter had a very slow disk, and a write that waited for an election took 30 to 60 s"
            }
            OpenBug::H1940 => {
                "H1940: a leader that was mostly deaf kept committing, and missed forwarded writes"
            }
        }
    }
}

impl Stop {
    pub fn is_due_refusal(&self) -> bool {
        matches!(self, Stop::CorrectRefusal(_))
            || matches!(self, Stop::Excused(excuse) if excuse.is_refusal())
    }

    /// For a run in which no commit may vanish unnoticed, nor at all unless it `may_be_reported`.
    pub fn excusing_no_lost_write(self, may_be_reported: bool) -> Stop {
        let lost_a_write = match self {
            Stop::Excused(excuse) => !excuse.is_refusal(),
            _ => matches!(self, Stop::CorrectRefusal(_)) && !may_be_reported,
        };
        if lost_a_write {
            Stop::Violation(format!("an outage that it must survive cost a commit ({self})"))
        } else {
            self
        }
    }

    /// For a run whose faults can lose nothing.
    pub fn excusing_nothing(self) -> Stop {
        if self.is_failure() { self } else { Stop::Violation(format!("nothing is excused here ({self})")) }
    }

    /// Orders the reasons for a refusal: a real loss, then an excuse, then one that fails the seed.
    pub fn weakness(&self) -> (bool, bool) {
        (self.is_failure(), matches!(self, Stop::Excused(_)))
    }

    pub fn is_failure(&self) -> bool {
        matches!(self, Stop::Violation(_) | Stop::NeedlessRefusal(_))
    }
}

impl fmt::Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Stop::Violation(what) => write!(f, "violation: {what}"),
            Stop::NeedlessRefusal(what) => write!(f, "needless refusal: {what}"),
            Stop::CorrectRefusal(why) => write!(f, "correct refusal: {why}"),
            Stop::Excused(excuse) => write!(f, "excused: {}", excuse.text()),
        }
    }
}

/// Returns a violation unless the condition holds.
macro_rules! require {
    ($condition:expr, $($text:tt)+) => {
        match $condition {
            true => {}
            false => return Err($crate::outcome::Stop::Violation(format!($($text)+))),
        }
    };
}
pub(super) use require;

/// Shows that the runs got where they were meant to go.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(pub BTreeMap<&'static str, u64>);

impl Tally {
    pub fn add(&mut self, what: &'static str, count: u64) {
        if count > 0 {
            *self.0.entry(what).or_default() += count;
        }
    }

    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub fn merge(&mut self, other: &Tally) {
        other.0.iter().for_each(|(what, &count)| self.add(what, count));
    }
}
