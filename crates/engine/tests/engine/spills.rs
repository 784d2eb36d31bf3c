//! A load into trees of its own is bounded by disk alone.

use crate::*;

#[tokio::test]
async fn a_load_into_many_trees_of_one_size_keeps_spilling() {
    const ROWS: u32 = 8_000;
    let writer = MemoryVolume::new().writer();
    let (mut loader, mut trees) = (begin(&writer), Vec::new());
    for _ in 0..20 {
        trees.push(loader.create_tree().await.unwrap());
    }
    for row in 0..ROWS {
        for &tree in &trees {
            loader.write_unlocked(tree, &row.to_be_bytes(), Some(&[0; 100])).await.unwrap();
            loader.spill(tree).await.unwrap();
        }
        assert!(loader.buffered_bytes() < 8 << 20, "after {row} rows");
    }
    commit(loader).await;
    for tree in trees {
        assert_eq!(all_rows(&mut begin(&writer), tree).await.unwrap().len(), ROWS as usize);
    }
}
