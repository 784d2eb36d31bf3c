//! A folder or bucket that only looks like the volume's archive is not taken for it (R19, R22).

use ledgerline_archive::Error;
use ledgerline_protocol::archiving::{Manifest, ManifestId};

use crate::model::run;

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
