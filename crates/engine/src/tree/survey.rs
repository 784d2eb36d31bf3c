//! Questions about a whole tree.

use std::collections::VecDeque;

use ledgerline_log::{Malformed, Page, PageId};

use super::{BAD_TREE, Extent, External, NO_TREE, Records, TreeId, child, lookup};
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
/// Unless it `waits_for_leaf`, it gives `false` and counts one row for each leaf if that is not cached.
pub(crate) async fn estimate_size(
    base: &Base,
    tree: TreeId,
    waits_for_leaf: bool,
) -> Result<(TreeSize, bool)> {
    let mut size = TreeSize { rows: 1, pages: 0 };
    let mut next = Some((tree.root(), None));
    while let Some((id, above)) = next {
        let mut step = |page: &Page| -> Result<_> {
            tree.check(page, above)?;
            size.pages = size.pages.saturating_add(size.rows);
            size.rows = size.rows.saturating_mul(page.len() as u64);
            Ok(match page.level() {
                0 => None,
                level => Some((child(page, page.len().saturating_sub(1) / 2)?, Some(level))),
            })
        };
        next = match base.read_unchanged(id, &mut step) {
            Some(next) => next?,
            None if above == Some(1) && !waits_for_leaf => {
                return Ok((
                    TreeSize { pages: size.pages.saturating_add(size.rows), ..size },
                    false,
                ));
            }
            None => base.read(id, step).await??,
        };
    }
    Ok((size, true))
}

/// Where an extent comes when a tree is freed. Lower ones go first, so that those which are left can
/// always be found from the root.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// Zero for an external value, and otherwise one more than the page's level.
    height: u8,
    first: PageId,
}

impl Rank {
    pub fn encode(self) -> Vec<u8> {
        [&[self.height][..], &self.first.0.to_be_bytes()].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let (&height, first) = bytes.split_first().ok_or(BAD_TREE)?;
        let first = first.try_into().map_err(|_| BAD_TREE)?;
        Ok(Self { height, first: PageId(u64::from_be_bytes(first)) })
    }
}

/// The record that takes a root out of its tree and leaves it its cells. Readers and writers then find
/// no tree, and `list_pages` still finds its pages.
pub(crate) async fn detach_root(base: &Base, tree: TreeId) -> Result<Records> {
    let detach = |root: &Page| {
        let cells: Vec<_> = (0..root.len()).map(|slot| root.cell(slot)).collect();
        let mut records = Records::default();
        records.format(tree.root(), NO_TREE, root.level(), &cells);
        records
    };
    base.read(tree.root(), detach).await
}

/// The pages of the tree and of its external values, in order. If those up to `freed` have been freed,
/// and the root detached, they are neither listed nor read.
pub(crate) async fn list_pages(
    base: &Base,
    tree: TreeId,
    freed: Option<Rank>,
) -> Result<Vec<(Rank, Extent)>> {
    let externals = lookup(base, TreeId::WITH_EXTERNALS, &tree.key(), false).await?.value.is_some();
    let mut extents = Vec::new();
    let mut list = |height, extent: Extent| {
        let rank = Rank { height, first: extent.first };
        extents.extend((Some(rank) > freed).then_some((rank, extent)));
    };
    let is_whole = |height| freed.is_none_or(|freed| height > freed.height);
    let mut unasked: Vec<(PageId, Option<u8>)> = vec![(tree.root(), None)];
    let mut asked = VecDeque::new();
    loop {
        while asked.len() < READ_AHEAD_PAGES
            && let Some((id, above)) = unasked.pop()
        {
            asked.push_back((id, above, base.read_ahead(id)));
        }
        let Some((id, above, ahead)) = asked.pop_front() else { break };
        let mut visit = |page: &Page| -> Result<()> {
            match above {
                None if freed.is_some() => TreeId(NO_TREE).check(page, None)?,
                _ => tree.check(page, above)?,
            }
            if above.is_none() {
                list(page.level().saturating_add(1), Extent::single(id));
            }
            for slot in 0..page.len() {
                if page.level() > 0 {
                    let child = child(page, slot)?;
                    list(page.level(), Extent::single(child));
                    if (page.level() > 1 || externals) && is_whole(page.level()) {
                        unasked.push((child, Some(page.level())));
                    }
                } else if page.cell(slot).external {
                    list(0, External::decode(page.cell(slot).value)?.extent());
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
    extents.sort_unstable();
    Ok(extents)
}
