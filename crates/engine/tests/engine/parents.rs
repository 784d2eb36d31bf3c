//! What the parents of cold leaves hold, and how often inserts change them (R14).

use std::collections::BTreeSet;

use ledgerline_host::{Host, Wire};
use rand::prelude::*;

use crate::*;

const ACCOUNTS: u32 = 400;
const HISTORY: usize = 150;
const VALUE: [u8; 8] = [7; 8];
/// An account has four bytes and an id eight, and the cache holds a tenth of the leaves.
const CONFIG: Config = Config {
    first_column: |key| Some(if key.len() == 12 { 4 } else { key.len() }),
    always_probes: true,
    ..Config::with_cache(256 << 10)
};

#[derive(Clone, Copy)]
enum Ids {
    Rising,
    EightRanges,
    Random,
}

/// Entries under an account and an id, and a writer that has none of them cached.
struct Ledger {
    volume: Arc<MemoryVolume>,
    writer: Arc<Engine>,
    tree: TreeId,
    keys: BTreeSet<Vec<u8>>,
    ids: Ids,
    clock: u64,
    rng: StdRng,
}

impl Ledger {
    async fn load(ids: Ids, wire: Wire) -> Self {
        let volume = MemoryVolume::on(Host { wire, ..ledgerline_host::real::host(None) });
        let (writer, rng) = (volume.writer(), StdRng::seed_from_u64(1));
        let tree = tree_with(&writer, &[]).await;
        let mut ledger = Self { volume, writer, tree, keys: BTreeSet::new(), ids, clock: 0, rng };
        ledger.keys = (0..ACCOUNTS as usize * HISTORY).map(|_| ledger.new_key()).collect();
        let mut transaction = begin(&ledger.writer);
        for key in &ledger.keys {
            transaction.insert(tree, key, &VALUE).await.unwrap();
        }
        commit(transaction).await;
        ledger.fail_over();
        ledger
    }

    fn fail_over(&mut self) {
        self.writer = self.volume.replica_with(CONFIG);
        self.volume.promote(&self.writer);
    }

    fn new_key(&mut self) -> Vec<u8> {
        self.clock += 1;
        let id = match self.ids {
            Ids::Rising => self.clock,
            Ids::EightRanges => self.rng.random_range(0..8_u64) << 40 | self.clock,
            Ids::Random => self.rng.random(),
        };
        [&self.rng.random_range(0..ACCOUNTS).to_be_bytes()[..], &id.to_be_bytes()].concat()
    }

    async fn insert(&mut self, count: usize, per_commit: usize) {
        for _ in 0..count / per_commit {
            let mut transaction = begin(&self.writer);
            for _ in 0..per_commit {
                let key = self.new_key();
                assert_eq!(transaction.insert(self.tree, &key, &VALUE).await, Ok(None));
                self.keys.insert(key);
            }
            commit(transaction).await;
        }
    }

    /// Counts the inserts, of so many, that neither a ceiling nor a filter proves new. A new writer has no filters.
    async fn probes_after_failover(&mut self, count: usize) -> u64 {
        self.fail_over();
        self.insert(count, 1).await;
        self.writer.stats().probes
    }

    fn parent_bytes_per_leaf(&self) -> usize {
        let parents = self.volume.census(self.tree, 1);
        parents.bytes.div_ceil(parents.cells)
    }

    async fn check(&self) {
        let mut reader = begin(&self.writer);
        let snapshot = reader.statement().unwrap();
        let stretch = reader.check_pages(&snapshot, self.tree, &[], usize::MAX).await.unwrap();
        assert!(stretch.end.is_none() && stretch.bad_page.is_none(), "{stretch:?}");
        let rows = all_rows(&mut reader, self.tree).await.unwrap();
        assert!(rows.iter().map(|(key, _)| key).eq(&self.keys));
    }
}

#[tokio::test]
async fn random_keys_seldom_change_their_leaves_parents() {
    let mut ledger = Ledger::load(Ids::Random, Wire::upgraded()).await;
    // This takes the ceilings away that the load has made.
    ledger.insert(15_000, 10).await;
    let before = ledger.volume.census(ledger.tree, 1).records;
    ledger.insert(5_000, 1).await;
    let records = ledger.volume.census(ledger.tree, 1).records - before;
    assert!(records < 5_000 / 8, "{records} records");
    ledger.check().await;
}

#[tokio::test]
async fn a_leaf_of_random_keys_takes_sixteen_bytes_of_its_parent_once_every_node_is_upgraded() {
    for (wire, bytes) in [(Wire::upgraded(), 15..=16), (Wire::mixed(), 19..=20)] {
        let mut ledger = Ledger::load(Ids::Random, wire).await;
        ledger.insert(20_000, 10).await;
        let taken = ledger.parent_bytes_per_leaf();
        assert!(bytes.contains(&taken), "{taken} bytes");
        ledger.check().await;
    }
}

#[tokio::test]
async fn rising_keys_and_ids_from_eight_ranges_keep_their_proofs() {
    for (ids, most_probes) in [(Ids::Rising, 100), (Ids::EightRanges, 1_850)] {
        let mut ledger = Ledger::load(ids, Wire::upgraded()).await;
        ledger.insert(15_000, 10).await;
        let probes = ledger.probes_after_failover(2_000).await;
        assert!(probes < most_probes, "{probes} probes");
        ledger.check().await;
    }
}

#[tokio::test]
async fn ceilings_come_back_with_the_splits_once_keys_begin_to_rise() {
    let mut ledger = Ledger::load(Ids::Random, Wire::upgraded()).await;
    ledger.insert(3_000, 10).await;
    (ledger.ids, ledger.clock) = (Ids::Rising, u64::MAX - (1 << 20));
    ledger.insert(36_000, 10).await;
    let probes = ledger.probes_after_failover(1_000).await;
    assert!(probes < 200, "{probes} probes");
    ledger.check().await;
}

#[tokio::test]
async fn failovers_forget_prepaid_room_at_the_cost_of_few_reads() {
    let mut ledger = Ledger::load(Ids::Random, Wire::upgraded()).await;
    let mut reads = 0;
    for _ in 0..10 {
        ledger.insert(2_000, 10).await;
        reads += awaited_reads(&ledger.writer);
        ledger.fail_over();
    }
    assert!(reads < 20_000 / 20, "{reads} reads");
    ledger.check().await;
}

/// The large commits stage their leaves, or replace them and later use their pages again.
#[tokio::test]
async fn prepaid_room_does_not_outlive_another_kind_of_change_to_its_leaf() {
    for is_spilled in [false, true] {
        let mut ledger = Ledger::load(Ids::Random, Wire::upgraded()).await;
        for _ in 0..2 {
            ledger.insert(8_000, 10).await;
            ledger.writer.set_spill_bytes(if is_spilled { 64 << 10 } else { usize::MAX });
            ledger.insert(17_000, 17_000).await;
        }
        ledger.insert(15_000, 10).await;
        ledger.check().await;
    }
}

#[tokio::test]
async fn loaded_leaves_split_at_an_even_rate_if_a_later_column_is_random() {
    let mut ledger = Ledger::load(Ids::Random, Wire::upgraded()).await;
    let leaves = |ledger: &Ledger| ledger.volume.census(ledger.tree, 1).cells;
    let loaded = leaves(&ledger);
    // Each step adds a twentieth. Leaves that were all about 90% full would split within three of them.
    for _ in 0..6 {
        let before = leaves(&ledger);
        ledger.insert(ACCOUNTS as usize * HISTORY / 20, 10).await;
        assert!(leaves(&ledger) - before < loaded / 7, "{before} of {loaded}, {}", leaves(&ledger));
    }
}
