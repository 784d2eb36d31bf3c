//! A layer of the archive: images and records of one group, sorted by page, in one or more objects.
//!
//! It differs from a storage node's layer in what the medium asks for. No record is ever folded
//! away, blocks are large because a request costs more than its bytes, and a layer is cut into
//! *pieces* that can each be put from memory. The last piece is the *head*. It lists the others and
//! is written after them, so a layer exists whole or not at all.
//!
//! ```text
//! piece      | length of the directory 4 | directory | blocks |
//! directory  | count | the earlier pieces, in a head | count | this piece's blocks |
//! place      | first page | first LSN | length |                                    (varints)
//! block      | items, each 0 and a record's operations, or 1 and a packed page |
//! ```

mod cursor;
mod lookup;
mod piece;
mod writer;

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use cursor::Cursor;
use ledgerline_log::items::Key;
use ledgerline_log::page::starts_afresh;
use ledgerline_log::{Malformed, Page};
use ledgerline_protocol::archiving::Stretch;
pub use writer::LayerWriter;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// One round's records of a group. Its head is in a pack.
    Part,
    /// Every record of its stretch. Parts are merged into runs of level 1, and those into level 2.
    Run { level: u8 },
    /// An image of every page as of the end of its stretch.
    Base,
    /// An empty layer, which says that the part or run with the same stretch cannot be read.
    Lost,
    /// An empty layer, which says that its stretch was folded away before it could be archived.
    Skipped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayerId {
    pub stretch: Stretch,
    pub(crate) kind: Kind,
    /// A random number, so that no two writers use one name.
    pub(crate) nonce: u64,
}

impl LayerId {
    /// Orders layers by their starts, and each before those that it makes needless. Everyone uses
    /// this one order, so that a reader never wants what a collector may delete (R20).
    pub(crate) fn rank(self) -> impl Ord {
        (self.stretch.after, Reverse(self.stretch.upto), self.kind == Kind::Part, self.nonce)
    }

    pub(crate) fn contains(self, other: Self) -> bool {
        self.stretch.after <= other.stretch.after && other.stretch.upto <= self.stretch.upto
    }
}

#[derive(Clone, Debug)]
pub struct Layer {
    pub id: LayerId,
    /// The object that has the layer's head, and where.
    pub object: Arc<str>,
    pub head: Range<u64>,
    /// The size of all its pieces. For a part, only the head is counted.
    pub bytes: u64,
    /// When it was written, by its writer's clock. It times upkeep, and can only put expiry off.
    pub made_seconds: u64,
}

/// An image or a record. An image bears the LSN of its page, and comes after the record of that LSN.
#[derive(Clone)]
pub struct Entry {
    pub key: Key,
    pub is_image: bool,
    pub bytes: Bytes,
}

impl Entry {
    /// Says whether the entry gives its page whatever came before.
    pub fn is_base(&self) -> bool {
        self.is_image || starts_afresh(&self.bytes)
    }

    pub fn apply_to(&self, page: &mut Page) -> Result<(), Malformed> {
        if self.is_image {
            *page = Page::unpack(&self.bytes)?;
            return Ok(());
        }
        page.apply(self.key.lsn, &self.bytes)
    }
}
