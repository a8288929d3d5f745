//! Whether a new member or keeper would share a machine, as far as the addresses and this machine's name servers show.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use std::net::IpAddr;

/// Fails if a member at `address` would share its machine with one that stays. Only warns on loopback, or if it `is_allowed`.
/// A host that `look_up` cannot find is compared as it is written.
pub async fn check_machine(
    address: &str,
    old: Option<&str>,
    members: &[&str],
    is_allowed: bool,
    look_up: impl AsyncFn(String) -> Vec<IpAddr>,
) -> Result<Option<String>> {
    let host = host_of(address);
    let own = look_up(host.clone()).await;
    let theirs = join_all(members.iter().map(|member| look_up(host_of(member)))).await;
    let by_name = Vec::from_iter(members.iter().filter(|member| host_of(member) == host));
    let by_ip = members.iter().zip(&theirs).filter(|(_, ips)| ips.iter().any(|ip| own.contains(ip)));
    // Each is judged by itself, since a proxy can give all the names one address.
    let there = [by_name, by_ip.map(|(member, _)| member).collect()];
    let mut neighbours = there.into_iter().filter(|there| there.len() < members.len()).flatten();
    let Some(neighbour) = neighbours.find(|&&member| Some(member) != old) else { return Ok(None) };
    let fact = format!(
        "{address} is on the same machine as the member at {neighbour}, so one failure would take both"
    );
    ensure!(
        is_allowed || host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()),
        "{fact}; nothing was changed. Choose another machine, or add --allow-shared-machine"
    );
    Ok(Some(format!("Warning: {fact}.")))
}

fn host_of(address: &str) -> String {
    let authority = address.split_once("://").map_or(address, |(_, rest)| rest);
    let host = authority.rsplit_once(':').map_or(authority, |(host, _)| host).trim_matches(['[', ']', '.']);
    host.parse().map_or(host.to_ascii_lowercase(), |ip: IpAddr| ip.to_canonical().to_string())
}

#[test]
fn a_second_member_on_a_machine_is_refused_unless_that_is_plainly_meant() {
    let judge = |new: &str, hosts: [&str; 2], is_allowed| {
        let [old, other] = [0, 1].map(|id| format!("http://{}:{id}", hosts[id]));
        let look_up = async |host: String| match &*host {
            "alias.example" | "other.example" => vec![IpAddr::from([192, 0, 2, 2])],
            _ => Vec::from_iter(host.parse().ok()),
        };
        let (new, members) = (format!("http://{new}:9"), [&*old, &*other]);
        let check = check_machine(&new, Some(&old), &members, is_allowed, look_up);
        match futures_util::FutureExt::now_or_never(check).unwrap() {
            Ok(None) => "goes on",
            Ok(Some(_)) => "warns",
            Err(_) => "refuses",
        }
    };
    assert_eq!(judge("c.example", ["a.example", "b.example"], false), "goes on");
    assert_eq!(judge("a.example", ["a.example", "b.example"], false), "goes on");
    assert_eq!(judge("a.example", ["a.example", "a.example"], false), "goes on");
    assert_eq!(judge("B.example.", ["a.example", "b.example"], false), "refuses");
    assert_eq!(judge("[2001:db8:0::2]", ["[2001:db8::1]", "[2001:db8::2]"], false), "refuses");
    assert_eq!(judge("alias.example", ["192.0.2.1", "192.0.2.2"], false), "refuses");
    assert_eq!(judge("alias.example", ["a.example", "other.example"], false), "refuses");
    assert_eq!(judge("alias.example", ["other.example", "alias.example"], false), "refuses");
    assert_eq!(judge("b.example", ["a.example", "b.example"], true), "warns");
    assert_eq!(judge("127.0.0.2", ["127.0.0.1", "127.0.0.2"], false), "warns");
}
