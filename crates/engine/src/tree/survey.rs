//! Questions about a whole tree.

use std::collections::VecDeque;

use ledgerline_log::{Page, PageId};

use super::{Extent, External, TreeId, child, lookup};
use crate::Result;
use crate::cache::Base;

/// Keeps the freeing of a large tree from crowding out other reads.
const READ_AHEAD_PAGES: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct TreeSize {
    pub rows: u64,
    pub pages: u64,
}

/// Estimates a tree's size, by taking the middle page of each level as typical.
pub(crate) async fn estimate_size(base: &Base, tree: TreeId) -> Result<TreeSize> {
    let mut size = TreeSize { rows: 1, pages: 0 };
    let mut next = Some((tree.root(), None));
    while let Some((id, above)) = next {
        let step = |page: &Page| -> Result<_> {
            tree.check(page, above)?;
            size.pages = size.pages.saturating_add(size.rows);
            size.rows = size.rows.saturating_mul(page.len() as u64);
            Ok(match page.level() {
                0 => None,
                level => Some((child(page, page.len().saturating_sub(1) / 2)?, Some(level))),
            })
        };
        next = base.read(id, step).await??;
    }
    Ok(size)
}

/// Lists every page of the tree and of its external values, in no order.
pub(crate) async fn list_pages(base: &Base, tree: TreeId) -> Result<Vec<Extent>> {
    let externals = lookup(base, TreeId::WITH_EXTERNALS, &tree.key(), false).await?.value.is_some();
    let mut extents = vec![Extent::single(tree.root())];
    let mut unasked: Vec<(PageId, Option<u8>)> = vec![(tree.root(), None)];
    let mut asked = VecDeque::new();
    loop {
        while asked.len() < READ_AHEAD_PAGES
            && let Some((id, above)) = unasked.pop()
        {
            asked.push_back((id, above, base.read_ahead(id)));
        }
        let Some((id, above, ahead)) = asked.pop_front() else { return Ok(extents) };
        let mut visit = |page: &Page| -> Result<()> {
            tree.check(page, above)?;
            for slot in 0..page.len() {
                if page.level() > 0 {
                    let child = child(page, slot)?;
                    extents.push(Extent::single(child));
                    if page.level() > 1 || externals {
                        unasked.push((child, Some(page.level())));
                    }
                } else if page.cell(slot).external {
                    extents.push(External::decode(page.cell(slot).value)?.extent());
                }
            }
            Ok(())
        };
        match ahead {
            Some(ahead) => visit(&ahead.page().await?)?,
            None => base.read(id, visit).await??,
        }
        tokio::task::yield_now().await;
    }
}
