//! R13 and R14: when a leader hurries to a trio, where it should be, and when it takes its own link for the slow one.
//!
//! Safety depends on none of these: the main model asks for any trio at any time, and lets anyone campaign. They can still cost a
//! wait or an election, so each is checked here against every layout of five voters, and every set of members at fault.

use std::collections::BTreeSet;

const VOTERS: u8 = 5;
const ALL: Set = (1 << VOTERS) - 1;

type Set = u8;
/// The voters of each rack.
type Layout = Vec<Set>;

fn voters(set: Set) -> impl Iterator<Item = Set> + Clone {
    (0..VOTERS).map(|at| 1 << at).filter(move |voter| set & voter != 0)
}

fn layouts(rest: Set) -> Vec<Layout> {
    let Some(first) = voters(rest).next() else { return vec![Vec::new()] };
    let racks = (1..=ALL).filter(|rack| rack & first != 0 && rack & !rest == 0);
    racks
        .flat_map(|rack| layouts(rest & !rack).into_iter().map(move |it| [it, vec![rack]].concat()))
        .collect()
}

fn rack_of(voter: Set, layout: &Layout) -> Set {
    layout.iter().copied().find(|rack| rack & voter != 0).expect("every voter is in a rack")
}

/// Whether some stall makes a leader ask for a trio, and one rack's outage then does harm. The trio's members overwrite every copy of
/// their metadata, so the outage may leave them with none. That is harmless only if a majority keep their power.
fn can_a_hasty_trio_do_harm(is_evident: impl Fn(Set, &Layout) -> bool) -> bool {
    layouts(ALL).iter().any(|layout| {
        let stalls = (0..=ALL).filter(|&two| two.count_ones() == 2 && is_evident(two, layout));
        let mut trios = stalls.map(|two| ALL & !two);
        trios.any(|trio| layout.iter().any(|rack| rack & trio != 0 && rack.count_ones() > 2))
    })
}

#[test]
fn a_trio_may_be_hurried_only_if_the_stalled_two_are_a_whole_rack() {
    let are_apart = |three: Set, layout: &Layout| layout.iter().all(|rack| three & !rack != 0);
    let are_a_rack = |two, layout: &Layout| layout.contains(&two);
    assert!(
        !can_a_hasty_trio_do_harm(|two, layout| are_a_rack(two, layout) && are_apart(ALL & !two, layout))
    );
    assert!(can_a_hasty_trio_do_harm(are_a_rack));
    assert!(can_a_hasty_trio_do_harm(|two, layout| !are_apart(two, layout) && are_apart(ALL & !two, layout)));
}

fn smallest_racks(layout: &Layout) -> Set {
    let least = layout.iter().map(|rack| rack.count_ones()).min();
    layout.iter().filter(|rack| Some(rack.count_ones()) == least).sum()
}

#[test]
fn a_leader_in_a_smallest_rack_spares_every_election_among_three_that_can_be_spared() {
    for layout in layouts(ALL) {
        let leaves_four = |leader| (ALL & !rack_of(leader, &layout)).count_ones() >= 4;
        let best = voters(ALL).filter(|&leader| leaves_four(leader)).sum::<Set>();
        assert!(best == 0 || best == smallest_racks(&layout), "{layout:?}");
    }
}

/// The most moves in one period of patience, if the members that they go to keep failing, and anyone may then be elected.
fn most_moves(layout: &Layout, is_a_move_noted_by_all: bool) -> usize {
    let preferred = smallest_racks(layout);
    let mut open = Vec::from_iter(voters(ALL).map(|leader| (leader, 0, 0)));
    let mut seen = BTreeSet::new();
    while let Some(state @ (leader, waiting, moves)) = open.pop() {
        if !seen.insert(state) {
            continue;
        }
        if leader & preferred != 0 {
            open.extend(voters(ALL & !leader).map(|successor| (successor, waiting, moves)));
        } else if waiting & leader == 0 {
            let waiting = if is_a_move_noted_by_all { ALL } else { waiting | leader };
            open.extend(voters(preferred).map(|to| (to, waiting, moves + 1)));
        }
    }
    seen.iter().map(|&(.., moves)| moves).max().unwrap_or(0)
}

#[test]
fn a_preferred_member_that_keeps_failing_gets_the_leadership_once_in_a_period() {
    let most = |is_noted| layouts(ALL).iter().map(|layout| most_moves(layout, is_noted)).max();
    assert_eq!([most(true), most(false)], [Some(1), Some(4)]);
}

/// Whether a leader always hands over if its own link is slow, and whether it ever does if not. Followers may have slow links or
/// slow disks, or be down. The `rule` is told how many are late with no delay of their own, and how many are prompt.
fn hands_over(most_down: u32, rule: impl Fn(u32, u32) -> bool) -> (bool, bool) {
    let sets = || (0..=ALL).filter(|set| set & 1 == 0);
    let decides = |down: Set, links: Set, disks: Set| {
        let up = ALL & !1 & !down;
        let behind_a_slow_link = if links & 1 != 0 { up } else { up & links };
        rule((behind_a_slow_link & !disks).count_ones(), (up & !behind_a_slow_link & !disks).count_ones())
    };
    let always_if_slow = sets().filter(|it| it.count_ones() <= most_down).all(|down| decides(down, 1, 0));
    // With a majority behind slow links, nothing shows whose fault that is.
    let mut faults =
        sets().flat_map(|down| sets().flat_map(move |links| sets().map(move |it| (down, links, it))));
    let ever_if_sound =
        faults.any(|(down, links, disks)| links.count_ones() < 3 && decides(down, links, disks));
    (always_if_slow, ever_if_sound)
}

#[test]
fn a_leader_blames_its_link_if_a_majority_are_late_for_no_reason_and_nobody_is_prompt() {
    assert_eq!(hands_over(1, |unexplained, prompt| unexplained >= 3 && prompt == 0), (true, false));
    assert_eq!(hands_over(1, |unexplained, _| unexplained == 4), (false, false));
    assert_eq!(hands_over(1, |unexplained, prompt| unexplained > 0 && prompt == 0), (true, true));
}
