//! Judges each cluster from the damage that it was dealt and the rules of recovery, not from what it says.
//!
//! Before the cut all five were serving, so the two survivors still are. By R5's second row, a returning node
//! can then recover on their word unless its damage makes it assume every permit, and it makes a third.

use super::plan::Plan;
use super::record::{ClientRecord, NodeRecord, Outage, Permit, Stalled};
use caulk_node::State;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Recovered,
    CorrectRefusal,
    NeedlessRefusal,
    /// It took writes although it could not prove its history.
    ShouldHaveRefused,
    /// The two survivors alone acknowledged a write.
    WroteInTheDark,
    /// It lost every copy of an entry and took no writes, but no node said why.
    UnreportedLoss,
}

/// Times run from the start of the returning node that made recovery possible.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub outage: u32,
    pub cluster: usize,
    pub rate: u32,
    pub outcome: Outcome,
    /// That start, in seconds since the cut.
    pub possible_at: f64,
    pub first_write_s: Option<f64>,
    pub full_rate_s: Option<f64>,
    /// Until every returning node has verified and repaired all that it holds.
    pub whole_s: Option<f64>,
    /// By the returning nodes, in starting and scrubbing.
    pub bytes_read: u64,
    /// To the returning nodes, for repair and catching up.
    pub bytes_fetched: u64,
    pub story: Vec<String>,
}

pub fn judge_all(plan: &Plan, number: u32, outage: &Outage) -> Vec<Verdict> {
    let mut nodes: BTreeMap<usize, Vec<&NodeRecord>> = BTreeMap::new();
    outage.nodes.iter().for_each(|node| nodes.entry(node.cluster).or_default().push(node));
    let judge_one = |client: &ClientRecord| {
        let doomed = plan.is_doomed(number, client.cluster);
        let mut verdict = judge(number, client, nodes.get(&client.cluster)?, doomed);
        verdict
            .story
            .extend(outage.stalled.iter().filter(|node| node.cluster == client.cluster).map(last_words));
        Some(verdict)
    };
    outage.clients.iter().filter_map(judge_one).collect()
}

fn judge(outage: u32, client: &ClientRecord, nodes: &[&NodeRecord], doomed: bool) -> Verdict {
    let returned: Vec<_> = nodes.iter().filter(|node| node.started.is_some()).collect();
    let best = returned.iter().map(|node| node.permit).min().unwrap_or(Permit::Yes);
    let starts =
        |most: Permit| returned.iter().filter(move |node| node.permit <= most).flat_map(|node| node.started);
    // With all five answering, R5's last rows apply. They need no permit's absence, but may find a loss.
    let all_five = returned.len() == nodes.len();
    let possible_at =
        starts(Permit::Perhaps).reduce(f64::min).or(starts(Permit::Yes).reduce(f64::max)).unwrap_or(0.0);
    let reports_loss = returned.iter().any(|node| node.state == State::Lost);
    let outcome = match client.first_write {
        _ if nodes.iter().all(|node| node.killed < client.last_sent) => Outcome::WroteInTheDark,
        Some(_) if doomed || (best == Permit::Yes && !all_five) => Outcome::ShouldHaveRefused,
        Some(_) => Outcome::Recovered,
        None if doomed && !reports_loss => Outcome::UnreportedLoss,
        None if !doomed && (best == Permit::No || all_five && !reports_loss) => Outcome::NeedlessRefusal,
        None => Outcome::CorrectRefusal,
    };
    let since = |at: Option<f64>| at.map(|at| at - possible_at);
    let whole = returned.iter().try_fold(possible_at, |latest, node| Some(latest.max(node.whole?)));
    Verdict {
        outage,
        cluster: client.cluster,
        rate: client.rate,
        outcome,
        possible_at,
        first_write_s: since(client.first_write),
        full_rate_s: since(client.full_rate),
        whole_s: since(whole.filter(|_| outcome == Outcome::Recovered)),
        bytes_read: nodes
            .iter()
            .map(|node| node.counters.bytes_read_at_start + node.counters.bytes_scrubbed)
            .sum(),
        bytes_fetched: nodes.iter().map(|node| node.counters.bytes_fetched).sum(),
        story: nodes.iter().map(|node| story(node, possible_at)).collect(),
    }
}

fn story(node: &NodeRecord, possible_at: f64) -> String {
    let damage = if node.damage.is_empty() { "undamaged".into() } else { node.damage.join(", ") };
    let end = match (node.started, node.serving) {
        (None, _) => "stayed down".into(),
        (_, Some(serving)) => format!("seen serving at {:.1} s", serving - possible_at),
        _ => format!("{:?}: {}", node.state, node.detail),
    };
    format!("n{} ({damage}) {end}", node.member + 1)
}

fn last_words(node: &Stalled) -> String {
    let words = match &node.status {
        Ok(status) => format!("term {}, permits {:?}: {}", status.term, status.permits, status.detail),
        Err(error) => error.clone(),
    };
    format!("n{} at the end: {words}", node.member + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOWN: (Option<f64>, Permit) = (None, Permit::No);
    const WIPED: (Option<f64>, Permit) = (Some(5.0), Permit::Yes);
    const DAMAGED: (Option<f64>, Permit) = (Some(6.0), Permit::No);

    fn verdict(rack: [(Option<f64>, Permit); 3], first_write: Option<f64>, doomed: bool) -> Verdict {
        let nodes = rack.map(|(started, permit)| NodeRecord { started, permit, ..NodeRecord::default() });
        judge(0, &ClientRecord { first_write, ..ClientRecord::default() }, &nodes.each_ref(), doomed)
    }

    #[test]
    fn time_runs_from_the_first_node_that_the_survivors_can_vouch_for() {
        let verdict = verdict([WIPED, DAMAGED, DOWN], Some(8.5), false);
        assert_eq!((verdict.outcome, verdict.first_write_s), (Outcome::Recovered, Some(2.5)));
    }

    #[test]
    fn one_such_node_is_enough() {
        assert_eq!(verdict([DOWN, DAMAGED, DOWN], None, false).outcome, Outcome::NeedlessRefusal);
    }

    #[test]
    fn a_wiped_node_cannot_be_the_only_one_to_join_the_survivors() {
        assert_eq!(verdict([WIPED, DOWN, DOWN], None, false).outcome, Outcome::CorrectRefusal);
        assert_eq!(verdict([WIPED, DOWN, DOWN], Some(8.0), false).outcome, Outcome::ShouldHaveRefused);
    }

    #[test]
    fn with_all_five_back_only_a_reported_loss_excuses_silence() {
        assert_eq!(verdict([WIPED; 3], None, false).outcome, Outcome::NeedlessRefusal);
    }

    #[test]
    fn two_survivors_acknowledge_nothing_that_was_sent_after_the_cut() {
        let nodes = [0.1, 0.1, 0.3].map(|killed| NodeRecord { killed, ..NodeRecord::default() });
        let outcome = |last_sent| {
            judge(0, &ClientRecord { last_sent, ..ClientRecord::default() }, &nodes.each_ref(), false).outcome
        };
        assert_eq!([0.2, 0.4].map(outcome), [Outcome::CorrectRefusal, Outcome::WroteInTheDark]);
    }

    #[test]
    fn a_doomed_cluster_must_refuse_and_say_why() {
        assert_eq!(verdict([DAMAGED; 3], Some(8.0), true).outcome, Outcome::ShouldHaveRefused);
        assert_eq!(verdict([DAMAGED; 3], None, true).outcome, Outcome::UnreportedLoss);
    }
}
