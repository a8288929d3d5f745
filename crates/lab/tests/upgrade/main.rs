//! Upgrades and rollbacks, with real programs. Each story runs from the last two releases to this tree, and from
//! this tree to a made-up later release. `cargo xtask released` and `cargo xtask next-version` build those.

mod entries;
mod keepsakes;
mod prefaces;
mod rolling;
mod step;
mod stories;

macro_rules! stories {
    ($module:ident, $step:expr) => {
        mod $module {
            use crate::{rolling, step::Step, stories};

            #[test]
            fn under_load_a_cluster_is_upgraded_rolled_back_upgraded_and_finalized() -> anyhow::Result<()> {
                rolling::upgrade_go_back_and_finalize($step)
            }

            #[test]
            fn a_cluster_that_is_half_upgraded_returns_from_outages() -> anyhow::Result<()> {
                rolling::suffer_outages_half_way($step)
            }

            #[test]
            fn all_that_was_stored_is_kept_and_its_backup_restores() -> anyhow::Result<()> {
                stories::keep_all_that_was_stored($step)
            }

            #[test]
            fn a_backup_keeps_its_version_and_one_from_before_is_the_way_back() -> anyhow::Result<()> {
                stories::restore_backups_of_both_versions($step)
            }

            #[test]
            fn a_member_that_is_added_later_must_support_the_version() -> anyhow::Result<()> {
                stories::add_an_old_member($step)
            }
        }
    };
}

stories!(from_release_0_3, Step::FROM_0_3);
stories!(from_release_0_4, Step::FROM_0_4);
stories!(to_the_next_release, Step::TO_NEXT_RELEASE);

#[test]
fn a_huge_deletion_has_a_preface_only_after_the_upgrade_from_release_0_4() -> anyhow::Result<()> {
    prefaces::delete_much_before_and_after(step::Step::FROM_0_4)
}

#[test]
fn keepers_are_added_half_way_through_the_upgrade_from_release_0_3() -> anyhow::Result<()> {
    stories::add_keepers_half_way(step::Step::FROM_0_3)
}

#[test]
fn keepers_are_added_half_way_through_the_upgrade_from_release_0_4() -> anyhow::Result<()> {
    stories::add_keepers_half_way(step::Step::FROM_0_4)
}

#[test]
fn a_cluster_with_keepers_is_upgraded_from_release_0_3_rolled_back_and_finalized() -> anyhow::Result<()> {
    rolling::upgrade_with_keepers(step::Step::FROM_0_3)
}

#[test]
fn a_cluster_with_keepers_is_upgraded_from_release_0_4_rolled_back_and_finalized() -> anyhow::Result<()> {
    rolling::upgrade_with_keepers(step::Step::FROM_0_4)
}
