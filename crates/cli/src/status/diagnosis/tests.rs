//! What the diagnosis makes of each state that a cluster can be in.

use super::*;
use caulk_server::Url;

/// A serving cluster that n1 leads, of which the first `answering` answer, after `change`.
fn report(answering: usize, change: impl FnOnce(&mut [Status])) -> Report {
    let members: Vec<_> = (1..=5).map(|n| format!("n{n}")).collect();
    let node = |name: &String| Status {
        name: name.clone(),
        address: format!("at-{name}"),
        members: members
            .iter()
            .map(|name| MemberStatus {
                name: name.clone(),
                address: format!("at-{name}"),
                ..Default::default()
            })
            .collect(),
        state: State::Serving,
        counts: true,
        loaded: true,
        cluster_id: 7,
        takes_writes: name == "n1",
        ..Status::default()
    };
    let mut nodes: Vec<_> = members.iter().map(node).collect();
    change(&mut nodes);
    let answer = |(position, status)| Answer {
        endpoint: Url::loopback(1),
        status: if position < answering { Ok(status) } else { Err("refused".into()) },
    };
    diagnose(None, nodes.into_iter().enumerate().map(answer).collect())
}

#[test]
fn a_repair_needs_no_one() {
    assert_eq!(report(5, |_| {}).condition, Condition::Healthy);
    let hole = Damage::Entries { first: 1, last: 9, bytes: 48_000_000 };
    for (damage, doing) in [(vec![hole], "repairing its damage"), (vec![], "catching up")] {
        let report = report(5, |nodes| {
            (nodes[2].state, nodes[2].lacking_bytes, nodes[2].damage) = (State::Repairing, 48_000_000, damage)
        });
        assert_eq!((report.condition, report.takes_writes, report.action), (Condition::Degraded, true, None));
        assert!(report.summary.ends_with(&format!("n3 is {doing}, with 48.0 MB left to fetch.")));
    }
}

#[test]
fn overload_is_named_with_its_source_whether_or_not_writes_go_on() {
    let overload =
        |cause, source: Option<&str>| vec![caulk_node::Overload { cause, source: source.map(Into::into) }];
    let crowded =
        report(5, |nodes| nodes[1].overloads = overload(OverloadCause::Connections, Some("10.0.0.7")));
    assert_eq!((crowded.condition, crowded.takes_writes), (Condition::Overloaded, true));
    assert!(crowded.summary.ends_with("There is overload on n2: too many connections, from 10.0.0.7."));

    let busy = report(5, |nodes| {
        (nodes[0].takes_writes, nodes[0].overloads) = (false, overload(OverloadCause::Work, None))
    });
    assert!(
        !busy.takes_writes
            && matches!(busy.advice[..], [Advice::ReduceLoad { cause: OverloadCause::Work, .. }])
    );
}

#[test]
fn slow_writes_are_explained_and_are_trouble_unless_they_were_asked_for() {
    let slow = |cause| report(5, |nodes| nodes[0].slow_writes = Some(SlowWrites { delay_ms: 2000, cause }));
    let few = slow(SlowWritesCause::FewDisks);
    assert_eq!((few.condition, few.takes_writes), (Condition::Degraded, true));
    assert!(few.summary.contains("each waits out the --fsync-window of 2s, because so few voters keep up"));
    let chosen = slow(SlowWritesCause::Setting);
    assert!(chosen.condition == Condition::Healthy && chosen.summary.contains("Writes are slow"));
}

#[test]
fn a_leader_with_a_slow_link_is_blamed_and_its_followers_are_not() {
    let leading = report(5, |nodes| {
        nodes[0].slow_link_ago_s = Some(0);
        nodes[0].slow_writes = Some(SlowWrites { delay_ms: 2000, cause: SlowWritesCause::FewDisks });
        nodes[1..].iter_mut().for_each(|node| node.counts = false);
    });
    assert!(leading.summary.ends_with("n1 leads. Writes are slow, or fail, because the link of n1 is slow."));
    assert_eq!(leading.advice, [Advice::MendSlowLink { member: "n1".into() }]);

    let afterwards = |ago_s| report(5, |nodes| nodes[1].slow_link_ago_s = Some(ago_s));
    assert_eq!(afterwards(20).condition, Condition::Healthy);
    assert!(afterwards(20).warnings.contains(&Warning::SlowLink { member: "n2".into(), ago_s: 20 }));
    assert!(!afterwards(3600).warnings.iter().any(|it| matches!(it, Warning::SlowLink { .. })));
}

#[test]
fn a_member_that_is_back_and_does_not_count_yet_is_not_healthy() {
    let report = report(5, |nodes| nodes[4].counts = false);
    assert_eq!((report.condition, report.takes_writes, report.action), (Condition::Degraded, true, None));
    assert!(report.summary.ends_with("The leader does not count n5 in quorums yet."));
}

#[test]
fn a_member_that_lacks_older_log_holds_up_a_replacement() {
    let report = report(5, |nodes| (nodes[4].counts, nodes[4].lacking_bytes) = (false, 48_000_000));
    assert_eq!((report.condition, report.takes_writes), (Condition::Degraded, true));
    assert!(report.summary.contains("fetched by n5, so replace no other member yet."));
}

#[test]
fn a_failing_disk_needs_a_person() {
    let damage = vec![Damage::Disk { error: "a write failed".into() }];
    let report = report(5, |nodes| (nodes[2].state, nodes[2].damage) = (State::Repairing, damage));
    assert!(report.summary.ends_with("n3 has a disk that fails."));
    assert_eq!(report.action.unwrap(), "If this lasts, replace the disk of n3.");
}

#[test]
fn a_member_that_hears_no_leader_is_not_healthy() {
    let report = report(5, |nodes| nodes[4].waiting_for = vec!["n1".into(), "n2".into()]);
    assert_eq!((report.condition, report.takes_writes), (Condition::Degraded, true));
    assert!(report.action.unwrap().starts_with("If this lasts, read the log of n5,"));
}

#[test]
fn a_wait_names_the_members_to_bring_back() {
    let report = report(3, |nodes| {
        (nodes[0].takes_writes, nodes[2].state) = (false, State::Waiting);
        nodes[2].waiting_for = vec!["n4".into(), "n5".into()];
    });
    assert_eq!((report.condition, report.takes_writes), (Condition::Waiting, false));
    assert!(report.action.unwrap().starts_with("Bring back n4 and n5,"));
}

#[test]
fn a_wait_for_a_failing_disk_says_whose_it_is() {
    let fail = |node: &mut Status| {
        (node.state, node.damage) = (State::Repairing, vec![Damage::Disk { error: "read-only".into() }])
    };
    let awaited = report(5, |nodes| {
        (nodes[0].takes_writes, nodes[0].waiting_for) = (false, vec!["n5".into()]);
        fail(&mut nodes[4]);
    });
    assert!(awaited.summary.starts_with("It takes no writes: it waits for the disk of n5."));
    assert_eq!(awaited.advice, [Advice::MendDisk { members: vec!["n5".into()] }]);

    let too_few = report(3, |nodes| {
        nodes[0].takes_writes = false;
        fail(&mut nodes[2]);
    });
    assert_eq!(too_few.condition, Condition::Waiting);
    assert!(matches!(too_few.advice[..], [Advice::MendDisk { .. }, Advice::BringBack { .. }]));
}

#[test]
fn a_cluster_that_takes_no_writes_always_has_something_to_do() {
    let states =
        [State::Blank, State::Recovering, State::Repairing, State::Waiting, State::Serving, State::Lost];
    for (answering, first, rest) in (0..=5).flat_map(|n| states.map(|a| states.map(|b| (n, a, b)))).flatten()
    {
        let report = report(answering, |nodes| {
            nodes.iter_mut().for_each(|node| (node.state, node.takes_writes) = (rest, false));
            nodes[0].state = first;
        });
        assert!(report.action.is_some(), "{}", report.summary);
    }
}

#[test]
fn a_member_that_has_halted_beside_a_cluster_that_serves_needs_a_person() {
    let loss =
        Loss { certain: true, first: 9, last: None, cause: LossCause::TwoHistories, reason: String::new() };
    let report = report(5, |nodes| (nodes[4].state, nodes[4].loss) = (State::Lost, Some(loss)));
    assert_eq!(report.advice, [Advice::StartAfresh { members: vec!["n5".into()] }]);
}

#[test]
fn two_leaders_that_leave_each_other_out_are_a_split() {
    let report = report(5, |nodes| {
        nodes[0].members.truncate(1);
        nodes[1..].iter_mut().for_each(|node| drop(node.members.remove(0)));
        (nodes[0].term, nodes[1].takes_writes) = (9_000_000, true);
    });
    assert_eq!((report.condition, report.advice), (Condition::Mixed, vec![Advice::EndSplit]));
    assert!(report.warnings.iter().all(|warning| !warning.to_string().contains("removed")));
}

#[test]
fn a_member_that_was_recovered_alone_is_a_split_although_the_others_still_list_it() {
    let report = report(5, |nodes| {
        nodes[0].members.truncate(1);
        (nodes[0].term, nodes[1].takes_writes) = (9_000_000, true);
    });
    assert_eq!((report.condition, report.advice), (Condition::Mixed, vec![Advice::EndSplit]));
    assert!(report.warnings.iter().all(|warning| !warning.to_string().contains("removed")));
}

#[test]
fn a_restore_is_not_finished_by_a_blank_node_or_a_recovery() {
    let report = report(4, |nodes| {
        for node in nodes {
            (node.takes_writes, node.cluster_id, node.restoring) = (false, 0, true);
            (node.state, node.waiting_for) = (State::Waiting, vec!["n5".into()]);
        }
    });
    assert_eq!((report.condition, report.advice), (Condition::Waiting, vec![Advice::FinishRestore]));
}

#[test]
fn a_member_that_waits_to_migrate_is_not_taken_for_one_that_is_cut_off() {
    let report = report(5, |nodes| {
        (nodes[1].migrating, nodes[1].state, nodes[1].waiting_for) =
            (true, State::Waiting, vec!["n1".into()]);
    });
    assert_eq!((report.condition, report.advice), (Condition::Degraded, vec![Advice::FinishMigration]));
}

#[test]
fn a_wait_offers_a_blank_node_before_a_recovery() {
    let report =
        report(4, |nodes| (nodes[0].takes_writes, nodes[2].waiting_for) = (false, vec!["n5".into()]));
    let blank = Advice::StartBlank { addresses: vec!["at-n5".into()] };
    assert_eq!(report.advice, [Advice::BringBack { members: vec!["n5".into()] }, blank, Advice::Recover]);
}

#[test]
fn a_learner_leaves_a_cluster_healthy_but_four_voters_are_warned_of() {
    let report = report(5, |nodes| {
        (nodes[0].members[4].kind, nodes[0].members[4].lag_bytes) = (MemberKind::Learner, Some(2000));
        (nodes[4].state, nodes[4].learner) = (State::Recovering, true);
    });
    assert!(report.condition == Condition::Healthy && report.warnings.contains(&Warning::FourVoters));
    assert!(report.summary.ends_with("n5 is a learner, 2.0 kB behind."), "{}", report.summary);
}

#[test]
fn a_removed_node_is_only_warned_of() {
    let report = report(5, |nodes| {
        nodes[0].members.pop();
        (nodes[4].removed, nodes[4].waiting_for) = (true, vec!["n1".into()]);
    });
    assert_eq!(report.condition, Condition::Healthy);
    assert!(report.warnings.contains(&Warning::Removed { nodes: vec!["n5".into()] }));
}

#[test]
fn advice_about_a_loss_follows_its_cause_and_not_its_words() {
    for (cause, advice) in [
        (LossCause::NoIntactCopy, Advice::FindOldDisks),
        (LossCause::TwoHistories, Advice::ChooseHistory),
        (LossCause::ForcedRecovery, Advice::FinishRecover),
    ] {
        let report = report(5, |nodes| {
            nodes[0].takes_writes = false;
            let reason = "entry 9 is lost".into();
            nodes[3].loss = Some(Loss { certain: true, first: 9, last: Some(9), cause, reason });
        });
        assert_eq!(report.summary, "It has stopped: entry 9 is lost.");
        assert_eq!(report.advice, [advice]);
    }
}

#[test]
fn a_warning_leaves_a_cluster_healthy() {
    let warnings = |racks: [Option<&str>; 5]| {
        let report = report(5, |nodes| {
            nodes.iter_mut().zip(racks).for_each(|(node, rack)| node.rack = rack.map(String::from))
        });
        assert_eq!((report.condition, report.takes_writes, report.action), (Condition::Healthy, true, None));
        report.warnings
    };
    let names = |names: &[&str]| names.iter().map(|&name| name.to_owned()).collect();
    let [a, b, c] = ["a", "b", "c"].map(Some);
    assert_eq!(warnings([a, a, b, b, c]), []);
    assert_eq!(warnings([a, a, b, None, None]), [Warning::NoRackLabel { members: names(&["n4", "n5"]) }]);
    assert_eq!(
        warnings([a, b, a, c, a]),
        [Warning::CrowdedRack { rack: "a".into(), members: names(&["n1", "n3", "n5"]) }]
    );
}

#[test]
fn nothing_else_passes_for_taking_writes() {
    let blank = |nodes: &mut [Status]| nodes.fill(Status { state: State::Blank, ..Status::default() });
    for (report, condition) in [
        (report(0, |_| {}), Condition::Unreachable),
        (report(5, |nodes| nodes[4].cluster_id = 8), Condition::Mixed),
        (report(5, blank), Condition::Blank),
        (report(2, |nodes| nodes[0].takes_writes = false), Condition::Waiting),
        (report(5, |nodes| nodes[0].takes_writes = false), Condition::Recovering),
        (report(5, |nodes| (nodes[0].takes_writes, nodes[0].disk_full) = (false, true)), Condition::Full),
    ] {
        assert_eq!((report.condition, report.takes_writes), (condition, false));
    }
}

#[test]
fn full_disks_beside_an_absent_voter_have_two_cures() {
    let report = report(4, |nodes| {
        (nodes[0].takes_writes, nodes[1].disk_full, nodes[2].disk_full) = (false, true, true);
    });
    let action = report.action.unwrap();
    assert!(action.contains("Make room on n2 and n3") && action.contains("Bring back n5"), "{action}");
}

#[test]
fn a_certificate_that_runs_out_is_trouble_and_a_setting_that_differs_a_warning() {
    let with_days = |left: i64, whole: i64| {
        let life = caulk_node::CertificateLife { left_s: left * 86_400, whole_s: whole * 86_400 };
        let report = report(5, |nodes| nodes[1].certificate = Some(life));
        (report.condition, report.warnings.iter().any(|it| matches!(it, Warning::CertificateExpires { .. })))
    };
    assert_eq!(with_days(3, 90), (Condition::Degraded, true));
    assert_eq!(with_days(3, 3), (Condition::Healthy, true));
    assert_eq!(with_days(30, 365), (Condition::Healthy, false));
    let report = report(5, |nodes| {
        for (node, value) in nodes.iter_mut().zip(["1", "1", "2"]) {
            node.settings =
                [("max-txn-ops".into(), value.into()), ("retain-bytes".into(), "9".into())].into();
        }
    });
    let words =
        Vec::from_iter(report.warnings.iter().map(Warning::to_string).filter(|it| it.starts_with("--")));
    assert_eq!(words, ["--max-txn-ops is 1 on n1 and n2, but 2 on n3. Give every member the same."]);
}

#[test]
fn a_wait_for_a_disk_that_is_mounted_has_a_way_out() {
    let report = report(5, |nodes| {
        (nodes[0].takes_writes, nodes[2].waiting_for, nodes[2].directory) =
            (false, vec!["n3".into()], Some("copy".into()));
    });
    assert_eq!(report.advice, [Advice::MountDisks { members: vec!["n3".into()] }]);
    assert!(report.action.unwrap().contains("put back from a copy, count as another disk"));
}

#[test]
fn a_wait_for_keepers_names_them_first() {
    let report = report(5, |nodes| {
        for node in nodes {
            node.keepers = vec![caulk_node::KeeperStatus { name: "k1".into(), ..Default::default() }];
            (node.takes_writes, node.waiting_for) = (false, vec!["k1".into()]);
        }
    });
    assert_eq!(report.advice, [Advice::BringBackKeepers { keepers: vec!["k1".into()] }, Advice::Recover]);
}
