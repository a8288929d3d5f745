//! A bare majority commits together with the keepers, and needs them no more than it must.

use crate::story::{EVENTUALLY, Story, WINDOW};
use anyhow::{Context, Result};
use caulk_lab::cluster::poll;
use caulk_lab::disk::Remains;
use caulk_lab::disk::damage::Files;

#[test]
fn three_that_ran_on_keepers_and_forgot_their_newest_writes_get_them_back() -> Result<()> {
    let mut story = Story::begin_with_keepers()?;
    let [a, b, c, d, e] = story.cast()?;
    story.crash(&[d, e]);
    let is_on_keepers = || story[a].status().ok().filter(|it| it.on_keepers);
    poll(EVENTUALLY, is_on_keepers).context("the gates are never opened")?;
    std::thread::sleep(WINDOW);
    let is_kept = |value: &Vec<u8>| {
        let holds_it =
            |&keeper: &usize| story[keeper].locate(Files::Any, value).is_ok_and(|at| !at.is_empty());
        story.keepers().iter().all(holds_it)
    };
    poll(EVENTUALLY, || story.clients.write(a).ok().filter(is_kept))
        .context("no write reaches both keepers")?;
    story.forgetful_power_loss(&[a, b, c], WINDOW, Remains::Nothing)?;
    story.start(&[a, b, c, d, e])?;
    story.expect_writes("their return")?;
    story.finish()
}

#[test]
fn three_go_on_when_both_keepers_are_lost_and_empty_ones_come_to_count() -> Result<()> {
    let mut story = Story::begin_with_keepers()?;
    let ([.., d, e], keepers) = (story.cast::<5>()?, story.keepers());
    story.crash(&[d, e]);
    story.expect_writes("two crashed")?;
    story.power_loss(&keepers)?;
    story.expect_writes("the keepers lost power too")?;
    story.wipe(&keepers)?;
    story.start(&keepers)?;
    story.wait_for_keepers(&keepers)?;
    story.finish()
}

/// With ordinary keepers this needs `caulk recover` (H831).
#[test]
fn a_blackout_long_after_one_rack_went_dark_needs_no_person_with_power_safe_keepers() -> Result<()> {
    let mut story = Story::begin_with_keepers()?;
    let keepers = story.keepers();
    for &keeper in &keepers {
        story.crash(&[keeper]);
        story[keeper].args.push("--power-safe-disk".into());
        story.start(&[keeper])?;
        story.wait_for_keepers(&[keeper])?;
    }
    story.power_loss(&[0, 1])?;
    story.wait_for(&[2, 3, 4], "on keepers", EVENTUALLY, |status| status.on_keepers)?;
    story.expect_writes("one rack went dark")?;
    story.wait_for(&keepers, "power-safe", EVENTUALLY, |status| status.power_safe)?;
    story.power_loss(&[&[2, 3, 4], &keepers[..]].concat())?;
    let everyone = story.everyone();
    story.start(&everyone)?;
    story.expect_writes("the power returned")?;
    story.finish()
}
