//! Records, slices and batches, and their encoding.
//!
//! A slice is encoded once, by the writer, and the same bytes go to six journals and to every
//! replica. Most slices hold a single record, so what all slices of a batch share is kept apart, in
//! the [`BatchHeader`].

use serde::{Deserialize, Serialize};

use crate::{GroupId, Lsn, Malformed, PageId, varint};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchHeader {
    pub lsn: Lsn,
    /// The batch before this one, across epochs too.
    pub previous: Lsn,
    /// How many slices the batch has. In recovery this tells an idle group from a lost slice.
    pub groups: u32,
}

/// All that one batch does to one page. Only [`crate::Page::apply`] looks inside `change`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub page: PageId,
    pub change: &'a [u8],
}

/// One batch's records for one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice<'a> {
    pub group: GroupId,
    /// The group's slice before this one. These links are how a segment sees a hole.
    pub previous: Lsn,
    /// Encoded records; see [`Records`].
    pub records: &'a [u8],
}

impl Record<'_> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        varint::put(out, self.page.0);
        varint::put_bytes(out, self.change);
    }
}

impl Slice<'_> {
    /// Appends this slice of the batch `lsn`.
    pub fn encode(&self, lsn: Lsn, out: &mut Vec<u8>) {
        varint::put(out, self.group.0.into());
        varint::put(out, lsn.0 - self.previous.0);
        varint::put_bytes(out, self.records);
    }
}

/// Decodes consecutive records. Ends after the first error.
#[derive(Clone)]
pub struct Records<'a>(pub &'a [u8]);

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>, Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        decode_next(&mut self.0, |input| {
            Ok(Record { page: PageId(varint::take(input)?), change: varint::take_bytes(input)? })
        })
    }
}

/// Decodes consecutive slices of one batch. Ends after the first error.
#[derive(Clone)]
pub struct Slices<'a> {
    lsn: Lsn,
    rest: &'a [u8],
}

impl<'a> Slices<'a> {
    pub fn new(lsn: Lsn, encoded: &'a [u8]) -> Self {
        Self { lsn, rest: encoded }
    }
}

impl<'a> Iterator for Slices<'a> {
    type Item = Result<Slice<'a>, Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let lsn = self.lsn;
        decode_next(&mut self.rest, |input| {
            let group = u32::try_from(varint::take(input)?).map_err(|_| Malformed("group"))?;
            let distance = varint::take(input)?;
            if distance == 0 || distance > lsn.0 {
                return Err(Malformed("link to the previous slice"));
            }
            let records = varint::take_bytes(input)?;
            Ok(Slice { group: GroupId(group), previous: Lsn(lsn.0 - distance), records })
        })
    }
}

#[inline]
fn decode_next<'a, T>(
    input: &mut &'a [u8],
    decode: impl FnOnce(&mut &'a [u8]) -> Result<T, Malformed>,
) -> Option<Result<T, Malformed>> {
    (!input.is_empty()).then(|| decode(input).inspect_err(|_| *input = &[]))
}
