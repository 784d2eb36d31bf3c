//! One sorted file of records. It has no name, so it is gone however the process ends.
//!
//! Memory holds the first record's place in each block, and a Bloom filter of the keys. A look-up
//! therefore reads at most one block, and almost always none if the key is absent.
//!
//! Long values lie between the blocks, and are read only when they are wanted. Otherwise a merge would
//! hold one in memory for each of its files, and a look-up would pay for its key's neighbours.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use ledgerline_host::{Host, Priority};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::commit::RowKey;
use crate::tree::External;
use crate::{Error, Key, Result, TreeId};

const BLOCK_BYTES: usize = 16 << 10;
/// The size of a block in a file of hashes. Even a scan in key order looks those up at random, so
/// no block is wanted twice in a row, and each must be cheap to read.
const SCATTERED_BLOCK_BYTES: usize = 1 << 10;
/// Blocks are written once they come to this much.
const WRITE_BYTES: usize = 64 << 10;
/// The longest value that is stored in its block. For a longer one, the block has only a reference:
/// the value's offset and its checksum.
const MAX_SHORT_VALUE_BYTES: usize = BLOCK_BYTES;
const REFERENCE_BYTES: usize = 8 + 8;
/// With five bits set for each key, about one absent key in a hundred passes the filter.
const FILTER_BITS_PER_KEY: usize = 12;
/// The kernel takes milliseconds to free a larger file, so that is left to a thread of its own.
const MAX_BYTES_CLOSED_IN_PLACE: u64 = 16 << 20;
/// The tree, the stamp, the key's length, the value's length, and whether it was checked.
const HEADER_BYTES: usize = 8 + 4 + 2 + 4 + 1;
/// Stands in for the length of the value in a record that has none.
const NO_VALUE: u32 = u32::MAX;

/// One version of a key.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub stamp: u32,
    /// `None` for a delete.
    pub value: Option<Value<'a>>,
    /// Whether its writer asked if the key was there.
    pub is_checked: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Value<'a> {
    InMemory(&'a [u8]),
    OnDisk(LongValue<'a>),
}

#[derive(Clone, Copy)]
pub(crate) struct LongValue<'a> {
    file: &'a SortedFile,
    piece: Piece,
}

/// A block's or a long value's place in its file.
#[derive(Clone, Copy, Default)]
struct Piece {
    offset: u64,
    bytes: u32,
    checksum: u64,
}

impl<'a> Value<'a> {
    #[inline]
    pub fn read(self) -> Result<Cow<'a, [u8]>> {
        match self {
            Self::InMemory(value) => Ok(Cow::Borrowed(value)),
            Self::OnDisk(LongValue { file, piece }) => file.read(piece).map(Cow::Owned),
        }
    }

    fn len(self) -> usize {
        match self {
            Self::InMemory(value) => value.len(),
            Self::OnDisk(LongValue { piece, .. }) => piece.bytes as usize,
        }
    }
}

/// The order of records: by tree and key, and then the newest first.
pub(crate) type RecordOrder<'a> = (TreeId, &'a [u8], Reverse<u32>);

/// Returns the place of a key's newest possible version.
pub(crate) fn start_of(tree: TreeId, key: &[u8]) -> RecordOrder<'_> {
    (tree, key, Reverse(u32::MAX))
}

impl<'a> Record<'a> {
    #[inline]
    pub fn place(&self) -> RecordOrder<'a> {
        (self.tree, self.key, Reverse(self.stamp))
    }

    /// Appends the record to `out`. `piece` is where its value has been written, if that is a long
    /// one.
    fn encode(&self, piece: Option<Piece>, out: &mut Vec<u8>) {
        out.extend(self.tree.0.to_le_bytes());
        out.extend(self.stamp.to_le_bytes());
        out.extend((self.key.len() as u16).to_le_bytes());
        out.extend(self.value.map_or(NO_VALUE, |value| value.len() as u32).to_le_bytes());
        out.push(self.is_checked.into());
        out.extend_from_slice(self.key);
        if let Some(Piece { offset, checksum, .. }) = piece {
            out.extend(offset.to_le_bytes());
            out.extend(checksum.to_le_bytes());
        } else if let Some(Value::InMemory(value)) = self.value {
            out.extend_from_slice(value);
        }
    }

    #[inline]
    fn decode(bytes: &'a [u8], file: &'a SortedFile) -> Self {
        #[inline]
        fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
            *bytes[at..].first_chunk().expect("the block's checksum was right")
        }
        let (header, rest) = bytes.split_at(HEADER_BYTES);
        let (key, rest) = rest.split_at(u16::from_le_bytes(field(header, 12)).into());
        let value = match u32::from_le_bytes(field(header, 14)) {
            NO_VALUE => None,
            bytes if bytes as usize > MAX_SHORT_VALUE_BYTES => {
                let [offset, checksum] = [0, 8].map(|at| u64::from_le_bytes(field(rest, at)));
                Some(Value::OnDisk(LongValue { file, piece: Piece { offset, bytes, checksum } }))
            }
            bytes => Some(Value::InMemory(&rest[..bytes as usize])),
        };
        Self {
            tree: TreeId(u64::from_le_bytes(field(header, 0))),
            stamp: u32::from_le_bytes(field(header, 8)),
            key,
            value,
            is_checked: header[18] != 0,
        }
    }

    /// Returns the number of bytes that a decoded record took in its block.
    fn encoded_bytes(&self) -> usize {
        let value_bytes = match self.value {
            None => 0,
            Some(Value::InMemory(value)) => value.len(),
            Some(Value::OnDisk(_)) => REFERENCE_BYTES,
        };
        HEADER_BYTES + self.key.len() + value_bytes
    }
}

pub(super) struct SortedFile {
    host: Host,
    /// `None` only while it is being dropped.
    file: Option<File>,
    pub bytes: u64,
    block_bytes: usize,
    blocks: Vec<BlockEntry>,
    filter: Vec<u64>,
    /// The range of keys that the file has of each tree, in the order of the trees.
    pub spans: Vec<Span>,
    pub records: usize,
    pub lowest_stamp: u32,
    pub highest_stamp: u32,
    /// The bytes of the rows that its keys' newest versions put.
    pub added_bytes: u64,
    /// Whether any version has a value.
    pub has_puts: bool,
    /// Roughly what `blocks` and `filter` take.
    pub memory: usize,
    /// The block that was read last. Look-ups of rising keys mostly want it again.
    recent: Mutex<Option<(usize, Arc<Block>)>>,
}

/// What a file has of one tree.
pub(super) struct Span {
    pub tree: TreeId,
    lowest: Key,
    highest: Key,
    pub has_externals: bool,
}

struct BlockEntry {
    piece: Piece,
    /// This field and the next two are those of the block's first record.
    tree: TreeId,
    key: Key,
    stamp: u32,
}

struct Block {
    bytes: Vec<u8>,
    /// The offset in `bytes` at which each record starts. A block has at least one.
    starts: Vec<u32>,
}

impl Block {
    #[inline]
    fn record<'a>(&'a self, start: u32, file: &'a SortedFile) -> Record<'a> {
        Record::decode(&self.bytes[start as usize..], file)
    }
}

/// Takes records in the order of their places.
pub(crate) struct FileWriter {
    file: SortedFile,
    block: Vec<u8>,
    /// The hashes of that block's keys. They enter the filter together, so that their waits for memory overlap.
    hashes: Vec<u64>,
    /// The blocks at the file's end that are not written yet.
    unwritten: Vec<u8>,
}

impl FileWriter {
    /// Starts a file, whose filter is sized for `records` records.
    pub fn new(host: &Host, records: usize) -> Result<Self> {
        let filter = vec![0; (records * FILTER_BITS_PER_KEY).div_ceil(64).max(1)];
        crate::usage::count_temporary_file();
        let file = SortedFile {
            host: host.clone(),
            file: Some(tempfile::tempfile().map_err(failure)?),
            bytes: 0,
            block_bytes: BLOCK_BYTES,
            blocks: Vec::new(),
            memory: size_of_val(&filter[..]),
            filter,
            spans: Vec::new(),
            records: 0,
            added_bytes: 0,
            has_puts: false,
            lowest_stamp: u32::MAX,
            highest_stamp: 0,
            recent: Mutex::default(),
        };
        Ok(Self { file, block: Vec::new(), hashes: Vec::new(), unwritten: Vec::new() })
    }

    /// Starts a file whose keys are hashes.
    pub fn for_hashes(host: &Host, records: usize) -> Result<Self> {
        let mut writer = Self::new(host, records)?;
        writer.file.block_bytes = SCATTERED_BLOCK_BYTES;
        Ok(writer)
    }

    /// Starts a file that is to take the place of `model` and others like it.
    pub(super) fn like(model: &SortedFile, records: usize) -> Result<Self> {
        let mut writer = Self::new(&model.host, records)?;
        writer.file.block_bytes = model.block_bytes;
        Ok(writer)
    }

    pub fn push(&mut self, record: Record<'_>) -> Result<()> {
        let Record { tree, key, stamp, value, .. } = record;
        let value = value.map(Value::read).transpose()?;
        let long_value = value.as_deref().filter(|value| value.len() > MAX_SHORT_VALUE_BYTES);
        let piece = long_value.map(|value| self.write_long_value(value)).transpose()?;
        let file = &mut self.file;
        if self.block.is_empty() {
            let key = Key::from_slice(key);
            file.memory += size_of::<BlockEntry>() + key.len();
            file.blocks.push(BlockEntry { piece: Piece::default(), tree, key, stamp });
        }
        if file.spans.last().is_none_or(|span| span.tree != tree || span.highest[..] != *key) {
            file.added_bytes += value.as_ref().map_or(0, |value| key.len() + value.len()) as u64;
        }
        if file.spans.last().is_none_or(|span| span.tree != tree) {
            let lowest = Key::from_slice(key);
            let highest = Key::new();
            file.spans.push(Span { tree, lowest, highest, has_externals: false });
        }
        let span = file.spans.last_mut().expect("the tree has a span");
        span.highest.clear();
        span.highest.extend_from_slice(key);
        file.has_puts |= value.is_some();
        span.has_externals |= value.is_some_and(|value| External::is_needed(key, &value));

        self.hashes.push(RowKey::new(tree, key).hash);
        file.records += 1;
        file.lowest_stamp = file.lowest_stamp.min(stamp);
        file.highest_stamp = file.highest_stamp.max(stamp);
        record.encode(piece, &mut self.block);
        if self.block.len() >= file.block_bytes { self.end_block() } else { Ok(()) }
    }

    /// Returns how many bytes have gone to the file.
    pub fn bytes(&self) -> u64 {
        self.file.bytes
    }

    pub(super) fn finish(mut self) -> Result<SortedFile> {
        if !self.block.is_empty() {
            self.end_block()?;
        }
        self.flush()?;
        Ok(self.file)
    }

    fn end_block(&mut self) -> Result<()> {
        for hash in self.hashes.drain(..) {
            let (word, bits) = self.file.filter_bits(hash);
            self.file.filter[word] |= bits;
        }
        let piece = self.file.add_piece(&self.block);
        self.file.blocks.last_mut().expect("a block has an entry").piece = piece;
        self.unwritten.append(&mut self.block);
        if self.unwritten.len() >= WRITE_BYTES { self.flush() } else { Ok(()) }
    }

    fn write_long_value(&mut self, value: &[u8]) -> Result<Piece> {
        self.flush()?;
        let piece = self.file.add_piece(value);
        self.file.write_end(value).map(|()| piece)
    }

    fn flush(&mut self) -> Result<()> {
        if !self.unwritten.is_empty() {
            self.file.write_end(&self.unwritten)?;
            self.unwritten.clear();
        }
        Ok(())
    }
}

fn failure(error: std::io::Error) -> Error {
    Error::TemporaryFile(error.kind())
}

impl SortedFile {
    /// Whether the file may have a version of the key. False is certain, and true is not.
    #[inline]
    pub fn may_have(&self, row: RowKey<'_>) -> bool {
        let span = self.spans.binary_search_by_key(&row.tree, |span| span.tree);
        span.is_ok_and(|at| {
            (&self.spans[at].lowest[..]..=&self.spans[at].highest).contains(&row.key)
        }) && self.may_have_hash(row.hash)
    }

    #[inline]
    pub fn may_have_hash(&self, hash: u64) -> bool {
        let (word, bits) = self.filter_bits(hash);
        self.filter[word] & bits == bits
    }

    /// Returns a key's word in the filter, and its bits there. All of a key's bits are in one word,
    /// so that a test waits for memory only once.
    #[inline]
    fn filter_bits(&self, hash: u64) -> (usize, u64) {
        let word = ((hash >> 32) * self.filter.len() as u64) >> 32;
        (word as usize, (0..5).fold(0, |bits, field| bits | 1 << (hash >> (6 * field) & 63)))
    }

    fn handle(&self) -> &File {
        self.file.as_ref().expect("it is open until it is dropped")
    }

    /// Returns the block with this index, or `None` beyond the last one.
    fn block(&self, index: usize) -> Result<Option<Arc<Block>>> {
        let Some(entry) = self.blocks.get(index) else { return Ok(None) };
        if let Some((_, block)) = self.recent.lock().as_ref().filter(|(held, _)| *held == index) {
            return Ok(Some(block.clone()));
        }
        let bytes = self.read(entry.piece)?;
        let mut starts = Vec::new();
        let mut start = 0;
        while start < bytes.len() {
            starts.push(start as u32);
            start += Record::decode(&bytes[start..], self).encoded_bytes();
        }
        let block = Arc::new(Block { bytes, starts });
        *self.recent.lock() = Some((index, block.clone()));
        Ok(Some(block))
    }

    /// Gives `bytes` the next place in the file, and does not write them.
    fn add_piece(&mut self, bytes: &[u8]) -> Piece {
        let offset = self.bytes;
        self.bytes += bytes.len() as u64;
        Piece { offset, bytes: bytes.len() as u32, checksum: xxh3_64(bytes) }
    }

    /// Writes the pieces that were added last.
    fn write_end(&self, bytes: &[u8]) -> Result<()> {
        let offset = self.bytes - bytes.len() as u64;
        crate::usage::count_temporary_bytes(bytes.len());
        ledgerline_host::write_temporary(self.handle(), bytes, offset).map_err(failure)
    }

    fn read(&self, piece: Piece) -> Result<Vec<u8>> {
        let mut bytes = vec![0; piece.bytes as usize];
        self.handle().read_exact_at(&mut bytes, piece.offset).map_err(failure)?;
        if xxh3_64(&bytes) != piece.checksum {
            return Err(Error::TemporaryFile(std::io::ErrorKind::InvalidData));
        }
        Ok(bytes)
    }

    /// Makes every later read fail, as a broken disk would.
    #[cfg(test)]
    pub fn lose_contents(&self) {
        self.handle().set_len(0).expect("the file is open for writing");
        *self.recent.lock() = None;
    }
}

impl Drop for SortedFile {
    fn drop(&mut self) {
        if let Some(file) = self.file.take().filter(|_| self.bytes > MAX_BYTES_CLOSED_IN_PLACE) {
            let close = Box::pin(async move { drop(file) });
            self.host.runtime.spawn_dedicated("closer", Priority::Background, close);
        }
    }
}

/// A position in one file: at a record, or at the end. It is of no use after an error.
pub(super) struct FileCursor<'f> {
    file: &'f SortedFile,
    index: usize,
    /// The block at `index`. `None` at the end.
    block: Option<Arc<Block>>,
    slot: usize,
}

impl<'f> FileCursor<'f> {
    /// Opens a cursor at the first record that is not before `place`.
    pub fn at(file: &'f SortedFile, place: RecordOrder<'_>) -> Result<Self> {
        let mut cursor = Self { file, index: usize::MAX, block: None, slot: 0 };
        cursor.seek(place)?;
        Ok(cursor)
    }

    #[inline]
    pub fn record(&self) -> Option<Record<'_>> {
        let block = self.block.as_ref()?;
        Some(block.record(block.starts[self.slot], self.file))
    }

    pub fn seek(&mut self, place: RecordOrder<'_>) -> Result<()> {
        let starts_by = |it: &BlockEntry| (it.tree, &it.key[..], Reverse(it.stamp)) <= place;
        let index = self.file.blocks.partition_point(starts_by).saturating_sub(1);
        if index != self.index {
            self.enter(index)?;
        }
        if let Some(block) = &self.block {
            let is_before = |&start: &u32| block.record(start, self.file).place() < place;
            self.slot = block.starts.partition_point(is_before);
        }
        self.leave_spent_block()
    }

    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        self.slot += 1;
        self.leave_spent_block()
    }

    /// False, and unmoved, at the first record.
    pub fn retreat(&mut self) -> Result<bool> {
        if self.slot == 0 {
            let Some(index) = self.index.checked_sub(1) else { return Ok(false) };
            self.enter(index)?;
            self.slot = self.block.as_ref().expect("it is before the end").starts.len();
        }
        self.slot -= 1;
        Ok(true)
    }

    #[inline]
    fn leave_spent_block(&mut self) -> Result<()> {
        let is_spent = self.block.as_ref().is_some_and(|block| self.slot == block.starts.len());
        if is_spent { self.enter(self.index + 1) } else { Ok(()) }
    }

    fn enter(&mut self, index: usize) -> Result<()> {
        (self.index, self.block, self.slot) = (index, self.file.block(index)?, 0);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_full_disk_is_an_error() {
        let mut writer = FileWriter::new(&ledgerline_host::real::host(None), 1).unwrap();
        writer.file.file = Some(File::options().write(true).open("/dev/full").unwrap());
        let record =
            Record { tree: TreeId(1), key: b"a", stamp: 0, value: None, is_checked: false };
        writer.push(record).unwrap();
        let full = Error::TemporaryFile(std::io::ErrorKind::StorageFull);
        assert_eq!(writer.finish().err(), Some(full));
    }

    #[tokio::test]
    async fn passing_over_long_values_does_not_bring_them_into_memory() {
        let mut writer = FileWriter::new(&ledgerline_host::real::host(None), 6).unwrap();
        let lengths = [1, 1 << 20, MAX_SHORT_VALUE_BYTES, MAX_SHORT_VALUE_BYTES + 1, 0, 1 << 20];
        for (number, length) in (0..).zip(lengths) {
            let (key, value) = (&[number], vec![number; length]);
            let value = Some(Value::InMemory(&value));
            writer
                .push(Record { tree: TreeId(1), key, stamp: 0, value, is_checked: false })
                .unwrap();
        }
        let file = writer.finish().unwrap();
        let mut cursor = FileCursor::at(&file, start_of(TreeId(1), &[])).unwrap();
        for (number, length) in (0..).zip(lengths) {
            assert!(cursor.block.as_ref().unwrap().bytes.len() < 3 * BLOCK_BYTES);
            let value = cursor.record().unwrap().value.unwrap().read().unwrap();
            assert!(*value == vec![number; length]);
            cursor.advance().unwrap();
        }
        assert!(cursor.record().is_none());
    }
}
