//! R11: the steps of a change, and which configuration is in force.

use super::{chain, config, e, founded, founders, logged, members, n};
use crate::context::AddressBook;
use crate::{Card, Secret, Standing};
use crate::{
    ChangeError, Config, Configuration, Configurations, EntryId, LeaderId, LoggedConfiguration, Members, Term,
};
use proptest::prelude::*;
use std::collections::BTreeSet;

#[test]
fn a_voter_leaves_in_three_steps_and_is_then_known_to_be_removed() {
    let (five, four) = (members(&[1, 2, 3, 4, 5]), members(&[1, 2, 3, 4]));
    let announced = founders(5).announce(four).unwrap();
    assert_eq!(announced.voter_sets(), [five, four]);
    assert_eq!(announced.switch().voter_sets(), [four, five]);
    let finished = announced.switch().finish();
    assert!(finished.voter_sets() == [four; 2] && finished.get(n(5)).is_none() && finished.was_removed(n(5)));
    assert!(!finished.with_learner("n5".into(), false).unwrap().was_removed(n(5)));
}

#[test]
fn a_removed_founder_is_no_peer_however_many_are_removed_after_it() {
    let add = |known: Configuration, number| known.with_learner(format!("n{number}"), false).unwrap();
    let mut known = founders(3).announce(members(&[1, 2])).unwrap().switch().finish();
    for number in 10..40 {
        known = add(known, number).without_member(n(number));
        let again = add(known.clone(), number);
        let recovered = again.clone().replacing(&again);
        for configuration in [known.clone(), again, recovered] {
            let mut book = AddressBook::default();
            let config = Config { seeds: vec!["n2".into(), "n3".into()], ..config() };
            book.update(&Configurations::starting_with(logged(9, configuration)), &config);
            assert!(book.members().contains(n(2)) && !book.members().contains(n(3)), "after n{number}");
        }
    }
}

fn card(index: u64, configuration: &Configuration) -> Card {
    Card { era: LeaderId::default(), committed: logged(index, configuration.clone()) }
}

#[test]
fn a_card_is_believed_only_if_it_is_later_lists_both_and_is_no_removed_members() {
    let own = card(5, &founders(3).announce(members(&[1, 2])).unwrap().switch().finish());
    let weigh = |theirs: Card, caller, me| theirs.weigh(caller, me, Some(&own));
    let four = founders(4);
    assert_eq!(weigh(card(6, &four), "n4", "n1"), Some(Standing::Behind));
    assert_eq!(weigh(card(5, &four), "n4", "n1"), None);
    assert_eq!(weigh(card(6, &four), "n3", "n1"), None);
    assert_eq!(weigh(card(6, &four), "n9", "n1"), None);
    assert_eq!(weigh(card(6, &four), "n4", "n9"), None);
    let era = LeaderId { term: Term(7), nonce: 0 };
    assert_eq!(weigh(Card { era, ..card(6, &four) }, "n4", "n1"), None);
}

#[test]
fn a_lone_voter_is_outgrown_by_a_member_that_it_never_had_and_by_none_that_it_removed() {
    let (two, mut lone) = (founders(2), founders(1));
    assert_eq!(card(5, &two).weigh("n2", "n1", Some(&card(9, &lone))), Some(Standing::Outgrown));
    for number in 2..40 {
        lone = lone.with_learner(format!("n{number}"), false).unwrap().without_member(n(number));
        assert_eq!(card(5, &two).weigh("n2", "n1", Some(&card(9, &lone))), None);
    }
}

/// Adds and removes a learner.
fn after_removing(number: usize, known: &Configuration) -> Configuration {
    known.with_learner(format!("n{number}"), false).unwrap().without_member(n(number))
}

#[test]
fn a_card_is_genuine_only_with_the_secret_that_followed_the_last_removal() {
    let is_genuine = |theirs: &Configuration, own: &Configuration| {
        card(9, theirs).is_genuine(&Configurations::starting_with(logged(5, own.clone())))
    };
    let own = after_removing(10, &founders(3)).with_secret(Secret([10; 16]), Members::default());
    let mut known = own.clone();
    for number in 11..40 {
        // All that the removed member may have read, and a secret of its own choice.
        let removal = after_removing(number, &known);
        let forged = removal.with_secret(Secret([0; 16]), Members::default());
        known = removal.with_secret(Secret([number as u8; 16]), Members::default());
        assert!(!is_genuine(&forged, &known) && !is_genuine(&forged, &removal));
        assert!(is_genuine(&known, &founders(3)), "nobody had been removed");
        assert_eq!(is_genuine(&known, &own), number < 26);
        assert!(!is_genuine(&known, &founders(3).replacing(&founders(3))), "a recovery may forget a removal");
    }
}

#[test]
fn the_secret_of_a_member_that_is_away_is_kept_until_it_has_caught_up() {
    let mut history = vec![founders(3)];
    for number in 1..=200 {
        let away =
            [(n(2), 20..180), (n(3), 90..200)].into_iter().filter(|(_, during)| during.contains(&number));
        let removal = after_removing(number + 10, &history[number - 1]);
        history
            .push(removal.with_secret(Secret([number as u8; 16]), away.map(|(member, _)| member).collect()));
    }
    let believers = |card_at: usize| {
        let own = |at: usize| Configurations::starting_with(logged(5, history[at].clone()));
        Vec::from_iter((1..=200).filter(|&at| card(9, &history[card_at]).is_genuine(&own(at))))
    };
    assert_eq!(believers(179), Vec::from_iter((11..=27).chain(81..=97).chain(164..=179)));
    assert_eq!(believers(180), Vec::from_iter((81..=97).chain(165..=180)));
    assert_eq!(believers(200), Vec::from_iter(185..=200));
}

#[test]
fn a_member_that_was_added_again_is_believed_by_one_that_knows_only_of_its_removal() {
    let own = after_removing(4, &founders(3));
    let again = own.with_learner("n4".into(), false).unwrap();
    assert_eq!(card(6, &again).weigh("n4", "n1", Some(&card(5, &own))), Some(Standing::Behind));
}

#[test]
fn the_next_secret_is_kept_from_a_removed_member_until_it_is_added_again() {
    let (mut own, mut book) = (founded(3), AddressBook::default());
    let removal = founders(3).announce(members(&[1, 2])).unwrap().switch().finish();
    own.insert(logged(4, removal.clone()));
    assert!(!book.keeps_secret_from(n(3), &own), "the removal may not be committed");
    let renewed = removal.with_secret(Secret([1; 16]), Members::default());
    own.insert(logged(5, renewed.clone()));
    assert!(book.keeps_secret_from(n(3), &own) && !book.keeps_secret_from(n(2), &own));
    assert!(!card(9, &removal).is_genuine(&own) && card(9, &renewed).is_genuine(&own));
    book.hear(&Configurations::starting_with(logged(6, renewed.with_learner("n3".into(), false).unwrap())));
    assert!(!book.keeps_secret_from(n(3), &own));
}

#[test]
fn a_change_that_is_given_up_leaves_all_as_it_was() {
    let before = founders(3).with_learner("n4".into(), true).unwrap();
    assert_eq!(before.announce(members(&[1, 2, 3, 4])).unwrap().finish(), before);
}

#[test]
fn a_cluster_keeps_one_to_five_voters_at_different_addresses() {
    let with_sixth = founders(5).with_learner("n6".into(), false).unwrap();
    assert_eq!(with_sixth.announce(members(&[1, 2, 3, 4, 5, 6])), Err(ChangeError::TooManyVoters));
    assert_eq!(founders(1).announce(Members::default()), Err(ChangeError::LastVoter));
    assert_eq!(founders(1).with_learner("n1".into(), false), Err(ChangeError::Exists));
}

#[test]
fn a_configuration_on_a_dead_branch_is_not_in_force() {
    let dead = EntryId { leader_id: LeaderId { term: Term(2), nonce: 0 }, ..e(3) };
    let mut known = founded(5);
    known.insert(logged(2, founders(4)));
    known.insert(LoggedConfiguration { at: dead, ..logged(3, founders(3)) });
    let voters = |last| known.at_end_of(&chain(last)).unwrap().configuration.voters().len();
    assert_eq!([1, 2, 4].map(voters), [5, 4, 4]);
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn no_bytes_decode_to_a_configuration_that_breaks_the_rules(at: prop::sample::Index, byte: u8) {
        let mut bytes = postcard::to_stdvec(&founders(5).announce(members(&[1, 2, 3, 4])).unwrap()).unwrap();
        *at.get_mut(&mut bytes) = byte;
        if let Ok(decoded) = postcard::from_bytes::<Configuration>(&bytes) {
            assert!(decoded.voter_sets().iter().all(|voters| (1..=5).contains(&voters.len())));
            assert!(decoded.voters().iter().all(|voter| decoded.get(voter).is_some()));
        }
    }

    #[test]
    fn members_are_a_set(numbers in prop::collection::vec(1..16usize, 0..30), gone in 1..16usize) {
        let expected: BTreeSet<_> = numbers.iter().filter(|&&number| number != gone).map(|&number| n(number)).collect();
        assert!(members(&numbers).without(n(gone)).iter().eq(expected.iter().copied()));
        assert_eq!(members(&numbers).without(n(gone)), expected.into_iter().collect());
    }
}
