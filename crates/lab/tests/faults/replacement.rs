//! R7: a member moves to a new machine, and the old machine, still alive, is never counted again.

use crate::story::Story;
use anyhow::Result;

#[test]
fn a_replaced_machine_that_is_still_alive_does_not_count() -> Result<()> {
    let mut story = Story::begin()?;
    let [a, b, c, d, e] = story.cast()?;
    story.cut_off(&[e]);
    let mut old = story.replace(e)?;
    story.start(&[e])?;
    let endpoint = story[e].endpoint();
    story.clients.add_endpoint(endpoint)?;
    story.wait_until_serving(&[e])?;
    story.landmark(&[a, b, c, d, e])?;

    // With the old machine there would be three.
    story.crash(&[a, b, e]);
    story.heal();
    story.expect_refusal(&[c, d], "no quorum", |status| !status.takes_writes)?;

    // The move is remembered by nodes whose command line still names the old address.
    story.crash(&[c, d]);
    story.start(&[c, d])?;
    story.expect_refusal(&[c, d], "no quorum", |status| !status.takes_writes)?;
    story.start(&[e])?;
    story.expect_writes("the new machine returned")?;
    old.check_alive()?;
    drop(old);
    story.finish()
}
