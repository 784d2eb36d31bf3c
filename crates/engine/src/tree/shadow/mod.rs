//! Shadow leaves, by which a commit whose rows are on disk gets into the trees.
//!
//! The applier cannot merge such a commit: it would need the rows in memory, and everyone would wait.
//! So the transaction streams its rows through the leaves that they go to, and logs the result as new
//! pages to which nothing refers yet. Its commit only points the trees at those (`link.rs`).
//!
//! A replacement is good only while its leaf stays as it was read. The applier notes each page that it
//! changes, and each further *pass* replaces anew the leaves that were changed since the pass before.
//! The last pass is made behind the gate (`commit/gate.rs`), so what it leaves is good when it is linked.

mod build;
mod changes;
mod link;
mod relinks;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub(crate) use changes::ChangedPages;
use changes::PageSet;
use ledgerline_log::{Page, PageId};
use ledgerline_memory::Charge;
pub(crate) use link::{Replaced, Shadow};
pub(crate) use relinks::Relinks;

use super::path::{Path, find_leaf};
use super::{Extent, TreeId};
use crate::cache::{Ahead, Base};
use crate::commit::{PageSupply, Task, Writes};
use crate::spill::{Merged, Spill};
use crate::{Error, Key, Result};

/// This many leaves are read side by side.
const LEAVES_PER_WINDOW: usize = 32;

/// One leaf of a tree, and what is to take its place.
struct Replacement {
    tree: TreeId,
    /// The old leaf, which may be the root.
    leaf: PageId,
    parent: Option<PageId>,
    /// The key of the first of the commit's rows that go to the leaf.
    first_key: Key,
    /// The new leaves, in key order. There are none if the leaf loses all its rows.
    pages: Vec<NewLeaf>,
    /// The external values that the leaf loses.
    freed: Vec<Extent>,
}

struct NewLeaf {
    id: PageId,
    first_key: Key,
    last_key: Key,
    summary: Box<[u8]>,
    /// The external values that were written for it.
    externals: Box<[Extent]>,
    /// Whether it has a row of the old leaf. If not, a later pass can keep it.
    has_old_rows: bool,
    /// The page's number. Two pages with consecutive numbers have none of the commit's new rows
    /// between them.
    serial: u64,
}

impl NewLeaf {
    fn memory(&self) -> usize {
        let keys = self.first_key.len() + self.last_key.len();
        size_of::<Self>() + keys + self.summary.len() + size_of_val(&*self.externals)
    }
}

/// A leaf whose replacement is listed, and is still to be built.
struct Due {
    /// A position in [`Shadower::replacements`].
    index: usize,
    /// The lowest key beyond the leaf.
    end: Option<Key>,
    ahead: Option<Ahead>,
}

pub(crate) struct Shadower {
    supply: PageSupply,
    changed: Arc<ChangedPages>,
    /// The replacements, in order of tree and key. Between passes, each of the commit's rows is in
    /// just one.
    replacements: Vec<Replacement>,
    /// Pages of outdated replacements that have only the commit's own rows, by their first keys. A long
    /// load into one busy leaf thus makes again only the pages that others' rows fall into.
    reusable: BTreeMap<(TreeId, Key), NewLeaf>,
    next_serial: u64,
    /// How many leaves and pages the current pass has read and written.
    work: usize,
    /// The old leaves of all replacements, and the new ones that have not been discarded.
    linked_pages: usize,
    /// Roughly the memory that the replacements take.
    bytes: usize,
    memory: Charge,
}

/// How far a pass has come in finding the leaves that it must replace.
struct Search<'s> {
    spill: &'s Spill,
    /// A reader at the first row that no listed replacement has, or `None` once there is no such
    /// row.
    rows: Option<Merged<'s>>,
    /// The last pass's replacements for the rows from there on.
    earlier: VecDeque<Replacement>,
    /// A set that includes every leaf of `earlier` that has changed since it was read.
    changed: PageSet,
    /// The leaves of the replacements that this pass has listed.
    listed: PageSet,
}

impl Shadower {
    pub async fn start(supply: PageSupply) -> Result<Self> {
        let (changed, handle) = (Arc::<ChangedPages>::default(), &supply.steps.handle);
        let watching = Task::WatchAll(Arc::downgrade(&changed));
        let watched = handle.writer.order_task(watching, Writes::default())?;
        supply.steps.client.unless_cancelled(handle.progress.applied(watched)).await??;
        Ok(Self {
            memory: supply.steps.client.account().charge(),
            supply,
            changed,
            replacements: Vec::new(),
            reusable: BTreeMap::new(),
            next_serial: 0,
            work: 0,
            linked_pages: 0,
            bytes: 0,
        })
    }

    /// Brings the replacements up to date with every commit that was ordered before the call. Returns
    /// how many pages that took reading and writing.
    pub async fn pass(&mut self, spill: &Spill) -> Result<usize> {
        // The first wait gets those commits' pages into the set. The second gets every batch that is in
        // the set into the views, since the applier notes a batch before it publishes it.
        let handle = self.supply.steps.handle.clone();
        self.supply
            .steps
            .client
            .unless_cancelled(handle.progress.applied(handle.last_commit()))
            .await??;
        let changed = self.changed.take();
        self.supply
            .steps
            .client
            .unless_cancelled(handle.progress.applied(handle.last_commit()))
            .await??;

        let earlier = std::mem::take(&mut self.replacements).into();
        let mut search = Search {
            spill,
            rows: Some(Merged::new(spill)?),
            earlier,
            changed,
            listed: PageSet::default(),
        };
        self.work = 0;
        let mut rows = Merged::new(spill)?;
        // Find the leaves that need new replacements, a window at a time, and build those.
        while search.rows.is_some() {
            self.supply.steps.client.pause().await?;
            let base = handle.newest_base()?;
            let window = self.next_window(&mut search, &base).await?;
            let (leaves, format) =
                (self.read_leaves(window, &base).await?, base.cache.summary_format());
            drop(base);
            for (index, end, page) in leaves {
                let Replacement { tree, ref first_key, .. } = self.replacements[index];
                if rows.record().is_none_or(|row| (row.tree, row.key) > (tree, first_key)) {
                    rows = Merged::new(spill)?;
                }
                rows.skip_to(tree, first_key)?;
                self.replace(index, &page, end.as_deref(), &mut rows, format).await?;
            }
        }
        assert!(search.earlier.is_empty(), "every replacement has a row");
        // Give back the earlier pages that were not reused, and log the rest of the new ones.
        for page in std::mem::take(&mut self.reusable).into_values() {
            self.discard(page);
        }
        self.supply.flush().await?;
        Ok(self.work)
    }

    /// Lists the next few leaves that need new replacements, and any good ones among them.
    async fn next_window(&mut self, search: &mut Search<'_>, base: &Base) -> Result<Vec<Due>> {
        let mut window = Vec::new();
        while window.len() < LEAVES_PER_WINDOW
            && let Some((tree, first_key)) = self.keep_unchanged(search)?
        {
            let route = match find_leaf(base, tree, &first_key).await {
                // The tree has been freed, and its rows go nowhere.
                Err(Error::ConcurrentUpdate) => None,
                route => Some(route?),
            };
            let mut beyond = (TreeId(tree.0 + 1), Key::new());
            if let Some(Path { place, parent, fences, .. }) = route {
                let (leaf, end) = (place.id, fences.high);
                // A leaf takes over the keys of a neighbour that was emptied, and does not change by it.
                if let Some(last) =
                    self.replacements.pop_if(|it| (it.tree, it.leaf) == (tree, leaf))
                {
                    let mut rows = Merged::new(search.spill)?;
                    rows.skip_to(tree, &last.first_key)?;
                    search.rows = Some(rows);
                    self.retire(last);
                    continue;
                }
                if let Some(end) = &end {
                    beyond = (tree, end.clone());
                }
                // Changes so far do not outdate this replacement. But a page can be freed and become
                // another leaf, and then its changes must go on outdating the one that it had before.
                match search.listed.insert(leaf) {
                    true => self.changed.forget(leaf, base.lsn()),
                    false => self.changed.mark(leaf),
                }
                let index = self.replacements.len();
                window.push(Due { index, end, ahead: base.read_ahead(leaf) });
                let (pages, freed) = Default::default();
                self.bytes += size_of::<Replacement>() + first_key.len();
                self.count_linked_page()?;
                self.replacements.push(Replacement { tree, leaf, parent, first_key, pages, freed });
            }
            let is_within = |it: &mut Replacement| (it.tree, &it.first_key) < (beyond.0, &beyond.1);
            while let Some(outdated) = search.earlier.pop_front_if(is_within) {
                self.retire(outdated);
            }
            search.rows.as_mut().expect("there was a row").skip_to(beyond.0, &beyond.1)?;
        }
        Ok(window)
    }

    /// Reads all of a window's leaves before any is replaced. One of them may take so many rows that
    /// `base` would be too old for the next (R6).
    async fn read_leaves(
        &self,
        window: Vec<Due>,
        base: &Base,
    ) -> Result<Vec<(usize, Option<Key>, Page)>> {
        let mut leaves = Vec::new();
        for Due { index, end, ahead } in window {
            let Replacement { tree, leaf, .. } = self.replacements[index];
            let page = match ahead {
                Some(ahead) => ahead.page().await?,
                None => base.read(leaf, Page::clone).await?,
            };
            tree.check(&page, (leaf != tree.root()).then_some(1))?;
            leaves.push((index, end, page));
        }
        Ok(leaves)
    }

    /// Passes over the rows whose earlier replacements are still good. Returns the next row's key.
    fn keep_unchanged(&mut self, search: &mut Search<'_>) -> Result<Option<(TreeId, Key)>> {
        let Search { rows, earlier, changed, listed, .. } = search;
        let Some(unlisted) = rows else { return Ok(None) };
        let mut next = unlisted.record().map(|it| (it.tree, Key::from_slice(it.key)));
        if earlier.front().map(|it| (it.tree, it.first_key.clone())) == next && next.is_some() {
            while let Some(good) = earlier.pop_front_if(|it| !changed.contains(it.leaf)) {
                if !listed.insert(good.leaf) {
                    self.changed.mark(good.leaf);
                }
                self.replacements.push(good);
            }
            next = earlier.front().map(|it| (it.tree, it.first_key.clone()));
        }
        match &next {
            Some((tree, key)) => unlisted.skip_to(*tree, key)?,
            None => *rows = None,
        }
        Ok(next)
    }

    fn retire(&mut self, Replacement { tree, first_key, pages, .. }: Replacement) {
        self.bytes -= size_of::<Replacement>() + first_key.len();
        self.linked_pages -= 1;
        for page in pages {
            let useless = match page.has_old_rows {
                true => Some(page),
                false => self.reusable.insert((tree, page.first_key.clone()), page),
            };
            if let Some(page) = useless {
                self.discard(page);
            }
        }
    }

    fn discard(&mut self, page: NewLeaf) {
        self.bytes -= page.memory();
        self.linked_pages -= 1;
        self.supply.give_back(Extent::single(page.id));
        page.externals.iter().for_each(|&extent| self.supply.give_back(extent));
    }

    /// How many leaves the next pass has to replace anew, so far.
    pub fn count_outdated(&self) -> usize {
        self.changed.count_among(self.replacements.iter().map(|it| it.leaf))
    }

    /// Marks the next pass as the one behind the gate, which others are waiting for.
    pub fn hurry(&mut self) {
        self.supply.steps.hurry();
    }

    /// Brings the leaves' parents into the cache, so that they are not read one by one behind the gate.
    pub async fn fetch_parents(&self) -> Result<()> {
        let cache = self.supply.steps.handle.newest_base()?.cache.clone();
        let mut parents: Vec<_> = self.replacements.iter().filter_map(|it| it.parent).collect();
        parents.dedup();
        for parents in parents.chunks(LEAVES_PER_WINDOW) {
            self.supply.steps.client.pause().await?;
            let missing = parents.iter().filter(|&&id| cache.peek(id, |_| ()).is_none());
            futures::future::try_join_all(missing.map(|&id| cache.load(id, false))).await?;
        }
        Ok(())
    }

    /// Counts one more page to link. It fails as soon as the commit is too large, and not after all
    /// of it has been logged.
    fn count_linked_page(&mut self) -> Result<()> {
        self.linked_pages += 1;
        self.supply.steps.handle.shares().check_commit(self.linked_pages)
    }

    pub async fn finish(self) -> Result<Shadow> {
        Shadow::new(self.replacements, self.supply).await
    }
}
