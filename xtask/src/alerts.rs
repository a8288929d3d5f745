//! Checks the alert rules in deploy/, and runs their tests.

use crate::{root, run, tools};
use anyhow::Result;
use std::process::Command;

pub fn check() -> Result<()> {
    let promtool = tools::promtool()?;
    for args in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts-test.yml"]] {
        let mut command = Command::new(&promtool);
        command.args(args).current_dir(root().join("deploy"));
        run(command)?;
    }
    Ok(())
}
