//! Judges each cluster from what was done to it, and not from what it says.
//!
//! - **It must take writes again** if a member survived the outage, and three members run with readable metadata.
//!   The survivor has forgotten nothing, and the metadata of the others rules out any quorum without it.
//! - **It must not** if three members are down or have lost their metadata, because those three may have committed
//!   something that no one else knows of. It must not either if the drill ruined every copy of an entry.
//! - If a majority survived, it must also go on in the dark, with no longer a pause than is promised.
//! - With all five running, it must take writes or report a loss.
//! - Otherwise it may do either.
//!
//! Whichever it does, the clients check that no acknowledged write is lost.

use super::plan::{MAJORITY, MEMBERS, Plan};
use super::record::{ClientRecord, Metadata, NodeRecord, Outage, Stalled};
use crate::cluster::PROMISED_RECOVERY;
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
    /// The survivors alone acknowledged a write.
    WroteWithoutQuorum,
    /// It lost every copy of an entry and took no writes, but no node said why.
    UnreportedLoss,
}

/// Times run from the start of the returning node that made recovery possible. Where a majority survived, that is the first to
/// return, since a fourth member makes writes quick.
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
    /// For how long after that its p99 has been measured.
    pub lasted_s: f64,
    /// Until every returning node that has its metadata serves watches, each from its own start.
    pub watches_s: Option<f64>,
    /// The same for those that were wiped, and must fetch the state. Zero if none was.
    pub wiped_watches_s: Option<f64>,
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
        let mut verdict = judge(
            number,
            client,
            nodes.get(&client.cluster)?,
            plan.survivors(client.cluster),
            doomed,
            plan.dark.as_secs_f64(),
        );
        let already_down = plan.already_down(client.cluster).into_iter();
        verdict.story.extend(already_down.map(|member| format!("n{} was down already", member + 1)));
        let lead = plan.switch_lead(number, client.cluster);
        verdict
            .story
            .extend((!lead.is_zero()).then(|| format!("the switch died {lead:.1?} before the power")));
        verdict
            .story
            .extend(outage.stalled.iter().filter(|node| node.cluster == client.cluster).map(last_words));
        Some(verdict)
    };
    outage.clients.iter().filter_map(judge_one).collect()
}

/// `nodes` are those of the rack, and the power came `back` so long after the cut.
fn judge(
    outage: u32,
    client: &ClientRecord,
    nodes: &[&NodeRecord],
    survivors: usize,
    doomed: bool,
    back: f64,
) -> Verdict {
    let returned: Vec<_> = nodes.iter().filter(|node| node.started.is_some()).collect();
    let starts = |counts: fn(Metadata) -> bool| {
        let mut starts: Vec<_> =
            returned.iter().filter(|node| counts(node.metadata)).flat_map(|node| node.started).collect();
        starts.sort_by(f64::total_cmp);
        starts
    };
    let (all, readable) = (starts(|_| true), starts(|metadata| metadata == Metadata::Readable));
    let perhaps_readable = starts(|metadata| metadata != Metadata::Lost);
    let all_five = survivors + all.len() == MEMBERS;
    let reports_loss = returned.iter().any(|node| node.state == State::Lost);
    let must_write = (survivors > 0 && survivors + readable.len() >= MAJORITY) || (all_five && !reports_loss);
    let must_refuse = survivors + perhaps_readable.len() < MAJORITY && !all_five;

    let kept_majority = survivors >= MAJORITY;

    // The start that made three, or else the last.
    let decisive = if kept_majority { all.first() } else { perhaps_readable.get(MAJORITY - survivors - 1) };
    let possible_at = decisive.or(all.last()).copied().unwrap_or(if kept_majority { back } else { 0.0 });
    let outcome = match client.first_write {
        _ if kept_majority && client.longest_dark_gap > PROMISED_RECOVERY.as_secs_f64() => {
            Outcome::NeedlessRefusal
        }
        _ if !kept_majority && nodes.iter().all(|node| node.killed < client.last_sent) => {
            Outcome::WroteWithoutQuorum
        }
        Some(_) if doomed || must_refuse => Outcome::ShouldHaveRefused,
        Some(_) => Outcome::Recovered,
        None if doomed && !reports_loss => Outcome::UnreportedLoss,
        None if !doomed && must_write => Outcome::NeedlessRefusal,
        None => Outcome::CorrectRefusal,
    };
    // A cluster with a majority may be there already.
    let since =
        |at: Option<f64>| at.map(|at| if kept_majority { at.max(possible_at) } else { at } - possible_at);
    let whole = returned.iter().try_fold(possible_at, |latest, node| Some(latest.max(node.whole?)));
    let watches = |wiped: bool| {
        let mut nodes = returned.iter().filter(|node| (node.metadata == Metadata::Lost) == wiped);
        nodes.try_fold(0f64, |longest, node| {
            Some(longest.max(client.watches.get(&node.member)? - node.started?))
        })
    };
    Verdict {
        outage,
        cluster: client.cluster,
        rate: client.rate,
        outcome,
        possible_at,
        first_write_s: since(client.first_write),
        full_rate_s: since(client.full_rate),
        lasted_s: client.sequel.seconds,
        watches_s: watches(false),
        wiped_watches_s: watches(true),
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

    const DOWN: (Option<f64>, Metadata) = (None, Metadata::Readable);
    const WIPED: (Option<f64>, Metadata) = (Some(5.0), Metadata::Lost);
    const DAMAGED: (Option<f64>, Metadata) = (Some(6.0), Metadata::Readable);

    fn verdict(rack: [(Option<f64>, Metadata); 3], first_write: Option<f64>, doomed: bool) -> Verdict {
        verdict_with(2, rack, first_write, doomed)
    }

    fn verdict_with(
        survivors: usize,
        rack: [(Option<f64>, Metadata); 3],
        first_write: Option<f64>,
        doomed: bool,
    ) -> Verdict {
        let nodes = rack.map(|(started, metadata)| NodeRecord { started, metadata, ..NodeRecord::default() });
        judge(
            0,
            &ClientRecord { first_write, ..ClientRecord::default() },
            &nodes.each_ref(),
            survivors,
            doomed,
            5.0,
        )
    }

    #[test]
    fn with_members_down_already_a_survivor_and_three_readable_members_must_write() {
        use Outcome::*;
        const DOUBTFUL: (Option<f64>, Metadata) = (Some(5.0), Metadata::Doubtful);
        for (survivors, rack, if_it_waits, if_it_writes) in [
            (1, [DAMAGED, DAMAGED, DAMAGED], NeedlessRefusal, Recovered),
            (1, [DAMAGED, DAMAGED, DOWN], NeedlessRefusal, Recovered),
            (1, [DAMAGED, DAMAGED, WIPED], NeedlessRefusal, Recovered),
            (1, [DAMAGED, DOUBTFUL, DOWN], CorrectRefusal, Recovered),
            (1, [DAMAGED, WIPED, WIPED], CorrectRefusal, ShouldHaveRefused),
            (1, [DAMAGED, DOWN, DOWN], CorrectRefusal, ShouldHaveRefused),
            (0, [DAMAGED, DAMAGED, DAMAGED], CorrectRefusal, Recovered),
            (0, [DAMAGED, DAMAGED, WIPED], CorrectRefusal, ShouldHaveRefused),
        ] {
            let outcomes = [None, Some(8.0)]
                .map(|first_write| verdict_with(survivors, rack, first_write, false).outcome);
            assert_eq!(outcomes, [if_it_waits, if_it_writes], "{survivors} survivors and {rack:?}");
        }
    }

    #[test]
    fn with_one_survivor_time_runs_from_the_second_node_that_returns() {
        let rack = [5.0, 7.0, 6.0].map(|started| (Some(started), Metadata::Readable));
        assert_eq!(verdict_with(1, rack, Some(8.5), false).first_write_s, Some(2.5));
    }

    #[test]
    fn time_runs_from_the_first_node_that_the_survivors_can_vouch_for() {
        let verdict = verdict([WIPED, DAMAGED, DOWN], Some(8.5), false);
        assert_eq!((verdict.outcome, verdict.first_write_s), (Outcome::Recovered, Some(2.5)));
    }

    #[test]
    fn watches_count_from_each_nodes_start_and_wiped_nodes_apart() {
        let node =
            |member, (started, metadata)| NodeRecord { member, started, metadata, ..NodeRecord::default() };
        let nodes = [node(0, WIPED), node(1, DAMAGED), node(2, DOWN)];
        let times = |watches: &[(usize, f64)]| {
            let client =
                ClientRecord { watches: watches.iter().copied().collect(), ..ClientRecord::default() };
            let verdict = judge(0, &client, &nodes.each_ref(), 2, false, 5.0);
            [verdict.watches_s, verdict.wiped_watches_s]
        };
        assert_eq!(times(&[(1, 9.0)]), [Some(3.0), None]);
        assert_eq!(times(&[(0, 45.0), (1, 9.0)]), [Some(3.0), Some(40.0)]);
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
            judge(0, &ClientRecord { last_sent, ..ClientRecord::default() }, &nodes.each_ref(), 2, false, 5.0)
                .outcome
        };
        assert_eq!([0.2, 0.4].map(outcome), [Outcome::CorrectRefusal, Outcome::WroteWithoutQuorum]);
    }

    #[test]
    fn a_majority_must_write_in_the_dark_and_is_timed_from_the_start_of_a_fourth() {
        let nodes = [61.0, 60.5].map(|at| NodeRecord { started: Some(at), ..NodeRecord::default() });
        let judged = |longest_dark_gap| {
            let (first_write, full_rate) = (Some(60.0), Some(64.0));
            let client = ClientRecord {
                last_sent: 58.0,
                longest_dark_gap,
                first_write,
                full_rate,
                ..Default::default()
            };
            let verdict = judge(0, &client, &nodes.each_ref(), 3, false, 60.0);
            (verdict.outcome, verdict.first_write_s, verdict.full_rate_s)
        };
        assert_eq!(judged(7.0), (Outcome::Recovered, Some(0.0), Some(3.5)));
        assert_eq!(judged(31.0).0, Outcome::NeedlessRefusal);
    }

    #[test]
    fn a_doomed_cluster_must_refuse_and_say_why() {
        assert_eq!(verdict([DAMAGED; 3], Some(8.0), true).outcome, Outcome::ShouldHaveRefused);
        assert_eq!(verdict([DAMAGED; 3], None, true).outcome, Outcome::UnreportedLoss);
    }
}
