//! R10: what a forced recovery keeps, in cases that are hard to reach with a script.

use super::survey::whole;
use super::{chain, e, logged, members, node};
use crate::answer::Answer;
use crate::{
    AckBound, Chain, Configuration, Configurations, EntryId, EntryRange, ForcedRecovery, Holdings,
    Introduction, LeaderId, MemberReport, RecoveryPlan, Secret, Term, Version, Versions,
};

pub(super) fn report(answer: Answer, chain: Chain) -> Option<MemberReport> {
    let (forced_recovery, ruined_next, applied, fenced_for, may_forget_fence, inventory) = Default::default();
    Some(MemberReport {
        term: Term(2),
        forced_recovery,
        answer,
        chain,
        ruined_next,
        applied,
        fenced_for,
        may_forget_fence,
        inventory,
        added: Default::default(),
        latest: Default::default(),
        doubts: Default::default(),
    })
}

/// The reports are n1's, n2's and so on.
pub fn plan<const N: usize>(reports: [Option<MemberReport>; N], era: LeaderId) -> RecoveryPlan {
    plan_recovery(&Vec::from_iter((1..).map(node).zip(reports)), &[], era, None)
}

fn plan_recovery(
    present: &[(Introduction, Option<MemberReport>)],
    seeds: &[&[(String, String)]],
    era: LeaderId,
    keep: Option<crate::EntryId>,
) -> RecoveryPlan {
    crate::plan_recovery(present, Default::default(), seeds, era, keep)
}

#[test]
fn voters_are_matched_by_name_wherever_they_answer() {
    let moved = |number| Introduction { address: format!("new{number}"), ..node(number) };
    let present =
        [(node(1), report(whole(4), chain(4))), (moved(2), None), (moved(3), None), (node(7), None)];
    let plan = plan_recovery(&present, &[], LeaderId::default(), None);
    assert_eq!((plan.answered, plan.needed), (3, 3));
    assert_eq!(
        [plan.absent, plan.moved, plan.strangers].map(|names| names.join(" ")),
        ["n4 n5", "n2 n3", "n7"]
    );
    let configuration = plan.forced_recovery.configuration;
    assert!(
        configuration.names(moved(2).member(), moved(2).directory)
            && configuration.was_removed(node(2).member())
    );
}

/// A new machine took n3's name, and became a voter before the old one was removed.
#[test]
fn a_node_stands_for_only_one_of_two_voters_with_its_name() {
    let heir = Introduction { name: "n3".into(), ..node(4) };
    let voters = Configuration::founding(&[node(1), node(2), node(3), heir.clone()]).unwrap();
    let answer = Answer { configurations: Configurations::starting_with(logged(0, voters)), ..whole(4) };
    let present = [(node(1), report(answer, chain(4))), (node(2), None), (heir, None)];
    let plan = plan_recovery(&present, &[], LeaderId::default(), None);
    assert_eq!((plan.answered, plan.needed, plan.absent), (3, 3, vec!["n3".into()]));
}

/// n3 is being moved to n6's address, or has been. The voter of that name may be serving, out of reach.
#[test]
fn neither_a_learner_nor_a_removed_machine_stands_for_the_voter_with_its_name() {
    let heir = Introduction { name: "n3".into(), ..node(6) };
    let founders = Configuration::founding(&Vec::from_iter((1..=5).map(node))).unwrap();
    let moved = Configuration::founding(&[node(1), node(2), heir.clone(), node(4), node(5)]).unwrap();
    let answered = |configuration: Configuration, third: &Introduction, its_own: Option<&Configuration>| {
        let knowing = |at, configuration| {
            let configurations = Configurations::starting_with(logged(at, configuration));
            report(Answer { configurations, ..whole(4) }, chain(4))
        };
        let third = (third.clone(), its_own.and_then(|own| knowing(0, own.clone())));
        let present = [(node(1), knowing(3, configuration)), (node(2), None), third];
        plan_recovery(&present, &[], LeaderId::default(), None).answered
    };
    assert_eq!(answered(founders.clone(), &heir, None), 3, "a blank stand-in");
    assert_eq!(answered(founders.with_learner(heir.address.clone(), false).unwrap(), &heir, None), 2);
    assert_eq!(answered(moved.clone().replacing(&founders), &node(3), None), 2);
    assert_eq!(answered(moved, &node(3), Some(&founders)), 2, "removed so long ago that only it remembers");
}

/// Entry 2 is known to be committed. The next leader's log is lost, and is named only from some later point on.
#[test]
fn a_branch_that_may_be_dead_is_not_kept_wherever_it_ends() {
    for named_from in 3..=6 {
        let start = EntryId { leader_id: LeaderId { term: Term(2), nonce: 0 }, ..e(named_from) };
        let mut reports = [None, None, None];
        reports[0] = report(Answer { commit: e(2), ..whole(4) }, chain(4));
        reports[1] = report(Answer { commit: start, ..whole(0) }, Chain::at(start));
        let plan = plan(reports, LeaderId::default());
        assert_eq!(plan.forced_recovery.chain.end(), e(2));
        // Unless that leader's entries begin in their place, a person may know better.
        assert_eq!(plan.branches, if named_from <= 4 { vec![e(2)] } else { vec![e(2), e(4)] });
    }
}

/// Term 2 forked after entry 2 and went nowhere. Term 3 went on from entry 4, and only a header of it is left.
#[test]
fn the_header_of_a_ruined_entry_shows_which_branch_is_likelier() {
    let entry = |term, index| EntryId { leader_id: LeaderId { term: Term(term), nonce: 0 }, ..e(index) };
    let mut dead = whole(2).holdings;
    dead.insert(EntryRange { after: e(2), last: entry(2, 3) });
    let acked_at_most = AckBound::of(entry(3, 5));
    let kept = |ruined_next, holdings: Holdings| {
        let mut reports = [None, None, None];
        reports[0] = report(Answer { holdings, ..whole(2) }, chain(2));
        reports[1] = report(Answer { acked_at_most, ..whole(4) }, chain(2))
            .map(|told| MemberReport { ruined_next, ..told });
        let plan = plan(reports, LeaderId::default());
        plan.branches
    };
    assert_eq!(kept(None, dead.clone()), [entry(2, 3), e(4)]);
    assert_eq!(kept(Some(EntryRange { after: e(4), last: entry(3, 5) }), dead), [e(4), entry(2, 3)]);
}

#[test]
fn a_known_commit_shows_which_branch_is_alive() {
    let entry = |term, index| EntryId { leader_id: LeaderId { term: Term(term), nonce: 0 }, ..e(index) };
    let mut dead = whole(2).holdings;
    dead.insert(EntryRange { after: e(2), last: entry(2, 3) });
    let mut reports = [None, None, None];
    reports[0] = report(Answer { holdings: dead, commit: e(2), ..whole(2) }, chain(2));
    reports[1] =
        report(Answer { acked_at_most: AckBound::of(entry(3, 5)), commit: e(4), ..whole(4) }, chain(4));
    let plan = plan(reports, LeaderId::default());
    assert_eq!((plan.branches, plan.supplanted), (vec![e(4)], None));
}

/// Term 2 forked after entry 2. A commit of term 3 is known and lost, and may have followed either branch.
#[test]
fn a_lost_commit_puts_the_higher_branch_in_doubt() {
    let entry = |term, index| EntryId { leader_id: LeaderId { term: Term(term), nonce: 0 }, ..e(index) };
    let mut holdings = whole(2).holdings;
    holdings.insert(EntryRange { after: e(2), last: entry(2, 3) });
    let higher = report(Answer { holdings, commit: entry(3, 6), ..whole(2) }, chain(2));
    let lower = report(Answer { commit: e(2), ..whole(4) }, chain(4));
    let plan = plan([higher, lower, None], LeaderId::default());
    assert_eq!(plan.branches, [e(2), entry(2, 3), e(4)]);
}

/// Three hold entry 4. n4 alone holds a branch of term 2, which forks after entry 2. Nobody saved which was committed.
#[test]
fn neither_a_majority_nor_a_higher_term_decides_and_either_branch_can_be_kept() {
    let higher = EntryId { leader_id: LeaderId { term: Term(2), nonce: 0 }, ..e(3) };
    let mut holdings = whole(2).holdings;
    holdings.insert(EntryRange { after: e(2), last: higher });
    let lower = || report(Answer { commit: e(2), ..whole(4) }, chain(2));
    let alone = report(Answer { holdings, acked_at_most: AckBound::of(higher), ..whole(2) }, chain(2));
    let present = Vec::from_iter((1..).map(node).zip([lower(), lower(), lower(), alone]));
    for keep in [higher, e(4)] {
        let plan = plan_recovery(&present, &[], LeaderId::default(), Some(keep));
        assert_eq!((plan.forced_recovery.chain.end(), plan.branches), (keep, vec![higher, e(4)]));
    }
}

/// The higher branch is named, and has no copy left. It may be dead, and the intact one committed.
#[test]
fn a_lost_branch_does_not_rule_out_an_intact_one() {
    let lost = EntryId { leader_id: LeaderId { term: Term(2), nonce: 0 }, ..e(3) };
    let mut named = chain(2);
    named.push(EntryRange { after: e(2), last: lost });
    let reports = [report(Answer { commit: e(2), ..whole(4) }, chain(4)), report(whole(2), named), None];
    assert_eq!(plan(reports, LeaderId::default()).branches, [e(2), e(4)]);
}

/// Term 2 forked after entry 2 and went nowhere. One member knows that entry 4 is committed, another that entry 6 is.
#[test]
fn a_known_commit_counts_though_a_later_one_is_lost() {
    let entry = |term, index| EntryId { leader_id: LeaderId { term: Term(term), nonce: 0 }, ..e(index) };
    let (dead_end, lost) = (entry(2, 3), entry(3, 6));
    let mut dead = whole(2).holdings;
    dead.insert(EntryRange { after: e(2), last: dead_end });
    let kept = |named: Chain| {
        let mut reports = [None, None, None];
        let deposed = Answer {
            holdings: dead.clone(),
            acked_at_most: AckBound::of(dead_end),
            commit: e(2),
            ..whole(2)
        };
        reports[0] = report(deposed, Chain::piece_together(e(0), dead.ranges().copied()));
        reports[1] = report(Answer { commit: e(4), ..whole(4) }, chain(4));
        reports[2] = report(Answer { acked_at_most: AckBound::of(lost), commit: lost, ..whole(0) }, named);
        let plan = plan(reports, LeaderId::default());
        (plan.forced_recovery.chain.end(), plan.supplanted)
    };
    assert_eq!([kept(chain(2)), kept(Chain::at(lost))], [(e(4), None); 2]);
}

/// The lone voter is on an old copy, which knows its learner only by an address. That machine has another now.
#[test]
fn a_learner_with_no_name_may_answer_from_a_new_address() {
    let grown = Configuration::founding(&[node(1)]).unwrap().with_learner(node(2).address, true).unwrap();
    let is_enough = |others: &[Introduction], listed: &[Introduction]| {
        let configurations = Configurations::starting_with(logged(0, grown.clone()));
        let knowing = report(Answer { configurations, ..whole(4) }, chain(4));
        let copy = Introduction { directory: node(9).directory, ..node(1) };
        let present = Vec::from_iter(others.iter().map(|own| (own.clone(), None)).chain([(copy, knowing)]));
        let list = Vec::from_iter(listed.iter().map(|own| (own.name.clone(), own.address.clone())));
        let plan = plan_recovery(&present, &[&list], LeaderId::default(), None);
        plan.answered >= plan.needed
    };
    assert!(is_enough(&[node(3)], &[node(1), node(3)]));
    assert!(!is_enough(&[], &[node(1)]));
    assert!(!is_enough(&[node(3)], &[node(1), node(2), node(3)]), "the flags say that it has not moved");
}

/// n1 was down while the cluster grew to five. A blank n2 cannot say that it has not, and n3, n4 and n5 may be serving.
#[test]
fn voters_that_may_have_joined_unseen_count_as_absent() {
    let three = Configuration::founding(&[node(1), node(2), node(3)]).unwrap();
    let list = |most| Vec::from_iter((1..=most).map(node).map(|own| (own.name, own.address)));
    let count = |configuration: &Configuration, is_n2_blank: bool, seeds: &[&[(String, String)]]| {
        let configurations = Configurations::starting_with(logged(0, configuration.clone()));
        let knowing = report(Answer { configurations, ..whole(4) }, chain(4));
        let present = [(node(1), knowing.clone()), (node(2), knowing.filter(|_| !is_n2_blank))];
        let plan = plan_recovery(&present, seeds, LeaderId::default(), None);
        (plan.answered, plan.needed)
    };
    assert_eq!(count(&three, true, &[&list(3)]), (2, 2));
    assert_eq!(count(&three, true, &[&list(3), &list(5)]), (2, 3));
    assert_eq!(count(&three, false, &[&list(5)]), (2, 2), "one of two own disks would know of a change");

    let learning = three.with_learner(node(4).address, true).unwrap();
    assert_eq!(count(&learning, true, &[&list(3)]), (2, 3), "n4 may be a voter by now");
    let without = learning.without_member(node(4).member());
    assert_eq!(count(&without, true, &[&list(3)]), (2, 2));
    assert_eq!(count(&without, true, &[&list(4)]), (2, 3), "n4 may have been added again");
}

/// n1 and n2 were down when they were removed. Only the flags of a blank n3 say so, and n4 and n5 may be serving.
#[test]
fn voters_that_may_have_been_removed_unseen_are_no_majority() {
    let five = Configuration::founding(&[1, 2, 3, 4, 5].map(node)).unwrap();
    let list = |least| Vec::from_iter((least..=5).map(node).map(|own| (own.name, own.address)));
    let count = |is_n3_blank: bool, seeds: &[&[(String, String)]]| {
        let configurations = Configurations::starting_with(logged(0, five.clone()));
        let knowing = report(Answer { configurations, ..whole(4) }, chain(4));
        let third = knowing.clone().filter(|_| !is_n3_blank);
        let present = [(node(1), knowing.clone()), (node(2), knowing), (node(3), third)];
        let plan = plan_recovery(&present, seeds, LeaderId::default(), None);
        (plan.answered, plan.needed)
    };
    assert_eq!(count(true, &[&list(1), &[]]), (3, 3));
    assert_eq!(count(true, &[&list(1), &list(3)]), (1, 2));
    let mut with_heirs = list(1);
    (with_heirs[0].1, with_heirs[1].1) = ("new1".into(), "new2".into());
    assert_eq!(count(true, &[&list(1), &with_heirs]), (1, 3), "other machines have taken their names");

    let earlier = [1, 2].map(|number| Introduction { address: format!("new{number}"), ..node(number) });
    let moved = five.clone().replacing(&Configuration::founding(&earlier).unwrap());
    let configurations = Configurations::starting_with(logged(0, moved));
    let knowing = report(Answer { configurations, ..whole(4) }, chain(4));
    let present = [(node(1), knowing.clone()), (node(2), knowing), (node(3), None)];
    let plan = plan_recovery(&present, &[&with_heirs], LeaderId::default(), None);
    assert_eq!((plan.answered, plan.needed), (1, 3), "and have gone back to addresses that were removed");
    assert_eq!(count(false, &[&list(1), &list(3)]), (3, 3), "one of three own disks would know of a change");
}

/// n2 and n3 were replaced by machines of their names, and run on empty disks. So does n1, whose memo lists their heirs.
#[test]
fn where_no_disk_names_the_members_the_order_of_the_lists_decides_nothing() {
    let flags = Vec::from_iter((1..=3).map(node).map(|own| (own.name, own.address)));
    let mut memo = flags.clone();
    (memo[1].1, memo[2].1) = ("new2".into(), "new3".into());
    let present = [1, 2, 3].map(|number| (node(number), None));
    for seeds in [[&*flags, &*memo], [&*memo, &*flags]] {
        let plan = plan_recovery(&present, &seeds, LeaderId::default(), None);
        assert_eq!((plan.answered, plan.needed), (1, 2));
    }
}

/// n3 was replaced by a machine of its name, and still runs. The flag lists the voters that are left once n1 and n2 have gone too.
#[test]
fn a_removed_machine_stands_for_no_listed_namesake() {
    let heir = Introduction { name: "n3".into(), ..node(6) };
    let founders = Configuration::founding(&[1, 2, 3, 4, 5].map(node)).unwrap();
    let voters = Configuration::founding(&[node(1), node(2), node(4), node(5), heir.clone()]).unwrap();
    let configurations = Configurations::starting_with(logged(0, voters.replacing(&founders)));
    let knowing = report(Answer { configurations, ..whole(4) }, chain(4));
    let flag = [node(4), node(5), heir].map(|own| (own.name, own.address));
    let present = [(node(1), knowing.clone()), (node(2), knowing), (node(3), None), (node(4), None)];
    let plan = plan_recovery(&present, &[&flag], LeaderId::default(), None);
    assert_eq!((plan.answered, plan.needed), (1, 2));
}

#[test]
fn an_eras_first_secret_reaches_only_its_members() {
    let planned = plan([report(whole(4), chain(4)), None, None], LeaderId::default()).forced_recovery;
    let at = |version| {
        let own = |number| Introduction {
            versions: Versions { newest: version, ..Versions::SUPPORTED },
            ..node(number)
        };
        let voters = Configuration::founding(&[1, 2, 3].map(own)).unwrap();
        ForcedRecovery { configuration: voters.clone().replacing(&voters).into(), ..planned.clone() }
    };
    let told = |version, readers| at(version).with_secret(Secret([7; 16]), members(readers));
    let forced = told(Version::THIRD, &[1, 2]);
    let (own, plain) = (forced.configuration.secrets(), at(Version::THIRD));
    assert!(own.vouch_for(own) && !own.vouch_for(plain.configuration.secrets()));
    assert_eq!([3, 4].map(|peer| forced.as_told_to(node(peer).member())), [forced.clone(), plain.clone()]);
    assert_eq!(told(Version::THIRD, &[1, 2, 4]), plain);
}

/// The era could fetch from only one of the two, though the plan counts what both hold.
#[test]
fn a_keeper_takes_its_new_address_unless_it_also_answers_at_the_old() {
    let racked = Vec::from_iter((1..=3).map(|it| Introduction { rack: Some("a".into()), ..node(it) }));
    let known = Configuration::founding(&racked).unwrap().with_keeper("k1".into(), "old".into()).unwrap();
    let plan_hearing = |addresses: &[&str]| {
        let configurations = Configurations::starting_with(logged(0, known.clone()));
        let mut first = report(Answer { configurations, ..whole(4) }, chain(4)).unwrap();
        first.latest.moved_keepers.insert("k1".into(), "new".into());
        let heard = addresses.iter().map(|it| (crate::Member::at(it), crate::KeeperHeard::Whole));
        first.added.keepers = Some(heard.collect());
        plan([Some(first), None, None], LeaderId::default())
    };
    let moved = plan_hearing(&["new"]);
    assert_eq!(moved.forced_recovery.configuration.keepers()[0].address, "new");
    assert!(moved.doubled_keepers.is_empty() && moved.keepers_out_of_reach.is_empty());
    assert_eq!(plan_hearing(&[]).keepers_out_of_reach, ["k1"]);
    assert_eq!(plan_hearing(&["new", "old"]).doubled_keepers, ["k1"]);
}
