//! A configuration as it is written and sent. These are version 1's types, and without what later versions added, its bytes.

use super::{Duty, EraRecord, KeeperInfo, Leap, MemberInfo, Retired, Succession, Tenure};
use crate::secrets::Secrets;
use crate::{DirectoryId, Member, Members, Version};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
struct Configuration {
    version: Version,
    members: Vec<MemberInfo>,
    voters: Members,
    other_voters: Members,
    step: Step,
    removed: Vec<Member>,
    secrets: Secrets,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Announce,
    Switch,
    Finish,
    WithKeepers(super::Step, Vec<KeeperInfo>),
    WithSuccession(super::Step, Vec<KeeperInfo>, Option<Succession>, Vec<Retired>),
    WithTenures(super::Step, Vec<KeeperInfo>, Option<Succession>, Vec<Retired>, Vec<(Member, Tenure)>),
    WithEras(
        super::Step,
        Vec<KeeperInfo>,
        Option<Succession>,
        Vec<Retired>,
        Vec<(Member, Tenure)>,
        Vec<EraRecord>,
    ),
    /// No configuration has both these and eras.
    WithLeaps(
        super::Step,
        Vec<KeeperInfo>,
        Option<Succession>,
        Vec<Retired>,
        Vec<(Member, Tenure)>,
        Vec<Leap>,
    ),
    WithDuties(
        super::Step,
        Vec<(KeeperInfo, Duty)>,
        Option<Succession>,
        Vec<Retired>,
        Vec<(Member, Tenure)>,
        Vec<EraRecord>,
        Vec<Leap>,
    ),
    WithKeepersDirectories(
        super::Step,
        Vec<(KeeperInfo, Duty, Option<DirectoryId>)>,
        Option<Succession>,
        Vec<Retired>,
        Vec<(Member, Tenure)>,
        Vec<EraRecord>,
        Vec<Leap>,
    ),
}

impl Serialize for super::Configuration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            version,
            members,
            voters,
            other_voters,
            step,
            removed,
            secrets,
            keepers,
            succession,
            retired,
            tenures,
            eras,
            leaps,
        } = self.clone();
        let step = match step {
            _ if keepers.iter().any(|info| info.directory.is_some()) => {
                let spread = |info @ KeeperInfo { duty, directory, .. }| (info, duty, directory);
                let keepers = keepers.into_iter().map(spread).collect();
                Step::WithKeepersDirectories(step, keepers, succession, retired, tenures, eras, leaps)
            }
            _ if keepers.iter().any(|info| info.duty != Duty::None) => {
                let keepers = keepers.into_iter().map(|info @ KeeperInfo { duty, .. }| (info, duty));
                Step::WithDuties(step, keepers.collect(), succession, retired, tenures, eras, leaps)
            }
            _ if !eras.is_empty() => Step::WithEras(step, keepers, succession, retired, tenures, eras),
            _ if !leaps.is_empty() => Step::WithLeaps(step, keepers, succession, retired, tenures, leaps),
            _ if !tenures.is_empty() => Step::WithTenures(step, keepers, succession, retired, tenures),
            _ if succession.is_some() || !retired.is_empty() => {
                Step::WithSuccession(step, keepers, succession, retired)
            }
            _ if !keepers.is_empty() => Step::WithKeepers(step, keepers),
            super::Step::Announce => Step::Announce,
            super::Step::Switch => Step::Switch,
            super::Step::Finish => Step::Finish,
        };
        let encoded = Configuration { version, members, voters, other_voters, step, removed, secrets };
        Configuration::serialize(&encoded, serializer)
    }
}

/// A configuration from a disk or a peer is checked like one that is made here.
impl<'de> Deserialize<'de> for super::Configuration {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Configuration { version, members, voters, other_voters, step, removed, secrets } =
            Configuration::deserialize(deserializer)?;
        let mut leaps = Vec::new();
        let (step, mut keepers, (succession, retired, tenures, eras)) = match step {
            Step::Announce => (super::Step::Announce, Vec::new(), Default::default()),
            Step::Switch => (super::Step::Switch, Vec::new(), Default::default()),
            Step::Finish => (super::Step::Finish, Vec::new(), Default::default()),
            Step::WithKeepers(step, keepers) => (step, keepers, Default::default()),
            Step::WithSuccession(step, keepers, succession, retired) => {
                (step, keepers, (succession, retired, Vec::new(), Vec::new()))
            }
            Step::WithTenures(step, keepers, succession, retired, tenures) => {
                (step, keepers, (succession, retired, tenures, Vec::new()))
            }
            Step::WithEras(step, keepers, succession, retired, tenures, eras) => {
                (step, keepers, (succession, retired, tenures, eras))
            }
            Step::WithLeaps(step, keepers, succession, retired, tenures, recorded) => {
                leaps = recorded;
                (step, keepers, (succession, retired, tenures, Vec::new()))
            }
            Step::WithDuties(step, keepers, succession, retired, tenures, eras, recorded) => {
                leaps = recorded;
                let keepers = keepers.into_iter().map(|(info, duty)| KeeperInfo { duty, ..info });
                (step, keepers.collect(), (succession, retired, tenures, eras))
            }
            Step::WithKeepersDirectories(step, keepers, succession, retired, tenures, eras, recorded) => {
                leaps = recorded;
                let joined = |(info, duty, directory)| KeeperInfo { duty, directory, ..info };
                (step, keepers.into_iter().map(joined).collect(), (succession, retired, tenures, eras))
            }
        };
        keepers.iter_mut().for_each(|info| info.member = Member::at(&info.address));
        let decoded = Self {
            version,
            members,
            voters,
            other_voters,
            step,
            removed,
            secrets,
            keepers,
            succession,
            retired,
            tenures,
            eras,
            leaps,
        };
        decoded.checked().map_err(serde::de::Error::custom)
    }
}
