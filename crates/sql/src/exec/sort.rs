//! The operators that put rows in order.

use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::plan::{Bounds, PlanNode, SlotOrder};
use ledgerline_value::Result;
use ledgerline_value::key::{self, Order};

use super::pipe::{eval_bounds, has_keys, keys_of};
use super::spill::sorter::{Sorted, Sorter};
use super::{BATCH_ROWS, Operator, Reader, Run, Source, spill};

pub(super) fn ascending(slots: impl IntoIterator<Item = usize>) -> Vec<SlotOrder> {
    slots.into_iter().map(|at| (at, Order::ASC)).collect()
}

pub(super) fn open<'p>(
    input: Reader<'p>,
    keys: Vec<SlotOrder>,
    bound: Option<&'p Bounds>,
) -> Source<'p> {
    Source::of(Sort { input, keys, bound, sorted: None })
}

/// Finishes a sort, and gives a reader of its rows in order.
pub(super) async fn read<'p>(sorter: Sorter) -> Result<Reader<'p>> {
    Ok(Reader::over(Source::of(sorter.finish().await?)))
}

/// Pushes all the rows that `input` has left into the sorter.
pub(super) async fn drain(
    run: &mut Run<'_>,
    input: &mut Reader<'_>,
    sorter: &mut Sorter,
    keys: &[SlotOrder],
) -> Result<()> {
    while input.has_row(run, BATCH_ROWS).await? {
        sorter.push_row(input.row(), keys)?;
        sorter.make_room().await?;
        input.advance();
    }
    Ok(())
}

struct Sort<'p> {
    input: Reader<'p>,
    keys: Vec<SlotOrder>,
    bound: Option<&'p Bounds>,
    sorted: Option<Sorted>,
}

impl Operator for Sort<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        let sorted = match &mut self.sorted {
            Some(sorted) => sorted,
            None => {
                let mut sorter = Sorter::new(run.cx);
                if let Some(bound) = self.bound
                    && let (offset, Some(count)) = eval_bounds(bound, run).await?
                {
                    sorter.keep_only(offset.saturating_add(count));
                }
                drain(run, &mut self.input, &mut sorter, &self.keys).await?;
                self.sorted.insert(sorter.finish().await?)
            }
        };
        Operator::next(sorted, run, out, want).await
    }
}

/// Sorts input that is already in the order of the first keys, a few groups of ties at a time.
pub(super) struct SortOfTies<'p> {
    input: Reader<'p>,
    keys: &'p [SlotOrder],
    presorted: Vec<usize>,
    /// The expressions for `OFFSET` and `LIMIT`, until the first pull evaluates them.
    bound: Option<&'p Bounds>,
    /// How many more rows will be read at most.
    left: u64,
    /// How many rows the last sort had to have. This doubles, so that small groups share the cost of a sort.
    least_rows: usize,
    sorted: Option<Sorted>,
}

impl<'p> SortOfTies<'p> {
    pub fn new(
        input: &'p PlanNode,
        keys: &'p [SlotOrder],
        presorted: usize,
        bound: Option<&'p Bounds>,
    ) -> Self {
        let presorted = keys[..presorted].iter().map(|&(at, _)| at).collect();
        let input = Reader::open(input);
        SortOfTies { input, keys, presorted, bound, left: u64::MAX, least_rows: 0, sorted: None }
    }

    /// Sorts the next `least_rows` rows, and all those that tie with the last of them.
    async fn sort_more(&mut self, run: &mut Run<'_>) -> Result<Sorted> {
        let mut sorter = Sorter::new(run.cx);
        sorter.keep_only(self.left);
        let (mut count, mut last) = (0usize, None::<Vec<_>>);
        // The further the ties go beyond the rows that are wanted, the more are read at a time.
        while self.input.has_row(run, (count.abs_diff(self.least_rows) + 1).min(BATCH_ROWS)).await?
        {
            let row = self.input.row();
            if last.as_ref().is_some_and(|last| !has_keys(row, &self.presorted, last)) {
                break;
            }
            count += 1;
            if count == self.least_rows {
                last = Some(keys_of(row, &self.presorted));
            }
            sorter.push_row(row, self.keys)?;
            sorter.make_room().await?;
            self.input.advance();
        }
        self.left = self.left.saturating_sub(count as u64);
        sorter.finish().await
    }
}

impl Operator for SortOfTies<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        if let Some(bound) = self.bound.take()
            && let (offset, Some(count)) = eval_bounds(bound, run).await?
        {
            self.left = offset.saturating_add(count);
        }
        if let Some(sorted) = &mut self.sorted {
            Operator::next(sorted, run, out, want).await?;
        }
        if out.is_empty() {
            self.sorted = None;
            self.least_rows = want.max(2 * self.least_rows).clamp(1, BATCH_ROWS);
            let sorted = self.sort_more(run).await?;
            Operator::next(self.sorted.insert(sorted), run, out, want).await?;
        }
        Ok(())
    }
}

impl Operator for Sorted {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want)
            && let Some((_, payload)) = Sorted::next(self)?
        {
            spill::decode_row(payload, out)?;
        }
        run.cx.spend(out.len()).await
    }
}

/// Interleaves branches that are each in order.
pub(super) struct Merging<'p> {
    /// Each branch, with the sort key of its current row. The key is empty until that row has been
    /// read, and once the branch has ended.
    branches: Vec<(Reader<'p>, Vec<u8>)>,
    keys: &'p [SlotOrder],
}

impl<'p> Merging<'p> {
    pub fn new(branches: &'p [PlanNode], keys: &'p [SlotOrder]) -> Self {
        Merging::over(branches.iter().map(Reader::open).collect(), keys)
    }

    pub fn over(readers: Vec<Reader<'p>>, keys: &'p [SlotOrder]) -> Self {
        let branches = readers.into_iter().map(|reader| (reader, Vec::new())).collect();
        Merging { branches, keys }
    }
}

impl Operator for Merging<'_> {
    async fn next(&mut self, run: &mut Run<'_>, out: &mut Rows, want: usize) -> Result<()> {
        while out.has_room(want) {
            let share = (want - out.len()).div_ceil(self.branches.len());
            for (branch, key) in self.branches.iter_mut().filter(|(_, key)| key.is_empty()) {
                if branch.has_row(run, share).await? {
                    let row = branch.row();
                    for &(at, order) in self.keys {
                        key::encode(key, &row[at], order);
                    }
                }
            }
            let unfinished = self.branches.iter_mut().filter(|(_, key)| !key.is_empty());
            let Some((first, key)) = unfinished.min_by(|a, b| a.1.cmp(&b.1)) else { break };
            key.clear();
            out.push(first.take());
        }
        Ok(())
    }
}
