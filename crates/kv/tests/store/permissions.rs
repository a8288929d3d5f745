//! Random users run random commands while their permissions change. A naive model, which tries every key one by
//! one, must give the same verdict as the store that executes and as the one that applies.

use crate::cluster::{Cluster, load};
use crate::commands::{keys, put, txn};
use crate::model::contains;
use crate::random::Run;
use bytes::Bytes;
use caulk_kv::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const NAMES: [&str; 3] = ["ann", "bob", "eve"];
const TTL: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Naive {
    roles_of: BTreeMap<Name, BTreeSet<Name>>,
    permissions_of: BTreeMap<Name, Vec<Permission>>,
}

impl Naive {
    /// For an update that the store has accepted.
    fn apply(&mut self, update: AuthUpdate) {
        match update {
            AuthUpdate::AddUser { user, .. } => _ = self.roles_of.insert(user, [].into()),
            AuthUpdate::DeleteUser(user) => _ = self.roles_of.remove(&user),
            AuthUpdate::GrantRole { user, role } => _ = self.roles_of.get_mut(&user).unwrap().insert(role),
            AuthUpdate::RevokeRole { user, role } => {
                assert!(self.roles_of.get_mut(&user).unwrap().remove(&role))
            }
            AuthUpdate::AddRole(role) => _ = self.permissions_of.insert(role, Vec::new()),
            AuthUpdate::DeleteRole(role) => {
                self.permissions_of.remove(&role);
                self.roles_of.values_mut().for_each(|roles| _ = roles.remove(&role));
            }
            AuthUpdate::GrantPermission { role, permission } => {
                self.apply(AuthUpdate::RevokePermission {
                    role: role.clone(),
                    keys: permission.keys.clone(),
                });
                self.permissions_of.get_mut(&role).unwrap().push(permission);
            }
            AuthUpdate::RevokePermission { role, keys } => {
                self.permissions_of.get_mut(&role).unwrap().retain(|held| held.keys != keys);
            }
            other => panic!("{other:?}"),
        }
    }

    /// What is allowed can change only at the edge of a permission, so the first key and the edges stand for all.
    fn allows(&self, user: &str, access: Access, wanted: &Keys) -> bool {
        let held = self.roles_of[user].iter().flat_map(|role| &self.permissions_of[role]);
        let held: Vec<_> = held.filter(|held| [access, Access::ReadWrite].contains(&held.access)).collect();
        let edges =
            held.iter().flat_map(|held| [held.keys.end.clone(), [&held.keys.key[..], &[0]].concat().into()]);
        let mut tried = edges.filter(|key: &Bytes| contains(wanted, key)).chain([wanted.key.clone()]);
        tried.all(|key| held.iter().any(|held| contains(&held.keys, &key)))
    }
}

/// Every permission that a command takes, or `None` if it takes the root role.
fn needs(command: &Command, store: &Store) -> Option<Vec<(Access, Keys)>> {
    let Outcome::Range { kvs, .. } = read_all(store) else { unreachable!() };
    let one = |key: &Bytes| Keys { key: key.clone(), end: Bytes::new() };
    let leased = |access, test: &dyn Fn(LeaseId) -> bool| -> Vec<_> {
        kvs.iter().filter(|kv| kv.lease.0 != 0 && test(kv.lease)).map(|kv| (access, one(&kv.key))).collect()
    };
    let mut ops = match command {
        Command::Op(op) => vec![op],
        Command::Revoke(id) | Command::Renew(id, _) => {
            return Some(leased(Access::Write, &|lease| lease == *id));
        }
        Command::TimeToLive { lease: id, keys } => {
            return Some(leased(Access::Read, &|lease| *keys && lease == *id));
        }
        Command::Leases => return Some(leased(Access::Read, &|_| true)),
        Command::Grant { .. } => Vec::new(),
        _ => return None,
    };
    let mut needed = Vec::new();
    while let Some(op) = ops.pop() {
        match op {
            Op::Range(range) => needed.push((Access::Read, range.keys.clone())),
            Op::Put(put) => {
                needed.push((Access::Write, one(&put.key)));
                needed.extend(put.prev_kv.then(|| (Access::Read, one(&put.key))));
                needed.extend(leased(Access::Write, &|lease| lease == put.lease));
            }
            Op::Delete(delete) => {
                needed.push((Access::Write, delete.keys.clone()));
                needed.extend(delete.prev_kv.then(|| (Access::Read, delete.keys.clone())));
            }
            Op::Txn(txn) => {
                needed.extend(txn.compares.iter().map(|compare| (Access::Read, compare.keys.clone())));
                ops.extend(txn.success.iter().chain(&txn.failure));
            }
        }
    }
    Some(needed)
}

fn authorize(store: &Store, credential: &Credential, command: &Command) -> Result<(), Error> {
    store.authorize(credential, command, &mut Meter::new(Cost::UNLIMITED))
}

fn read_all(store: &Store) -> Outcome {
    store.read(&Command::Op(Op::Range(Range { keys: Keys::all(), ..Range::default() })), &[]).unwrap().outcome
}

fn update(cluster: &mut Cluster, update: AuthUpdate) -> Result<(), Error> {
    cluster.run(&Command::AuthUpdate(update)).map(drop)
}

fn hash(text: &'static str) -> PasswordHash {
    PasswordHash(text.into())
}

fn enable(cluster: &mut Cluster) {
    update(cluster, AuthUpdate::AddUser { user: ROOT.into(), password: Some(hash("first")) }).unwrap();
    update(cluster, AuthUpdate::GrantRole { user: ROOT.into(), role: ROOT.into() }).unwrap();
    update(cluster, AuthUpdate::Enable).unwrap();
}

fn random_update(run: &mut Run, naive: &Naive) -> AuthUpdate {
    let (keys, rng) = (run.random.keys(), &mut run.random.rng);
    let [user, role] = [(); 2].map(|()| Name::from(NAMES[rng.usize(..3)]));
    let access = [Access::Read, Access::Write, Access::ReadWrite][rng.usize(..3)];
    match rng.u8(..100) {
        0 => AuthUpdate::DeleteUser(user),
        1 => AuthUpdate::DeleteRole(role),
        2..10 => AuthUpdate::AddUser { user, password: None },
        10..18 => AuthUpdate::AddRole(role),
        18..32 => AuthUpdate::GrantRole { user, role },
        32..36 => AuthUpdate::RevokeRole { user, role },
        36..80 => AuthUpdate::GrantPermission { role, permission: Permission { access, keys } },
        _ => {
            let held = naive.permissions_of.get(&role).and_then(|held| rng.choice(held));
            AuthUpdate::RevokePermission { keys: held.map_or(keys, |held| held.keys.clone()), role }
        }
    }
}

#[test]
fn every_verdict_agrees_with_a_model_that_tries_key_by_key() {
    let mut verdicts = [0; 2];
    for seed in 0..40 {
        let (mut run, mut naive) = (Run::new(seed), Naive::default());
        enable(&mut run.cluster);
        for step in 0..1000 {
            // Root's own commands fill the store and its leases, and reload it from checkpoints.
            run.step();
            let change = random_update(&mut run, &naive);
            if update(&mut run.cluster, change.clone()).is_ok() {
                naive.apply(change);
            }
            let (command, user) = (run.random.command(), NAMES[step % 3]);
            if command.validate(128).is_err() {
                continue;
            }
            let Cluster { leader, follower, .. } = &run.cluster;
            let allowed = naive.roles_of.contains_key(user)
                && needs(&command, leader).is_some_and(|needs| {
                    needs.iter().all(|(access, keys)| naive.allows(user, *access, keys))
                });
            for store in [leader, follower] {
                let verdict = authorize(store, &Credential::Certificate(user.into()), &command);
                assert_eq!(verdict.is_ok(), allowed, "seed {seed}, {user}: {command:#?}");
                assert_eq!(
                    authorize(store, &Credential::Anonymous, &command),
                    Err(AuthError::UserEmpty.into())
                );
            }
            verdicts[usize::from(allowed)] += 1;
        }
        assert!(run.cluster.leader.chunks(64).eq(run.cluster.follower.chunks(64)));
        assert_eq!(
            load(run.cluster.leader.chunks(64)).unwrap().memory_bytes(),
            run.cluster.leader.memory_bytes()
        );
    }
    assert!(verdicts.iter().all(|&count| count > 5000), "{verdicts:?}");
}

fn issue(cluster: &mut Cluster, number: u8, verified: &'static str) -> Result<Credential, Error> {
    let token = TokenDigest([number; 16]);
    update(cluster, AuthUpdate::IssueToken { token, user: ROOT.into(), verified: hash(verified), ttl: TTL })?;
    Ok(Credential::Token(token))
}

fn is_valid(cluster: &Cluster, token: &Credential) -> bool {
    load(cluster.follower.chunks(64)).unwrap().grants(token).require_root().is_ok()
}

#[test]
fn a_token_ends_by_the_lease_clock_unless_it_is_renewed() {
    let mut cluster = Cluster::new();
    enable(&mut cluster);
    let [renewed, idle] = [1, 2].map(|number| issue(&mut cluster, number, "first").unwrap());
    cluster.tick(9);
    let renew = |number| AuthUpdate::RenewToken { token: TokenDigest([number; 16]), ttl: TTL };
    update(&mut cluster, renew(1)).unwrap();
    assert!(is_valid(&cluster, &idle));
    cluster.tick(1);
    assert!(is_valid(&cluster, &renewed) && !is_valid(&cluster, &idle));
    assert_eq!(update(&mut cluster, renew(2)), Err(AuthError::InvalidToken.into()));
    assert_eq!(cluster.follower.next_deadline(), Some(Duration::from_secs(19)));
}

/// H754.
#[test]
fn a_token_is_given_back_only_to_its_user_and_not_near_its_end() {
    let mut cluster = Cluster::new();
    enable(&mut cluster);
    issue(&mut cluster, 1, "first").unwrap();
    cluster.tick(4);
    for (number, user, seconds, is_good) in
        [(1, ROOT, 6, true), (1, ROOT, 7, false), (1, "eve", 6, false), (2, ROOT, 0, false)]
    {
        let query =
            AuthQuery::RequireToken(TokenDigest([number; 16]), user.into(), Duration::from_secs(seconds));
        assert_eq!(cluster.follower.read(&Command::AuthQuery(query), &[]).is_ok(), is_good);
    }
}

#[test]
fn a_token_counts_again_from_when_a_member_was_missed_but_only_once() {
    let lifetime = |misses: &[u64]| {
        let mut cluster = Cluster::new();
        enable(&mut cluster);
        let token = issue(&mut cluster, 1, "first").unwrap();
        (1..30).find(|second| {
            if misses.contains(second) {
                let at = Duration::from_secs(*second);
                let context = ExecContext { lease_clock: at, ..cluster.exec_context() };
                let missed = cluster.leader.note_missed_member(at, context);
                cluster.commit(missed);
            }
            cluster.follower = load(cluster.follower.chunks(64)).unwrap();
            cluster.tick(1);
            !is_valid(&cluster, &token)
        })
    };
    let always = Vec::from_iter(1..30);
    assert_eq!([&[][..], &[2], &[2, 7], &[10], &always].map(lifetime), [10, 12, 17, 20, 20].map(Some));
}

#[test]
fn a_new_password_ends_the_old_tokens_and_those_still_being_issued() {
    let mut cluster = Cluster::new();
    enable(&mut cluster);
    let old = issue(&mut cluster, 1, "first").unwrap();
    update(&mut cluster, AuthUpdate::ChangePassword { user: ROOT.into(), password: hash("second") }).unwrap();
    assert!(!is_valid(&cluster, &old));
    assert_eq!(issue(&mut cluster, 2, "first"), Err(AuthError::AuthenticationFailed.into()));
}

#[test]
fn only_the_node_issues_tokens_or_sees_a_hash_even_with_authentication_off() {
    let (token, user) = (TokenDigest([1; 16]), Name::from(ROOT));
    for command in [
        Command::AuthQuery(AuthQuery::PasswordHash(user.clone())),
        Command::AuthQuery(AuthQuery::RequireToken(token, user.clone(), TTL)),
        Command::AuthUpdate(AuthUpdate::IssueToken { token, user, verified: hash("first"), ttl: TTL }),
    ] {
        assert_eq!(
            authorize(&Store::default(), &Credential::Anonymous, &command),
            Err(AuthError::PermissionDenied.into())
        );
    }
}

#[test]
fn a_watcher_sees_nothing_of_a_state_that_forbids_it() {
    let (mut cluster, mut watchers) = (Cluster::new(), Watchers::new(1000));
    watchers.advance(&cluster.follower, &cluster.recent);
    watchers.handle_request(0, WatchRequest::Create(Watch { keys: keys("a", ""), ..Watch::default() }));
    enable(&mut cluster);
    cluster.op(put("a", "secret")).unwrap();
    watchers.advance(&cluster.follower, &cluster.recent);
    let news: Vec<_> = std::iter::from_fn(|| watchers.poll()).map(|each| each.response.news).collect();
    let id = WatchId(0);
    assert_eq!(news, [WatchNews::Created(id), WatchNews::Denied(Some(id), AuthError::UserEmpty)]);
}

fn issue_to(user: &str, number: u128) -> AuthUpdate {
    let token = TokenDigest(number.to_le_bytes());
    AuthUpdate::IssueToken { token, user: user.into(), verified: hash("first"), ttl: TTL }
}

#[test]
fn a_user_who_hoards_tokens_does_not_keep_root_out() {
    let mut cluster = Cluster::new();
    enable(&mut cluster);
    update(&mut cluster, AuthUpdate::AddUser { user: "eve".into(), password: Some(hash("first")) }).unwrap();
    let mut store = cluster.leader.clone();
    let refusal = (1..1 << 20).find_map(|number| store.import_auth(&issue_to("eve", number)).err());
    assert_eq!(refusal, Some(AuthError::TooManyTokens));
    store.import_auth(&issue_to(ROOT, 0)).unwrap();
    store.import_auth(&AuthUpdate::DeleteUser("eve".into())).unwrap();
    let is_valid =
        |number: u128| store.grants(&Credential::Token(TokenDigest(number.to_le_bytes()))).require_root();
    assert_eq!([0, 1].map(is_valid), [Ok(()), Err(AuthError::InvalidToken)]);
}

#[test]
fn users_roles_and_tokens_count_towards_the_quota_but_root_can_still_log_in_and_delete() {
    let mut cluster = Cluster::new();
    enable(&mut cluster);
    let mut store = cluster.leader.clone();
    let quota = store.memory_bytes() + 1000;
    let mut run = |update| {
        let context = ExecContext { offset: 0, lease_clock: Duration::ZERO, salt: 0 };
        let meter = &mut Meter::new(Cost::UNLIMITED).with_quota(quota);
        store.execute_within(&Command::AuthUpdate(update), &[], context, meter).map(|_| store.memory_bytes())
    };
    let long = Name::from("x".repeat(1000));
    let full = run(AuthUpdate::AddRole(long.clone())).unwrap();
    assert_eq!(run(AuthUpdate::AddRole("more".into())), Err(Error::NoSpace.into()));
    assert!(run(issue_to(ROOT, 0)).unwrap() > full);
    run(AuthUpdate::DeleteRole(long)).unwrap();
    run(AuthUpdate::AddRole("more".into())).unwrap();
}

#[test]
fn the_check_of_a_leases_keys_is_metered_and_made_once_for_a_transaction() {
    let (mut cluster, lease, ann) = (Cluster::new(), LeaseId(1), Name::from("ann"));
    let leased = |number| Op::Put(Put { key: format!("k{number}").into(), lease, ..Put::default() });
    enable(&mut cluster);
    cluster.run(&Command::Grant { lease, ttl_seconds: 60 }).unwrap();
    update(&mut cluster, AuthUpdate::AddUser { user: ann.clone(), password: None }).unwrap();
    update(&mut cluster, AuthUpdate::AddRole(ann.clone())).unwrap();
    update(&mut cluster, AuthUpdate::GrantRole { user: ann.clone(), role: ann.clone() }).unwrap();
    for number in 0..300 {
        let permission = Permission { access: Access::Write, keys: keys(&format!("k{number}"), "") };
        update(&mut cluster, AuthUpdate::GrantPermission { role: ann.clone(), permission }).unwrap();
        cluster.op(leased(number)).unwrap();
    }
    let cost = |command: &Command, visits| {
        let mut meter = Meter::new(Cost { visits, ..Cost::UNLIMITED });
        let verdict = cluster.leader.authorize(&Credential::Certificate(ann.clone()), command, &mut meter);
        (verdict, meter.used().visits)
    };
    let puts = Command::Op(txn((0..100).map(leased).collect(), Vec::new()));
    assert_eq!(cost(&puts, 1000), (Ok(()), 100 + 300));
    for command in [puts, Command::Renew(lease, Margin::NONE), Command::Revoke(lease)] {
        assert_eq!(cost(&command, 200), (Err(Error::TooCostly(Resource::Visits)), 201));
    }
}

fn may_watch(watchers: &mut Watchers, user: &str, keys: Keys) -> bool {
    let credential = Credential::Certificate(user.into());
    watchers.handle_request(0, WatchRequest::Create(Watch { keys, credential, ..Watch::default() }));
    let answer = std::iter::from_fn(|| watchers.poll()).last().unwrap();
    !matches!(answer.response.news, WatchNews::Denied(..))
}

#[test]
fn every_verdict_on_a_watch_agrees_with_the_model() {
    let mut verdicts = [0; 2];
    for seed in 0..40 {
        let (mut run, mut naive, mut watchers) = (Run::new(seed), Naive::default(), Watchers::new(1000));
        enable(&mut run.cluster);
        for step in 0..500 {
            let change = random_update(&mut run, &naive);
            if update(&mut run.cluster, change.clone()).is_ok() {
                naive.apply(change);
            }
            watchers.advance(&run.cluster.follower, &run.cluster.recent);
            let (keys, user) = (run.random.keys(), NAMES[step % 3]);
            if !keys.key.is_empty() {
                let allowed = naive.roles_of.contains_key(user) && naive.allows(user, Access::Read, &keys);
                assert_eq!(may_watch(&mut watchers, user, keys), allowed, "seed {seed}");
                verdicts[usize::from(allowed)] += 1;
            }
        }
    }
    assert!(verdicts.iter().all(|&count| count > 2000), "{verdicts:?}");
}

/// Asking every role about every stretch takes two million searches for each watch, and many minutes for all.
#[test]
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "the check has no meter to read")]
fn watches_of_a_user_whose_roles_interleave_are_checked_quickly() {
    let (mut cluster, mut watchers, ann) = (Cluster::new(), Watchers::new(1000), Name::from("ann"));
    enable(&mut cluster);
    update(&mut cluster, AuthUpdate::AddUser { user: ann.clone(), password: None }).unwrap();
    let between = |first: usize, end: usize| keys(&format!("{first:05}"), &format!("{end:05}"));
    for number in 0..10_000 {
        let role = Name::from(format!("{}", number % 200));
        if number < 200 {
            update(&mut cluster, AuthUpdate::AddRole(role.clone())).unwrap();
            update(&mut cluster, AuthUpdate::GrantRole { user: ann.clone(), role: role.clone() }).unwrap();
        }
        let permission = Permission { access: Access::Read, keys: between(number, number + 1) };
        update(&mut cluster, AuthUpdate::GrantPermission { role, permission }).unwrap();
    }
    watchers.advance(&cluster.follower, &cluster.recent);
    let began = std::time::Instant::now();
    for number in 0..5000 {
        assert_eq!(may_watch(&mut watchers, "ann", between(0, 10_000 + number % 2)), number % 2 == 0);
        assert!(began.elapsed() < Duration::from_secs(60), "only {number} were checked");
    }
}
