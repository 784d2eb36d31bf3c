//! Groups on a node that is not the writer, where no overlay tells them which rows have changed.

use ledgerline_engine::{Group, Purpose};

use crate::*;

/// A group whose node was deposed before it began is read-only, though its runner may still expect contention.
#[tokio::test]
async fn a_read_only_group_that_asks_to_join_the_queue_keeps_its_snapshot() {
    let volume = MemoryVolume::new();
    let (writer, replica) = (volume.writer(), volume.replica());
    let tree = tree_with(&writer, &["from", "to"]).await;
    let shows = async |value: &str| {
        while get(&mut begin(&replica), tree, "to").await != Ok(Some(value.into())) {
            tokio::task::yield_now().await;
        }
    };
    shows("0").await;
    let (mut transaction, mut group) = (begin(&replica), Group::default());
    group.begin(&mut transaction, true).unwrap();
    let from = group.row(tree, b"from", Purpose::Read);
    group.read_cached().unwrap();

    let mut transfer = begin(&writer);
    transfer.put(tree, b"from", b"-5").await.unwrap();
    transfer.put(tree, b"to", b"5").await.unwrap();
    commit(transfer).await;
    shows("5").await;

    let to = group.row(tree, b"to", Purpose::Read);
    group.read_cached().unwrap();
    group.need(to);
    group.read_needed(&mut transaction).await.unwrap();
    for row in [from, to] {
        assert_eq!(group.get(row).unwrap().unwrap().1, b"0");
    }
}
