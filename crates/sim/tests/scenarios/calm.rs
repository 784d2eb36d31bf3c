//! A fleet that has been well for so long that its leader seldom plans a layout.

use std::cell::Cell;
use std::time::Duration;

use crate::stage::{MILLISECOND, SECOND, nine_nodes, play};

/// Returns the longest that commits stop when a group loses three voters, after so long without a fault.
fn longest_stall_after(quiet: Duration) -> Duration {
    let longest = Cell::new(Duration::ZERO);
    play(nine_nodes, async |stage| {
        stage.commit().await;
        stage.wait(quiet + stage.sim.rng().duration(Duration::ZERO..SECOND)).await;
        stage.power_off(&stage.voters(0)[..3]);
        longest.set(longest.get().max(stage.longest_commit(MILLISECOND).await));
        stage.heal_and_audit().await;
    });
    longest.get()
}

#[test]
fn repair_is_as_quick_after_a_long_calm() {
    let [soon, late] = [Duration::ZERO, 10 * SECOND].map(longest_stall_after);
    assert!(late < soon + 150 * MILLISECOND, "{late:?} against {soon:?}");
}
