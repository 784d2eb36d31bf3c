//! What the epoch's holder has decreed, kept in two files that are overwritten in turn.
//!
//! Commits wait while this is written, on every node at once. An overwrite costs one fsync that
//! waits for no other file, and works on a full disk.
//!
//! A bad file may be a torn write or damage, and either way the other is used. Nothing is lost by
//! that: epoch and history are read from the metadata store at start, and a journal frame or a
//! manifest that rests on the lost generation shows the damage.

use std::io;
use std::sync::Arc;

use ledgerline_host::{Disk, File, Host};
use ledgerline_log::Epoch;
use ledgerline_protocol::doubt::Reach;
use ledgerline_protocol::message::{Assign, Boot};
use ledgerline_protocol::rollback::Revision;
use ledgerline_protocol::{Generation, History, codec};
use serde::{Deserialize, Serialize};

use crate::files::{DRAFT_SUFFIX, Identity, LoadError, read_sealed, seal, synced};
use crate::store::Store;

/// The files grow in steps of this many journal blocks, which the usual assignment fits in.
const BLOCKS_PER_STEP: u64 = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Orders {
    pub generation: u64,
    pub epoch: Epoch,
    pub history: History,
    pub assignment: Option<Assign>,
    /// The last boot that was admitted. It wrote every frame after the position that it found (R9).
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub admitted: Boot,
    /// The latest epoch in which a holder has been heard, and the first claim of it that was.
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub first_claim: Option<(Epoch, u32)>,
    /// The highest generation of voters that a holder has shown. Older metadata is refused (R13).
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub voters: Generation,
}

impl Orders {
    /// The one claim of the epoch that the node serves: the first that it heard, until a cut names one.
    pub fn claim(&self) -> Option<u32> {
        let first = self.first_claim.filter(|(epoch, _)| *epoch == self.epoch);
        self.history.opener(self.epoch).or(first.map(|(_, claim)| claim))
    }

    /// That of a disk with these orders, whose journal ends at `position`.
    pub fn reach(&self, position: u64) -> Reach {
        Reach { author: self.admitted.author_at(position), position, orders: self.generation }
    }

    pub fn layout_version(&self) -> u64 {
        self.assignment.as_ref().map_or(0, |assign| assign.id.layout_version)
    }

    pub fn revision(&self) -> Revision {
        let generation = self.voters;
        Revision { generation, ..Revision::new(self.epoch, &self.history, self.layout_version()) }
    }
}

/// Written only by the journal's task.
pub struct OrdersFiles {
    files: Vec<Arc<dyn File>>,
    step_bytes: usize,
}

impl OrdersFiles {
    fn new(identity: &Identity) -> Self {
        Self { files: Vec::new(), step_bytes: (BLOCKS_PER_STEP * identity.journal_block) as usize }
    }

    pub async fn create(host: &Host, disk: &dyn Disk, identity: &Identity) -> io::Result<()> {
        let mut this = Self::new(identity);
        for generation in 0..2 {
            this.files.push(disk.create(&identity.orders_file(generation)).await?);
            this.write(host, &Orders { generation, ..Orders::default() }).await?;
        }
        Ok(())
    }

    pub async fn open(disk: &dyn Disk, identity: &Identity) -> Result<(Self, Orders), LoadError> {
        let (mut this, mut sound) = (Self::new(identity), Vec::new());
        for name in (0..2).map(|turn| identity.orders_file(turn)) {
            let file = disk.open(&name).await.map_err(|error| LoadError::of_file(&name, error))?;
            match read_sealed::<Orders>(&*file, &name).await {
                Ok(orders) => sound.push(orders),
                Err(LoadError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
            this.files.push(file);
        }
        let newest = sound.into_iter().max_by_key(|orders| orders.generation);
        Ok((this, newest.ok_or(LoadError::Damaged("both copies of the orders are bad".into()))?))
    }

    /// Each generation must follow the last one written. After an error that one still stands.
    pub async fn write(&self, host: &Host, orders: &Orders) -> io::Result<()> {
        self.write_to(host, self.file(orders.generation), orders).await
    }

    async fn write_to(&self, host: &Host, file: &dyn File, orders: &Orders) -> io::Result<()> {
        let mut bytes = seal(orders);
        bytes.resize(bytes.len().next_multiple_of(self.step_bytes), 0);
        file.write_at(0, &bytes).await?;
        synced(host, file.sync().await).await;
        Ok(())
    }

    /// Makes the file of this `turn` anew. `orders` must be the last that were written.
    pub async fn replace(&mut self, store: &Store, turn: u64, orders: &Orders) -> io::Result<()> {
        let Store { host, disk, identity, .. } = store;
        let name = identity.orders_file(turn);
        let draft = format!("{name}{DRAFT_SUFFIX}");
        let file = disk.create(&draft).await?;
        self.write_to(host, &*file, orders).await?;
        disk.rename(&draft, &name).await?;
        synced(host, disk.sync_names().await).await;
        self.files[turn as usize] = file;
        Ok(())
    }

    /// What was read at start may never have been synced, and must be before the other file is
    /// overwritten. The same bytes are written again, so a crash here tears nothing.
    pub async fn secure(&self, host: &Host, generation: u64) -> io::Result<()> {
        let file = self.file(generation);
        let mut bytes =
            vec![0; file.size().await?.min(crate::files::MAX_SMALL_FILE_BYTES) as usize];
        file.read_at(0, &mut bytes).await?;
        file.write_at(0, &bytes).await?;
        synced(host, file.sync().await).await;
        Ok(())
    }

    fn file(&self, generation: u64) -> &dyn File {
        &*self.files[(generation % 2) as usize]
    }
}
