//! Which stages `cargo xtask test` runs, in what order, and on how much of the machine.
//!
//! `.config/nextest.toml` orders the tests within a stage. `journal/schedule-of-the-tests.md` has the reasons.

use Plan::{AtOnce, InTurn, OnOwnCores, Run, WithIdleTime};
use clap::ValueEnum;

/// With fewer cores than this for each, the parts of [`OnOwnCores`] and of [`WithIdleTime`] take turns on the whole machine.
pub const LEAST_OWN_CORES: usize = 16;

/// A busy machine cannot upset these. Those few tests of the same crates that read the clock say so by their names.
pub const DETERMINISTIC: &str = "package(/^(caulk-(admin|consensus|fixtures|kv|model|node|sim|storage)|xtask)$/) - test(/_(in_time|quickly)$/)";
/// The longest of those, which take most of their CPU. They use neither the disk nor the network.
pub const LONG_SEEDS: &str =
    "package(caulk-sim) & test(/^tests::(fixed_seeds_keep_|fresh_seeds_|a_seed_replays_)/)";
pub const HOSTILE: &str = "binary_id(caulk-lab::hostile)";
/// Those that start a release's program.
pub const OF_A_RELEASE: &str = "test(from_release_)";
/// The quick tier builds only these, and so neither the server nor the lab.
pub const CORE: [&str; 7] =
    ["caulk-consensus", "caulk-kv", "caulk-model", "caulk-node", "caulk-sim", "caulk-storage", "xtask"];
/// What it leaves out of those: the simulator's seeds.
pub const SLOW: &str = "package(caulk-sim) & test(/^tests::/)";

/// Tests on real processes mostly wait, so a small machine runs several. They also share one disk.
pub fn processes_at_once(cores: usize) -> usize {
    cores.clamp(4, 12).max(cores.min(32) * 3 / 4)
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Stage {
    /// Install Debian's packages, which takes root
    System,
    /// Build cargo-nextest, unless the machine has it
    Nextest,
    /// Install the packages from PyPI
    Python,
    /// Install Kubernetes from conda-forge, if the machine has micromamba
    Conda,
    /// Build the programs and the tests
    Build,
    /// Note where the built tests are
    List,
    /// Build the program of a made-up next version
    NextVersion,
    /// Build the programs of the releases
    Released,
    /// Check the Rust with rustfmt, clippy and rustdoc
    LintRust,
    /// Check the Python with ruff and mypy
    LintPython,
    /// Check our dependencies' licences and duplicates
    Dependencies,
    /// Build fuzz/
    Fuzz,
    /// Check and test deploy/alerts.yml
    Alerts,
    /// Run the examples in comments
    Doctests,
    /// Build and run the tests of the core crates and the simulator's scripts
    Quick,
    /// Run the simulator but for its longest runs, the model, and the tests of the crates that have no I/O
    Deterministic,
    /// Run the simulator's longest runs
    LongSeeds,
    /// Run the tests that have real processes or sockets, but for the hostile trials
    Processes,
    /// Run the hostile trials
    Hostile,
    /// Run a share of the audit
    Audit,
    /// Run two thirds of bug-tests/fixed
    BugTests,
    /// Run the other third
    BugTestsRest,
    /// Run a real control plane of Kubernetes through a rack outage and a rolling restart
    Kubernetes,
}

impl Stage {
    /// After any other failure, the rest still run.
    pub fn is_needed_later(self) -> bool {
        matches!(self, Stage::System | Stage::Nextest | Stage::Python | Stage::Build | Stage::List)
    }
}

pub enum Plan {
    Run(Stage),
    InTurn(&'static [Plan]),
    /// They share the cores, so none may depend on timing. The first has precedence.
    AtOnce(&'static [Plan]),
    /// Each has an equal share of the cores to itself.
    OnOwnCores(&'static [Plan]),
    /// The first has the whole machine. The second runs only while a core would be idle, and never on a quarter of them.
    WithIdleTime(Stage, Stage),
}

const BUILD: Plan = InTurn(&[AtOnce(&[Run(Stage::Build), Run(Stage::Nextest)]), Run(Stage::List)]);

pub const QUICK: Plan = InTurn(&[Run(Stage::Nextest), Run(Stage::Quick)]);

/// What any one test may need.
pub const PREPARATION: Plan = AtOnce(&[
    InTurn(&[Run(Stage::Build), Run(Stage::NextVersion)]),
    Run(Stage::Nextest),
    Run(Stage::Released),
    Run(Stage::Python),
]);

const BUILD_AND_SIMULATE: Plan = InTurn(&[
    BUILD,
    AtOnce(&[InTurn(&[Run(Stage::NextVersion), Run(Stage::Doctests)]), Run(Stage::Deterministic)]),
]);

/// Most trials take turns, for the disk's sake, and one leaves most cores idle.
const ATTACK_AND_SIMULATE: Plan = WithIdleTime(Stage::Hostile, Stage::LongSeeds);

pub const USUAL: Plan = InTurn(&[
    AtOnce(&[BUILD_AND_SIMULATE, Run(Stage::Released), Run(Stage::Python)]),
    Run(Stage::Processes),
    ATTACK_AND_SIMULATE,
]);

pub const ALL: Plan = InTurn(&[
    Run(Stage::System),
    AtOnce(&[
        BUILD_AND_SIMULATE,
        Run(Stage::Released),
        InTurn(&[Run(Stage::Python), Run(Stage::LintPython), Run(Stage::Alerts)]),
        Run(Stage::Conda),
        Run(Stage::LintRust),
        Run(Stage::Dependencies),
        Run(Stage::Fuzz),
    ]),
    Run(Stage::Processes),
    ATTACK_AND_SIMULATE,
    // Only the audit writes to the disk. The two halves take about as long.
    OnOwnCores(&[
        InTurn(&[Run(Stage::Audit), Run(Stage::Kubernetes), Run(Stage::BugTestsRest)]),
        Run(Stage::BugTests),
    ]),
]);
