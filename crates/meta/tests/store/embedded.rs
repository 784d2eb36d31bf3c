//! The embedded store, on simulated machines.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use ledgerline_meta::embedded::{Client, serve};
use ledgerline_meta::{Put, Store};
use ledgerline_simhost::{DiskConditions, FailedSync, Machine, NetConditions, Scheduling, Sim};

use crate::contract::{self, AppendCheck, contract_tests, put};

const ADDRESS: &str = "meta:1";

fn start(server: &Machine) {
    let process = server.start();
    serve(&process.host(), process.disk(), ADDRESS).unwrap();
}

fn client(sim: &Sim) -> Client {
    Client::new(&sim.machine("client").start().host(), ADDRESS)
}

fn served(seed: u64) -> (Sim, Machine, Client) {
    let sim = Sim::new(seed);
    let server = sim.machine("meta");
    start(&server);
    let client = client(&sim);
    (sim, server, client)
}

fn with_store(test: impl AsyncFnOnce(&dyn Store)) {
    let (sim, _, client) = served(1);
    sim.net().set_conditions(NetConditions { repeat_chance: 0.5, ..NetConditions::default() });
    sim.run(test(&client));
}

contract_tests!(with_store);

#[test]
fn a_version_from_before_the_store_was_emptied_never_matches() {
    const EMPTIED: &str = "emptied:1";
    let (sim, _, lost) = served(1);
    let process = sim.machine("emptied").start();
    serve(&process.host(), process.disk(), EMPTIED).unwrap();
    let emptied = Client::new(&process.host(), EMPTIED);
    sim.run(contract::a_version_of_a_lost_store_never_matches(&lost, &emptied));
}

#[test]
fn calls_stay_linearizable_through_crashes_bad_disks_and_a_bad_network() {
    for seed in 0..100 {
        let (sim, server, _) = served(seed);
        let (loss_chance, repeat_chance, late_chance) = (0.1, 0.2, 0.1);
        let good = NetConditions::default();
        sim.net().set_conditions(NetConditions { loss_chance, repeat_chance, late_chance, ..good });
        let (check, done) = (AppendCheck::default(), Cell::new(false));
        let clients = (0..4).map(async |_| {
            let client = client(&sim);
            while !done.get() {
                check.step(&client).await;
            }
        });
        let faults = async {
            let mut rng = sim.rng();
            for _ in 0..40 {
                sim.sleep(rng.any_scale(Duration::from_secs(1))).await;
                let failure = *rng.pick(&[FailedSync::DropsCache, FailedSync::KeepsCache]);
                match rng.below(6) {
                    0 => server.kill(),
                    1 => server.power_off(),
                    2 => server.pause(),
                    3 => server.drive().change_conditions(|disk| disk.full = true),
                    _ => server.drive().change_conditions(|disk| disk.failed_sync = Some(failure)),
                }
                sim.sleep(rng.any_scale(Duration::from_secs(2))).await;
                server.drive().change_conditions(|disk| *disk = DiskConditions::default());
                server.resume();
                assert_eq!(server.halted(), None, "seed {seed}");
                if !server.is_running() || rng.chance(0.3) {
                    start(&server);
                }
            }
            let length = check.known_length();
            while check.known_length() < length + 5 {
                sim.sleep(Duration::from_millis(100)).await;
            }
            done.set(true);
        };
        let test = sim.timeout(Duration::from_secs(600), join(join_all(clients), faults));
        assert!(sim.run(test).is_some(), "seed {seed} made no progress");
    }
}

#[test]
fn a_thousand_nodes_register_at_once() {
    let (sim, _, reader) = served(1);
    let register = async |node| put(&client(&sim), &format!("storage/{node}"), None, "up").await;
    sim.run(async {
        join_all((0..1000).map(register)).await;
        assert_eq!(reader.list("storage/").await.unwrap().len(), 1000);
    });
}

#[test]
fn a_silent_server_is_not_buried_in_repeats() {
    let (sim, server, client) = served(1);
    server.pause();
    for _ in 0..20 {
        sim.run(client.get("key")).unwrap_err();
    }
    assert!(sim.net().messages() < 30);
}

#[test]
fn a_thousand_nodes_get_through_to_a_server_too_slow_to_answer_them_all_in_time() {
    let (sim, _, _) = served(1);
    // Some 700 messages a second.
    sim.set_scheduling(Scheduling { stall_chance: 0.1, longest_stall: Duration::from_millis(100) });
    let read = async |_| {
        let client = client(&sim);
        for _ in 0..3 {
            while client.get("key").await.is_err() {}
        }
    };
    assert!(sim.run(sim.timeout(Duration::from_secs(90), join_all((0..1000).map(read)))).is_some());
}

#[test]
fn rewriting_a_large_value_does_not_fill_the_disk() {
    let (sim, server, client) = served(1);
    sim.run(async {
        let mut version = None;
        for round in 0..500 {
            let value = Bytes::from(vec![round as u8; 50_000]);
            let Ok(Put::Written(written)) = client.put_if("volume", version, value).await else {
                panic!("round {round} failed");
            };
            version = Some(written);
            assert!(server.drive().image().bytes() < 5 << 20);
        }
        server.power_off();
        start(&server);
        assert_eq!(client.get("volume").await.unwrap().map(|stored| stored.version), version);
    });
}

#[test]
fn a_flipped_bit_stops_the_store_rather_than_losing_a_write() {
    for offset in 0.. {
        let (sim, server, client) = served(1);
        let first = sim.run(put(&client, "epoch", None, "1"));
        let last = sim.run(put(&client, "epoch", Some(first), "2"));
        if offset == server.drive().files()[0].1 {
            break;
        }
        server.drive().flip_bit("metadata", offset, 3);
        start(&server);
        match sim.run(client.get("epoch")) {
            Ok(stored) => assert_eq!(stored.unwrap().version, last, "byte {offset}"),
            Err(_) => assert!(server.halted().unwrap().contains("damaged")),
        }
    }
}

#[test]
fn a_file_that_was_cut_short_stops_the_store_rather_than_losing_a_write() {
    let mut refusals = 0;
    for missing in (1..400).chain([4000, 8000, u64::MAX]) {
        let (sim, server, client) = served(1);
        let mut last = None;
        for epoch in ["1", "2", "3", "4"] {
            last = Some(sim.run(put(&client, "epoch", last, epoch)));
        }
        let disk = server.start().disk();
        sim.run(async {
            let whole = server.drive().image().read("metadata").unwrap().to_vec();
            let kept = &whole[..(whole.len() as u64).saturating_sub(missing) as usize];
            disk.create("metadata").await.unwrap().write_at(0, kept).await.unwrap();
        });
        start(&server);
        match sim.run(client.get("epoch")) {
            Ok(stored) => assert_eq!(stored.map(|it| it.version), last, "{missing} bytes missing"),
            Err(_) => refusals += u32::from(server.halted().unwrap().contains("cut short")),
        }
    }
    assert!(refusals > 300);
}
