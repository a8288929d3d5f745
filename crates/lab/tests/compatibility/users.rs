//! Users and tokens through the life of a cluster: elections, restarts, checkpoints, backups and imports.

use crate::backups::restored;
use crate::etcdctl::{command, etcdctl};
use crate::tools::{PATIENCE, Running, etcd, fail, post, post_as, start, succeed};
use caulk_lab::cluster::{Cluster, Options, poll, program};
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

/// In base64, `YXBwL2E=` is "app/a".
const APPS_KEY: &str = r#"{"key": "YXBwL2E="}"#;

fn cluster_with(flags: &str) -> Cluster {
    let args = flags.split(' ').map(String::from).collect();
    start(Cluster::new(&Options { args, ..Options::default() }).unwrap())
}

fn add_users(cluster: &Cluster) {
    for words in [
        "user add root:secret",
        "user add app:hidden",
        "role add app",
        "role grant-permission app readwrite app/ --prefix",
        "user grant-role app app",
        "auth enable",
        "--user app:hidden put app/a 1",
    ] {
        etcdctl(cluster, words);
    }
}

#[track_caller]
fn expect_users(cluster: &Cluster) {
    assert_eq!(etcdctl(cluster, "--user app:hidden get app/a"), "app/a\n1\n");
    fail(&mut command(&cluster.endpoints(), "--user app:hidden get other"), "permission denied");
    fail(&mut command(&cluster.endpoints(), "--user app:wrong get app/a"), "authentication failed");
    fail(&mut command(&cluster.endpoints(), "get app/a"), "user name is empty");
}

fn log_in(cluster: &Cluster) -> String {
    let (_, answer) =
        post(&cluster[0].endpoint(), "auth/authenticate", r#"{"name": "app", "password": "hidden"}"#);
    answer["token"].as_str().unwrap().into()
}

/// The HTTP status, once the node has one that is about the token.
fn read_with(token: &str, cluster: &Cluster, node: usize) -> u16 {
    let read = || post_as(Some(token), &cluster[node].endpoint(), "kv/range", APPS_KEY).0;
    poll(PATIENCE, || Some(read()).filter(|&status| status != 503)).unwrap()
}

#[test]
fn users_and_tokens_outlast_their_leader_their_entries_and_a_power_loss() {
    let mut cluster = cluster_with("--segment-bytes=64KiB --retain-bytes=512KiB");
    add_users(&cluster);
    let token = log_in(&cluster);
    let leader = cluster.wait_for_leader().unwrap();
    cluster.crash(&[leader]);
    cluster
        .all_but(&[leader])
        .into_iter()
        .for_each(|node| assert_eq!(read_with(&token, &cluster, node), 200));

    cluster.start(&[leader]).unwrap();
    cluster.wait_until_serving(&[leader]).unwrap();
    let written = cluster[cluster.wait_for_leader().unwrap()].status().unwrap().last_index;
    let filler = format!(r#"{{"key": "YXBwL2I=", "value": "{}"}}"#, "AAAA".repeat(4000));
    let is_trimmed = || {
        post_as(Some(&token), &cluster[0].endpoint(), "kv/put", &filler);
        cluster
            .all()
            .into_iter()
            .all(|i| cluster[i].status().is_ok_and(|status| status.first_index > written))
    };
    poll(2 * PATIENCE, || is_trimmed().then_some(())).expect("the log was never trimmed");
    cluster.power_loss_then_resume(&cluster.all()).unwrap();
    cluster.start(&cluster.all()).unwrap();
    cluster.wait_for_leader().unwrap();
    cluster.all().into_iter().for_each(|node| assert_eq!(read_with(&token, &cluster, node), 200));
    expect_users(&cluster);
}

#[test]
fn a_token_ends_only_when_it_has_gone_unused() {
    let cluster = cluster_with("--auth-token-ttl=2");
    add_users(&cluster);
    let watcher = Running::new(&mut command(&cluster.endpoints(), "--user app:hidden watch app/w"));
    let (used, unused, began) = (log_in(&cluster), log_in(&cluster), Instant::now());
    while began.elapsed() < Duration::from_secs(6) {
        assert_eq!(read_with(&used, &cluster, 0), 200);
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(read_with(&used, &cluster, 1), 200);
    assert_eq!(read_with(&unused, &cluster, 1), 401);
    // Watches are checked again at any change of roles, so this would end one whose token had not been kept.
    etcdctl(&cluster, "--user root:secret role add another");
    etcdctl(&cluster, "--user app:hidden put app/w 1");
    assert_eq!(watcher.lines(), ["PUT", "app/w", "1"]);
}

/// Setting a password ends the user's tokens, as a quiet spell does.
#[test]
fn a_pipe_into_the_log_signs_in_again_when_its_token_has_ended() {
    let args = vec!["--bcrypt-cost=4".into()];
    let cluster = start(Cluster::new(&Options { nodes: 1, args, ..Options::default() }).unwrap());
    add_users(&cluster);
    let mut append = program("caulk").unwrap();
    append.args(["log", "append", "--user=root:secret", "--endpoints", &cluster[0].endpoint()]);
    let mut append = append.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut receipts = BufReader::new(append.stdout.take().unwrap()).lines();
    for record in ["one", "two"] {
        writeln!(append.stdin.as_ref().unwrap(), "{record}").unwrap();
        assert!(receipts.next().is_some(), "there is no receipt for {record}");
        let passwd = "--user root:secret user passwd root --interactive=false";
        succeed(&mut command(&cluster.endpoints(), passwd), "secret\n");
    }
    assert!(append.wait().unwrap().success());
}

#[test]
fn a_backup_has_the_users_and_their_passwords_but_no_token() {
    let source = cluster_with("--bcrypt-cost=4");
    add_users(&source);
    let (token, file) = (log_in(&source), source.dir().join("backup"));
    let save =
        |user| command(&source.endpoints()[..1], &format!("--user {user} snapshot save {}", file.display()));
    fail(&mut save("app:hidden"), "permission denied");
    succeed(&mut save("root:secret"), "");
    let bytes = std::fs::read(&file).unwrap();
    for secret in [&token, "hidden"] {
        assert!(memchr::memmem::find(&bytes, secret.as_bytes()).is_none(), "the backup holds {secret}");
    }
    let copy = restored(&file, 3, |_| String::new());
    expect_users(&copy);
    assert_eq!(read_with(&token, &copy, 0), 401);
}

#[test]
fn an_import_has_the_users_and_says_that_it_lacks_their_passwords() {
    let source = etcd();
    add_users(&source);
    let file = source.dir().join("import");
    let import = |user: &str| {
        let mut command = program("caulk").unwrap();
        command.arg("import").arg(&file).args(["--endpoints", &source[0].endpoint()]).env("CAULK_USER", user);
        command
    };
    fail(&mut import("app:hidden"), "the root role");
    let printed = succeed(&mut import("root:secret"), "");
    assert!(printed.contains("does not give out passwords") && printed.contains(": app."), "{printed}");

    let copy = restored(&file, 3, |_| String::new());
    for question in ["user list", "user get app", "role list", "role get app"] {
        let words = format!("--user root:secret {question}");
        assert_eq!(etcdctl(&copy, &words), etcdctl(&source, &words));
    }
    fail(&mut command(&copy.endpoints(), "--user app:hidden get app/a"), "authentication failed");
    succeed(
        &mut command(&copy.endpoints(), "--user root:secret user passwd app --interactive=false"),
        "hidden\n",
    );
    expect_users(&copy);
}

#[test]
fn an_import_keeps_both_grants_of_a_range_that_etcd_holds_twice() {
    let source = etcd();
    etcdctl(&source, "role add app");
    for grant in ["read /a/ /a0", "write /a/ /a/m", "read /a/ /a/m"] {
        etcdctl(&source, &format!("role grant-permission app {grant}"));
    }
    let file = source.dir().join("import");
    succeed(
        program("caulk").unwrap().arg("import").arg(&file).args(["--endpoints", &source[0].endpoint()]),
        "",
    );
    let writable = |cluster| etcdctl(cluster, "role get app").split_once("KV Write:").unwrap().1.to_owned();
    let copy = restored(&file, 1, |_| String::new());
    assert!(writable(&source).contains("/a/m"));
    assert_eq!(writable(&copy), writable(&source));
}

#[test]
fn caulks_own_commands_take_a_user() {
    let cluster = cluster_with("--bcrypt-cost=4");
    let caulk = |words: &str| {
        let mut command = program("caulk").unwrap();
        command.args(words.split(' ')).args(["--endpoints", &cluster.endpoints().join(",")]);
        command
    };
    succeed(&mut caulk("log append one --user not:needed"), "");
    add_users(&cluster);
    fail(&mut caulk("log read"), "user name is empty");
    fail(&mut caulk("log read --user root:wrong"), "authentication failed");
    assert!(succeed(&mut caulk("log read --user root:secret"), "").contains("one"));
    succeed(&mut caulk("status"), "");
}
