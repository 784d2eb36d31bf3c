//! The store's one file: two length slots, a frame with every key, then a frame for each group of
//! writes.
//!
//! A frame's header says how much of the file had been synced when it was written. So a bad frame
//! is a torn tail, and is dropped, unless a later frame says that it was once safe: then it is
//! damage, and the store refuses to start rather than hand out an epoch twice.
//!
//! A file that was cut short has no later frame to say so. Hence the slots at its front, which are
//! overwritten in turn with the synced length, and synced before a write is acknowledged. A crash can
//! tear one of them, but not both.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use ledgerline_host::{Disk, File};
use ledgerline_protocol::codec;

use super::table::Entry;

const NAME: &str = "metadata";
const DRAFT_NAME: &str = "metadata.new";
/// Payload length, payload checksum, synced length, and a checksum of those and of the offset.
const HEADER_BYTES: usize = 20;
/// Each length slot has a sector to itself, so that tearing it harms nothing else.
const SLOT_OFFSETS: [usize; 2] = [0, 4096];
const FIRST_FRAME: usize = 8192;
/// The file is rewritten once it has grown by this, plus its size after the last rewrite.
const GROWTH_BYTES: u64 = 4 << 20;

pub struct Journal {
    file: Arc<dyn File>,
    end: u64,
    synced: u64,
    rewrite_at: u64,
    /// The slot to overwrite next. The other one has been synced.
    next_slot: usize,
}

struct Frame<'a> {
    payload: &'a [u8],
    synced: u64,
}

impl Journal {
    /// Returns every entry in the file, oldest first. Some may be only in the page cache, so they
    /// must be written anew before anyone is told of them.
    pub async fn read(disk: &dyn Disk) -> io::Result<Vec<Entry>> {
        let file = match disk.open(NAME).await {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            file => file?,
        };
        let mut bytes = vec![0; file.size().await? as usize];
        file.read_at(0, &mut bytes).await?;
        parse(&bytes)
    }

    /// Replaces the file, atomically, by one that holds just `entries`.
    pub async fn create(disk: &dyn Disk, entries: &[Entry]) -> io::Result<Self> {
        let file = disk.create(DRAFT_NAME).await?;
        let mut journal =
            Self { file, end: FIRST_FRAME as u64, synced: 0, rewrite_at: 0, next_slot: 0 };
        journal.file.write_at(0, &[0; FIRST_FRAME]).await?;
        journal.append(entries).await?;
        journal.rewrite_at = 2 * journal.end + GROWTH_BYTES;
        disk.rename(DRAFT_NAME, NAME).await?;
        disk.sync_names().await?;
        Ok(journal)
    }

    /// Appends the entries and makes them durable. After an error this journal must not be used
    /// again.
    pub async fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        self.write_frame(entries).await?;
        self.file.sync().await?;
        self.synced = self.end;
        self.write_length().await?;
        // This empty frame vouches for the last one too, in case the slot is damaged later.
        self.write_frame(&[]).await?;
        self.file.sync().await
    }

    pub fn is_overgrown(&self) -> bool {
        self.end > self.rewrite_at
    }

    async fn write_length(&mut self) -> io::Result<()> {
        let (offset, length) = (SLOT_OFFSETS[self.next_slot] as u64, self.synced.to_le_bytes());
        self.next_slot = 1 - self.next_slot;
        let slot = [&length[..], &header_checksum(&length, offset).to_le_bytes()].concat();
        self.file.write_at(offset, &slot).await
    }

    async fn write_frame(&mut self, entries: &[Entry]) -> io::Result<()> {
        let payload = codec::encode_metadata(&entries);
        let length = u32::try_from(payload.len()).map_err(|_| ErrorKind::FileTooLarge)?;
        let mut frame = Vec::with_capacity(HEADER_BYTES + payload.len());
        frame.extend(length.to_le_bytes());
        frame.extend(crc32c::crc32c(&payload).to_le_bytes());
        frame.extend(self.synced.to_le_bytes());
        frame.extend(header_checksum(&frame, self.end).to_le_bytes());
        frame.extend_from_slice(&payload);
        self.file.write_at(self.end, &frame).await?;
        self.end += frame.len() as u64;
        Ok(())
    }
}

fn header_checksum(fields: &[u8], offset: u64) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(&offset.to_le_bytes()), fields)
}

fn length_at(file: &[u8], offset: usize) -> Option<u64> {
    let (length, rest) = file.get(offset..)?.split_first_chunk()?;
    let is_sound =
        u32::from_le_bytes(*rest.first_chunk()?) == header_checksum(length, offset as u64);
    is_sound.then(|| u64::from_le_bytes(*length))
}

fn frame_at(file: &[u8], offset: usize) -> Option<Frame<'_>> {
    let (header, rest) = file.get(offset..)?.split_first_chunk::<HEADER_BYTES>()?;
    let (fields, checksum) = header.split_last_chunk()?;
    if u32::from_le_bytes(*checksum) != header_checksum(fields, offset as u64) {
        return None;
    }
    let (length, fields) = fields.split_first_chunk()?;
    let (checksum, synced) = fields.split_first_chunk()?;
    let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
    let synced = u64::from_le_bytes(*synced.first_chunk()?);
    (u32::from_le_bytes(*checksum) == crc32c::crc32c(payload)).then_some(Frame { payload, synced })
}

fn parse(file: &[u8]) -> io::Result<Vec<Entry>> {
    // A file from before there were slots begins with a frame. It gains them when it is rewritten.
    let (first_frame, synced) = match frame_at(file, 0) {
        Some(_) => (0, Some(0)),
        None => (FIRST_FRAME, SLOT_OFFSETS.iter().filter_map(|&slot| length_at(file, slot)).max()),
    };
    let (mut entries, mut offset) = (Vec::new(), first_frame);
    while let Some(frame) = frame_at(file, offset) {
        entries
            .extend(codec::decode_metadata::<Vec<Entry>>(frame.payload).map_err(io::Error::other)?);
        offset += HEADER_BYTES + frame.payload.len();
    }
    let mut later_frames = (offset..file.len()).filter_map(|start| frame_at(file, start));
    if offset == first_frame
        || synced.is_none_or(|synced| synced > offset as u64)
        || later_frames.any(|frame| frame.synced > offset as u64)
    {
        let complaint = format!("the file `{NAME}` is damaged or cut short at byte {offset}");
        return Err(io::Error::new(ErrorKind::InvalidData, complaint));
    }
    Ok(entries)
}
