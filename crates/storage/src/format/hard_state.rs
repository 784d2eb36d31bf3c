//! The hard state, as Raft calls it: the epoch, history and assignment that the node must store
//! before it answers the leader. It is kept in two files that are overwritten in turn.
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
use ledgerline_protocol::message::{Assign, Boot};
use ledgerline_protocol::trust::doubt::Reach;
use ledgerline_protocol::trust::rollback::Revision;
use ledgerline_protocol::{Generation, History, JournalPosition, codec};
use serde::{Deserialize, Serialize};

use crate::format::files::{DRAFT_SUFFIX, Identity, LoadError, read_sealed, seal, synced};
use crate::store::Store;

/// The files grow in steps of this many journal blocks, which the usual assignment fits in.
const BLOCKS_PER_STEP: u64 = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HardState {
    pub generation: u64,
    pub epoch: Epoch,
    pub history: History,
    pub assignment: Option<Assign>,
    /// The last boot that was admitted. It wrote every frame after the position that it found (R9).
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub admitted: Boot,
    /// The latest epoch in which a leader has been heard, and the first claim of it that was.
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub first_claim: Option<(Epoch, u32)>,
    /// The highest generation of voters that a leader has shown. Older metadata is refused (R13).
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub voters: Generation,
}

impl HardState {
    /// The one claim of the epoch that the node serves: the first that it heard, until a cut names one.
    pub fn claim(&self) -> Option<u32> {
        let first = self.first_claim.filter(|(epoch, _)| *epoch == self.epoch);
        self.history.opener(self.epoch).or(first.map(|(_, claim)| claim))
    }

    /// That of a disk with these orders, whose journal ends at `position`.
    pub fn reach(&self, position: JournalPosition) -> Reach {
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
pub struct HardStateFiles {
    files: Vec<Arc<dyn File>>,
    step_bytes: usize,
}

impl HardStateFiles {
    fn new(identity: &Identity) -> Self {
        Self { files: Vec::new(), step_bytes: (BLOCKS_PER_STEP * identity.journal_block) as usize }
    }

    pub async fn create(host: &Host, disk: &dyn Disk, identity: &Identity) -> io::Result<()> {
        let mut this = Self::new(identity);
        for generation in 0..2 {
            this.files.push(disk.create(&identity.hard_state_file(generation)).await?);
            this.write(host, &HardState { generation, ..HardState::default() }).await?;
        }
        Ok(())
    }

    pub async fn open(
        disk: &dyn Disk,
        identity: &Identity,
    ) -> Result<(Self, HardState), LoadError> {
        let mut this = Self::new(identity);
        let mut sound = Vec::new();
        for name in (0..2).map(|turn| identity.hard_state_file(turn)) {
            let file = disk.open(&name).await.map_err(|error| LoadError::of_file(&name, error))?;
            match read_sealed::<HardState>(&*file, &name).await {
                Ok(hard_state) => sound.push(hard_state),
                Err(LoadError::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
            this.files.push(file);
        }
        let newest = sound.into_iter().max_by_key(|hard_state| hard_state.generation);
        Ok((
            this,
            newest.ok_or(LoadError::Damaged("both copies of the hard state are bad".into()))?,
        ))
    }

    /// Writes the hard state to disk. Each generation must follow the last one written. After an
    /// error that one still stands.
    pub async fn write(&self, host: &Host, hard_state: &HardState) -> io::Result<()> {
        self.write_to(host, self.file(hard_state.generation), hard_state).await
    }

    async fn write_to(
        &self,
        host: &Host,
        file: &dyn File,
        hard_state: &HardState,
    ) -> io::Result<()> {
        let mut bytes = seal(hard_state);
        bytes.resize(bytes.len().next_multiple_of(self.step_bytes), 0);
        file.write_at(0, &bytes).await?;
        synced(host, file.sync().await).await;
        Ok(())
    }

    /// Makes the file of this `turn` anew. `hard_state` must be the last that were written.
    pub async fn replace(
        &mut self,
        store: &Store,
        turn: u64,
        hard_state: &HardState,
    ) -> io::Result<()> {
        let Store { host, disk, identity, .. } = store;
        let name = identity.hard_state_file(turn);
        let draft = format!("{name}{DRAFT_SUFFIX}");
        let file = disk.create(&draft).await?;
        self.write_to(host, &*file, hard_state).await?;
        disk.rename(&draft, &name).await?;
        synced(host, disk.sync_names().await).await;
        self.files[turn as usize] = file;
        Ok(())
    }

    /// Makes this generation of the hard state durable. What was read at start may never have been
    /// synced, and must be before the other file is overwritten. The same bytes are written again,
    /// so a crash here tears nothing.
    pub async fn secure(&self, host: &Host, generation: u64) -> io::Result<()> {
        let file = self.file(generation);
        let mut bytes =
            vec![0; file.size().await?.min(crate::format::files::MAX_SMALL_FILE_BYTES) as usize];
        file.read_at(0, &mut bytes).await?;
        file.write_at(0, &bytes).await?;
        synced(host, file.sync().await).await;
        Ok(())
    }

    fn file(&self, generation: u64) -> &dyn File {
        &*self.files[(generation % 2) as usize]
    }
}
