//! Mutual TLS on both ports of a cluster, with the flags that caulk and etcd have in common.

use crate::cluster::{BACKGROUND, Cluster, PROMISED_RECOVERY};
use crate::grpc::{Endpoint, plain};
use crate::load;
use anyhow::Result;
use caulk_server::admin;
use caulk_server::dial::DialArgs;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use std::fs;

/// One certificate serves every node and client. It names the default administrator, who may found a cluster.
pub fn secure(cluster: &mut Cluster) -> Result<()> {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;
    // etcd also checks the address that a peer's connection comes from. A client may dial one of the lab's proxies.
    let hosts = cluster.everyone().into_iter().map(|i| cluster[i].client_address.ip().to_string());
    let others = ["127.0.0.1".into(), cluster.subnet.own_ip().to_string()];
    let mut subject = CertificateParams::new(hosts.chain(others).collect::<Vec<_>>())?;
    subject.distinguished_name.push(DnType::CommonName, "root");
    let key = KeyPair::generate()?;
    let certificate = subject.signed_by(&key, &authority)?;

    let mut flags = Vec::new();
    for (name, pem) in
        [("trusted-ca", authority.pem()), ("cert", certificate.pem()), ("key", key.serialize_pem())]
    {
        let path = cluster.dir().join(format!("{name}.pem"));
        fs::write(&path, pem)?;
        flags.extend(["", "peer-"].map(|port| format!("--{port}{name}-file={}", path.display())));
    }
    for i in cluster.everyone() {
        cluster[i].scheme = "https";
        cluster[i].args.extend(flags.clone());
    }
    Ok(())
}

/// Starts the members and founds the cluster, whether it has been secured or not.
pub fn found(cluster: &mut Cluster) -> Result<Vec<Endpoint>> {
    cluster.start(&cluster.all())?;
    let dial = dial_args(cluster)?;
    let endpoints = Endpoint::all(&dial)?;
    BACKGROUND.block_on(async {
        load::gather(&endpoints, PROMISED_RECOVERY).await?;
        admin::init(&dial.dialer()?, &dial.endpoints, PROMISED_RECOVERY).await
    })?;
    Ok(endpoints)
}

/// How a client reaches the cluster, whether it has been secured or not.
pub fn dial_args(cluster: &Cluster) -> Result<DialArgs> {
    let file = |name| Some(cluster.dir().join(format!("{name}.pem"))).filter(|path| path.exists());
    Ok(DialArgs {
        user: None,
        cacert: file("trusted-ca"),
        cert: file("cert"),
        key: file("key"),
        ..plain(&cluster.endpoints())?
    })
}
