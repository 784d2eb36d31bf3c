//! The page format, and the one `apply` that writer, replicas and storage nodes all use.

use crate::{Lsn, Malformed};

pub const PAGE_SIZE: usize = 8192;

#[derive(Clone, PartialEq, Eq)]
pub struct Page(Box<[u8; PAGE_SIZE]>);

impl Page {
    /// A page that was never written.
    pub fn zeroed() -> Self {
        Self(Box::new([0; PAGE_SIZE]))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        Ok(Self(Box::<[u8]>::from(bytes).try_into().map_err(|_| Malformed("page"))?))
    }

    pub fn as_bytes(&self) -> &[u8; PAGE_SIZE] {
        &self.0
    }

    /// The last batch that changed this page.
    pub fn lsn(&self) -> Lsn {
        Lsn(u64::from_le_bytes(*self.0.first_chunk().expect("a page holds its LSN")))
    }

    /// Applies one record of the batch `lsn`.
    pub fn apply(&mut self, _lsn: Lsn, _change: &[u8]) -> Result<(), Malformed> {
        Err(Malformed("record"))
    }
}
