//! The node's folder: what each file is called, and the three small ones that are replaced whole.
//!
//! Every name but `identity` starts with the disk's id, so that a condemned disk's files can lie
//! beside those of its successor.

use std::io;

use ledgerline_host::{Disk, Host};
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::message::Assign;
use ledgerline_protocol::{History, NodeId, SegmentId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::journal::Place;
use crate::layer::LayerInfo;

/// Raised by any change to a file's format.
pub const DISK_VERSION: u8 = 1;
pub const IDENTITY: &str = "identity";
/// Bounds what a damaged small file can make us allocate.
const MAX_SMALL_FILE_BYTES: u64 = 256 << 20;

/// Written last when a disk is formatted, and never again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: u64,
    pub name: String,
    pub zone: String,
    pub id: NodeId,
    pub journal_bytes: u64,
    pub journal_block: u64,
}

/// What the epoch's holder has decreed. Written only by the journal's task.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    pub generation: u64,
    pub epoch: Epoch,
    pub history: History,
    pub assignment: Option<Assign>,
}

/// Which layers each segment has, and where the journal takes over from them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub generation: u64,
    /// No layer holds anything later.
    pub durable: Lsn,
    pub floor: Lsn,
    /// The first frame that is still needed.
    pub replay_from: Place,
    /// A journal that ends before this position has lost frames.
    pub position: u64,
    pub segments: Vec<(SegmentId, Vec<StoredLayer>)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredLayer {
    pub file: u64,
    pub offset: u64,
    pub info: LayerInfo,
}

impl Identity {
    pub fn is_sane(&self) -> bool {
        (64..=1 << 16).contains(&self.journal_block)
            && (self.journal_block..=1 << 31).contains(&self.journal_bytes)
            && self.journal_bytes.is_multiple_of(self.journal_block)
    }

    pub fn orders_file(&self) -> String {
        format!("{:016x}-orders", self.id.0)
    }

    pub fn manifest_file(&self) -> String {
        format!("{:016x}-manifest", self.id.0)
    }

    pub fn journal_file(&self) -> String {
        format!("{:016x}-journal", self.id.0)
    }

    pub fn layer_file(&self, number: u64) -> String {
        format!("{:016x}-layers-{number:08}", self.id.0)
    }

    pub fn layer_file_number(&self, name: &str) -> Option<u64> {
        let (owner, rest) = split_name(name)?;
        rest.strip_prefix("layers-").filter(|_| owner == self.id)?.parse().ok()
    }
}

/// The disk that a file belongs to, if it is a storage node's file at all.
pub fn owner(name: &str) -> Option<NodeId> {
    let (owner, rest) = split_name(name)?;
    let kinds = ["orders", "manifest", "journal", "layers-"];
    kinds.iter().any(|kind| rest.starts_with(kind)).then_some(owner)
}

fn split_name(name: &str) -> Option<(NodeId, &str)> {
    let (id, rest) = name.split_once('-').filter(|(id, _)| id.len() == 16)?;
    Some((NodeId(u64::from_str_radix(id, 16).ok()?), rest))
}

/// Why a disk could not be read.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The disk has lost something that it may have acknowledged, and must be condemned (R9).
    #[error("{0}")]
    Damaged(String),
    /// The file is sound, and is for another build to read.
    #[error("{0} is in a format that this build does not read")]
    Version(String),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl LoadError {
    pub(crate) fn of_file(name: &str, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Damaged(format!("{name} is missing")),
            io::ErrorKind::UnexpectedEof => Self::Damaged(format!("{name} is cut short")),
            _ => Self::Io(error),
        }
    }
}

pub async fn read_small<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<T, LoadError> {
    let failed = |error| LoadError::of_file(name, error);
    let file = disk.open(name).await.map_err(failed)?;
    let mut bytes = vec![0; file.size().await?.min(MAX_SMALL_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes).await.map_err(failed)?;
    let checked = bytes.split_last_chunk().and_then(|(body, checksum)| {
        body.split_first().filter(|_| crc32c::crc32c(body) == u32::from_le_bytes(*checksum))
    });
    match checked {
        Some((&DISK_VERSION, body)) => {
            codec::decode(body).map_err(|_| LoadError::Version(name.to_owned()))
        }
        Some(_) => Err(LoadError::Version(name.to_owned())),
        None => Err(LoadError::Damaged(format!("{name} fails its checksum"))),
    }
}

/// Atomic and durable; returns the file's size. After an error the old file still stands.
pub async fn replace_small(
    host: &Host,
    disk: &dyn Disk,
    name: &str,
    value: &(impl Serialize + Sync),
) -> io::Result<u64> {
    let mut bytes = [&[DISK_VERSION][..], &codec::encode(value)].concat();
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    let draft = format!("{name}.new");
    let file = disk.create(&draft).await?;
    file.write_at(0, &bytes).await?;
    synced(host, file.sync().await).await;
    disk.rename(&draft, name).await?;
    synced(host, disk.sync_names().await).await;
    Ok(bytes.len() as u64)
}

/// Returns only if the fsync succeeded. After a failed one nothing is known of the file, and a
/// second try could report success for data that the kernel has dropped (R1).
pub async fn synced(host: &Host, outcome: io::Result<()>) {
    if let Err(error) = outcome {
        host.runtime.halt(&format!("fsync failed: {error}"));
        std::future::pending::<()>().await;
    }
}
