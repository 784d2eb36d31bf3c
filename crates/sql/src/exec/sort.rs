//! The operators that put rows in order.

use ledgerline_catalog::row_format::Rows;
use ledgerline_planner::plan::{Bounds, PlanNode, SlotOrder};
use ledgerline_value::Result;
use ledgerline_value::key::{self, Order};

use super::pipe::eval_bounds;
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
