//! R5's table: from the answers of one round, the log that a recovering node must have.
//!
//! This is a pure function, and the only place where an entry can be given up.

use crate::answer::{Answer, lacking_everywhere};
use crate::{
    AckBound, Chain, Checkpoint, Config, EntryId, Grounds, Index, Loss, LossCause, MAX_MEMBERS, Member,
    Members, PerMember, TermIndex, Trios,
};

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Target {
        chain: Chain,
        grounds: Grounds,
    },
    Lost(Loss),
    /// Everyone answered, but what these nodes are doing, or may find on their disks, could change the verdict.
    Doubtful(Members),
    /// For those who have not answered.
    Waiting(Members),
}

/// `answers` includes the asker's own.
pub fn decide(config: &Config, answers: &PerMember<Option<Answer>>) -> Verdict {
    let everyone = config.everyone();
    let chain_of = |member| answers[member].as_ref().and_then(|answer| answer.serving.as_ref());
    let witnesses = everyone.filter(|member| chain_of(member).is_some());
    let silent = everyone.filter(|member| answers[member].is_none());

    let unsearched = |best: &Chain| who(answers, |answer| answer.searched_to <= best.end().end);

    // Row 1: every quorum has a member in any majority.
    let majority = witnesses.len() >= config.majority();
    // Row 2: the one quorum without these two is the trio of the others, so they suffice for any of those
    // that gave no permit for it.
    let is_pair = config.has_trios() && witnesses.len() == 2 && !config.strict_recovery;
    let trio = everyone.except(witnesses);
    let vouched_for =
        who(answers, |answer| is_pair && answer.serving.is_none() && !answer.permits.contains(trio));
    // Those will be mending as soon as they hear from the two.
    let is_repairing = everyone.filter(|member| {
        vouched_for.contains(member) || answers[member].as_ref().is_some_and(|answer| answer.is_repairing)
    });

    match witnesses.iter().filter_map(chain_of).max_by_key(|chain| chain.end().term_index()) {
        Some(chain) if majority || vouched_for.contains(config.me) => {
            Verdict::Target { chain: chain.clone(), grounds: Grounds::Witnesses(witnesses) }
        }
        _ if !silent.is_empty() => Verdict::Waiting(silent),
        _ => match decide_from_everyone(config, answers) {
            // A report of loss ends clients' watches and wakes a person, so it waits for rows 1 and 2.
            Verdict::Lost(_) if !is_repairing.is_empty() => Verdict::Doubtful(is_repairing),
            Verdict::Target { chain, .. } if !unsearched(&chain).is_empty() => {
                Verdict::Doubtful(unsearched(&chain))
            }
            verdict => verdict,
        },
    }
}

/// Rows 3 and 4.
fn decide_from_everyone(config: &Config, answers: &PerMember<Option<Answer>>) -> Verdict {
    let all = || answers.0.iter().flatten();
    let ranges = || all().flat_map(Answer::intact).copied();

    let trim = highest_trim(answers);
    let best = Chain::piece_together(trim, ranges());
    let end = best.end();
    let floors = who(answers, |answer| {
        answer.written_at_least > end.term_index() || answer.commit.term_index() > end.term_index()
    });
    let heads = who(answers, |answer| answer.acked_at_most > AckBound::of(end));
    if !floors.is_empty() || heads.len() >= config.majority() {
        let resumes = ranges().map(|range| range.after.index).filter(|&after| after > end.index).min();
        let finished = all()
            .map(|answer| answer.written_at_least.index)
            .max()
            .filter(|&written_at_least| written_at_least > end.index);
        return Verdict::Lost(Loss {
            first: Index(end.index.0.saturating_add(1)),
            last: resumes.or(finished),
            certain: all().any(|answer| answer.commit.index > end.index)
                || floors.len() >= config.wide_quorum(),
            cause: if floors.is_empty() { LossCause::Heads(heads) } else { LossCause::Floors(floors) },
        });
    }

    // The trimmed entries count too. A checkpoint stands for them, or an older one and the log after it.
    let checkpoints = || all().flat_map(|answer| &answer.checkpoints);
    let mut bases: Vec<EntryId> = checkpoints().map(|held| held.at).collect();
    bases.retain(|&at| may_be_completed(checkpoints(), at));
    bases.push(EntryId::GENESIS);
    bases.sort_by_key(|base| std::cmp::Reverse(base.end));
    let from_base = |&base: &EntryId| {
        if best.contains(base) {
            return Some(best.clone());
        }
        Some(Chain::piece_together(base, ranges())).filter(|chain| chain.end() == end && chain.contains(trim))
    };
    // A serving node's state comes from a base that is among those, and it may be far behind.
    let in_memory = all().any(|answer| answer.loaded && answer.serving.is_none());
    match bases.iter().find_map(from_base).or_else(|| in_memory.then(|| best.clone())) {
        Some(chain) => Verdict::Target { chain, grounds: Grounds::Everyone },
        None => Verdict::Lost(Loss {
            first: Index(1),
            last: Some(trim.index),
            certain: true,
            cause: LossCause::Checkpoints,
        }),
    }
}

fn who(answers: &PerMember<Option<Answer>>, test: impl Fn(&Answer) -> bool) -> Members {
    Members::all(MAX_MEMBERS).filter(|member| answers[member].as_ref().is_some_and(&test))
}

/// R9. A wiped node may have been the only one to hear that a trim was committed, and have deleted the last copy
/// of an entry for it. So if the log breaks off before a proposed trim point, that one counts.
pub fn highest_trim(answers: &PerMember<Option<Answer>>) -> EntryId {
    let all = || answers.0.iter().flatten();
    let highest = |of: fn(&Answer) -> EntryId| all().map(of).max_by_key(|trim| trim.end).unwrap_or_default();
    let (known, proposed) = (highest(|answer| answer.trim), highest(|answer| answer.proposed_trim));
    // One that has had a target since was told the trim point then.
    let was_wiped = |answer: &&Answer| {
        answer.written_at_least == TermIndex::default()
            && answer.commit == EntryId::GENESIS
            && answer.permits == Trios::ALL
    };
    let may_be_forgotten =
        all().filter(was_wiped).any(|answer| answer.acked_at_most > AckBound::of(proposed));
    let is_reached =
        || Chain::piece_together(known, all().flat_map(Answer::intact).copied()).contains(proposed);
    if proposed.end > known.end && may_be_forgotten && !is_reached() { proposed } else { known }
}

/// A node that lacks the manifest cannot tell which chunks it has. With a target it fetches the manifest, and
/// if that does not help, the next survey knows.
fn may_be_completed<'a>(held: impl Iterator<Item = &'a Checkpoint> + Clone, at: EntryId) -> bool {
    let lacking = lacking_everywhere(held.clone(), at);
    let mut copies = held.filter(|copy| copy.at == at).filter_map(Checkpoint::lacking);
    lacking.is_empty() || !lacking.contains(0) && copies.any(|lacking| lacking.contains(0))
}

/// The checkpoints whose manifest `me` lacks, each with a peer that has it.
pub fn manifests_to_fetch(me: Member, answers: &PerMember<Option<Answer>>) -> Vec<(Member, EntryId)> {
    let held = |member: Member| answers[member].iter().flat_map(|answer| &answer.checkpoints);
    let lacks_it = |copy: &Checkpoint| copy.lacking().is_some_and(|lacking| lacking.contains(0));
    let mut offers = Vec::new();
    for at in held(me).filter(|copy| lacks_it(copy)).map(|copy| copy.at) {
        let has_it = |peer| held(peer).any(|copy| copy.at == at && !lacks_it(copy));
        offers.extend(Members::all(MAX_MEMBERS).filter(has_it).iter().map(|peer| (peer, at)));
    }
    offers
}
