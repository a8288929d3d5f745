//! The commands with which separate machines are checked, tried on one.

use crate::story::{EVENTUALLY, Story, WINDOW};
use anyhow::{Result, ensure};
use caulk_lab::cluster::program;
use std::process::Stdio;

#[test]
fn record_sees_the_gap_of_an_outage_and_no_broken_promise() -> Result<()> {
    let mut story = Story::begin_idle(5, &[])?;
    let [a, b, c, d, _] = story.cast()?;
    let mut record = program("caulk-lab")?;
    record.args(["record", "--seconds", "15", "--rest", "50ms", "--endpoints", &story.endpoints().join(",")]);
    let record = record.current_dir(story.dir()).stdout(Stdio::piped()).spawn()?;
    story.wait_for(&[d], "some writes", EVENTUALLY, |status| status.keys > 20)?;

    story.power_loss(&[a, b, c])?;
    for node in [a, b, c] {
        let mut harm = program("caulk-lab")?;
        harm.args(["harm", "--files", "segments,metadata", "--data-dir"]).arg(&story[node].data_dir);
        ensure!(harm.status()?.success());
    }
    std::thread::sleep(WINDOW);
    story.start(&[a, b, c])?;

    let output = record.wait_with_output()?;
    let printed = String::from_utf8(output.stdout)?;
    ensure!(output.status.success() && printed.contains("no write for"), "{printed}");
    story.wait_until_whole()?;
    story.stop_and_inspect()?;
    story.end()
}
