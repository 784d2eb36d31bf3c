//! The node's folder: what each file is called, and the small ones that are replaced whole.
//!
//! Every name but `identity` starts with the disk's id, so that a condemned disk's files can lie
//! beside those of its successor.

use std::io;

use ledgerline_host::{Disk, File, Host};
use ledgerline_log::Lsn;
use ledgerline_protocol::{NodeId, SegmentId, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::parity::StripeShape;
use crate::Limits;

/// Raise this when files that are already stored would no longer be read, or would mean something
/// else. It covers the log records and pages inside them (`docs/internals/formats.md`).
pub const DISK_VERSION: u8 = 5;
pub const IDENTITY: &str = "identity";
/// The fingerprint of the folder that the node last started in. Removing it is an operator's word
/// that the folder has moved (R16).
pub const ORIGIN: &str = "origin";
/// Holds the [`ledgerline_protocol::trust::name::Surroundings`] of the node's last start.
pub const SURROUNDINGS: &str = "surroundings";
/// Ends the name of a small file until it has been synced.
pub const DRAFT_SUFFIX: &str = ".new";
/// Bounds what a damaged small file can make us allocate.
pub const MAX_SMALL_FILE_BYTES: u64 = 256 << 20;

/// Written last when a disk is formatted, and never again.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub cluster: u64,
    pub name: String,
    pub zone: String,
    pub id: NodeId,
    pub journal_bytes: u64,
    pub journal_block: u64,
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub stripe: StripeShape,
    /// This folder's last disk, if it failed its check after a move. That verdict is on these files
    /// alone, so it is recorded here and not in the metadata store (R16).
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub condemned_here: Option<NodeId>,
}

impl Identity {
    pub fn is_sane(&self) -> bool {
        (64..=1 << 16).contains(&self.journal_block)
            && (self.journal_block..=Limits::MAX_JOURNAL_BYTES).contains(&self.journal_bytes)
            && self.journal_bytes.is_multiple_of(self.journal_block)
            && self.stripe.is_sane()
    }

    pub fn hard_state_file(&self, turn: u64) -> String {
        format!("{:016x}-orders-{turn}", self.id.0)
    }

    /// Where this identity is kept once another disk has taken the folder.
    pub fn former_file(&self) -> String {
        format!("{:016x}-{IDENTITY}", self.id.0)
    }

    pub fn manifest_file(&self) -> String {
        manifest_file(self.id)
    }

    pub fn journal_file(&self) -> String {
        journal_file(self.id)
    }

    pub fn layer_file(&self, number: u64) -> String {
        format!("{:016x}-layers-{number:08}", self.id.0)
    }

    pub fn parity_file(&self, number: u64) -> String {
        format!("{:016x}-parity-{number:08}", self.id.0)
    }

    /// Names the plan of a copy that is filling the layer file of this number.
    pub fn copy_file(&self, number: u64) -> String {
        format!("{:016x}-copy-{number:08}", self.id.0)
    }

    pub fn copy_file_number(&self, name: &str) -> Option<u64> {
        let (owner, rest) = split_name(name)?;
        let number = rest.strip_prefix("copy-").filter(|_| owner == self.id)?;
        number.trim_end_matches(DRAFT_SUFFIX).parse().ok()
    }

    /// Names the key filters of a segment as of the slice `upto`.
    pub fn filter_file(&self, segment: SegmentId, upto: Lsn) -> String {
        format!("{:016x}-filters-{:08}-{:016x}", self.id.0, segment.0, upto.0)
    }

    /// Says whether the name is that of one of this disk's files of filters, or of a draft of one.
    pub fn has_filters_in(&self, name: &str) -> bool {
        split_name(name)
            .is_some_and(|(owner, rest)| owner == self.id && rest.starts_with("filters-"))
    }

    /// The reverse of [`Self::filter_file`].
    pub fn filter_file_of(&self, name: &str) -> Option<(SegmentId, Lsn)> {
        let (rest, upto) = name.rsplit_once('-')?;
        let segment = SegmentId(rest.rsplit_once('-')?.1.parse().ok()?);
        let upto = Lsn(u64::from_str_radix(upto, 16).ok()?);
        (self.filter_file(segment, upto) == name).then_some((segment, upto))
    }

    pub fn scrub_file(&self) -> String {
        format!("{:016x}-scrub", self.id.0)
    }

    pub fn damage_file(&self) -> String {
        format!("{:016x}-scrub-damage", self.id.0)
    }

    /// Returns the number of one of this disk's layer files, or of a file that goes with one.
    pub fn layer_file_number(&self, name: &str) -> Option<u64> {
        let (owner, rest) = split_name(name)?;
        let (kind, number) = rest.split_once('-')?;
        number.parse().ok().filter(|_| owner == self.id && matches!(kind, "layers" | "parity"))
    }
}

pub fn manifest_file(disk: NodeId) -> String {
    format!("{:016x}-manifest", disk.0)
}

pub fn journal_file(disk: NodeId) -> String {
    format!("{:016x}-journal", disk.0)
}

/// Returns the disk that a file belongs to, if it is a storage node's file at all.
pub fn owner(name: &str) -> Option<NodeId> {
    let (owner, rest) = split_name(name)?;
    let kinds = [
        "orders", "manifest", "journal", "layers-", "parity-", "copy-", "filters-", "scrub",
        IDENTITY,
    ];
    kinds.iter().any(|kind| rest.starts_with(kind)).then_some(owner)
}

/// Removes the files of a former disk: the layers, the journal, and then the rest. Each says that
/// those before it may go, so it must outlast them through a crash.
pub async fn remove_all(host: &Host, folder: &dyn Disk, former: &Identity) -> io::Result<()> {
    let mut names = folder.list().await?;
    names.retain(|name| owner(name) == Some(former.id));
    let (layers, rest): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|name| former.layer_file_number(name).is_some());
    let (journal, rest) = rest.into_iter().partition(|name| *name == former.journal_file());
    for names in [layers, journal, rest] {
        for name in names {
            folder.remove(&name).await?;
        }
        synced(host, folder.sync_names().await).await;
    }
    Ok(())
}

fn split_name(name: &str) -> Option<(NodeId, &str)> {
    let (id, rest) = name.split_once('-').filter(|(id, _)| id.len() == 16)?;
    Some((NodeId(u64::from_str_radix(id, 16).ok()?), rest))
}

/// Says why a disk could not be read.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// The disk has lost something that it may have acknowledged, and must be condemned (R9).
    #[error("{0}")]
    Damaged(String),
    /// The file is sound, and is for another build to read.
    #[error(
        "{name} has disk format {found}, and this build reads {DISK_VERSION}; nothing was changed, \
         so run the build that wrote it"
    )]
    Version { name: String, found: u8 },
    #[error("this build cannot read {name} ({cause}); run the build that wrote it")]
    Encoding { name: String, cause: codec::DecodeError },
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

/// Returns a length, the format version, the value and a checksum. Anything may follow.
pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut body = vec![DISK_VERSION];
    codec::write_tagged(&mut body, value);
    let length = u32::try_from(body.len()).expect("a small file is under 4 GiB");
    [&length.to_le_bytes()[..], &body, &crc32c::crc32c(&body).to_le_bytes()].concat()
}

pub(super) fn unseal(bytes: &[u8]) -> Option<(&u8, &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let checksum = u32::from_le_bytes(*rest.first_chunk()?);
    body.split_first().filter(|_| crc32c::crc32c(body) == checksum)
}

pub async fn read_small<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> Result<T, LoadError> {
    let file = disk.open(name).await.map_err(|error| LoadError::of_file(name, error))?;
    read_sealed(&*file, name).await
}

pub async fn read_sealed<T: DeserializeOwned>(file: &dyn File, name: &str) -> Result<T, LoadError> {
    let mut bytes = vec![0; file.size().await?.min(MAX_SMALL_FILE_BYTES) as usize];
    file.read_at(0, &mut bytes).await.map_err(|error| LoadError::of_file(name, error))?;
    match unseal(&bytes) {
        Some((&DISK_VERSION, body)) => codec::read_tagged(body)
            .map_err(|cause| LoadError::Encoding { name: name.to_owned(), cause }),
        Some((&found, _)) => Err(LoadError::Version { name: name.to_owned(), found }),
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
    let bytes = seal(value);
    let draft = format!("{name}{DRAFT_SUFFIX}");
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
