//! The change log's bytes. `docs/internals/formats.md` has the layout.

use std::sync::Arc;

use ledgerline_log::{Lsn, Malformed, varint};
use smallvec::SmallVec;

use crate::{Result, TreeId};

const BAD_CHANGES: Malformed = Malformed("change log");

/// A commit takes at least so many positions, as in PostgreSQL. Many consumers restart from the position of a commit's
/// message plus its length, which is 26 bytes, and would skip a commit that ended within that.
pub const COMMIT_SPACING: u64 = 64;

const HAS_OLD: u8 = 1;
const HAS_NEW: u8 = 2;
const CASCADES: u8 = 4;
const RESTARTS: u8 = 8;
const IS_LAST: u8 = 16;

/// What a consumer needs to make sense of one table's rows. A block stores each once.
pub type Description = Arc<[u8]>;

/// A key and its value.
pub type StoredRow<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change<'a> {
    Insert(StoredRow<'a>),
    Update { old: Option<StoredRow<'a>>, new: StoredRow<'a> },
    Delete(Option<StoredRow<'a>>),
    Truncate(Truncation),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Truncation {
    pub cascades: bool,
    pub restarts_sequences: bool,
    /// Whether this is the last of the tables that one statement emptied.
    pub is_last: bool,
}

impl<'a> Change<'a> {
    fn encode(self, out: &mut Vec<u8>) {
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        let (kind, old, new, flags) = match self {
            Change::Insert(new) => (0, None, Some(new), 0),
            Change::Update { old, new } => (1, old, Some(new), 0),
            Change::Delete(old) => (2, old, None, 0),
            Change::Truncate(Truncation { cascades, restarts_sequences, is_last }) => {
                let options = flag(cascades, CASCADES) | flag(restarts_sequences, RESTARTS);
                (3, None, None, options | flag(is_last, IS_LAST))
            }
        };
        out.push(kind << 6 | flags | flag(old.is_some(), HAS_OLD) | flag(new.is_some(), HAS_NEW));
        for (key, value) in old.into_iter().chain(new) {
            varint::put_bytes(out, key);
            varint::put_bytes(out, value);
        }
    }

    fn decode(input: &mut &'a [u8]) -> Result<Self> {
        let first = *input.split_off_first().ok_or(BAD_CHANGES)?;
        let has = |flag: u8| first & flag != 0;
        let mut row =
            || Ok::<_, Malformed>((varint::take_bytes(input)?, varint::take_bytes(input)?));
        let old = has(HAS_OLD).then(&mut row).transpose()?;
        let new = has(HAS_NEW).then(&mut row).transpose()?;
        Ok(match first >> 6 {
            0 => Change::Insert(new.ok_or(BAD_CHANGES)?),
            1 => Change::Update { old, new: new.ok_or(BAD_CHANGES)? },
            2 => Change::Delete(old),
            _ => Change::Truncate(Truncation {
                cascades: has(CASCADES),
                restarts_sequences: has(RESTARTS),
                is_last: has(IS_LAST),
            }),
        })
    }
}

/// The earlier changes of a transaction that made many. They are runs in a tree of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overflow {
    pub(crate) tree: TreeId,
    pub runs: u32,
    /// How far they advance the position.
    pub(crate) bytes: u64,
}

/// The changes that a transaction has recorded.
#[derive(Default)]
pub(crate) struct Recorded {
    pub overflow: Option<Overflow>,
    /// These two are the run that follows the overflow.
    pub descriptions: SmallVec<[Description; 4]>,
    pub changes: Vec<u8>,
    pub description_bytes: usize,
}

impl Recorded {
    pub fn push(&mut self, description: &Description, change: Change<'_>) {
        let known = self.descriptions.iter().rposition(|it| is_same(it, description));
        let table = known.unwrap_or_else(|| {
            self.description_bytes += description.len();
            self.descriptions.push(description.clone());
            self.descriptions.len() - 1
        });
        varint::put(&mut self.changes, table as u64);
        change.encode(&mut self.changes);
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.overflow.is_none()
    }

    /// The size of its last run.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.changes.len() + self.description_bytes
    }

    /// Writes its last run. It refers to the descriptions that are `known`, and adds the others.
    pub fn encode_run<'a>(&'a self, known: &mut Vec<&'a Description>, out: &mut Vec<u8>) {
        varint::put(out, self.descriptions.len() as u64);
        for description in &self.descriptions {
            let place = known.iter().position(|it| is_same(it, description));
            varint::put(out, place.unwrap_or(known.len()) as u64);
            if place.is_none() {
                known.push(description);
                varint::put_bytes(out, description);
            }
        }
        varint::put_bytes(out, &self.changes);
    }

    /// How far its commit advances the position.
    pub fn length(&self, spacing: u64) -> u64 {
        commit_length(self.overflow, &self.changes, spacing)
    }
}

/// The commit itself has the last position, after those of its changes.
fn commit_length(overflow: Option<Overflow>, changes: &[u8], spacing: u64) -> u64 {
    (overflow.map_or(0, |it| it.bytes) + changes.len() as u64 + 1).max(spacing)
}

#[inline]
fn is_same(left: &Description, right: &Description) -> bool {
    Arc::ptr_eq(left, right) || left == right
}

/// Consecutive changes of one transaction.
pub struct Run<'a> {
    pub descriptions: SmallVec<[&'a [u8]; 4]>,
    pub(crate) changes: &'a [u8],
}

impl<'a> Run<'a> {
    /// Reads what [`crate::Transaction::read_overflow`] gave.
    pub fn of_overflow(mut bytes: &'a [u8]) -> Result<Self> {
        Self::decode(&mut bytes, &mut Vec::new())
    }

    fn decode(input: &mut &'a [u8], known: &mut Vec<&'a [u8]>) -> Result<Self> {
        let mut descriptions = SmallVec::new();
        for _ in 0..varint::take(input)? {
            let place = varint::take(input)? as usize;
            if place == known.len() {
                known.push(varint::take_bytes(input)?);
            }
            descriptions.push(*known.get(place).ok_or(BAD_CHANGES)?);
        }
        Ok(Run { descriptions, changes: varint::take_bytes(input)? })
    }

    /// Takes the next change, with the place of its description, and moves `position` past it.
    pub fn take(&mut self, position: &mut u64) -> Result<Option<(usize, Change<'a>)>> {
        let before = self.changes.len();
        if before == 0 {
            return Ok(None);
        }
        let table = varint::take(&mut self.changes)? as usize;
        self.descriptions.get(table).ok_or(BAD_CHANGES)?;
        let change = Change::decode(&mut self.changes)?;
        *position += (before - self.changes.len()) as u64;
        Ok(Some((table, change)))
    }
}

/// Consecutive whole commits of one batch. It is read without reference to any other.
pub struct ChangeBlock {
    /// The writer's time at that batch, in microseconds since 1970.
    pub wall_micros: i64,
    /// The least number of positions that each of its commits takes. It is 0 in the blocks of earlier releases.
    pub(crate) spacing: u64,
    /// The LSN just before that batch's round.
    pub(crate) after: Lsn,
    /// The length of all earlier commits, and of their blocks' descriptions.
    pub(crate) offset: u64,
    /// That of the first commit. The others have none.
    pub(crate) overflow: Option<Overflow>,
    pub(crate) runs: Vec<u8>,
}

/// One transaction in the change log. Its changes are those of `overflow`, and then those of `run`.
pub struct ChangedCommit<'a> {
    /// The position of its first change.
    pub start: u64,
    /// The lowest position that includes it.
    pub end: u64,
    pub overflow: Option<Overflow>,
    pub run: Run<'a>,
}

impl ChangeBlock {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.runs.len() + 64);
        if self.spacing > 0 {
            // A block without a spacing begins with its time, which is never 0.
            out.push(0);
            varint::put(&mut out, self.spacing);
        }
        let tree = self.overflow.map_or(0, |it| it.tree.0);
        let sizes = self.overflow.into_iter().flat_map(|it| [it.runs.into(), it.bytes]);
        let fields = [self.wall_micros as u64, self.after.0, self.offset, tree];
        for field in fields.into_iter().chain(sizes) {
            varint::put(&mut out, field);
        }
        out.extend_from_slice(&self.runs);
        out
    }

    /// Reads a block's first piece. The later ones are to be appended to `runs`.
    pub(crate) fn decode(mut input: &[u8]) -> Result<Self> {
        let mut field = || varint::take(&mut input);
        let (spacing, wall_micros) = match field()? {
            0 => (field()?, field()? as i64),
            time => (0, time as i64),
        };
        let (after, offset) = (Lsn(field()?), field()?);
        let overflow = match field()? {
            0 => None,
            tree => Some(Overflow { tree: TreeId(tree), runs: field()? as u32, bytes: field()? }),
        };
        Ok(Self { wall_micros, spacing, after, offset, overflow, runs: input.to_vec() })
    }

    pub fn commits(&self) -> Result<Vec<ChangedCommit<'_>>> {
        let (mut input, mut known, mut commits) = (&self.runs[..], Vec::new(), Vec::new());
        let (mut start, mut overflow) = (self.after.0 + self.offset, self.overflow);
        while !input.is_empty() {
            let run = Run::decode(&mut input, &mut known)?;
            let end = start + commit_length(overflow, run.changes, self.spacing);
            commits.push(ChangedCommit { start, end, overflow: overflow.take(), run });
            start = end;
        }
        Ok(commits)
    }
}

/// The key of one piece of the block whose last commit ends at `end`.
pub(crate) fn block_key(end: u64, piece: u16) -> [u8; 10] {
    let mut key = [0; 10];
    key[..8].copy_from_slice(&end.to_be_bytes());
    key[8..].copy_from_slice(&piece.to_be_bytes());
    key
}

/// Reads the one row of [`TreeId::CHANGES_LENGTH`].
pub(crate) fn decode_length(stored: Option<&[u8]>) -> Result<u64> {
    let bytes = stored.map_or(Ok([0; 8]), <[u8; 8]>::try_from);
    Ok(u64::from_le_bytes(bytes.map_err(|_| BAD_CHANGES)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Volumes and archives hold such blocks, so every later build must read these bytes.
    const PINNED: &[u8] = b"\xe8\x07\x14\x1e\x28\x02\x32\
        \x02\x00\x01A\x01\x01B\x10\x00\x02\x01k\x01v\x01\x43\x01k\x01v\x01l\x01w\
        \x01\x01\x12\x00\x42\x01l\x01w\x00\x81\x01l\x01w\x00\x80\x00\xc4\x00\xd8";

    #[test]
    fn a_blocks_bytes_and_positions_are_pinned() {
        let (first, second): (StoredRow, StoredRow) = ((b"k", b"v"), (b"l", b"w"));
        let truncate = |cascades, is_last| {
            Change::Truncate(Truncation { cascades, restarts_sequences: is_last, is_last })
        };
        // Each change has its table, and the position that follows it.
        let commits: [&[(&[u8], Change, u64)]; 2] = [
            &[
                (b"A", Change::Insert(first), 106),
                (b"B", Change::Update { old: Some(first), new: second }, 116),
            ],
            &[
                (b"B", Change::Update { old: None, new: second }, 123),
                (b"B", Change::Delete(Some(second)), 129),
                (b"B", Change::Delete(None), 131),
                (b"B", truncate(true, false), 133),
                (b"B", truncate(false, true), 135),
            ],
        ];
        let recorded = commits.map(|changes| {
            let mut recorded = Recorded::default();
            for &(table, change, _) in changes {
                recorded.push(&table.into(), change);
            }
            recorded
        });
        let (mut known, mut runs) = (Vec::new(), Vec::new());
        for commit in &recorded {
            commit.encode_run(&mut known, &mut runs);
        }
        let overflow = Some(Overflow { tree: TreeId(40), runs: 2, bytes: 50 });
        let block = ChangeBlock {
            wall_micros: 1000,
            spacing: 0,
            after: Lsn(20),
            offset: 30,
            overflow,
            runs,
        };
        assert_eq!(block.encode(), PINNED);
        assert_eq!(block_key(136, 1), [0, 0, 0, 0, 0, 0, 0, 136, 0, 1]);
        assert_eq!(decode_length(Some(&[116, 0, 0, 0, 0, 0, 0, 0])), Ok(116));

        // The first commit is longer than the spacing, and the second is shorter.
        let spaced = [b"\x00\x40", PINNED].concat();
        assert_eq!(ChangeBlock { spacing: COMMIT_SPACING, ..block }.encode(), spaced);
        let block = ChangeBlock::decode(&spaced).unwrap();
        assert_eq!(Vec::from_iter(block.commits().unwrap().iter().map(|it| it.end)), [117, 181]);

        let block = ChangeBlock::decode(PINNED).unwrap();
        let read = block.commits().unwrap();
        let bounds: Vec<_> = read.iter().map(|it| (it.start, it.end, it.overflow)).collect();
        assert_eq!(
            (block.wall_micros, bounds),
            (1000, vec![(50, 117, overflow), (117, 136, None)])
        );
        for (mut commit, changes) in read.into_iter().zip(commits) {
            let mut position = commit.start + commit.overflow.map_or(0, |it| it.bytes);
            for expected in changes {
                let (table, change) = commit.run.take(&mut position).unwrap().unwrap();
                assert_eq!((commit.run.descriptions[table], change, position), *expected);
            }
        }
    }
}
