//! `caulk serve --migrate`, with real processes on the directories that releases 0.1 and 0.2 wrote.
//!
//! Each cluster has replaced a voter since it was founded, and has a learner. That of 0.2 has keepers, and TLS between peers.

mod faults;
mod gate;
mod scene;
mod survival;

/// Runs each story on the cluster of each release.
macro_rules! stories {
    ($($story:ident),* $(,)?) => {$(
        mod $story {
            #[test]
            fn from_0_1() -> anyhow::Result<()> {
                super::$story("0.1")
            }

            #[test]
            fn from_0_2() -> anyhow::Result<()> {
                super::$story("0.2")
            }
        }
    )*};
}
use stories;
