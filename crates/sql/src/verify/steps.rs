//! The check of one table, a step at a time.
//!
//! A large table's first steps sum its index entries ([`EntrySums`]), so that the later ones have to look
//! up only a few. Those later ones are divided among workers. A piece in which a worker finds a problem is
//! checked again by the session, which words it as its role may see it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_catalog::Relation;
use ledgerline_engine::{Snapshot, TreeId};
use ledgerline_value::{Result, SqlError, Value, bail};

use super::checker::{Checker, Rules, blame_row};
use crate::Context;
use crate::exec::modify::EntrySums;
use crate::parallel::{Done, Piece, Span, Splitter, Work, is_large};

/// The most that a session checks by itself in one step, since it may have to look each entry up.
const MAX_STRETCH_ENTRIES: usize = 100_000;
/// A caller cannot know that the next entries will need look-ups, and take a thousand times as long.
const MAX_STEP_TIME: Duration = Duration::from_secs(5);
/// A step of fewer entries is not divided.
const MIN_DIVIDED_ENTRIES: usize = 10_000;

/// Where the check of a table goes on. Trees are taken in the order of their ids, so a position
/// still means something after DDL: a rebuilt tree has a higher id, and is checked later.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Position {
    tree: u64,
    key: Vec<u8>,
}

impl Position {
    pub fn decode(bytes: &[u8]) -> Result<Position> {
        match bytes.split_first_chunk() {
            Some((tree, key)) => Ok(Position { tree: u64::from_be_bytes(*tree), key: key.into() }),
            None => bail!(INVALID_PARAMETER_VALUE, "this is not a position that a step returned"),
        }
    }

    pub fn encode(&self) -> Value {
        Value::Bytea([&self.tree.to_be_bytes()[..], &self.key].concat()[..].into())
    }
}

/// The sums that one step leaves for the next. A step that does not get them looks every entry up.
pub(crate) struct Carried {
    /// They serve only a step from this position, in a table that still has these trees.
    position: Position,
    trees: Vec<TreeId>,
    sums: Arc<EntrySums>,
}

/// Checks about `entries` rows or index entries from `position` on. `None` at the table's end.
pub(super) async fn advance(
    cx: &mut Context,
    checker: &mut Checker,
    carried: &mut Option<Carried>,
    position: Position,
    entries: usize,
) -> Result<Option<Position>> {
    let trees = checker.trees();
    let is_long = entries >= MIN_DIVIDED_ENTRIES || cx.session.settings.parallel.is_forced();
    let fits = |it: &Carried| it.position == position && it.trees == trees;
    let mut sums = carried.take().filter(fits).map(|it| it.sums);
    if position == Position::default() && is_long && is_large(cx, checker.rules.layout.tree).await {
        sums = unless_damaged(start_sums(cx, &checker.rules.relation).await)?;
    }
    let next = if let Some(partial) =
        sums.as_mut().and_then(Arc::get_mut).filter(|it| !it.is_complete())
    {
        let summed = partial.advance(cx, checker.snapshot.clone(), entries as u64, false).await;
        sums = unless_damaged(summed)?.and(sums);
        // It comes before every tree, and no other check has it.
        Some(Position { tree: 0, key: rand::random::<[u8; 8]>().into() })
    } else {
        let first_from = |id: u64| trees.iter().map(|tree| tree.0).filter(|tree| *tree >= id).min();
        let Some(tree) = first_from(position.tree) else { return Ok(None) };
        let low = if tree == position.tree { position.key } else { Vec::new() };
        let span = Span { low, ..Span::all(TreeId(tree)) };
        checker.sums = sums.clone().filter(|it| it.is_complete());
        let end = match is_long && !checker.needs_session() && is_large(cx, span.tree).await {
            true => check_on_workers(cx, checker, span, entries).await?,
            false => checker.check_stretch(cx, &span, entries.min(MAX_STRETCH_ENTRIES)).await?,
        };
        match end {
            Some(key) => Some(Position { tree, key }),
            None => first_from(tree + 1).map(|tree| Position { tree, key: Vec::new() }),
        }
    };
    *carried = next.clone().zip(sums).map(|(position, sums)| Carried { position, trees, sums });
    Ok(next)
}

async fn start_sums(cx: &mut Context, table: &Relation) -> Result<Arc<EntrySums>> {
    let indexes: Vec<_> = table.table().into_iter().flat_map(|table| &table.indexes).collect();
    EntrySums::new(cx, table, &indexes).await.map(Arc::new)
}

/// Damage spoils the sums, and is reported by the step that comes to it.
fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|error| blame_row(error).map(|_| None))
}

struct Checking {
    rules: Rules,
    sums: Option<Arc<EntrySums>>,
}

impl Work for Checking {
    /// How many entries were checked.
    type Output = u64;

    async fn run(&self, cx: &mut Context, snapshot: &Snapshot, span: &Span) -> Result<Done<u64>> {
        let mut checker = Checker::with_rules(self.rules.clone(), snapshot.clone());
        checker.sums = self.sums.clone();
        let end = checker.check_stretch(cx, span, usize::MAX).await?;
        if !checker.problems.is_empty() {
            return Err(SqlError::internal("a worker has found a problem"));
        }
        let stopped_at = end.filter(|end| Some(end) != span.high.as_ref());
        // Each look-up may wait for storage, so pieces that make many are kept short.
        Ok(Done { output: checker.checked, bytes: checker.all_probe_bytes, stopped_at })
    }
}

/// Does what [`Checker::check_stretch`] does.
async fn check_on_workers(
    cx: &mut Context,
    checker: &mut Checker,
    span: Span,
    entries: usize,
) -> Result<Option<Vec<u8>>> {
    let work = Arc::new(Checking { rules: checker.rules.clone(), sums: checker.sums.clone() });
    let mut splitter = Splitter::new(cx, [span], cx.session.settings.parallel.for_maintenance);
    let (enough, problems) = (checker.checked + entries as u64, checker.problems.len());
    let (began, mut rest) = (Instant::now(), Vec::new());
    while let Some(piece) = splitter.next(cx, &checker.snapshot, &work).await? {
        match piece {
            Piece::Done(_, checked) => checker.checked += checked,
            Piece::Untried(span) | Piece::Failed(span) => {
                let end = checker.check_stretch(cx, &span, MAX_STRETCH_ENTRIES).await?;
                if end != span.high || checker.problems.len() > problems {
                    return Ok(end);
                }
            }
        }
        if checker.checked >= enough || began.elapsed() > MAX_STEP_TIME {
            rest.extend(splitter.wind_down());
        }
    }
    Ok(rest.into_iter().next().map(|span| span.low))
}
