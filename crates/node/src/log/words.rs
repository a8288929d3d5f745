//! The sentences in which the operator's log and `/status` tell of consensus's decisions.

use super::contacts::Contacts;
use crate::api::Level;
use crate::status::{self, Loss};
use caulk_consensus::{self as consensus, Configuration, Event, Grounds, LossCause, Members, Step};
use caulk_storage::DROPS_SYNCS;

pub const LEARNING: &str =
    "follows as a learner: it is no voter, or the cluster has yet to admit its directory";

/// `None` if the event is not worth a line.
pub fn words(contacts: &Contacts, event: Event) -> Option<(Level, String)> {
    use Level::{Error, Info, Warning};
    let list = |members| contacts.list(members);
    Some(match event {
        Event::Booted { proven: true, why } => (Info, format!("starts proven: {why}")),
        Event::Booted { proven: false, why } => {
            (Warning, format!("starts unproven, and will recover: {why}"))
        }
        Event::Campaigns(term) => (Info, format!("campaigns for term {}", term.0)),
        Event::Voted { term, candidate } => {
            (Info, format!("votes for {} in term {}", contacts.name(candidate), term.0))
        }
        Event::Elected { term, voters } => {
            (Info, format!("leads in term {}, elected by {}", term.0, list(voters)))
        }
        Event::Resumed { term, voters } => {
            (Info, format!("leads in term {} again, now that {} are there", term.0, list(voters)))
        }
        Event::Follows { term, leader } => {
            (Info, format!("follows {} in term {}", contacts.name(leader), term.0))
        }
        Event::LeavesRack { to } => (
            Info,
            format!("passes the leadership to {}: fewer voters share that one's rack", contacts.name(to)),
        ),
        Event::SteppedDown { why } => (Info, format!("steps down: {why}")),
        Event::TrioChanged(Some(trio)) => (Warning, format!("only {} keep up: they go on alone", list(trio))),
        Event::TrioChanged(None) => (Info, "four nodes keep up again".into()),
        Event::Damaged(range) => {
            (Warning, format!("{} damaged or missing", entries(range.after.index.0 + 1, range.last.index.0)))
        }
        Event::CheckpointDamaged { at, chunks } => {
            (Warning, format!("checkpoint {} has {chunks} bad chunks", at.index.0))
        }
        Event::Repaired => (Info, "repaired: no known damage is left".into()),
        Event::Surveying => (Warning, "no peer in reach has what this node lacks: surveying".into()),
        Event::Waiting(silent) => (Warning, waiting(contacts, silent)),
        Event::Unmounted(voters) => (Warning, unmounted(contacts, voters)),
        Event::Superseded { known_to } => (
            Error,
            format!(
                "another machine has run as this member, on an image of its disk, as {} can tell. This node counts for nothing until it has recovered. Make sure that only one of them runs",
                contacts.name(known_to)
            ),
        ),
        Event::OldImage { known_to } => (
            Warning,
            format!(
                "this disk has gone back by more than --fsync-window, as {} can tell: it is an old image, or the window is too short. It vouches for nothing until it has recovered",
                contacts.list(Members::default().with(known_to))
            ),
        ),
        Event::CaughtDropping => (
            Warning,
            format!(
                "this disk has dropped writes that it had synced. The file `{DROPS_SYNCS}` records that; delete it once the disk's write cache is safe"
            ),
        ),
        // No leader wrote the place where a restored log begins.
        Event::MayHaveDropped { after } if after.leader_id.term.0 == 0 && after.index.0 > 0 => {
            (Info, "no member holds a write that came after the restored backup: beginning from that".into())
        }
        Event::MayHaveDropped { after } => (
            Warning,
            format!(
                "too few voters kept their power to rule out that every disk dropped writes after entry {}; nothing shows that any did",
                after.index.0
            ),
        ),
        Event::Lost(loss) => (Error, with_next_step(&report_loss(contacts, &loss))),
        Event::Decided { target, grounds } => {
            let evidence = match grounds {
                Grounds::Witnesses(witnesses) => {
                    format!("{} are serving and hold every commit", list(witnesses))
                }
                Grounds::Denials(four) => format!("{} show that nothing beyond it was committed", list(four)),
                Grounds::Everyone => "every member answered, and nothing points beyond it".into(),
            };
            (
                Info,
                format!(
                    "recovers to entry {} of term {}: {evidence}",
                    target.index.0, target.leader_id.term.0
                ),
            )
        }
        Event::Recovered { end, is_early } => {
            let rest = if is_early { "; it votes once older entries are verified and repaired" } else { "" };
            (Info, format!("recovered: proven up to entry {}{rest}", end.index.0))
        }
        Event::Jumped { from, to } => (
            Warning,
            format!(
                "the log after entry {} is trimmed, or too long to wait for: going on from entry {}",
                from.index.0, to.index.0
            ),
        ),
        Event::SlowsWrites(member) => (
            Warning,
            format!("slows writes: the log is trimmed faster than {} can fetch it", contacts.name(member)),
        ),
        Event::Transferring(at) => (Info, format!("fetching checkpoint {}", at.index.0)),
        Event::ServesWithoutState => (
            Info,
            "votes before it has fetched the state, since an election may need it and nothing is damaged"
                .into(),
        ),
        Event::PeersChanged => return None,
        Event::Configured(configuration) => (Info, describe(contacts, &configuration)),
        Event::Suspects(leader) => (Info, format!("suspects that {} has failed", contacts.name(leader))),
        Event::MakesWay { to, delay } => (
            Warning,
            format!(
                "makes way for {}: this node is short of CPU or its disk is slow, and messages wait {} ms for it",
                contacts.name(to),
                delay.as_millis()
            ),
        ),
        Event::IsStarved { to, percent } => (
            Warning,
            format!(
                "makes way for {}: this node is short of CPU. It waits for a processor for {percent}% of the time or more, and its followers do not",
                contacts.name(to),
            ),
        ),
        Event::LinkIsSlow { to, delay } => (
            Warning,
            format!(
                "makes way for {}: this node's link is slow. Followers that have no delay of their own take {} ms to answer",
                contacts.name(to),
                delay.as_millis()
            ),
        ),
        Event::Away(member) => (
            Warning,
            format!("records that {} is away, and no longer counts together with it", contacts.name(member)),
        ),
        Event::Back(member) => (Info, format!("records that {} is back", contacts.name(member))),
        Event::Learning => (Info, LEARNING.into()),
        Event::EnteredEra { kept } => (
            Warning,
            format!("a forced recovery was applied: the history is kept up to entry {}", kept.index.0),
        ),
        Event::SetAsideUnseen { first, last, committed } => (
            if committed.is_some() { Error } else { Warning },
            format!(
                "sets aside entries {} to {}, which a forced recovery gave up in its absence: {}. `caulk aside` prints them",
                first.0,
                last.0,
                if committed.is_some() { "some were committed" } else { "some may have been committed" }
            ),
        ),
    })
}

fn describe(contacts: &Contacts, configuration: &Configuration) -> String {
    let (voters, others) = (configuration.voters(), configuration.other_voters());
    let mut text = format!("the voters are {}", contacts.list(voters));
    match configuration.step() {
        Step::Announce => text += &format!(", and are to become {}", contacts.list(others)),
        Step::Switch => text += &format!(", and were {}", contacts.list(others)),
        Step::Finish => {}
    }
    let vacant = voters.filter(|voter| configuration.get(voter).is_some_and(|info| info.directory.is_none()));
    for (words, members) in
        [("the learners are", configuration.learners()), ("no directory counts for", vacant)]
    {
        if !members.is_empty() {
            text += &format!("; {words} {}", contacts.list(members));
        }
    }
    text
}

fn entries(first: u64, last: u64) -> String {
    if first == last { format!("entry {first} is") } else { format!("entries {first} to {last} are") }
}

pub fn waiting(contacts: &Contacts, silent: Members) -> String {
    // A node is never silent to itself, so all have answered, and these may yet find more.
    if silent.contains(contacts.me()) {
        return format!("waiting for {} to finish searching and repairing", contacts.list(silent));
    }
    format!("waiting for {}, who may hold writes that no one in reach can vouch for", contacts.list(silent))
}

pub fn unmounted(contacts: &Contacts, voters: Members) -> String {
    format!(
        "waiting for the disks on record for {}, which may hold the only copy of a write, or must hear that this disk has \
         moved; mount them, or see `caulk recover` if they are gone or their files were put back from a copy",
        contacts.list(voters)
    )
}

pub fn report_loss(contacts: &Contacts, loss: &consensus::Loss) -> Loss {
    let (first, last) = (loss.first.0, loss.last.map(|last| last.0));
    let no_copy = |evidence: String| {
        let which = last.map_or(format!("entry {first}, and any after it, is"), |last| entries(first, last));
        let verdict = if loss.certain { "lost" } else { "perhaps lost" };
        (
            status::LossCause::NoIntactCopy,
            format!("{which} {verdict}: no intact copy is left, and {evidence}"),
        )
    };
    let (cause, reason) = match loss.cause {
        LossCause::Written(who) => no_copy(format!("{} finished writing further", contacts.list(who))),
        LossCause::MayBeAcked(who) => no_copy(format!("{} may have acknowledged more", contacts.list(who))),
        LossCause::Dropped(who) => no_copy(format!(
            "the disks of {} have dropped synced writes, so the one that is left may have too",
            contacts.list(who)
        )),
        LossCause::KnownToDrop(who) => no_copy(format!(
            "the disks of {} have dropped synced writes in earlier outages, so they may have again",
            contacts.list(who)
        )),
        LossCause::Checkpoints => {
            no_copy("they are trimmed, and no checkpoint can be pieced together".into())
        }
        LossCause::OtherDirectories(who) => (
            status::LossCause::OtherDirectories,
            format!(
                "{} run on other directories than the ones on record, and the rest are no majority",
                contacts.list(who)
            ),
        ),
        LossCause::Diverged if !loss.certain => (
            status::LossCause::TwoHistories,
            format!(
                "two histories: entry {first} may have been committed, yet a node was told to cut it; both are kept"
            ),
        ),
        LossCause::Diverged => (
            status::LossCause::TwoHistories,
            format!(
                "two histories: entry {first} was committed, yet a node was told to cut it; both are kept"
            ),
        ),
        LossCause::Kept(who) => (
            status::LossCause::KeepersRestarted,
            format!(
                "entry {first}, and any after it, is perhaps lost: {} lost power, and no keeper is known to have run ever since, so nobody can say whether they had acknowledged more",
                contacts.list(who)
            ),
        ),
        LossCause::Unproven(who) => (
            status::LossCause::Unproven,
            format!(
                "no loss is known, but {} lost power together, and nothing proves that they had acknowledged no write after entry {}",
                contacts.list(who),
                first - 1
            ),
        ),
        LossCause::Fenced => (status::LossCause::ForcedRecovery, "halted by `caulk recover`".into()),
    };
    Loss { certain: loss.certain, first, last, cause, reason }
}

pub fn with_next_step(loss: &Loss) -> String {
    match loss.cause {
        status::LossCause::ForcedRecovery => {
            format!("{}; if that was interrupted, run it again, even if the others take writes", loss.reason)
        }
        status::LossCause::OtherDirectories => {
            format!("{}; mount their own disks, or if those are gone see `caulk recover`", loss.reason)
        }
        status::LossCause::KeepersRestarted => format!(
            "{}; nothing is lost unless all their disks dropped synced writes; reconnect a keeper that is still running, or else see `caulk recover`",
            loss.reason
        ),
        status::LossCause::Unproven => {
            format!(
                "{}; to go on with all that the disks have, run `caulk recover --accept-loss`",
                loss.reason
            )
        }
        _ => format!("{}; see `caulk recover`", loss.reason),
    }
}
