//! A clone logs the image of each inherited page before it changes that (R29).

use std::sync::Arc;

use ledgerline_engine::testing::MemoryVolume;
use ledgerline_engine::{Engine, Loader, TreeId};
use ledgerline_log::PageId;

use crate::{all_rows, begin, commit, eventually, put, tree_with};

const FIRST_MAP: PageId = PageId(0);

fn clone_of(parent: &MemoryVolume, batch_bytes: usize) -> Arc<MemoryVolume> {
    let clone = parent.new_clone();
    clone.set_batch_bytes(batch_bytes);
    clone.set_most_pages(1 << 17);
    clone
}

async fn fault_in(engine: &Arc<Engine>, tree: TreeId) -> Option<&'static str> {
    let mut reader = begin(engine);
    let snapshot = reader.statement().unwrap();
    let stretch = reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap();
    stretch.bad_page.map(|bad| bad.fault)
}

#[tokio::test]
async fn whatever_first_takes_a_clones_pages_storage_can_rebuild_them_all() {
    let parent = MemoryVolume::new();
    let tree = tree_with(&parent.writer(), &["a"]).await;
    for batch_bytes in [256 << 10, 1 << 20, 16 << 20] {
        for (rows, value_bytes) in [(3_u32, 10), (4000, 900), (40, 100_000), (1, 3 << 20)] {
            for is_new_tree in [false, true] {
                let clone = clone_of(&parent, batch_bytes);
                let writer = clone.writer();
                let mut transaction = begin(&writer);
                let tree =
                    if is_new_tree { transaction.create_tree().await.unwrap() } else { tree };
                let mut loader = is_new_tree.then(|| Loader::new(&transaction, tree, false));
                for key in (0..rows).map(u32::to_be_bytes) {
                    let value = vec![key[3]; value_bytes];
                    match &mut loader {
                        Some(loader) => loader.push(&mut transaction, &key, &value).await.unwrap(),
                        None => transaction.put(tree, &key, &value).await.unwrap(),
                    }
                }
                if let Some(loader) = loader {
                    loader.finish(&mut transaction).await.unwrap();
                }
                commit(transaction).await;

                assert!(!clone.lacks_images(), "{batch_bytes}, {rows}, {is_new_tree}");
                let found = all_rows(&mut begin(&clone.replica()), tree).await.unwrap();
                assert_eq!(found.len(), rows as usize + usize::from(!is_new_tree));
            }
        }
    }
}

#[tokio::test]
async fn a_check_finds_a_cached_page_that_storage_cannot_rebuild() {
    let volume = MemoryVolume::new();
    let writer = volume.writer();
    let tree = tree_with(&writer, &["a"]).await;
    assert_eq!(fault_in(&writer, tree).await, None);
    volume.lose_image(FIRST_MAP);
    assert!(fault_in(&writer, tree).await.unwrap().contains("cannot rebuild the map"));
    volume.lose_image(PageId(tree.0 & u64::from(u32::MAX)));
    assert!(fault_in(&writer, tree).await.unwrap().contains("cannot rebuild it"));
}

#[tokio::test]
async fn a_new_writer_logs_the_image_that_a_map_lacks_though_nothing_changes_the_map() {
    let parent = MemoryVolume::new();
    let tree = tree_with(&parent.writer(), &["a"]).await;
    let clone = clone_of(&parent, 16 << 20);
    let other = tree_with(&clone.writer(), &["b"]).await;
    clone.lose_image(FIRST_MAP);

    let writer = clone.writer();
    eventually(|| !clone.lacks_images()).await;
    put(&writer, other, "c", &"long".repeat(9000)).await;
    for tree in [tree, other] {
        assert_eq!(fault_in(&clone.replica(), tree).await, None);
    }
}
