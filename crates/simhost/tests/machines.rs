//! The simulated faults do what they say; otherwise every test built on them is weaker than it looks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_host::{Inbox, Link};
use ledgerline_simhost::{FailedSync, Machine, NetConditions, Sim};
use parking_lot::Mutex;

const SECOND: Duration = Duration::from_secs(1);

/// A client linked to a server that echoes, and what has come back.
struct Echo {
    client: Machine,
    server: Machine,
    link: Link,
    replies: Arc<Mutex<Vec<u8>>>,
}

impl Echo {
    fn new(sim: &Sim) -> Self {
        let (client, server) = (sim.machine("client"), sim.machine("server"));
        let echo: Inbox = Arc::new(|link, message| _ = link.send(message));
        server.start().host().network.listen("server:1", echo).unwrap();
        let replies = Arc::<Mutex<Vec<u8>>>::default();
        let sink = replies.clone();
        let collect: Inbox = Arc::new(move |_, message| sink.lock().push(message[0]));
        let link = client.start().host().network.dial("server:1", collect);
        Self { client, server, link, replies }
    }

    async fn exchange(&self, sim: &Sim, count: u8) -> Vec<u8> {
        (0..count).for_each(|number| _ = self.link.send(vec![number].into()));
        sim.sleep(10 * SECOND).await;
        std::mem::take(&mut self.replies.lock())
    }
}

#[test]
fn a_seed_replays_exactly_and_a_bad_network_loses_repeats_and_reorders() {
    let run = |seed| {
        let sim = Sim::new(seed);
        let (loss_chance, repeat_chance, late_chance) = (0.1, 0.1, 0.1);
        let default = NetConditions::default();
        let bad = NetConditions { loss_chance, repeat_chance, late_chance, ..default };
        sim.net().set_conditions(bad);
        (sim.run(Echo::new(&sim).exchange(&sim, 200)), sim.fingerprint())
    };
    assert_eq!(run(1), run(1));
    assert_ne!(run(1).1, run(2).1);
    let (replies, _) = run(1);
    let distinct = BTreeSet::from_iter(&replies).len();
    assert!(distinct < 200 && distinct < replies.len() && !replies.is_sorted());
}

#[test]
fn a_paused_process_answers_in_order_once_it_resumes() {
    let sim = Sim::new(1);
    let echo = Echo::new(&sim);
    sim.run(async {
        echo.server.pause();
        assert!(echo.exchange(&sim, 5).await.is_empty());
        echo.server.resume();
        assert_eq!(echo.exchange(&sim, 0).await, [0, 1, 2, 3, 4]);
    });
}

#[test]
fn a_cut_is_silent_and_fills_the_queue() {
    let sim = Sim::new(1);
    let echo = Echo::new(&sim);
    sim.run(async {
        sim.net().cut(echo.client.id(), echo.server.id());
        assert!(echo.exchange(&sim, 1).await.is_empty() && !echo.link.is_broken());
        let megabyte = Bytes::from(vec![0; 1 << 20]);
        assert!((0..100).any(|_| !echo.link.send(megabyte.clone())));
    });
}

#[test]
fn a_kill_breaks_links_and_a_power_cut_does_not() {
    let sim = Sim::new(1);
    let echo = Echo::new(&sim);
    echo.server.kill();
    assert!(echo.link.is_broken());
    echo.server.power_off();
    assert!(!echo.link.is_broken());
}

#[test]
fn a_fast_clock_ends_sleeps_early() {
    let sim = Sim::new(1);
    let machine = sim.machine("fast");
    machine.set_clock_drift(250_000);
    sim.run(machine.start().host().sleep(10 * SECOND));
    assert_eq!(sim.now().as_millis(), 8000);
}

#[test]
fn a_power_cut_keeps_synced_writes_and_keeps_drops_or_tears_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let sim = Sim::new(seed);
        let machine = sim.machine("store");
        sim.run(async {
            let disk = machine.start().disk();
            let file = disk.create("synced").await.unwrap();
            file.write_at(0, &[1; 5000]).await.unwrap();
            file.sync().await.unwrap();
            disk.sync_names().await.unwrap();
            file.write_at(5000, &[2; 5000]).await.unwrap();
            disk.create("unsynced").await.unwrap();
        });
        machine.power_off();
        let image = machine.drive().image();
        let bytes = image.read("synced").unwrap();
        assert_eq!(bytes[..5000], [1; 5000]);
        outcomes.insert(match bytes.iter().filter(|&&byte| byte == 2).count() {
            0 => "dropped",
            5000 => "kept",
            _ => "torn",
        });
        outcomes.insert(if image.read("unsynced").is_some() { "named" } else { "unnamed" });
    }
    assert_eq!(outcomes.len(), 5);
}

#[test]
fn a_second_sync_does_not_save_what_a_failed_one_lost() {
    let lost = |seed| {
        let sim = Sim::new(seed);
        let machine = sim.machine("store");
        sim.run(async {
            let disk = machine.start().disk();
            let file = disk.create("journal").await.unwrap();
            disk.sync_names().await.unwrap();
            file.write_at(0, b"entry").await.unwrap();
            machine.drive().change_conditions(|c| c.failed_sync = Some(FailedSync::KeepsCache));
            file.sync().await.unwrap_err();
            machine.drive().change_conditions(|c| c.failed_sync = None);
            file.sync().await.unwrap();
            assert_eq!(file.size().await.unwrap(), 5);
        });
        machine.drive().image().read("journal").unwrap() != b"entry"
    };
    assert!((0..20).any(lost));
}
