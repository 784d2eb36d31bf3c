//! Values that are too large for one request to etcd.
//!
//! The key then holds an index, which names a folder of parts. The parts are written first, and mean
//! nothing until the index is. The transaction that writes it checks that they are there, and deletes
//! the key's other folders. So each revision of the store has the whole of the key's value.

use std::hash::{DefaultHasher, Hasher};

use bytes::Bytes;
use etcd_client::{Compare, CompareOp, DeleteOptions, GetOptions, KeyValue, KvClient, Txn, TxnOp};
use futures::future::try_join_all;

use super::gist;
use crate::Unavailable;

/// Fits etcd's limit of 1.5 MB on a request, beside a value that is compared.
const PART_BYTES: usize = 896 << 10;
/// Begins an index. The folder's name follows.
const INDEX: &[u8] = b"\0in parts: ";
/// Comes between a key and its folders, and is in no other key.
const SEPARATOR: char = '\0';

pub struct Split {
    key: String,
    /// Depends on the value alone, so that retries leave nothing more behind.
    name: String,
    value: Bytes,
}

pub fn is_index(entry: &KeyValue) -> bool {
    entry.value().starts_with(INDEX)
}

pub fn is_part(entry: &KeyValue) -> bool {
    entry.key().contains(&(SEPARATOR as u8))
}

/// The value of which `index` was the index at `revision`.
pub async fn join(
    member: &KvClient,
    index: &KeyValue,
    revision: i64,
) -> Result<Bytes, Unavailable> {
    let folder = [index.key(), &[SEPARATOR as u8], &index.value()[INDEX.len()..]].concat();
    let options = GetOptions::new().with_prefix().with_revision(revision);
    let found = member.clone().get(folder, Some(options)).await;
    let found = found.map_err(|error| Unavailable(gist(&error)))?;
    Ok(Vec::from_iter(found.kvs().iter().map(KeyValue::value)).concat().into())
}

pub fn delete_all(key: &str) -> TxnOp {
    TxnOp::delete(format!("{key}{SEPARATOR}"), Some(DeleteOptions::new().with_prefix()))
}

impl Split {
    /// `None` if the value can be stored as it is.
    pub fn of(key: &str, value: &Bytes) -> Option<Self> {
        (value.len() > PART_BYTES || value.starts_with(INDEX)).then(|| {
            let mut hasher = DefaultHasher::new();
            hasher.write(value);
            let name = format!("{:016x}", hasher.finish());
            Self { key: key.to_owned(), name, value: value.clone() }
        })
    }

    pub fn index(&self) -> Bytes {
        [INDEX, self.name.as_bytes()].concat().into()
    }

    fn parts(&self) -> impl Iterator<Item = (String, &[u8])> {
        let named =
            |(number, part)| (format!("{}{SEPARATOR}{}/{number:04}", self.key, self.name), part);
        self.value.chunks(PART_BYTES).enumerate().map(named)
    }

    /// Writes the parts, unless the key has moved on from `revision`: nobody would delete them then.
    pub async fn upload(&self, member: &KvClient, revision: i64) -> Result<(), Unavailable> {
        let mut puts = Vec::new();
        for (name, part) in self.parts() {
            let unchanged = Compare::mod_revision(&*self.key, CompareOp::Equal, revision);
            let put = Txn::new().when([unchanged]).and_then([TxnOp::put(name, part, None)]);
            let mut member = member.clone();
            puts.push(async move { member.txn(put).await });
        }
        try_join_all(puts).await.map(drop).map_err(|error| Unavailable(gist(&error)))
    }

    pub fn are_present(&self) -> impl Iterator<Item = Compare> {
        self.parts().map(|(name, _)| Compare::version(name, CompareOp::Greater, 0))
    }

    /// The folders that sort before this one, and those after it.
    pub fn delete_others(&self) -> [TxnOp; 2] {
        let at = |name: &str| format!("{}{SEPARATOR}{name}", self.key);
        let range = |from, to| TxnOp::delete(from, Some(DeleteOptions::new().with_range(to)));
        [range(at(""), at(&self.name)), range(at(&format!("{}~", self.name)), at("~"))]
    }
}
