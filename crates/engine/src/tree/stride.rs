//! Finding the keys at which a range is cut into pieces of about one size.

use ledgerline_log::Page;

use super::{BAD_TREE, TreeId, child, route};
use crate::Result;
use crate::cache::Base;

/// A distance in a tree, of at least one.
#[derive(Clone, Copy, Debug)]
pub enum Stride {
    /// It reads the leaf, and goes no further than that leaf's end.
    Keys(usize),
    /// It reads no leaf, and goes no further than their parent's end.
    Leaves(usize),
}

/// Returns a key that is above `from` by at most `stride`, or `None` if the tree ends before that.
pub(crate) async fn key_after(
    base: &Base,
    tree: TreeId,
    from: &[u8],
    stride: Stride,
) -> Result<Option<Vec<u8>>> {
    let mut end = None;
    let mut next = Some((tree.root(), None));
    while let Some((id, above)) = next {
        let step = |page: &Page| -> Result<_> {
            tree.check(page, above)?;
            let (slot, distance) = match (page.level(), stride) {
                (0, Stride::Leaves(_)) => return Ok(None),
                (0, Stride::Keys(keys)) => {
                    (page.search(0, from).unwrap_or_else(|it| it), Some(keys))
                }
                (1, Stride::Leaves(leaves)) => (route(page, from), Some(leaves)),
                _ => (route(page, from), None),
            };
            let beyond = slot + distance.unwrap_or(1);
            if beyond < page.len() {
                end = Some(page.cell(beyond).key.to_vec());
            }
            Ok(match distance {
                Some(_) => None,
                None => Some((child(page, slot)?, Some(page.level()))),
            })
        };
        next = base.read(id, step).await??;
    }
    // Keys out of order could send the caller back to where it has been, for ever.
    if end.as_deref().is_some_and(|end| end <= from) { Err(BAD_TREE.into()) } else { Ok(end) }
}
