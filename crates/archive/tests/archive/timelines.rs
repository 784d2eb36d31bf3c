//! Volumes with one cluster id never share a timeline, and a timeline that they did share is refused (R18).

use std::time::Duration;

use ledgerline_archive::{Archive, Error, Owner, SiteId, Target};
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::{Manifest, ManifestId};
use ledgerline_protocol::history::Cut;
use ledgerline_simhost::BucketConditions;

use crate::model::{GEOMETRY, Model, lsn, run};

pub const UNEVEN: BucketConditions = BucketConditions {
    longest_delay: Duration::from_millis(500),
    fail_chance: 0.02,
    loss_chance: 0.0,
    down: false,
};

fn first_epoch() -> History {
    let mut history = History::default();
    history.push(Cut { epoch: Epoch(1), ..Cut::default() });
    history
}

/// Returns the history of a volume that recovered after its fifth batch.
fn recovered(nonce: u64) -> History {
    let mut history = first_epoch();
    history.push(Cut { epoch: Epoch(2), at: lsn(5), nonce, ..Cut::default() });
    history
}

fn manifest(history: &History, lsn: Lsn) -> Manifest {
    let cut = history.cuts().last().unwrap();
    let id = ManifestId { lsn, epoch: cut.epoch, round: cut.nonce };
    let (previous, time, tails, parts, skipped) = Default::default();
    Manifest { id, previous, history: history.clone(), time, tails, parts, skipped }
}

impl Model {
    async fn resume(&self, owner: Owner, history: &History) -> Result<Archive, Error> {
        let location = &self.settings.location;
        Ok(Archive::resume(&self.host, location, (owner, GEOMETRY), history).await?.0)
    }

    /// Archives the first epoch up to its fifth batch, and returns what the volume then records.
    pub async fn begin(&self) -> (Archive, Owner) {
        let archive = self.resume(self.owner(), &first_epoch()).await.unwrap();
        archive.publish(&manifest(&first_epoch(), lsn(5))).await.unwrap();
        (archive, Owner { timeline: Some(1), ..self.owner() })
    }

    async fn pause_at_random(&self) {
        self.host.sleep(Duration::from_millis(self.host.random() % 2000)).await;
    }

    pub fn delete(&self, part: &str) {
        self.bucket.with_objects(|all| all.retain(|name, _| !name.contains(part)));
    }
}

#[test]
fn volumes_that_resume_together_get_a_timeline_each() {
    for seed in 0..200 {
        run(seed, None, async |model| {
            let (_, owner) = model.begin().await;
            if seed % 2 == 0 {
                model.delete("/terms/");
            }
            model.bucket.set_conditions(UNEVEN);
            let resume = async |nonce| model.resume(owner, &recovered(nonce)).await.unwrap().id();
            let (a, b, c) = futures::join!(resume(1), resume(2), resume(3));
            assert!(a != b && b != c && a != c, "seed {seed}: {a}, {b} and {c}");
        });
    }
}

#[test]
fn nodes_that_resume_for_one_leader_come_to_one_term() {
    for seed in 0..100 {
        run(seed, None, async |model| {
            let owner = if seed % 2 == 0 { model.begin().await.1 } else { model.owner() };
            model.bucket.set_conditions(UNEVEN);
            let resume = async || model.resume(owner, &recovered(1)).await.unwrap();
            let (a, b) = futures::join!(resume(), resume());
            assert_eq!((a.id().timeline, b.id().timeline, a.term()), (1, 1, b.term()));
            a.check_term().await.unwrap();
        });
    }
}

#[test]
fn a_round_counts_only_if_no_copy_goes_on_without_it_in_the_same_timeline() {
    let mut counted = 0;
    for seed in 0..200 {
        run(seed, None, async |model| {
            let (original, owner) = model.begin().await;
            model.bucket.set_conditions(UNEVEN);
            let round = async {
                model.pause_at_random().await;
                original.publish(&manifest(&first_epoch(), lsn(6))).await
            };
            let history = recovered(1);
            let (round, copy) = futures::join!(round, model.resume(owner, &history));
            assert!(round.is_err() || copy.unwrap().id() != original.id(), "seed {seed}");
            counted += u32::from(round.is_ok());
        });
    }
    assert!((1..200).contains(&counted), "the race always goes one way: {counted}");
}

#[test]
fn a_copy_with_its_own_keys_and_metadata_neither_takes_nor_vetoes_the_originals_timeline() {
    for seed in 0..100 {
        run(seed, None, async |model| {
            let (_, original) = model.begin().await;
            let copy = Owner { site: SiteId::new(b"keys", b"store"), ..original };
            let end = async |owner| {
                let end = Archive::find_end(&model.host, &model.settings.location, owner).await;
                end.unwrap().map(|(id, manifest)| (id.timeline, manifest.history))
            };
            assert_eq!(end(copy).await, Some((1, first_epoch())));
            model.bucket.set_conditions(UNEVEN);
            let go_on = async |owner, nonce| {
                model.pause_at_random().await;
                let archive = model.resume(owner, &recovered(nonce)).await.unwrap();
                archive.publish(&manifest(&recovered(nonce), Lsn::first(Epoch(2)))).await.unwrap();
            };
            futures::join!(go_on(original, 1), go_on(copy, 2));
            assert_eq!(end(original).await, Some((1, recovered(1))));
            assert_eq!(end(copy).await, Some((2, recovered(2))));
        });
    }
}

#[test]
fn a_cluster_that_changes_its_keys_and_then_moves_keeps_its_timeline() {
    run(0, None, async |model| {
        let mut history = History::default();
        for (epoch, keys, store) in [(1, b"a", b"x"), (2, b"b", b"x"), (3, b"b", b"y")] {
            history.push(Cut { epoch: Epoch(epoch), ..Cut::default() });
            let owner = Owner { site: SiteId::new(keys, store), ..model.owner() };
            assert_eq!(model.resume(owner, &history).await.unwrap().id().timeline, 1);
        }
    });
}

#[test]
fn keys_that_change_within_a_term_count_until_the_next() {
    run(0, None, async |model| {
        let at = |keys, store| Owner { site: SiteId::new(keys, store), ..model.owner() };
        let first = model.resume(at(b"a", b"x"), &first_epoch()).await.unwrap();
        first.note_site(SiteId::new(b"b", b"x")).await.unwrap();
        first.catalog().await.unwrap().collect(model.settings.retention).await.unwrap();
        let mut history = recovered(1);
        assert_eq!(model.resume(at(b"b", b"y"), &history).await.unwrap().id().timeline, 1);
        history.push(Cut { epoch: Epoch(3), at: lsn(5), ..Cut::default() });
        assert_eq!(model.resume(at(b"c", b"x"), &history).await.unwrap().id().timeline, 2);
    });
}

#[test]
fn a_folder_that_lacks_the_recorded_timeline_is_neither_believed_nor_written_to() {
    run(0, None, async |model| {
        model.use_directory().await;
        let (archive, owner) = model.begin().await;
        let mounted = model.bucket.with_objects(std::mem::take);
        model.use_directory().await;
        let end = Archive::find_end(&model.host, &model.settings.location, owner).await;
        assert!(matches!(end, Err(Error::Absent(..))));
        assert!(matches!(model.resume(owner, &recovered(1)).await, Err(Error::Absent(..))));
        let displaced = Error::Displaced(archive.id());
        assert_eq!(archive.mend_marker().await, Err(displaced.clone()));
        assert_eq!(
            archive.publish(&manifest(&first_epoch(), lsn(6))).await,
            Err(displaced.clone())
        );
        assert_eq!(model.count(""), model.count("identities/"));

        // A volume with no record begins in a mount point that was initialized by mistake, but puts nothing in what is mounted over it.
        let stray = model.resume(model.owner(), &recovered(1)).await.unwrap();
        model.bucket.with_objects(|all| all.clone_from(&mounted));
        assert_eq!(stray.publish(&manifest(&recovered(1), lsn(5))).await, Err(displaced));
        assert_eq!(model.count(""), mounted.len());
    });
}

#[test]
fn a_timeline_that_has_lost_its_marker_or_its_term_is_continued() {
    for lost in ["volumes/", "/terms/", "/terms/0000000000000001-"] {
        run(0, None, async |model| {
            model.use_directory().await;
            let (first, owner) = model.begin().await;
            model.delete(lost);
            let (host, location) = (&model.host, &model.settings.location);
            assert!(Archive::find_end(host, location, owner).await.unwrap().is_some());
            assert_eq!(model.resume(owner, &recovered(1)).await.unwrap().id(), first.id());
            assert!(Archive::open(host, location, first.id()).await.is_ok());
        });
    }
}

#[test]
fn manifests_of_two_histories_are_found_and_their_timeline_is_left() {
    run(0, None, async |model| {
        let (first, owner) = model.begin().await;
        model.delete("/terms/");
        let archive =
            Archive::open(&model.host, &model.settings.location, first.id()).await.unwrap();
        for nonce in [1, 2] {
            archive.publish(&manifest(&recovered(nonce), Lsn::first(Epoch(2)))).await.unwrap();
        }
        let catalog = archive.catalog().await.unwrap();
        assert!(catalog.verify(&|_, _| {}).await.contains(&Error::Mixed(lsn(5))));
        assert_eq!(catalog.snapshot(Target::Latest).await.err(), Some(Error::Mixed(lsn(5))));
        assert!(catalog.snapshot(Target::Lsn(lsn(5))).await.is_ok());
        assert_eq!(model.resume(owner, &recovered(2)).await.unwrap().id().timeline, 2);
    });
}

#[test]
fn layers_of_two_histories_are_found_when_the_manifests_of_one_have_gone() {
    for merges_again in [false, true] {
        run(0, None, async |model| {
            model.rounds(1).await;
            model.merge(1).await;
            model.delete("/manifests/");
            // The same LSNs are logged again, at other times.
            (model.batch, model.previous, model.misdated) = (0, None, 1..11);
            model.rounds(2).await;
            if merges_again {
                model.merge(1).await;
            }
            let catalog = model.archive().await.catalog().await.unwrap();
            assert_eq!(catalog.verify(&|_, _| {}).await, [Error::Mixed(Lsn::ZERO)]);
            model.delete("/terms/");
            assert_eq!(model.archive().await.id().timeline, 2);
        });
    }
}
