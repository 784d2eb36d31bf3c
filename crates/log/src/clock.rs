//! The clock page, which says when each batch was made.
//!
//! Every batch has a record for this page, so the page as of any LSN names the last batch and its
//! time. That is how a restore turns a time into a cut. Being log like any other, the time has six
//! copies and is archived, which a field of the batch's header would not be.
//!
//! The time is the writer's wall clock at an instant when all the batch's commits have been asked
//! for and none has been acknowledged. It may step back, as that clock may.

use crate::page::{Cell, Change};
use crate::{Page, PageId};

pub const CLOCK_PAGE: PageId = PageId(7);

/// Returns the change that sets the page to this many microseconds since 1970, whatever it held.
pub fn clock_change(wall_micros: i64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(16);
    Change(&mut bytes).format(0, 0);
    Change(&mut bytes).insert(0, [Cell::new(&[], &wall_micros.to_le_bytes())].into_iter());
    bytes
}

/// Returns the time on the page, or `None` if the page holds anything else.
pub fn time_of(page: &Page) -> Option<i64> {
    let cell =
        (page.check().is_ok() && page.tree() == 0 && page.len() == 1).then(|| page.cell(0))?;
    cell.value.try_into().ok().map(i64::from_le_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lsn;

    #[test]
    fn the_page_holds_the_last_time_that_was_set() {
        let mut page = Page::zeroed();
        assert_eq!(time_of(&page), None);
        for (lsn, micros) in [(1, 1_800_000_000_000_000), (2, -5)] {
            page.apply(Lsn(lsn), &clock_change(micros)).unwrap();
            assert_eq!((page.lsn(), time_of(&page)), (Lsn(lsn), Some(micros)));
        }
    }
}
