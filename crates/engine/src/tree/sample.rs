//! Reading a few leaves from all over a tree. The cost grows only with the tree's height.

use std::collections::VecDeque;

use ledgerline_log::{Page, PageId};

use super::{TreeId, TreeSize, child};
use crate::Result;
use crate::cache::Base;

/// Keeps a sample from crowding out other reads.
const READ_AHEAD_PAGES: usize = 32;

/// Visits at most `most` leaves in order, each of the tree's with the same chance, and estimates the
/// tree's size from them. That is exact if it has no more leaves.
pub(crate) async fn sample_leaves(
    base: &Base,
    tree: TreeId,
    most: usize,
    mut visit: impl FnMut(&Page),
) -> Result<TreeSize> {
    let (mut chosen, mut above) = (vec![tree.root()], None);
    // The estimated number of pages in the level that is being read, and in all so far.
    let (mut in_level, mut pages) = (1.0, 0.0);
    loop {
        let (mut children, mut cells, mut level) = (Vec::new(), 0, 0);
        let mut read = |page: &Page| -> Result<()> {
            tree.check(page, above)?;
            (cells, level) = (cells + page.len(), page.level());
            if level == 0 {
                visit(page);
                return Ok(());
            }
            for slot in 0..page.len() {
                children.push(child(page, slot)?);
            }
            Ok(())
        };
        let (mut unasked, mut asked) = (chosen.iter().copied(), VecDeque::new());
        loop {
            while asked.len() < READ_AHEAD_PAGES
                && let Some(id) = unasked.next()
            {
                asked.push_back((id, base.read_ahead(id)));
            }
            match asked.pop_front() {
                Some((_, Some(ahead))) => read(&ahead.page().await?)?,
                Some((id, None)) => base.read(id, &mut read).await??,
                None => break,
            }
        }
        pages += in_level;
        in_level *= cells as f64 / chosen.len() as f64;
        if children.is_empty() {
            return Ok(TreeSize {
                rows: f64::round(in_level) as u64,
                pages: f64::round(pages) as u64,
            });
        }
        (chosen, above) = (
            spread(children.len(), most).map(|at| children[at]).collect::<Vec<PageId>>(),
            Some(level),
        );
    }
}

/// Picks at most `most` of the numbers below `count`, in order, one from each of as many equal parts.
/// The place within a part varies, so that data which repeats does not mislead. It is not random,
/// so the same tree always gives the same sample.
pub fn spread(count: usize, most: usize) -> impl Iterator<Item = usize> {
    let parts = count.min(most);
    (0..parts).map(move |part| {
        let (start, end) = (part * count / parts, (part + 1) * count / parts);
        let mixed = ((part + count) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        start + ((mixed * (end - start) as u64) >> 32) as usize
    })
}
