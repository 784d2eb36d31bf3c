//! Lists damaged layers while the disk has no room for a new manifest.
//!
//! The file is made while there is room, and is overwritten in place. It has two copies of the list, which are
//! written in turn, so that a crash tears only one. A layer that is listed wrongly is soon found to read well.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use ledgerline_host::{Disk, File, Host};
use ledgerline_protocol::codec;

use super::files::{Identity, seal, synced, unseal};

/// Each copy takes this many journal blocks, which is room for over a thousand layers.
const BLOCKS_PER_COPY: u64 = 4;

/// A layer's file and offset.
type LayerId = (u64, u64);

pub struct DamageNote {
    file: Arc<dyn File>,
    copy_bytes: usize,
}

impl DamageNote {
    /// Makes the file, if it is missing or cut short.
    pub async fn open(disk: &dyn Disk, identity: &Identity) -> io::Result<Self> {
        let name = identity.damage_file();
        let file = match disk.open(&name).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(&name).await?,
            opened => opened?,
        };
        let (copy_bytes, size) = (BLOCKS_PER_COPY * identity.journal_block, file.size().await?);
        if size < 2 * copy_bytes {
            file.write_at(size, &vec![0; (2 * copy_bytes - size) as usize]).await?;
        }
        Ok(Self { file, copy_bytes: copy_bytes as usize })
    }

    /// The layers in any copy that can be read.
    pub async fn read(&self) -> BTreeSet<LayerId> {
        let (mut layers, mut bytes) = (BTreeSet::new(), vec![0; self.copy_bytes]);
        for offset in self.offsets() {
            if self.file.read_at(offset, &mut bytes).await.is_ok()
                && let Some((_, body)) = unseal(&bytes)
            {
                layers.extend(codec::read_tagged::<Vec<LayerId>>(body).unwrap_or_default());
            }
        }
        layers
    }

    /// Keeps the first of `layers`, if not all fit.
    pub async fn write(&self, host: &Host, mut layers: &[LayerId]) -> io::Result<()> {
        let mut bytes = seal(&layers);
        while bytes.len() > self.copy_bytes {
            layers = &layers[..layers.len() * self.copy_bytes / bytes.len()];
            bytes = seal(&layers);
        }
        for offset in self.offsets() {
            self.file.write_at(offset, &bytes).await?;
            synced(host, self.file.sync().await).await;
        }
        Ok(())
    }

    fn offsets(&self) -> [u64; 2] {
        [0, self.copy_bytes as u64]
    }
}
