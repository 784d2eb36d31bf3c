//! Filling a new tree with sorted rows.

use ledgerline_engine::Loader;
use ledgerline_engine::testing::MemoryVolume;

use crate::{Rows, all_rows, begin, commit, tiny_writer};

#[tokio::test]
async fn a_loaded_tree_has_its_rows_and_sound_pages_whether_or_not_it_may_spill() {
    let value = |at: u32| vec![at as u8; if at % 9000 == 7 { 30_000 } else { at as usize % 50 }];
    let rows: Rows = (0..40_000_u32).map(|at| (at.to_be_bytes().to_vec(), value(at))).collect();
    for (is_tiny, is_unique, has_savepoint) in
        [(false, false, false), (true, true, false), (false, true, true)]
    {
        let volume = MemoryVolume::new();
        let engine = if is_tiny { tiny_writer(&volume) } else { volume.writer() };
        let mut transaction = begin(&engine);
        let tree = transaction.create_tree().await.unwrap();
        if has_savepoint {
            transaction.savepoint();
        }
        let mut loader = Loader::new(&transaction, tree, is_unique);
        for (key, value) in &rows {
            loader.push(&mut transaction, key, value).await.unwrap();
        }
        loader.finish(&mut transaction).await.unwrap();
        assert_eq!(transaction.buffered_bytes() > 1 << 20, has_savepoint);
        assert!(all_rows(&mut transaction, tree).await.unwrap() == rows);
        commit(transaction).await;

        let mut reader = begin(&volume.replica());
        assert!(all_rows(&mut reader, tree).await.unwrap() == rows);
        let snapshot = reader.statement().unwrap();
        let stretch = reader.check_pages(&snapshot, tree, &[], usize::MAX).await.unwrap();
        assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
    }
}
