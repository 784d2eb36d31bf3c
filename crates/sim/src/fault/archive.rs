//! The object store's own troubles, which go on beside the other faults.

use std::time::Duration;

use ledgerline_simhost::BucketConditions;
use tracing::Level;

use super::Chaos;
use crate::archive::FAIR_WEATHER;
use crate::cluster::Kind;

impl Chaos {
    /// Changes the store's conditions every few seconds while the chaos lasts, and gives the nodes
    /// their archive if the plan has that begin late.
    pub async fn trouble_archive(&self) {
        let world = &self.world;
        let Some(site) = &world.archive else { return };
        let (mut rng, end) = (world.sim.rng(), world.sim.now() + world.plan.chaos);
        let weather = async {
            while let Some(left) = end.checked_sub(world.sim.now()).filter(|it| !it.is_zero()) {
                let conditions = BucketConditions {
                    longest_delay: Duration::from_millis(*rng.pick(&[5, 50, 50, 800, 6000])),
                    fail_chance: *rng.pick(&[0.0, 0.0, 0.05, 0.5]),
                    loss_chance: *rng.pick(&[0.0, 0.0, 0.02, 0.3]),
                    down: rng.chance(0.15),
                };
                world.events.show(Level::WARN, format_args!("STORE {conditions:?}"));
                site.bucket.set_conditions(conditions);
                let spell = rng.duration(Duration::ZERO..Duration::from_secs(8));
                world.sim.sleep(spell.min(left)).await;
            }
            site.bucket.set_conditions(FAIR_WEATHER);
        };
        let roll_out = async {
            world.sim.sleep(world.plan.chaos / 2).await;
            site.switch_on();
            let nodes = world.of_kind(Kind::Storage);
            for node in &nodes {
                self.restart(node);
                world.sim.sleep(world.plan.chaos / 4 / nodes.len() as u32).await;
            }
        };
        if site.plan.begins_late {
            futures::join!(weather, roll_out);
        } else {
            weather.await;
        }
    }
}
