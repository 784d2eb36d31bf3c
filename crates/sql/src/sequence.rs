//! Drawing from sequences. Their positions are the engine's counters, outside any transaction.
//!
//! A dump reads rows as of its snapshot. If it took the present position of a sequence that has since been
//! restarted, the restored database would give those rows' ids again. So there is one rule for reading: a
//! sequence shows its present position, except that a read-only transaction which keeps its snapshot never
//! sees it behind where it was in that snapshot.

use std::sync::Arc;

use ledgerline_catalog::{
    EngineResult, Oid, Privileges, Relation, Sequence, altered_concurrently, denied,
};
use ledgerline_engine::{Counter, LockMode, LockName, Wait};
use ledgerline_value::{Result, bail, error};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Context;

/// What `currval` and `lastval` remember for one session.
#[derive(Clone, Default)]
pub struct Drawn {
    /// By a sequence's oid and lap. It is shared because each statement of DDL keeps a copy.
    current: Arc<FxHashMap<(Oid, u32), i64>>,
    last: Option<(Oid, u32)>,
}

impl FromIterator<((Oid, u32), i64)> for Drawn {
    /// Takes what [`Drawn::values`] gave.
    fn from_iter<I: IntoIterator<Item = ((Oid, u32), i64)>>(values: I) -> Self {
        let values = Vec::from_iter(values);
        let current: FxHashMap<_, _> = values.iter().copied().collect();
        let last = values.last().filter(|_| values.len() > current.len()).map(|&(last, _)| last);
        Self { current: Arc::new(current), last }
    }
}

impl Drawn {
    /// Takes a value that the session has drawn from the sequence with this oid and lap.
    pub(crate) fn note(&mut self, sequence: (Oid, u32), value: i64) {
        Arc::make_mut(&mut self.current).insert(sequence, value);
        self.last = Some(sequence);
    }

    /// Gives each sequence's value, and then once more that of the one which `lastval` means.
    #[inline]
    pub(crate) fn values(&self) -> impl Iterator<Item = ((Oid, u32), i64)> {
        let Drawn { current, last } = self;
        let last = last.and_then(|last| current.get_key_value(&last));
        current.iter().chain(last).map(|(&sequence, &value)| (sequence, value))
    }

    /// For sequences whose creation was rolled back.
    pub(crate) fn forget(&mut self, oids: &[Oid]) {
        if !oids.is_empty() {
            let oids: FxHashSet<_> = oids.iter().collect();
            Arc::make_mut(&mut self.current).retain(|(oid, _), _| !oids.contains(oid));
            self.last.take_if(|(oid, _)| oids.contains(&*oid));
        }
    }
}

/// Where a sequence is now, whatever the snapshot. `None` if it has been dropped.
pub(crate) async fn position(cx: &mut Context, oid: Oid) -> Result<Option<Counter>> {
    read_position(cx, oid, false).await
}

async fn read_position(cx: &mut Context, oid: Oid, is_shown: bool) -> Result<Option<Counter>> {
    let mut missing = None;
    loop {
        let relation = cx.catalog.newest_relation(&mut cx.txn, oid).await?;
        let Some(sequence) = relation.as_ref().and_then(|it| it.sequence()) else {
            return Ok(None);
        };
        // `ALTER SEQUENCE` replaces the counter, and may commit at any moment. So one that is missing
        // was never used only if the sequence still names it afterwards.
        if missing.replace(sequence.counter) == Some(sequence.counter) {
            return Ok(Some(first_position(sequence)));
        }
        let position = match is_shown {
            true => cx.txn.show_counter(sequence.counter).await,
            false => cx.txn.read_counter(sequence.counter).await,
        };
        if let Some(position) = position.sql()? {
            return Ok(Some(position));
        }
    }
}

/// The position that a client is shown, by the rule at the top of this file. It may be ahead of the last
/// value that was drawn.
pub(crate) async fn shown_position(cx: &mut Context, oid: Oid) -> Result<Option<Counter>> {
    let Some(now) = read_position(cx, oid, true).await? else { return Ok(None) };
    // One that can write may itself have set the sequence, and is no dump.
    let is_report = cx.txn.keeps_snapshot()
        && (cx.transaction.modes.read_only || cx.txn.check_writable().is_err());
    let seen = cx.catalog.relation(oid).and_then(|relation| relation.sequence());
    let Some(seen) = seen.filter(|_| is_report).cloned() else { return Ok(Some(now)) };
    let snapshot = cx.txn.statement().sql()?;
    let newest = cx.catalog.newest_relation(&mut cx.txn, oid).await?;
    let counter = newest.as_ref().and_then(|relation| relation.sequence()).map(|new| new.counter);
    // What the snapshot has logged is ahead of the exact position, which is shown while that will do.
    if counter == Some(seen.counter) && !cx.txn.may_have_set_counter(&snapshot, seen.counter) {
        return Ok(Some(now));
    }
    let then = cx.txn.counter_in(&snapshot, seen.counter).await.sql()?;
    let progress = |position: &Counter| {
        (i128::from(position.last) * i128::from(seen.increment.signum()), position.called)
    };
    Ok([then.unwrap_or(first_position(&seen)), now].into_iter().max_by_key(progress))
}

/// Locks a sequence against `ALTER` and `DROP`, and returns its definition as of then.
async fn open(cx: &mut Context, oid: Oid, function: &str) -> Result<(Arc<Relation>, Sequence)> {
    if cx.is_read_only(oid) || cx.txn.check_writable().is_err() {
        bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {function}() in a read-only transaction");
    }
    cx.require_open()?;
    cx.txn.lock(LockName::Object(oid.into()), LockMode::RowExclusive, Wait::Block).await.sql()?;
    definition(cx.catalog.newest_relation(&mut cx.txn, oid).await?, oid)
}

fn definition(relation: Option<Arc<Relation>>, oid: Oid) -> Result<(Arc<Relation>, Sequence)> {
    let Some(relation) = relation else {
        bail!(UNDEFINED_TABLE, "relation with OID {oid} does not exist");
    };
    match relation.sequence().cloned() {
        Some(sequence) => Ok((relation, sequence)),
        None => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", relation.name),
    }
}

fn require_any(cx: &Context, sequence: &Relation, privileges: Privileges) -> Result<()> {
    let allowed = cx.catalog.privileges(cx.path.role, sequence).intersects(privileges);
    if allowed { Ok(()) } else { Err(denied(sequence)) }
}

/// An identity column's sequence is part of its table: whoever may write there may draw from it.
fn may_draw_identity(cx: &Context, sequence: &Sequence) -> bool {
    let Some((table, column)) = sequence.owned_by else { return false };
    cx.catalog.relation(table).is_some_and(|table| {
        let writes = Privileges::INSERT.with(Privileges::UPDATE);
        table.columns.get(column).is_some_and(|column| column.identity.is_some())
            && cx.catalog.any_column_privileges(cx.path.role, table).intersects(writes)
    })
}

fn require_drawing(cx: &Context, relation: &Relation, sequence: &Sequence) -> Result<()> {
    if may_draw_identity(cx, sequence) {
        return Ok(());
    }
    require_any(cx, relation, Privileges::USAGE.with(Privileges::UPDATE))
}

/// Returns a sequence as the session's catalog has it, if the role may draw from it.
pub(crate) fn for_drawing(cx: &Context, oid: Oid) -> Result<Sequence> {
    let (relation, sequence) = definition(cx.catalog.relation(oid).cloned(), oid)?;
    require_drawing(cx, &relation, &sequence).map(|()| sequence)
}

pub(crate) async fn nextval(cx: &mut Context, oid: Oid) -> Result<i64> {
    let (relation, sequence) = open(cx, oid, "nextval").await?;
    require_drawing(cx, &relation, &sequence)?;
    let step = |position| next_after(&sequence, position);
    let Some(value) = cx.txn.next_counter(sequence.counter, step).await.sql()? else {
        let (end, bound) = if sequence.increment > 0 {
            ("maximum", sequence.max)
        } else {
            ("minimum", sequence.min)
        };
        bail!(
            SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
            "nextval: reached {end} value of sequence \"{}\" ({bound})",
            relation.name
        );
    };
    cx.session.drawn.note((oid, sequence.lap), value);
    Ok(value)
}

pub(crate) async fn setval(cx: &mut Context, oid: Oid, to: Counter) -> Result<()> {
    let (relation, Sequence { min, max, counter, lap, .. }) = open(cx, oid, "setval").await?;
    require_any(cx, &relation, Privileges::UPDATE)?;
    if !(min..=max).contains(&to.last) {
        bail!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "setval: value {} is out of bounds for sequence \"{}\" ({min}..{max})",
            to.last,
            relation.name
        );
    }
    cx.forbid_repeating();
    cx.txn.set_counter(counter, to).await.sql()?;
    if to.called {
        Arc::make_mut(&mut cx.session.drawn.current).insert((oid, lap), to.last);
    }
    Ok(())
}

pub(crate) fn currval(cx: &Context, oid: Oid) -> Result<i64> {
    let (relation, sequence) = definition(cx.catalog.relation(oid).cloned(), oid)?;
    require_any(cx, &relation, Privileges::USAGE.with(Privileges::SELECT))?;
    cx.session.drawn.current.get(&(oid, sequence.lap)).copied().ok_or_else(|| {
        error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "currval of sequence \"{}\" is not yet defined in this session", relation.name
        )
    })
}

pub(crate) fn lastval(cx: &Context) -> Result<i64> {
    let lap_of = |oid| Some(cx.catalog.relation(oid)?.sequence()?.lap);
    match cx.session.drawn.last.filter(|&(oid, lap)| lap_of(oid) == Some(lap)) {
        Some((oid, _)) => currval(cx, oid),
        None => {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "lastval is not yet defined in this session")
        }
    }
}

/// The last value that any session drew, if one has.
pub(crate) async fn last_value(cx: &mut Context, oid: Oid) -> Result<Option<i64>> {
    let (relation, _) = definition(cx.catalog.relation(oid).cloned(), oid)?;
    require_any(cx, &relation, Privileges::USAGE.with(Privileges::SELECT))?;
    let position = shown_position(cx, oid).await?.ok_or_else(altered_concurrently)?;
    Ok(position.called.then_some(position.last))
}

/// The value that follows a position, or `None` at the end.
pub(crate) fn next_after(sequence: &Sequence, position: Option<Counter>) -> Option<i64> {
    let position = position.unwrap_or(first_position(sequence));
    if !position.called {
        return Some(position.last);
    }
    let next = position.last.checked_add(sequence.increment);
    let wrapped =
        sequence.cycle.then_some(if sequence.increment > 0 { sequence.min } else { sequence.max });
    next.filter(|next| (sequence.min..=sequence.max).contains(next)).or(wrapped)
}

pub(crate) fn first_position(sequence: &Sequence) -> Counter {
    Counter { last: sequence.first, called: false }
}
