//! Which of a fleet's clusters would need a person after a blackout, for `plan` and `status`.

use super::scope::{count, some_of};
use super::settings::has_window;
use crate::status::Blackout;
use caulk_fleet::Lock;
use serde::Serialize;
use std::collections::BTreeMap;

/// The clusters of each kind.
#[derive(Serialize)]
pub struct Blackouts(BTreeMap<Blackout, Vec<String>>);

impl Blackouts {
    pub fn of<'a>(clusters: impl Iterator<Item = (&'a String, Blackout)>) -> Blackouts {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        clusters.for_each(|(name, kind)| kinds.entry(kind).or_default().push(name.clone()));
        Blackouts(kinds)
    }

    /// Once the `lock` has been carried out.
    pub fn planned(lock: &Lock) -> Blackouts {
        Blackouts::of(lock.clusters.iter().map(|(name, cluster)| {
            let keepers = Vec::from_iter(cluster.planned_keepers().map(|it| lock.machine_of(it).power_safe));
            let is = |setting: &str, value: &str| cluster.settings.get(setting).is_some_and(|it| it == value);
            // `caulk dev` has another default.
            let reports = if lock.trial.is_some() {
                is("after-blackout", "report")
            } else {
                !is("after-blackout", "resume")
            };
            let demands_proof = reports
                && has_window(&cluster.settings)
                && !is("survive-power-loss-of", "all")
                && cluster.planned().count() > 1;
            (name, Blackout::with_keepers(&keepers, is("strict-recovery", "true"), demands_proof))
        }))
    }

    pub fn lines(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(kind, names)| match self.0.len() {
            1 => format!("A blackout needs a person {}.", kind.when()),
            _ => format!(
                "For {} ({}), a blackout needs a person {}.",
                count(names.len(), "cluster"),
                some_of(names),
                kind.when()
            ),
        })
    }
}
