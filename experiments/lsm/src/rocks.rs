//! RocksDB in place of the journal and the layers: a key for each page, a merge operand for each
//! record, and folding as the merge operator, as lazy as ours.
//!
//! It is spared what a real node would add: the network, links, holes, cuts and the floor.

use std::path::Path;

use ledgerline_log::{Lsn, Page, PageId, Records, Slices, varint};
use ledgerline_protocol::message::Shipment;
use rocksdb::{
    DB, DBCompactionStyle, DBCompressionType, MergeOperands, Options, WriteBatch, WriteOptions,
};

use crate::Contender;
use crate::stream::group_of;

const FOLD_BYTES: usize = 4096;

pub struct Rocks(DB);

fn key(page: PageId) -> [u8; 12] {
    let mut key = [0; 12];
    key[..4].copy_from_slice(&group_of(page).0.to_be_bytes());
    key[4..].copy_from_slice(&page.0.to_be_bytes());
    key
}

/// A value is a length-prefixed image, perhaps empty, and then records.
fn rebuild(mut value: &[u8]) -> Page {
    let image = varint::take_bytes(&mut value).unwrap();
    let mut page = Page::from_bytes(image).unwrap_or_else(|_| Page::zeroed());
    while !value.is_empty() {
        let lsn = Lsn(varint::take(&mut value).unwrap());
        page.apply(lsn, varint::take_bytes(&mut value).unwrap()).unwrap();
    }
    page
}

fn full_merge(_: &[u8], old: Option<&[u8]>, operands: &MergeOperands) -> Option<Vec<u8>> {
    let mut value = old.unwrap_or(&[0]).to_vec();
    operands.iter().for_each(|operand| value.extend_from_slice(operand));
    let mut records = &value[..];
    varint::take_bytes(&mut records).unwrap();
    if records.len() >= FOLD_BYTES {
        let page = rebuild(&value);
        value.clear();
        varint::put_bytes(&mut value, page.as_bytes());
    }
    Some(value)
}

fn partial_merge(_: &[u8], _: Option<&[u8]>, operands: &MergeOperands) -> Option<Vec<u8>> {
    Some(operands.iter().collect::<Vec<_>>().concat())
}

impl Rocks {
    pub fn open(path: &Path, style: DBCompactionStyle) -> Self {
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_merge_operator("fold", full_merge, partial_merge);
        options.set_compaction_style(style);
        options.set_compression_type(DBCompressionType::Lz4);
        options.set_write_buffer_size(160 << 20);
        options.set_max_background_jobs(4);
        options.set_bytes_per_sync(1 << 20);
        options.set_recycle_log_file_num(2);
        options.set_wal_recovery_mode(rocksdb::DBRecoveryMode::PointInTime);
        options.set_allow_concurrent_memtable_write(false);
        Self(DB::open(&options, path).unwrap())
    }
}

impl Contender for Rocks {
    fn append(&self, batches: &[Shipment]) {
        let (mut write, mut operand) = (WriteBatch::default(), Vec::new());
        for batch in batches {
            for slice in Slices::new(batch.header.lsn, &batch.slices) {
                for record in Records(slice.unwrap().records).map(Result::unwrap) {
                    operand.clear();
                    varint::put(&mut operand, batch.header.lsn.0);
                    varint::put_bytes(&mut operand, record.change);
                    write.merge(key(record.page), &operand);
                }
            }
        }
        let mut options = WriteOptions::default();
        options.set_sync(true);
        self.0.write_opt(write, &options).unwrap();
    }

    fn read(&self, page: PageId) -> Page {
        rebuild(&self.0.get_pinned(key(page)).unwrap().unwrap())
    }
}
