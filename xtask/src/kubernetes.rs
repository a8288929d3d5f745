//! Runs `bug-tests/under_kubernetes.py`: a real control plane on caulk, through faults.

use crate::bug_tests::{Outcome, Setting, Test};
use crate::{root, tools};
use anyhow::{Result, bail};
use std::path::Path;
use std::time::Duration;

pub const NOT_TESTED: &str = "NOT TESTED: caulk under Kubernetes. Its programs come from conda-forge, so put `micromamba` on the path.";
/// It takes half a minute.
const TIME_LIMIT: Duration = Duration::from_secs(600);

pub fn run(programs: &Path) -> Result<()> {
    let Some(kubernetes) = tools::kubernetes()? else {
        println!("{NOT_TESTED}");
        return Ok(());
    };
    let python = &tools::python_packages()?.join("python");
    tools::namespaces()?;
    let test = Test::new(root().join("bug-tests/under_kubernetes.py"), false)?;
    let outcome = test.run(&Setting { python, programs, args: &[&kubernetes], time_limit: TIME_LIMIT })?;
    if outcome != Outcome::Passes {
        test.print_last_words()?;
        bail!("it failed. Its logs are in {}", test.folder().display());
    }
    Ok(())
}
