//! The sort operator.

use ledgerline_value::Result;
use ledgerline_value::key::Order;

use super::sorter::{Sorted, Sorter};
use super::{BATCH_ROWS, Operator, Reader, Run, Source, spill};
use crate::Rows;
use crate::plan::{Bounds, SlotOrder};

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

/// The rows that were pushed into a sorter.
pub(super) async fn read<'p>(sorter: Sorter) -> Result<Reader<'p>> {
    Ok(Reader::over(Source::of(sorter.finish().await?)))
}

/// Pushes all the rows that a reader has left.
pub(super) async fn drain(
    run: &mut Run<'_>,
    input: &mut Reader<'_>,
    sorter: &mut Sorter,
    keys: &[SlotOrder],
) -> Result<()> {
    while input.has_row(run, BATCH_ROWS).await? {
        sorter.push_row(input.row(), keys);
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
                    && let (offset, Some(count)) = bound.eval(run).await?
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
