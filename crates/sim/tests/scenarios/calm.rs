//! A fleet that has been well for so long that its leader seldom plans a layout.

use std::time::Duration;

use ledgerline_protocol::fleet::roster::UP_WITHIN;

use crate::stage::{SECOND, nine_nodes, play};

/// A leader that planned only with its marks would take up to a second more.
#[test]
fn a_copy_begins_at_the_first_review_that_finds_a_group_short() {
    play(nine_nodes, async |stage| {
        stage.commit().await;
        stage.wait(10 * SECOND + stage.sim.rng().duration(Duration::ZERO..SECOND)).await;
        stage.power_off(&stage.voters(0)[..3]);
        let version = || stage.recorded().unwrap().layout.version;
        let before = version();
        assert!(stage.within(UP_WITHIN + SECOND / 4, || version() > before).await);
        stage.commit().await;
        stage.heal_and_audit().await;
    });
}
