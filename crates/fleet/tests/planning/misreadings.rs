//! What YAML or the resolver would read otherwise than a person meant it, and serials that a lost lock has used.

use super::{SMALL, founded, plan, plan_with};
use caulk_fleet::{Consent, Lock, Running, RunningMember};

/// W2740.
#[test]
fn a_file_that_would_be_misread_is_refused_at_its_line() {
    let rack = |machines| SMALL.replace("m[5-6]", machines);
    let cases = [
        (rack("10.0.1.[010-011]"), 4, "no leading zeros"),
        (rack("10.0.1.[255-256]"), 4, "10.0.1.256 is neither"),
        (rack("'m5, 10.0x1'"), 4, "is neither"),
        (rack("no"), 4, "put it in quotes"),
        (SMALL.replace("  c: m", "  A: m"), 4, "two racks"),
        (SMALL.replace("{retain-bytes: 1}", "\n  initial-cluster-token: |\n    a"), 8, "line break"),
        (format!("{SMALL}heal: {{after: 30M}}\n"), 10, "months"),
        (format!("{SMALL}backups: {{to: /b, full: 30M}}\n"), 10, "months"),
        (format!("{SMALL}heal:\n"), 10, "a value is missing"),
        (format!("{SMALL}backups:\n"), 10, "a value is missing"),
    ];
    for (text, line, words) in cases {
        let refusal = plan(&text, &Lock::default()).expect_err(&text).to_string();
        assert!(refusal.contains(words) && refusal.contains(&format!("line {line}")), "{refusal}\n{text}");
    }
    assert!(plan(&rack("10.0.1.[9-10]"), &Lock::default()).is_ok());
    assert!(plan(&format!("{SMALL}heal: {{}}\n"), &Lock::default()).unwrap().lock.heal.is_some());
}

#[test]
fn a_padded_address_that_an_earlier_release_has_planned_can_still_be_retired() {
    let text = SMALL.replace("m[5-6]", "m[5-7]");
    let [text, lock] = [text.replace("m[5-7]", "'m[5-6], 10.0.0.07'"), founded(&text).to_text()];
    let lock = Lock::parse(&lock.replace(r#""host":"m7""#, r#""host":"10.0.0.07""#)).unwrap();
    assert!(!plan(&format!("{text}retire: {{10.0.0.07: drain}}"), &lock).unwrap().moves.is_empty());
}

/// H3107.
#[test]
fn after_a_lost_lock_a_newcomer_gets_a_later_directory_than_any_that_may_be_left() {
    let member = |(host, serial): (&str, u64)| RunningMember {
        name: host.into(),
        host: host.into(),
        tls: true,
        client_port: 100,
        peer_port: 101,
        dir: format!("/var/lib/caulk/c1.{serial}"),
        is_keeper: false,
    };
    let members = [("m1", 1), ("m2", 40), ("m3", 1), ("m4", 1), ("m5", 1)].map(member).into();
    let running = [Running { name: "c1".into(), id: 1, members, ..Running::default() }];
    let text = format!("{}retire: {{m5: drain}}", SMALL.replace("c[1-6]", "c1"));
    let consent = Consent { adopt: &running, ..Consent::default() };
    let lock = plan_with(&text, &Lock::default(), &[], consent).unwrap().lock;
    let dir = &lock.clusters["c1"].arriving().next().unwrap().dir;
    assert!(dir.rsplit_once('.').unwrap().1.parse::<u64>().unwrap() > 41, "{dir}");
    assert_eq!(plan_with(&text, &lock, &[], consent).unwrap().lock, lock);
}
