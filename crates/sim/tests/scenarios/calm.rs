//! A fleet that has been well for so long that its leader seldom plans a layout.

use std::cell::Cell;
use std::time::Duration;

use crate::stage::{MILLISECOND, SECOND, nine_nodes, play};

/// A group loses three voters after so long without a fault. Returns the longest wait for a copy to begin.
fn longest_wait_after(quiet: Duration) -> Duration {
    let longest = Cell::new(Duration::ZERO);
    play(nine_nodes, async |stage| {
        stage.commit().await;
        stage.wait(quiet + stage.sim.rng().duration(Duration::ZERO..SECOND)).await;
        stage.power_off(&stage.voters(0)[..3]);
        let version = || stage.recorded().unwrap().layout.version;
        let (lost, before) = (stage.sim.now(), version());
        stage.until("a copy is recorded", || version() > before).await;
        longest.set(longest.get().max(stage.sim.now() - lost));
        stage.commit().await;
        stage.heal_and_audit().await;
    });
    longest.get()
}

#[test]
fn repair_begins_as_soon_after_a_long_calm() {
    let [soon, late] = [Duration::ZERO, 10 * SECOND].map(longest_wait_after);
    println!("{late:?} against {soon:?}");
    assert!(late < soon + 150 * MILLISECOND);
}
