//! What creeps up on a cluster that works: settings that have come to differ, and certificates that run out.

use super::warning::Warning;
use caulk_node::Status;
use std::collections::BTreeMap;

const CERTIFICATE_DAYS: i64 = 7;

pub fn expires_soon(node: &Status) -> bool {
    node.certificate.is_some_and(|life| life.left_s < CERTIFICATE_DAYS * 86_400)
}

/// Some authorities issue certificates for only a day. Those are trouble once the usual time to renew them has passed.
pub fn is_renewal_overdue(node: &Status) -> bool {
    expires_soon(node) && node.certificate.is_some_and(|life| life.left_s < life.whole_s / 4)
}

/// Such as "/etc/caulk/n1.pem is of no use: ...".
pub fn certificate_trouble(node: &Status) -> Option<String> {
    node.certificate_troubles.first_key_value().map(|(file, why)| format!("{file} {why}"))
}

/// A keeper has no use for most settings, and is refused if it differs in the others.
pub(super) fn drift(others: &[&Status], keepers: &[&Status]) -> Vec<Warning> {
    let nodes = [others, keepers].concat();
    let members =
        Vec::from_iter(nodes.iter().filter(|node| expires_soon(node)).map(|node| node.name.clone()));
    let left_s = nodes.iter().filter_map(|node| Some(node.certificate?.left_s)).min();
    let expiry =
        left_s.filter(|_| !members.is_empty()).map(|left_s| Warning::CertificateExpires { members, left_s });
    differences(others).into_iter().chain(expiry).collect()
}

/// Only a warning, since members differ during every rolling change. An older program reports no settings.
fn differences(nodes: &[&Status]) -> Vec<Warning> {
    let mut settings = BTreeMap::<&String, BTreeMap<String, Vec<String>>>::new();
    for node in nodes {
        for (setting, value) in &node.settings {
            settings.entry(setting).or_default().entry(value.clone()).or_default().push(node.name.clone());
        }
    }
    let differing = settings.into_iter().filter(|(_, values)| values.len() > 1);
    differing.map(|(setting, values)| Warning::SettingDiffers { setting: setting.clone(), values }).collect()
}
