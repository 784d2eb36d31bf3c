//! A folder or bucket that only looks like the volume's archive is not taken for it (R19, R22).

use ledgerline_archive::{Archive, Error, Owner};
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::{ArchiveProgress, Manifest, ManifestId};

use crate::model::{GEOMETRY, run};

#[test]
fn what_the_last_release_left_in_a_mount_point_is_not_the_archive() {
    run(0, None, async |model| {
        model.settings.location.url = "file:///archive".to_owned();
        model.rounds(1).await;
        let its_folders = ["volumes/", "/manifests/", "/packs/"];
        let is_left = |name: &String| its_folders.iter().any(|it| name.contains(it));
        let mut leftovers = model.bucket.with_objects(|all| all.clone());
        leftovers.retain(|name, _| is_left(name));
        model.rounds(1).await;
        let progress = Some(ArchiveProgress::with(None, 1, &model.pack(1).await));
        model.bucket.with_objects(|all| *all = leftovers);

        let (host, location) = (&model.host, &model.settings.location);
        let owner = Owner { timeline: Some(1), progress, ..model.owner() };
        assert!(matches!(Archive::find_end(host, location, owner).await, Err(Error::Absent(..))));
        let resumed = Archive::resume(host, location, (owner, GEOMETRY), &History::default()).await;
        assert!(matches!(resumed, Err(Error::Absent(..))));
        // A volume that is being upgraded has no record, and its archive has just those objects.
        assert!(Archive::find_end(host, location, model.owner()).await.unwrap().is_some());
    });
}

#[test]
fn no_round_goes_on_from_a_manifest_that_the_store_has_lost() {
    for is_idle in [false, true] {
        run(0, None, async |model| {
            model.rounds(1).await;
            let standby = model.bucket.with_objects(|all| all.clone());
            model.rounds(1).await;
            let (archive, mut next) = (model.archive().await, model.pack(1).await);
            if is_idle {
                let last = archive.manifests().await.unwrap().newest().unwrap().clone();
                let id = ManifestId { round: last.id.round + 1, ..last.id };
                next = Manifest { id, previous: Some(last.id), parts: Vec::new(), ..last };
            }
            model.bucket.with_objects(|all| *all = standby);
            assert_eq!(archive.publish(&next).await, Err(Error::Displaced(archive.id())));
            assert_eq!(model.count("/manifests/"), 1);
        });
    }
}
