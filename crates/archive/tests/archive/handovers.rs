//! One record decides each handover, and nothing stops a volume that was not made with its archive's key (R27).

use ledgerline_archive::{Archive, Error, Handover, Key, claim, successors};
use ledgerline_log::Lsn;
use ledgerline_protocol::archiving::Successor;

use crate::model::{Model, run};
use crate::timelines::UNEVEN;

const HOUR: i64 = 60 * 60 * 1_000_000;

fn standby(cluster: u64) -> Successor {
    Successor { cluster, since: Lsn(1), taken: None }
}

fn takeover(cluster: u64) -> Handover {
    Handover::Taken(Successor { taken: Some(Lsn(5)), ..standby(cluster) })
}

fn claim_name(cluster: u64) -> String {
    format!("successor-{cluster:016x}-{:016x}-{:016x}", 1, 0)
}

impl Model {
    fn plant(&self, archive: &Archive, name: &str, contents: &[u8]) {
        let name = format!("{}/terms/{name}", archive.id());
        self.bucket.with_objects(|all| all.insert(name, contents.to_vec().into()));
    }

    /// Returns what a round finds. A recovery must find the same, whether or not its metadata names the timeline.
    async fn claims(&self, archive: &Archive, time: i64) -> Vec<Successor> {
        archive.check_term().await.unwrap();
        let found = archive.seen_successors(time).await.unwrap();
        for recorded in [Some(1), None] {
            let owner = (archive.id().cluster, recorded);
            let listed = successors(&self.host, &self.settings.location, owner).await.unwrap();
            assert_eq!(listed, [(1, found.clone())]);
        }
        found
    }
}

#[test]
fn of_regions_that_offer_a_handover_at_once_exactly_one_decides() {
    for seed in 0..50 {
        run(seed, None, async |model| {
            let (archive, _) = model.begin().await;
            let seen = archive.handovers().await.unwrap();
            model.bucket.set_conditions(UNEVEN);
            let offers = [takeover(1), takeover(2), Handover::Kept { after: Lsn(5) }];
            let offer = async |handover| {
                let own = Archive::open(&model.host, &model.settings.location, archive.id()).await;
                own.unwrap().decide(&seen, handover).await.unwrap().then_some(handover)
            };
            let won = futures::future::join_all(offers.map(offer)).await;
            let won = Vec::from_iter(won.into_iter().flatten());
            assert_eq!((won.len(), &won), (1, &archive.handovers().await.unwrap().decided));
            assert_eq!(model.claims(&archive, 0).await, Vec::from_iter(won[0].successor()));
        });
    }
}

#[test]
fn what_was_not_made_with_the_key_neither_stops_the_volume_nor_blocks_a_handover() {
    run(0, Some(Key::new([1; 32])), async |model| {
        let (archive, _) = model.begin().await;
        assert_eq!(model.claims(&archive, 0).await, []);
        let mut keyless = model.settings.location.clone();
        keyless.key = None;
        claim(&model.host, &keyless, archive.id(), standby(1)).await.unwrap();
        model.plant(&archive, &format!("follower-{:016x}", 0), b"\n");
        for (number, contents) in [(2, &b""[..]), (3, b"\n"), (4, b"anything")] {
            model.plant(&archive, &claim_name(number), contents);
            model.plant(&archive, &format!("handover-{:016x}", number - 1), contents);
        }
        model.plant(&archive, &format!("handover-{:016x}", u64::MAX), b"\n");
        assert_eq!(model.claims(&archive, 0).await, []);

        let location = &model.settings.location;
        assert!(claim(&model.host, location, archive.id(), standby(5)).await.unwrap());
        assert!(!claim(&model.host, location, archive.id(), standby(5)).await.unwrap());
        assert_eq!(model.claims(&archive, 0).await, [standby(5)]);
        assert!(archive.decide(&archive.handovers().await.unwrap(), takeover(5)).await.unwrap());
    });
}

#[test]
fn blank_claims_count_if_they_came_before_the_upgrade_or_while_an_old_standby_follows() {
    run(0, Some(Key::new([1; 32])), async |model| {
        let (archive, _) = model.begin().await;
        model.plant(&archive, &format!("follower-{:016x}", 0), b"\n");
        model.plant(&archive, &claim_name(1), b"\n");
        assert_eq!(model.claims(&archive, HOUR).await, [standby(1)]);
        model.plant(&archive, &claim_name(2), b"\n");
        assert_eq!(model.claims(&archive, 3 * HOUR).await, [standby(1), standby(2)]);
        model.plant(&archive, &claim_name(3), b"\n");
        assert_eq!(model.claims(&archive, 3 * HOUR).await, [standby(1), standby(2)]);
    });
}

#[test]
fn an_archive_that_has_gone_does_not_say_that_nobody_has_taken_over() {
    run(0, None, async |model| {
        let (archive, _) = model.begin().await;
        model.delete("");
        assert!(matches!(archive.handovers().await, Err(Error::Missing(_))));
    });
}
