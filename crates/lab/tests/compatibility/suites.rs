//! Two client libraries' own test suites, as their packages ship them.

use crate::tools::{cluster, free_addresses, installed, installed_folder, start, succeed};
use caulk_lab::cluster::{Cluster, Options};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

const AETCD: &str = "aetcd-1.0.0";
const AETCD_EXCLUDED: [(&str, &str); 6] = [
    ("test_cluster.py::test_member_list", "expects three members named pifpaf"),
    ("test_maintenance.py::test_create_alarm_all_members", "raises an alarm by hand"),
    ("test_maintenance.py::test_create_alarm_specific_member", "raises an alarm by hand"),
    ("test_maintenance.py::test_list_alarms", "raises an alarm by hand"),
    ("test_maintenance.py::test_disarm_alarm", "raises an alarm by hand"),
    ("test_maintenance.py::test_snapshot", "opens the backup as a bbolt file"),
];

#[test]
fn aetcd_over_grpc() {
    let cluster = cluster();
    let mut pytest = pytest(&cluster);
    let source = aetcd_source(cluster.dir());
    pytest.current_dir(&source).args(["tests/integration", "--with-cluster"]);
    // The test of authentication dials the client's default address, which need not be free here.
    let (host, port) = (cluster[0].client_address.ip(), cluster[0].client_address.port());
    let plugin = format!(
        "import aetcd\nf = aetcd.Client.__init__\nf.__defaults__ = ('{host}', {port}) + f.__defaults__[2:]\n"
    );
    fs::write(source.join("default_address.py"), plugin).unwrap();
    pytest.args(["-p", "default_address"]);
    for (test, _reason) in AETCD_EXCLUDED {
        pytest.arg(format!("--deselect=tests/integration/{test}"));
    }
    // One test pauses whatever `pgrep` finds, to read without a quorum. This one finds three of our nodes.
    let leader = cluster.wait_for_leader().unwrap();
    let followers = cluster.all_but(&[leader]);
    let pids: Vec<_> = followers[..3].iter().map(|&i| cluster[i].pid().unwrap().to_string()).collect();
    let pgrep = cluster.dir().join("pgrep");
    fs::write(&pgrep, format!("#!/bin/sh\nprintf '%s\\n' {}\n", pids.join(" "))).unwrap();
    fs::set_permissions(&pgrep, fs::Permissions::from_mode(0o755)).unwrap();
    pytest.env("PATH", std::env::join_paths([cluster.dir(), &installed_folder()]).unwrap());

    let printed = succeed(pytest.env("TEST_ETCD_HTTP_URL", cluster[followers[3]].endpoint()), "");
    assert_summary(&printed, "57 passed, 6 deselected");
}

#[test]
fn etcd3gw_over_the_json_gateway() {
    // The suite can be given a port, but no host.
    let mut cluster = Cluster::new(&Options::default()).unwrap();
    [cluster[0].client_address] = free_addresses();
    let cluster = start(cluster);
    let mut pytest = pytest(&cluster);
    pytest.args(["--pyargs", "etcd3gw.tests.test_etcd3gw"]).env("TOOZ_TEST_HTTP_URL", cluster[0].endpoint());
    pytest.env("TOOZ_TEST_ETCD_PORT", cluster[0].client_address.port().to_string());
    assert_summary(&succeed(&mut pytest, ""), "23 passed");
}

fn pytest(cluster: &Cluster) -> Command {
    let mut pytest = installed("python");
    pytest.args(["-m", "pytest", "-q", "-o", "addopts=", "-p", "no:cacheprovider", "-W", "ignore"]);
    pytest.current_dir(cluster.dir()).env("no_proxy", "*");
    for name in ["http_proxy", "https_proxy", "HTTP_PROXY", "HTTPS_PROXY"] {
        pytest.env_remove(name);
    }
    pytest
}

/// A suite that finds no server skips its tests and succeeds, so the count is what matters.
#[track_caller]
fn assert_summary(printed: &str, counts: &str) {
    assert!(printed.lines().any(|line| line.starts_with(&format!("{counts} in "))), "{printed}");
}

/// Only aetcd's source package has the tests.
fn aetcd_source(under: &Path) -> PathBuf {
    let downloads = env!("CARGO_TARGET_TMPDIR");
    let package = Path::new(downloads).join(format!("{AETCD}.tar.gz"));
    if !package.exists() {
        let download = ["-m", "pip", "download", "--no-deps", "--no-binary=aetcd", "--dest", downloads];
        succeed(installed("python").args(download).arg(AETCD.replace('-', "==")), "");
    }
    succeed(installed("python").args(["-m", "tarfile", "--extract"]).args([&package, under]), "");
    under.join(AETCD)
}
