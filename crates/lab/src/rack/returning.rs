//! How the members that return catch up, and what their clusters' clients notice of that, and of their absence.

use super::plan::{Plan, name};
use super::record::{ClientRecord, Metadata, NodeRecord, Outage};
use crate::load::Latencies;
use crate::page::rounded;
use serde::Serialize;

type Milestone = fn(&Member) -> Option<f64>;

const MILESTONES: [(&str, Milestone); 4] = [
    ("acknowledges", |member| member.acknowledges_s),
    ("votes", |member| member.votes_s),
    ("is ready", |member| member.ready_s),
    ("is verified", |member| member.verified_s),
];

/// Times run from its own start. `None` if the watch ended first.
#[derive(Serialize)]
struct Member {
    cluster: usize,
    name: String,
    /// How many of its cluster stood in the rack.
    down: usize,
    wiped: bool,
    acknowledges_s: Option<f64>,
    votes_s: Option<f64>,
    ready_s: Option<f64>,
    verified_s: Option<f64>,
    fetched_bytes: u64,
}

impl Member {
    fn of(plan: &Plan, node: &NodeRecord) -> Option<Member> {
        let started = node.started?;
        let since_start = |at: Option<f64>| at.map(|at| rounded(at - started));
        Some(Member {
            cluster: node.cluster,
            name: name(node.member),
            down: plan.down_of(node.cluster),
            wiped: node.metadata == Metadata::Lost,
            acknowledges_s: since_start(node.acknowledges),
            votes_s: since_start(node.votes),
            ready_s: since_start(node.ready),
            verified_s: since_start(node.whole),
            fetched_bytes: node.counters.bytes_fetched,
        })
    }
}

/// The writes of one busy cluster. A p99 is `None` for a time that was too short to hold a second of them.
#[derive(Serialize)]
struct Writes {
    cluster: usize,
    down: usize,
    usual_p99_ms: f64,
    dark_writes_per_s: f64,
    dark_p99_ms: Option<f64>,
    /// From the full rate until its last returning member is ready. From the power's return, if the rate never came back.
    catching_up_p99_ms: Option<f64>,
    /// From then until the watch ended.
    caught_up_p99_ms: Option<f64>,
}

impl Writes {
    fn of(plan: &Plan, client: &ClientRecord, nodes: &[NodeRecord]) -> Writes {
        let between = |from: f64, until: f64| {
            let mut all = Latencies::default();
            let within = |middle: f64| (from..until).contains(&middle);
            let seconds = client.seconds.iter().filter(|second| within(second.from.midpoint(second.until)));
            seconds.for_each(|second| all.add(&second.latencies()));
            all
        };
        let p99 = |latencies: Latencies| (latencies.count() > 0).then(|| latencies.ms(0.99));
        let back = plan.dark.as_secs_f64();
        let full_rate = client.full_rate.unwrap_or(back);
        let returned = nodes.iter().filter(|node| node.cluster == client.cluster && node.started.is_some());
        let ready = returned.map(|node| node.ready.unwrap_or(f64::MAX)).fold(full_rate, f64::max);
        let dark = between(0.0, back);
        Writes {
            cluster: client.cluster,
            down: plan.down_of(client.cluster),
            usual_p99_ms: client.usual.ms(0.99),
            dark_writes_per_s: rounded(dark.count() as f64 / back),
            dark_p99_ms: p99(dark),
            catching_up_p99_ms: p99(between(full_rate, ready)),
            caught_up_p99_ms: p99(between(ready, f64::MAX)),
        }
    }
}

/// Of the last outage, which alone is watched to its end, and of the clusters that took writes after it.
#[derive(Serialize)]
pub struct Returning {
    /// Each of these counts the plan's patience for a member that never got there.
    slowest_acknowledges_s: f64,
    slowest_votes_s: f64,
    slowest_ready_s: f64,
    returning_members: Vec<Member>,
    busy_clusters: Vec<Writes>,
}

impl Returning {
    pub fn of(plan: &Plan, outage: &Outage) -> Returning {
        let writing = || outage.clients.iter().filter(|client| client.first_write.is_some());
        let nodes = outage.nodes.iter().filter(|node| writing().any(|client| client.cluster == node.cluster));
        let members: Vec<_> = nodes.filter_map(|node| Member::of(plan, node)).collect();
        let [slowest_acknowledges_s, slowest_votes_s, slowest_ready_s, _] = MILESTONES.map(|(_, time)| {
            members
                .iter()
                .map(|member| time(member).unwrap_or(plan.patience.as_secs_f64()))
                .fold(0.0, f64::max)
        });
        let busy = writing().filter(|client| !client.seconds.is_empty());
        Returning {
            slowest_acknowledges_s,
            slowest_votes_s,
            slowest_ready_s,
            returning_members: members,
            busy_clusters: busy.map(|client| Writes::of(plan, client, &outage.nodes)).collect(),
        }
    }

    /// The worst of each figure, among the clusters that had so many members `down`.
    pub fn lines(&self, down: usize) -> Vec<String> {
        let members: Vec<_> = self.returning_members.iter().filter(|member| member.down == down).collect();
        let slowest = |(name, time): (&str, Milestone)| match members
            .iter()
            .filter(|member| time(member).is_none())
            .count()
        {
            0 => format!("{name} {} s", members.iter().flat_map(|member| time(member)).fold(0.0, f64::max)),
            missed => format!("{name}: {missed} had not got there"),
        };
        let busy: Vec<_> = self.busy_clusters.iter().filter(|writes| writes.down == down).collect();
        let worst = |p99: fn(&Writes) -> Option<f64>| {
            busy.iter()
                .flat_map(|writes| p99(writes))
                .reduce(f64::max)
                .map_or("-".into(), |ms| format!("{ms:.1}"))
        };
        let mut lines = Vec::new();
        if !members.is_empty() {
            let times = MILESTONES.map(slowest).join(", ");
            lines.push(format!("  the slowest of {} returning members: {times}", members.len()));
        }
        if let Some(fewest) = busy.iter().map(|writes| writes.dark_writes_per_s).reduce(f64::min) {
            lines.push(format!(
                "  the worst p99 of a busy cluster, in ms: usual {}, dark {} (at {fewest} writes a second), while members catch \
                 up {}, afterwards {}",
                worst(|writes| Some(writes.usual_p99_ms)),
                worst(|writes| writes.dark_p99_ms),
                worst(|writes| writes.catching_up_p99_ms),
                worst(|writes| writes.caught_up_p99_ms),
            ));
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rack::record::Second;

    /// The power is back after 5 s, and the full rate after 7. The writes of each second take as many hundredths of a millisecond
    /// as seconds are left until the twentieth, so a p99 names the first second that it covers.
    fn p99s(ready: [Option<f64>; 2]) -> [Option<f64>; 3] {
        let second = |at: u8| Second {
            from: at.into(),
            until: (at + 1).into(),
            micros: vec![(10 * u64::from(20 - at), 9)],
        };
        let client = ClientRecord {
            full_rate: Some(7.0),
            seconds: (0..20).map(second).collect(),
            ..Default::default()
        };
        let nodes = ready.map(|ready| NodeRecord { started: Some(5.0), ready, ..NodeRecord::default() });
        let writes = Writes::of(&Plan::parse("--clusters=1 --down=2"), &client, &nodes);
        [writes.dark_p99_ms, writes.catching_up_p99_ms, writes.caught_up_p99_ms]
    }

    #[test]
    fn catching_up_lasts_from_the_full_rate_until_the_last_member_is_ready() {
        assert_eq!(p99s([Some(9.0), Some(12.0)]), [Some(0.2), Some(0.13), Some(0.08)]);
        assert_eq!(p99s([Some(9.0), None]), [Some(0.2), Some(0.13), None]);
        assert_eq!(p99s([Some(6.0), Some(6.0)]), [Some(0.2), None, Some(0.13)]);
    }
}
