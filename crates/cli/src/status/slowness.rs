//! Says beforehand which failure would make a cluster's writes slow (R13), and what would prevent that.

use super::list;
use caulk_fleet::is_quick;
use caulk_node::{KeeperStatus, MemberKind, MemberStatus, Status};
use std::collections::BTreeSet;

/// `None` if there is nothing to foresee: writes never wait, or always do, or any failure stops them.
pub fn outlook(leader: &Status) -> Option<String> {
    let window = leader.settings.get("fsync-window").filter(|window| !window.starts_with("0n"))?;
    let survives = leader.settings.get("survive-power-loss-of")?;
    let voters = Vec::from_iter(leader.members.iter().filter(|member| member.kind != MemberKind::Learner));
    let count = voters.len();
    if count < 3 || survives == "all" {
        return None;
    }
    let fewest_down = if count == 5 { 2 } else { 1 };
    let racks = BTreeSet::from_iter(voters.iter().filter_map(|voter| voter.rack.as_ref()));
    let inside =
        |rack| Vec::from_iter(voters.iter().copied().filter(|voter| voter.rack.as_ref() == Some(rack)));
    let has_labels = racks.len() > 1 && voters.iter().all(|voter| voter.rack.is_some());
    let crowded = racks.iter().find(|&&rack| inside(rack).len() > count / 2).filter(|_| has_labels);
    let names =
        |members: &[&MemberStatus]| Vec::from_iter(members.iter().map(|it| it.name_or_address().to_owned()));

    let spares_racks = survives == "rack" && has_labels;
    if spares_racks && crowded.is_none() {
        return None;
    }
    let keepers =
        Vec::from_iter(leader.keepers.iter().filter(|keeper| super::keepers::could_help(keeper, leader)));
    if voters.iter().all(|voter| voter.rack.is_some()) && is_quick(count, count - fewest_down, keepers.len())
    {
        return Some(with_keepers(&voters, &keepers, window));
    }

    let mut cures = vec![match leader.keepers.is_empty() {
        true => "two keepers, on machines of their own (`caulk keeper add`)".to_owned(),
        false => {
            "two keepers that run, outside any rack with a majority, and a --rack on each voter".to_owned()
        }
    }];
    let failure = if let Some(rack) = crowded.filter(|_| spares_racks) {
        cures.push("no majority in one rack".to_owned());
        format!("only {}, in rack {rack}, were up", list(&names(&inside(rack))))
    } else {
        if count < 5 {
            cures.push("five voters, of which any one may be down".to_owned());
        }
        let labels = match crowded {
            _ if !has_labels => "a --rack on each member, with no majority in one, and ",
            Some(_) => "no majority in one rack, and ",
            None => "",
        };
        cures.push(format!("{labels}--survive-power-loss-of rack, if two racks never lose power together"));
        let pairs = racks.iter().filter(|&&rack| count == 5 && inside(rack).len() == 2);
        match Vec::from_iter(pairs.map(|rack| rack.as_str())).join(" or ") {
            _ if fewest_down == 1 => "any one voter were down, even for a restart".to_owned(),
            pairs if pairs.is_empty() => "any two voters were down".to_owned(),
            pairs => format!("any two voters were down, as with rack {pairs}"),
        }
    };
    cures.push("--fsync-window 0, if the disks never drop a synced write".to_owned());
    Some(format!(
        "Each write would take {window} if {failure}. To prevent that, use {}.",
        cures.join("; or ")
    ))
}

/// For `keepers` that are enough for any majority of the `voters`.
fn with_keepers(voters: &[&MemberStatus], keepers: &[&KeeperStatus], window: &str) -> String {
    let count = voters.len();
    let slows = |rack: &&str| {
        let is_outside = |other: &&Option<String>| other.as_deref() != Some(*rack);
        let up = voters.iter().map(|it| &it.rack).filter(is_outside).count();
        2 * up > count && !is_quick(count, up, keepers.iter().map(|it| &it.rack).filter(is_outside).count())
    };
    let racks = BTreeSet::from_iter(keepers.iter().filter_map(|keeper| keeper.rack.as_deref()).filter(slows));
    let example = match Vec::from_iter(racks).join(" or ") {
        racks if racks.is_empty() => String::new(),
        racks => {
            format!(", as with rack {racks}. To prevent that, move the keepers to a rack with fewer voters")
        }
    };
    let names = Vec::from_iter(keepers.iter().map(|keeper| keeper.name.as_str()));
    format!(
        "Keepers keep writes quick with {} down. Each would take {window} if {} were down as well{example}.",
        if count == 5 { "any two voters" } else { "any one voter" },
        names.join(if count == 3 { " or " } else { " and " })
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a voter's rack, and `-` is none. Those after a `+` are keepers'.
    fn of(racks: &str, survives: &str, window: &str) -> Option<String> {
        let (racks, keepers) = racks.split_once('+').unwrap_or((racks, ""));
        let keeper = |(number, rack): (u32, char)| KeeperStatus {
            name: format!("k{number}"),
            rack: (rack != '-').then(|| rack.into()),
            ..KeeperStatus::default()
        };
        let member = |(number, rack): (u32, char)| MemberStatus {
            name: format!("n{number}"),
            rack: (rack != '-').then(|| rack.into()),
            ..MemberStatus::default()
        };
        let settings = [("fsync-window", window), ("survive-power-loss-of", survives)];
        outlook(&Status {
            members: (1..).zip(racks.chars()).map(member).collect(),
            keepers: (1..).zip(keepers.chars()).map(keeper).collect(),
            settings: settings.map(|(name, value)| (name.into(), value.into())).into(),
            ..Status::default()
        })
    }

    #[test]
    fn it_names_the_smallest_failure_and_the_cures() {
        for (racks, survives, words) in [
            (
                "---",
                "three",
                "2s if any one voter were down, even for a restart. To prevent that, use two keepers, on machines of their own (`caulk keeper add`); or five voters",
            ),
            ("---", "rack", "or a --rack on each member"),
            ("-----", "three", "if any two voters were down. To"),
            (
                "aabbc",
                "three",
                "as with rack a or b. To prevent that, use two keepers, on machines of their own (`caulk keeper add`); or --survive-power-loss-of rack",
            ),
            (
                "aaabc",
                "rack",
                "if only n1, n2 and n3, in rack a, were up. To prevent that, use two keepers, on machines of their own (`caulk keeper add`); or no majority",
            ),
            (
                "abc+d",
                "three",
                "any one voter were down, even for a restart. To prevent that, use two keepers that run",
            ),
            ("aabbc+--", "three", "if any two voters were down"),
            ("aaabc+aa", "three", "if any two voters were down"),
            ("aabb-+cd", "three", "if any two voters were down"),
        ] {
            let said = of(racks, survives, "2s").unwrap_or_default();
            assert!(said.contains(words) && said.contains("--fsync-window 0"), "{said}");
        }
    }

    #[test]
    fn with_keepers_it_names_what_must_fail_besides() {
        for (racks, ending) in [
            ("aabbc+cc", "any two voters down. Each would take 2s if k1 and k2 were down as well."),
            ("aaabc+ab", "any two voters down. Each would take 2s if k2 were down as well."),
            ("abc+dd", "any one voter down. Each would take 2s if k1 or k2 were down as well."),
            ("aabbc+aa", "as with rack a. To prevent that, move the keepers to a rack with fewer voters."),
            ("abc+ab", "as with rack a or b. To prevent that, move the keepers to a rack with fewer voters."),
        ] {
            let said = of(racks, "three", "2s").unwrap_or_default();
            assert!(said.ends_with(ending), "{racks}: {said}");
        }
    }

    #[test]
    fn it_is_silent_where_no_failure_slows_writes() {
        let no_window = format!("{:?}", std::time::Duration::ZERO);
        let said = [
            of("abc", "rack", "2s"),
            of("aabbc", "all", "2s"),
            of("--", "three", "2s"),
            of("---", "three", &no_window),
        ];
        assert_eq!(said, [None, None, None, None]);
    }
}
