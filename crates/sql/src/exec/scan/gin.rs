//! Finding the keys of the rows that a GIN index proposes.
//!
//! A term's entries lie in the order of their rows' keys. So terms are intersected by skipping each ahead to
//! where another stands, and the work follows the rarest of them.

use std::ops::Bound;

use futures::future::BoxFuture;
use ledgerline_catalog::EngineResult;
use ledgerline_engine::{Cursor, Direction, TreeId};
use ledgerline_planner::plan::{GinCondition, Scan};
use ledgerline_value::Result;
use ledgerline_value::gin::Search;
use ledgerline_value::interrupt::interruptible;
use ledgerline_value::key::{self, Order};
use ledgerline_value::panics::metered;

use super::foresight::{ROWS_AHEAD, foresee_read};
use super::{AFTER_ALL, SEEK_ROWS};
use crate::exec::spill::sorter::Sorted;
use crate::exec::{Budget, Run, Sorter};
use crate::session::TreeEvent;

/// A union of more parts is read one part at a time and sorted, so that it holds only one cursor.
const MAX_MERGED_PARTS: usize = 16;
/// An intersection ignores its parts beyond these. That can only add rows, which the scan's filter removes.
const MAX_INTERSECTED_PARTS: usize = 64;
/// About how much memory an open cursor takes.
const CURSOR_BYTES: usize = 16 << 10;

/// The keys of the rows that may pass a scan's conditions, in order and each once.
pub(in crate::exec) struct Candidates {
    stream: Stream,
    /// The least key that has not been found yet.
    from: Vec<u8>,
    /// Keys that have been found ahead, so that their rows' pages are fetched together.
    found: std::collections::VecDeque<Vec<u8>>,
    _memory: Budget,
}

impl Candidates {
    /// Returns `None` if the operands rule no row out, as in `@> '{}'`.
    pub async fn open(scan: &Scan, run: &mut Run<'_>) -> Result<Option<Box<Candidates>>> {
        let (mut searches, mut footprints) = (Vec::new(), Vec::new());
        for GinCondition { key, strategy, operand, is_list } in &scan.range.gin {
            let operand = run.eval(operand, &[]).await?;
            let (search, footprint) = metered(|| match operand.as_array().filter(|_| *is_list) {
                Some(list) => {
                    let each = list.items().iter().map(|item| key.search(*strategy, item));
                    Ok(Search::any(each.collect::<Result<Vec<_>>>()?))
                }
                None => key.search(*strategy, &operand),
            })?;
            searches.push(search);
            footprints.push(footprint);
        }
        let search = interruptible(|| Ok(Search::all(searches)))?;
        if search == Search::EveryRow {
            return Ok(None);
        }
        let mut _memory = Budget::new(run.cx);
        let stream = Stream::open(search, scan.tree, run, &mut _memory).await?;
        let (from, found) = Default::default();
        Ok(Some(Box::new(Candidates { stream, from, found, _memory })))
    }

    /// `want` is how many more rows the scan is asked for.
    pub async fn next(
        &mut self,
        scan: &Scan,
        run: &mut Run<'_>,
        want: usize,
    ) -> Result<Option<Vec<u8>>> {
        let ahead = if run.cx.txn.expects_misses() { want.clamp(1, ROWS_AHEAD) } else { 1 };
        while self.found.len() < ahead
            && let Some(key) = self.stream.seek(&self.from, run).await?
        {
            if ahead > 1 {
                foresee_read(run, scan.decoder.table, key);
            }
            run.cx.session.count(scan.tree, TreeEvent::IndexRow, 1);
            self.found.push_back(key.to_vec());
            set_just_above(&mut self.from, key);
        }
        Ok(self.found.pop_front())
    }
}

fn set_just_above(target: &mut Vec<u8>, key: &[u8]) {
    key.clone_into(target);
    target.push(0);
}

/// Rows' keys in ascending order.
struct Stream {
    /// The key at which it stands. It is empty, as no row's key is, until the first seek.
    key: Vec<u8>,
    /// `None` once it has ended.
    source: Option<Source>,
}

enum Source {
    Term(Box<Postings>),
    Sorted(Box<Sorted>),
    Intersection(Vec<Stream>),
    Union(Vec<Stream>),
}

impl Stream {
    fn open<'a>(
        search: Search,
        tree: TreeId,
        run: &'a mut Run<'_>,
        memory: &'a mut Budget,
    ) -> BoxFuture<'a, Result<Stream>> {
        Box::pin(async move {
            run.cx.spend(SEEK_ROWS).await?;
            memory.require(CURSOR_BYTES)?;
            let is_union = matches!(search, Search::Any(_));
            let source = match search {
                Search::EveryRow => unreachable!("the table itself is read for that"),
                Search::Term(term) => Source::Term(Box::new(Postings { tree, term, cursor: None })),
                Search::Prefix(prefix) => {
                    Source::Sorted(Box::new(sort_prefix(&prefix, tree, run).await?))
                }
                Search::Any(parts) if parts.len() > MAX_MERGED_PARTS => {
                    Source::Sorted(Box::new(sort_union(parts, tree, run).await?))
                }
                Search::All(parts) | Search::Any(parts) => {
                    let mut streams = Vec::new();
                    for part in parts.into_iter().take(MAX_INTERSECTED_PARTS) {
                        streams.push(Stream::open(part, tree, run, memory).await?);
                    }
                    if is_union { Source::Union(streams) } else { Source::Intersection(streams) }
                }
            };
            Ok(Stream { key: Vec::new(), source: Some(source) })
        })
    }

    /// Returns the first key that is at least `target`. A target must not be below an earlier one.
    async fn seek(&mut self, target: &[u8], run: &mut Run<'_>) -> Result<Option<&[u8]>> {
        if let Some(source) = &mut self.source
            && (self.key.is_empty() || &self.key[..] < target)
        {
            target.clone_into(&mut self.key);
            if !source.advance(&mut self.key, run).await? {
                self.source = None;
            }
        }
        Ok(self.source.as_ref().map(|_| &self.key[..]))
    }
}

// A union may lose none of its parts.
const _: () = assert!(MAX_MERGED_PARTS <= MAX_INTERSECTED_PARTS);

impl Source {
    /// Raises `key` to the first that the source has, or returns false.
    fn advance<'a>(
        &'a mut self,
        key: &'a mut Vec<u8>,
        run: &'a mut Run<'_>,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move {
            match self {
                Source::Term(postings) => postings.advance(key, run).await,
                Source::Sorted(sorted) => {
                    while let Some((next, _)) = sorted.next()? {
                        if next >= &key[..] {
                            next.clone_into(key);
                            return Ok(true);
                        }
                        run.cx.spend(1).await?;
                    }
                    Ok(false)
                }
                Source::Intersection(parts) => {
                    let (mut at, mut agreeing) = (0, 0);
                    while agreeing < parts.len() {
                        let Some(next) = parts[at].seek(key, run).await? else { return Ok(false) };
                        agreeing = if next == &key[..] { agreeing + 1 } else { 1 };
                        next.clone_into(key);
                        at = (at + 1) % parts.len();
                    }
                    Ok(true)
                }
                Source::Union(parts) => {
                    let mut least = None;
                    for part in parts {
                        let next = part.seek(key, run).await?;
                        least = least.into_iter().chain(next).min();
                    }
                    let Some(least) = least else { return Ok(false) };
                    least.clone_into(key);
                    Ok(true)
                }
            }
        })
    }
}

/// The entries of one term.
struct Postings {
    tree: TreeId,
    term: Vec<u8>,
    cursor: Option<Cursor>,
}

impl Postings {
    async fn advance(&mut self, key: &mut Vec<u8>, run: &mut Run<'_>) -> Result<bool> {
        loop {
            run.cx.spend(if self.cursor.is_some() { 1 } else { SEEK_ROWS }).await?;
            let cursor =
                self.cursor.get_or_insert_with(|| entries(self.tree, &self.term, key, run));
            let Some((entry, _)) = cursor.next(&mut run.cx.txn).await.sql()? else {
                return Ok(false);
            };
            let next = row_key(entry)?;
            if next >= &key[..] {
                next.clone_into(key);
                return Ok(true);
            }
            // The key lies beyond the entries at hand, perhaps far, so it is sought from the root.
            if !cursor.is_ready() {
                self.cursor = None;
            }
        }
    }
}

/// Scans the entries that begin with `prefix`, from the one that goes on with `from`.
fn entries(tree: TreeId, prefix: &[u8], from: &[u8], run: &mut Run<'_>) -> Cursor {
    let (low, high) = ([prefix, from].concat(), [prefix, &[AFTER_ALL]].concat());
    let (low, high) = (Bound::Included(&low[..]), Bound::Excluded(&high[..]));
    run.cx.txn.scan(run.state.snapshot(), tree, low, high, Direction::Forward)
}

fn row_key(mut entry: &[u8]) -> Result<&[u8]> {
    key::skip(&mut entry, Order::ASC).map(|()| entry)
}

async fn sort_prefix(prefix: &[u8], tree: TreeId, run: &mut Run<'_>) -> Result<Sorted> {
    let (mut sorter, mut cursor) = (Sorter::new(run.cx), entries(tree, prefix, &[], run));
    while let Some((entry, _)) = cursor.next(&mut run.cx.txn).await.sql()? {
        sorter.push_bytes(row_key(entry)?, &[]);
        sorter.make_room().await?;
        run.cx.spend(1).await?;
    }
    sorter.finish().await
}

async fn sort_union(parts: Vec<Search>, tree: TreeId, run: &mut Run<'_>) -> Result<Sorted> {
    let mut sorter = Sorter::new(run.cx);
    for part in parts {
        let (mut memory, mut from) = (Budget::new(run.cx), Vec::new());
        let mut stream = Stream::open(part, tree, run, &mut memory).await?;
        while let Some(key) = stream.seek(&from, run).await? {
            sorter.push_bytes(key, &[]);
            set_just_above(&mut from, key);
            sorter.make_room().await?;
        }
    }
    sorter.finish().await
}
