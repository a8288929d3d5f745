//! The scripts in `crates/sim/open-bugs`, which are expected to fail.
//!
//! Each has the output that would be right, and a line `# Fails with: WORDS` that says how it goes wrong instead. So a
//! script that no longer reaches its bug is noticed, and so is a bug that has gone.

use super::Runner;
use std::fs;
use std::path::Path;

const MARK: &str = "# Fails with: ";
/// A bug that shows at few seeds has this word in place of one, since any change to the node redraws them all.
const ANY_SEED: &str = "seed=any";
const SEEDS: u32 = 300;

/// What stopped the script, or else the lines of its output that it did not expect. `None` if it passes.
fn failure(script: &str) -> Option<String> {
    match goldenscript::generate(&mut Runner(None), script) {
        Err(error) => Some(error.to_string()),
        Ok(output) if output == script => None,
        Ok(output) => {
            let mut expected = Vec::from_iter(script.lines());
            let mut is_expected =
                |line| expected.iter().position(|it| *it == line).map(|at| expected.remove(at)).is_some();
            Some(Vec::from_iter(output.lines().filter(|&line| !is_expected(line))).join("\n"))
        }
    }
}

test_each_file::test_each_path! { in "crates/sim/open-bugs" => fails_for_its_own_reason }

fn fails_for_its_own_reason(path: &Path) {
    // The folder is listed when this file is compiled, and cargo does not notice that a script has left it.
    if !path.exists() {
        return;
    }
    let script = fs::read_to_string(path).unwrap();
    let mut seeds = 0..if script.contains(ANY_SEED) { SEEDS } else { 1 };
    let failure = seeds.find_map(|seed| failure(&script.replace(ANY_SEED, &format!("seed={seed}"))));
    match (failure, script.lines().find_map(|line| line.strip_prefix(MARK))) {
        (Some(failure), Some(words)) => {
            assert!(failure.contains(words), "it should fail with `{words}`, but fails with:\n{failure}")
        }
        (Some(failure), None) => panic!("it needs a line `{MARK}WORDS`, and fails with:\n{failure}"),
        (None, _) => panic!(
            "it passes. If its bug is fixed, move it into crates/sim/scripts, say so in journal/bugs, and take the \
             bug out of docs/operating/known-issues.md"
        ),
    }
}
