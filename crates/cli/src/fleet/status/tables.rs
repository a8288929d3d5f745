//! The fleet by machine or by rack, and one cluster by member.

use crate::fleet::census::{Identity, Seen, client_url};
use crate::status::render;
use caulk_node::State;
use caulk_server::units::format_size;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Grouping {
    Machine,
    Rack,
}

#[derive(Default, Serialize)]
pub struct Row<'a> {
    /// With the keepers, as are the next two.
    pub members: usize,
    pub silent: usize,
    pub serving: usize,
    pub leaders: usize,
    pub keepers: usize,
    pub lacking_bytes: u64,
    pub builds: BTreeSet<&'a str>,
}

pub fn rows<'a>(clusters: &'a [Seen], grouping: Grouping) -> BTreeMap<&'a String, Row<'a>> {
    let mut rows = BTreeMap::<_, Row>::new();
    for seen in clusters {
        for (member, answer) in
            seen.answers.iter().chain(&seen.keepers).filter(|(member, _)| seen.is_selected(member))
        {
            let name =
                if grouping == Grouping::Rack { &seen.lock.machine_of(member).rack } else { &member.machine };
            let row = rows.entry(name).or_default();
            row.members += 1;
            row.keepers += usize::from(member.keeper.is_some());
            row.silent += usize::from(answer.is_err());
            if let Ok(status) = answer {
                row.serving += usize::from(status.state == State::Serving && !status.removed);
                row.leaders += usize::from(status.takes_writes);
                row.lacking_bytes += status.lacking_bytes;
                row.builds.insert(&status.build);
            }
        }
    }
    rows
}

pub fn table(rows: &BTreeMap<&String, Row>, grouping: Grouping) -> String {
    let first = if grouping == Grouping::Rack { "RACK" } else { "MACHINE" };
    let header =
        [first, "MEMBERS", "SILENT", "SERVING", "LEADERS", "KEEPERS", "TO FETCH", "BUILD"].map(String::from);
    let cells = |(name, row): (&&String, &Row)| {
        let [members, silent, serving, leaders, keepers] =
            [row.members, row.silent, row.serving, row.leaders, row.keepers].map(|it| it.to_string());
        let builds = Vec::from_iter(row.builds.iter().copied()).join(" ");
        [name.to_string(), members, silent, serving, leaders, keepers, format_size(row.lacking_bytes), builds]
    };
    render::table(&Vec::from_iter(std::iter::once(header).chain(rows.iter().map(cells))))
}

pub fn members(seen: &Seen) -> String {
    let mut parts = vec![render::nodes(&seen.report)];
    // The diagnosis does not know the lock, and would advise founding a cluster whose disks are missing.
    if seen.identity() == Identity::AsRecorded {
        parts.push(render::verdict(&seen.report));
    }
    if let Some((_, leader)) = seen.leader() {
        let voters = leader.members.iter().filter(|it| it.kind != caulk_node::MemberKind::Learner).count();
        let counting = seen.heard().filter(|(_, status)| status.counts).count();
        parts.push(format!("{} more may fail before writes stop.", counting.saturating_sub(voters / 2 + 1)));
    }
    let urls =
        Vec::from_iter(seen.cluster.members.iter().map(|member| client_url(seen.lock, member).to_string()));
    parts.push(format!("For other commands: --endpoints {}", urls.join(",")));
    parts.join("\n\n")
}
