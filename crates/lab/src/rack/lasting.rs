//! Whether the full rate lasts: the p99 of the time after it is back beside the usual one, and every later fall.

use super::full_rate::FullRate;
use super::plan::Plan;
use super::record::{ClientRecord, Outage};
use crate::load::Latencies;
use crate::page::rounded;
use serde::Serialize;
use std::fmt;

const MOST_RISE: f64 = 2.0;
/// A p99 of fewer writes rests on under ten. Among hundreds of such clusters, some would double theirs by chance.
const ENOUGH_WRITES: u64 = 1000;

/// One busy cluster in one outage, or all the light ones together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
struct P99s {
    usual_p99_ms: f64,
    next_p99_ms: f64,
    p99_limit_ms: f64,
}

impl P99s {
    fn of_clusters_with_four(clients: &[&ClientRecord]) -> P99s {
        let p99 = |part: fn(&ClientRecord) -> &Latencies| {
            let mut all = Latencies::default();
            clients.iter().for_each(|client| all.add(part(client)));
            all.ms(0.99)
        };
        let usual_p99_ms = p99(|client| &client.usual);
        let next_p99_ms = p99(|client| &client.sequel.latencies);
        P99s { usual_p99_ms, next_p99_ms, p99_limit_ms: MOST_RISE * usual_p99_ms }
    }

    /// Its every write waits for the fsync window, so what it did with more members is no measure.
    fn of_cluster_with_three(client: &ClientRecord, full: FullRate) -> P99s {
        P99s { p99_limit_ms: full.prompt_ms, ..P99s::of_clusters_with_four(&[client]) }
    }

    fn worst(all: impl IntoIterator<Item = P99s>) -> Option<P99s> {
        let strain = |one: &P99s| one.next_p99_ms / one.p99_limit_ms;
        all.into_iter().max_by(|a, b| strain(a).total_cmp(&strain(b)))
    }

    fn held(&self) -> bool {
        self.next_p99_ms <= self.p99_limit_ms
    }
}

impl fmt::Display for P99s {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let P99s { usual_p99_ms, next_p99_ms, p99_limit_ms } = self;
        let verdict = if self.held() { "met" } else { "MISSED" };
        write!(
            f,
            "{next_p99_ms:.1} ms, usually {usual_p99_ms:.1}; the limit of {p99_limit_ms:.1} is {verdict}"
        )
    }
}

#[derive(Serialize)]
struct LongestFall {
    outage: u32,
    cluster: usize,
    after_full_rate_s: f64,
    seconds: f64,
    lowest_share: f64,
    highest_p99_ms: f64,
}

/// Of the clusters that got back to their full rate.
#[derive(Default, Serialize)]
pub struct Lasting {
    /// The nearest to its limit, or furthest beyond it, of those in which four nodes or more run.
    #[serde(flatten)]
    with_four: Option<P99s>,
    p99_with_three: Option<P99s>,
    /// How many of them were not watched for the whole of the plan's time.
    p99_cut_short: usize,
    /// In that time. It counts those that were made in the outage, and time out only then.
    next_failed_calls: u64,
    later_falls: usize,
    later_falls_s: f64,
    longest_later_fall: Option<LongestFall>,
    #[serde(skip)]
    seconds: f64,
}

impl Lasting {
    pub fn of(plan: &Plan, outages: &[Outage]) -> Lasting {
        let mut lasting = Lasting { seconds: plan.lasting.as_secs_f64(), ..Lasting::default() };
        for (number, outage) in (0..).zip(outages) {
            let (mut with_four, mut with_three, mut light) = (Vec::new(), Vec::new(), Vec::new());
            for client in outage.clients.iter().filter(|client| client.full_rate.is_some()) {
                lasting.count(number, client);
                let ageing = plan.ageing_after(number, client.cluster);
                if !ageing.is_zero() {
                    with_three.push(P99s::of_cluster_with_three(client, FullRate::of(client, ageing)));
                } else if client.usual.count() >= ENOUGH_WRITES {
                    with_four.push(P99s::of_clusters_with_four(&[client]));
                } else {
                    light.push(client);
                }
            }
            with_four.extend((!light.is_empty()).then(|| P99s::of_clusters_with_four(&light)));
            lasting.with_four = P99s::worst(with_four.into_iter().chain(lasting.with_four));
            lasting.p99_with_three = P99s::worst(with_three.into_iter().chain(lasting.p99_with_three));
        }
        lasting.later_falls_s = rounded(lasting.later_falls_s);
        lasting
    }

    fn count(&mut self, outage: u32, client: &ClientRecord) {
        self.p99_cut_short += usize::from(client.sequel.seconds < self.seconds);
        self.next_failed_calls += client.sequel.failed_calls;
        for fall in &client.falls {
            let seconds = fall.until - fall.from;
            self.later_falls += 1;
            self.later_falls_s += seconds;
            if self.longest_later_fall.as_ref().is_none_or(|longest| longest.seconds < seconds) {
                self.longest_later_fall = Some(LongestFall {
                    outage: outage + 1,
                    cluster: client.cluster,
                    after_full_rate_s: rounded(fall.from - client.full_rate.unwrap_or(0.0)),
                    seconds: rounded(seconds),
                    lowest_share: rounded(fall.lowest_share),
                    highest_p99_ms: fall.highest_p99_ms,
                });
            }
        }
    }

    pub fn held(&self) -> bool {
        self.with_four.iter().chain(&self.p99_with_three).all(P99s::held)
            && self.p99_cut_short + self.later_falls == 0
    }

    pub fn lines(&self) -> Vec<String> {
        let Lasting { seconds, p99_cut_short, next_failed_calls, later_falls, later_falls_s, .. } = self;
        let worst = |name, p99s: Option<P99s>| Some(format!("  the worst with {name}: {}", p99s?));
        let mut lines = vec![format!(
            "the p99 of the next {seconds} s ({next_failed_calls} calls failed, {p99_cut_short} clusters were not watched for so long):"
        )];
        lines.extend(worst("four nodes or more", self.with_four));
        lines.extend(worst("three", self.p99_with_three));
        lines.push(format!("later falls in the rate: {later_falls}, of {later_falls_s} s in all"));
        lines.extend(self.longest_later_fall.iter().map(|fall| {
            let LongestFall { outage, cluster, after_full_rate_s, seconds, lowest_share, highest_p99_ms } = fall;
            format!(
                "  the longest: outage {outage}, cluster {cluster}, {after_full_rate_s} s after the full rate, for \
                 {seconds} s, to {lowest_share} of the rate and a p99 of {highest_p99_ms:.0} ms"
            )
        }));
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rack::record::{Fall, Sequel};

    /// Latencies are so many writes of so many milliseconds.
    fn client(cluster: usize, usual: &[(u64, u64)], next: &[(u64, u64)]) -> ClientRecord {
        let latencies =
            |runs: &[(u64, u64)]| Vec::from_iter(runs.iter().map(|&(n, ms)| (ms * 1000, n))).into();
        let sequel = Sequel { seconds: 30.0, latencies: latencies(next), failed_calls: 0 };
        ClientRecord { cluster, full_rate: Some(6.0), usual: latencies(usual), sequel, ..Default::default() }
    }

    fn holds(flags: &str, clients: Vec<ClientRecord>) -> bool {
        Lasting::of(&Plan::parse(flags), &[Outage { clients, ..Outage::default() }]).held()
    }

    /// All five run after this outage.
    const FIVE: &str = "--clusters=20 --all-drop-fsyncs";

    #[test]
    fn each_busy_cluster_may_take_twice_as_long_as_usual() {
        let busy = |cluster, ms| client(cluster, &[(32_000, 10)], &[(236_000, 10), (4000, ms)]);
        assert!(holds(FIVE, vec![busy(0, 10), busy(1, 19)]));
        assert!(!holds(FIVE, vec![busy(0, 10), busy(1, 21)]), "together their p99 would be the usual");
    }

    #[test]
    fn light_clusters_are_judged_together() {
        let light = |cluster, slow| client(cluster, &[(40, 10)], &[(300 - slow, 10), (slow, 50)]);
        assert!(holds(
            FIVE,
            (0..20).map(|cluster| light(cluster, if cluster == 0 { 6 } else { 1 })).collect()
        ));
        assert!(!holds(FIVE, (0..20).map(|cluster| light(cluster, 6)).collect()));
    }

    #[test]
    fn three_nodes_may_wait_one_window_and_not_two() {
        let held = |ms| holds("--clusters=1 --worst-case", vec![client(0, &[(40, 10)], &[(300, ms)])]);
        assert_eq!([2100, 4100].map(held), [true, false]);
    }

    #[test]
    fn a_later_fall_or_too_short_a_watch_shows_nothing_to_last() {
        let good = client(0, &[(40, 10)], &[(300, 10)]);
        let falls = vec![Fall { from: 90.0, until: 91.0, lowest_share: 0.5, highest_p99_ms: 600.0 }];
        let sequel = Sequel { seconds: 12.0, ..good.sequel.clone() };
        assert!(!holds(FIVE, vec![ClientRecord { falls, ..good.clone() }]));
        assert!(!holds(FIVE, vec![ClientRecord { sequel, ..good }]));
    }
}
