//! A clone's archive in which release 0.3.0 left a page's changes without its image (R29).

use ledgerline_archive::{Ancestry, Archive, Owner, PackWriter, Target, first_pages_of_clone};
use ledgerline_log::items::Key;
use ledgerline_log::page::{Change, sample_change};
use ledgerline_log::{Epoch, Lsn, Page, PageId};
use ledgerline_protocol::archiving::{Manifest, ManifestId, Stretch};
use ledgerline_protocol::origin::{Origin, Sharing};
use ledgerline_protocol::{Geometry, History};

use crate::model::{GEOMETRY, GROUPS, Model, lsn, pages_at, run, time};

const RUINED: PageId = PageId(0);

/// Archives a clone of batch 5 whose later batches each have one change of the ruined page.
async fn archive_clone(model: &Model, parent: &Origin, changes: &[Vec<u8>]) -> Archive {
    let (host, settings, last) = (&model.host, &model.settings, lsn(5 + changes.len() as u64));
    let identity =
        (Owner { cluster: 0xc2, ..model.owner() }, Geometry { is_clone: true, ..GEOMETRY });
    let archive =
        Archive::resume(host, &settings.location, identity, &History::default()).await.unwrap().0;
    let mut pack = PackWriter::new(&archive, last, settings.tuning);
    for group in GROUPS {
        let mut part = pack.begin_part(Stretch { group, after: Lsn::ZERO, upto: last });
        for (batch, change) in (6..).zip(changes).filter(|_| GEOMETRY.group_of(RUINED) == group) {
            part.add_record(Key { page: RUINED, lsn: lsn(batch) }, change);
        }
        for (id, page) in first_pages_of_clone(parent).unwrap() {
            if GEOMETRY.group_of(id) == group {
                part.add_image(id, &page);
            }
        }
        pack.add_part(part).await.unwrap();
    }
    let manifest = Manifest {
        id: ManifestId { lsn: last, epoch: Epoch(1), round: 1 },
        previous: None,
        history: History::default(),
        time: time(9),
        tails: vec![last; GROUPS.len()],
        parts: pack.finish().await.unwrap().0,
        skipped: Vec::new(),
    };
    archive.publish(&manifest).await.unwrap();
    archive
}

#[test]
fn changes_without_an_image_are_applied_to_the_parents_page_until_one_is_logged() {
    run(0, None, async |model| {
        model.rounds(1).await;
        let parent = Origin {
            url: String::new(),
            key_file: None,
            volume: model.archive().await.id().to_string(),
            asked: String::new(),
            lsn: lsn(5),
            geometry: GEOMETRY,
            groups: 2,
            follows: false,
            clone: Some(Sharing { snapshot: "clone-1".to_owned(), time: None }),
        };
        let splice = |text: &[u8]| {
            let mut change = Vec::new();
            Change(&mut change).splice(1, 0..text.len(), text);
            change
        };
        let changes = [splice(b"first"), splice(b"2nd"), sample_change(true, b"whole")];
        let archive = archive_clone(model, &parent, &changes).await;
        let catalog = archive.catalog().await.unwrap();
        assert_eq!(catalog.verify(&|_, _| {}).await, []);

        let group = GEOMETRY.group_of(RUINED);
        let mut right: Page = pages_at(5, group).remove(&RUINED).unwrap();
        for (batch, change) in (6..).zip(&changes) {
            right.apply(lsn(batch), change).unwrap();
            let snapshot = catalog.snapshot(Target::Lsn(lsn(batch))).await.unwrap();
            let locate = |_: &Origin| Ok(model.settings.location.clone());
            let whole =
                Ancestry::above(&model.host, &locate, parent.clone(), snapshot).await.unwrap();
            assert!(whole.page(RUINED).await.unwrap() == right, "batch {batch}");
            assert!(whole.pages(group).next().await.unwrap() == Some((RUINED, right.clone())));
        }
    });
}
