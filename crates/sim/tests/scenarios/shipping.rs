//! What a batch waits for between the leader and its quorum, where each message costs the writer time.

use std::time::Duration;

use ledgerline_sim::cluster::Kind;
use ledgerline_sim::costs::Costs;
use ledgerline_sim::plan::Plan;
use ledgerline_simhost::{NetConditions, NetCosts};
use ledgerline_storage::Limits;

use crate::stage::{MILLISECOND, SECOND, play_times};

const HOP: Duration = MILLISECOND;
const FSYNC: Duration = Duration::from_micros(500);
const MESSAGE: Duration = Duration::from_micros(60);
const GROUPS: u32 = 100;

#[test]
fn a_batch_is_durable_once_four_lanes_have_been_sent_it() {
    let adjust = |plan: &mut Plan| {
        (plan.nodes_by_zone, plan.groups, plan.stripe_groups) = ([6; 3], GROUPS, Some(GROUPS));
        plan.limits = Limits { journal_bytes: 64 << 20, ..Limits::default() };
        let net = NetCosts { message: MESSAGE, ..Costs::SMALL_MACHINES.net };
        plan.costs = Some(Costs { net, storage_nodes_per_core: 1, ..Costs::SMALL_MACHINES });
    };
    play_times(2, adjust, async |stage| {
        let (net, exactly) = (stage.sim.net(), |time| time..time + Duration::from_nanos(1));
        net.set_conditions(NetConditions { latency: exactly(HOP), ..net.conditions() });
        for node in stage.of_kind(Kind::Storage) {
            node.drive().change_conditions(|disk| disk.sync_latency = exactly(FSYNC));
        }
        stage.longest_commit(SECOND / 2).await;
        let mut waits = Vec::new();
        for _ in 0..50 {
            stage.wait(7 * MILLISECOND).await;
            let (lsn, appended) = (stage.append(0..GROUPS.into()), stage.sim.now());
            while !stage.is_kept(lsn) {
                stage.wait(MESSAGE / 6).await;
            }
            waits.push(stage.sim.now() - appended);
        }
        waits.sort_unstable();
        // Twelve of the eighteen frames leave, and the last of them is read, answered, and its answer read.
        let least = (12 + 3) * MESSAGE + 2 * HOP + FSYNC;
        println!("{:?} against {least:?}", waits[25]);
        assert!(waits[25] < least + 2 * MESSAGE, "{:?} against {least:?}", waits[25]);
    });
}
