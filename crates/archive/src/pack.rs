//! Writes a node's share of one round. The parts of all its groups go into one object, so that the
//! requests in a round grow with the nodes that archive, and never beyond the groups.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_log::{GroupId, Lsn};
use ledgerline_protocol::archiving::{Part, Stretch};

use crate::layer::Kind;
use crate::objects::side_by_side;
use crate::{Archive, Error, LayerWriter, Tuning};

pub struct PackWriter {
    archive: Archive,
    tuning: Tuning,
    /// The LSN of the round's manifest.
    lsn: Lsn,
    nonce: u64,
    /// The pack that is being filled, and how many have been put before it.
    bytes: Vec<u8>,
    number: u32,
    parts: Vec<Part>,
    skipped: Vec<Stretch>,
}

impl PackWriter {
    pub fn new(archive: &Archive, lsn: Lsn, tuning: Tuning) -> Self {
        let (archive, nonce) = (archive.clone(), archive.host().random());
        Self {
            archive,
            tuning,
            lsn,
            nonce,
            bytes: Vec::new(),
            number: 0,
            parts: Vec::new(),
            skipped: Vec::new(),
        }
    }

    /// Begins the part that is to have every record of the stretch.
    pub fn begin_part(&self, stretch: Stretch) -> LayerWriter {
        let mut writer = LayerWriter::new(&self.archive, stretch, Kind::Part, self.tuning);
        writer.id.nonce = self.nonce;
        writer
    }

    pub async fn add_part(&mut self, mut part: LayerWriter) -> Result<(), Error> {
        let head = part.seal_head();
        self.parts.push(Part {
            stretch: part.id.stretch,
            nonce: self.nonce,
            pack: self.number,
            offset: self.bytes.len() as u64,
            length: head.len() as u64,
        });
        self.bytes.extend_from_slice(&head);
        if self.bytes.len() >= self.tuning.object_bytes { self.put().await } else { Ok(()) }
    }

    /// Notes that a stretch was folded away. That is recorded, so that its gap is not taken for a
    /// lost object.
    pub fn skip(&mut self, stretch: Stretch) {
        self.skipped.push(stretch);
    }

    /// Returns the parts and the skipped groups, once all is in the store.
    pub async fn finish(mut self) -> Result<(Vec<Part>, Vec<GroupId>), Error> {
        if !self.bytes.is_empty() {
            self.put().await?;
        }
        let mut notes = Vec::new();
        for &stretch in &self.skipped {
            notes.push(
                LayerWriter::new(&self.archive, stretch, Kind::Skipped, self.tuning).commit(),
            );
        }
        side_by_side(notes).await?;
        Ok((self.parts, self.skipped.iter().map(|stretch| stretch.group).collect()))
    }

    async fn put(&mut self) -> Result<(), Error> {
        let name: Arc<str> = self.archive.id().pack(self.lsn, self.nonce, self.number).into();
        // The cache counts lengths, and a vector that is shrunk may keep a block of twice its length.
        let bytes = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clear();
        self.archive.put(&name, bytes.clone()).await?;
        // This node will soon merge these parts, and need not fetch them for that.
        self.archive.0.cache.lock().insert(&name, 0, bytes);
        self.number += 1;
        Ok(())
    }
}
