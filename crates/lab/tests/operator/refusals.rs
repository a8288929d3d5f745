//! What the log says of a request that is refused.

use crate::{post, wait_for_words};
use anyhow::{Result, ensure};
use caulk_lab::cluster::{Cluster, Options};

/// Each has a node of its own, since refusals of one kind are logged only now and then.
#[test]
fn s2612_no_bytes_of_a_malformed_request_are_logged() -> Result<()> {
    const SECRET: &str = "83014752";
    let encoded_twice = format!(r#""{{\"name\": \"root\", \"password\": \"{SECRET}\"}}""#);
    let unquoted = format!(r#"{{"name": "root", "password": {SECRET}}}"#);
    for body in [encoded_twice, unquoted] {
        let cluster = Cluster::found(&Options { nodes: 1, ..Options::default() })?;
        let (url, log) = (cluster[0].endpoint(), &cluster[0].log);
        ensure!(post(&url, "/v3/auth/authenticate", &body).is_err());
        wait_for_words(log, "refused etcdserverpb.Auth/Authenticate")?;
        ensure!(ureq::get(format!("{url}/version")).header("Origin", SECRET).call().is_err());
        let logged = wait_for_words(log, "is not in --cors")?;
        ensure!(!logged.contains(SECRET), "{logged}");
    }
    Ok(())
}
