//! `DECLARE`, `FETCH` and `MOVE`.

use ledgerline_catalog::row_format::Rows;
use ledgerline_value::{Result, SqlError, Value, bail, error};
use pg_query::protobuf::{DeclareCursorStmt, FetchDirection, FetchStmt};

use super::portal::{Cursor, Portal, Progress};
use super::stream::check_held_bytes;
use super::{Output, Session, Statement, Stream, Tag};
use crate::Context;

// The parser's option bits.
const BINARY: i32 = 0x1;
const SCROLL: i32 = 0x2;
const NO_SCROLL: i32 = 0x4;
const HOLD: i32 = 0x20;

/// What a `FETCH` or a `MOVE` does: it moves by `step` rows, `steps` times, and gives each row on
/// which it lands.
struct Walk {
    step: i64,
    steps: u64,
}

impl Session {
    pub(super) async fn declare(
        &mut self,
        outer: &mut Portal,
        declare: &DeclareCursorStmt,
    ) -> Result<Tag> {
        let has = |option| declare.options & option != 0;
        if has(SCROLL) && has(NO_SCROLL) {
            bail!(INVALID_CURSOR_DEFINITION, "cannot specify both SCROLL and NO SCROLL");
        } else if !has(HOLD) && !self.cx.session.in_block {
            self.require_block("DECLARE CURSOR")?;
        }
        let statement = outer.statement.clone().expect("an open portal has a statement");
        let mut portal = self.cx.session.portals.open(&declare.portalname, statement)?;
        portal.params = std::mem::take(&mut outer.params);
        self.start_plan(&mut portal, 0, true).await?;
        portal.stream.keep_tables(&mut self.cx);
        portal.columns = portal.stream.columns().map(<[_]>::to_vec);
        portal.progress = Progress::Started;
        portal.cursor = Cursor {
            hold: has(HOLD),
            // A held cursor keeps its rows in any case, so it may as well scroll.
            scroll: (has(HOLD) || has(SCROLL)) && !has(NO_SCROLL),
            no_scroll: has(NO_SCROLL),
            binary: has(BINARY),
            adopted: false,
            passed: 0,
            created: self.cx.env.statement_time,
        };
        portal.charge(&self.cx, &declare.portalname)?;
        self.cx.session.portals.put(&declare.portalname, portal);
        Ok(Tag::Plain("DECLARE CURSOR"))
    }

    /// Runs `FETCH` or `MOVE` in the portal `outer`. Gives the tag, or `None` if the client has
    /// limited its rows, in which case they are left in `outer` to be sent a few at a time.
    pub(super) async fn fetch(
        &mut self,
        outer: &mut Portal,
        fetch: &FetchStmt,
        max_rows: usize,
        describes: bool,
        out: &mut impl Output,
    ) -> Result<Option<Tag>> {
        if self.cx.session.portals.get("cursor", &fetch.portalname)?.progress == Progress::Failed {
            return Err(cannot_be_run(&fetch.portalname));
        }
        // Work out the moves. To count from the end, the cursor must know its length.
        let counts_from_end =
            fetch.direction() == FetchDirection::FetchAbsolute && fetch.how_many < 0;
        if counts_from_end
            && self.cx.session.portals.get("cursor", &fetch.portalname)?.cursor.scroll
        {
            self.cx.read_to_end(&fetch.portalname).await?;
        }
        let walk = plan_walk(self.cx.session.portals.get("cursor", &fetch.portalname)?, fetch)?;
        let mut portal = self.cx.session.portals.take("cursor", &fetch.portalname)?;
        let fetched = async {
            if portal.progress == Progress::Ready && portal.columns().is_some() {
                self.start_query(&mut portal, 0).await?;
                portal.progress = Progress::Started;
            }
            let Some(columns) = portal.columns().map(<[_]>::to_vec) else {
                return Err(cannot_be_run(&fetch.portalname));
            };
            if describes && !fetch.ismove {
                outer.formats.0.extend(portal.cursor.binary.then_some(true));
                out.describe(&columns, &outer.formats);
            }
            portal.stream.ensure_started(&mut self.cx).await?;
            // A row has its labels' names as of the `DECLARE`, and they may have been renamed since.
            let has_labels = !fetch.ismove && columns.iter().any(|column| column.ty.holds_enum());
            if has_labels {
                self.cx.refresh_catalog().await?;
            }
            let (mut kept, mut kept_bytes, mut count) = (Rows::default(), 0, 0);
            while count < walk.steps
                && self.step(&mut portal, walk.step, walk.steps - count).await?
            {
                count += 1;
                if has_labels && let (_, Some(row)) = portal.stream.current() {
                    for (column, value) in columns.iter().zip(row) {
                        *value = self.cx.catalog.with_present_labels(&column.ty, value)?;
                    }
                }
                if fetch.ismove {
                    continue;
                } else if max_rows == usize::MAX {
                    self.send_current(&mut portal.stream, &columns, &outer.formats, out).await?;
                } else if let (_, Some(row)) = portal.stream.current() {
                    kept_bytes +=
                        size_of_val(row) + row.iter().map(Value::heap_bytes).sum::<usize>();
                    check_held_bytes(kept_bytes)?;
                    kept.push(row.iter().cloned());
                }
            }
            if portal.stream.is_delivering() {
                portal.stream.end_delivery_at_last_row(&mut self.cx).await?;
            }
            Ok((columns, kept, count))
        };
        let fetched = fetched.await.inspect_err(|_| portal.fail());
        self.cx.session.portals.put(&fetch.portalname, portal);
        let (columns, kept, count) = fetched?;
        if fetch.ismove || max_rows == usize::MAX {
            return Ok(Some(Tag::Counted(if fetch.ismove { "MOVE" } else { "FETCH" }, count)));
        }
        outer.stream = Stream::of(kept);
        outer.columns = Some(columns);
        Ok(None)
    }

    /// Moves by `rows`, and says whether the cursor is then on a row. `wanted` is how many steps
    /// remain, including this one, and bounds how far the query is read ahead.
    async fn step(&mut self, portal: &mut Portal, rows: i64, wanted: u64) -> Result<bool> {
        if portal.cursor.scroll {
            let to = (portal.stream.place().0 as i64).saturating_add(rows);
            if rows > 0 {
                let last = (to as u64).saturating_add(wanted - 1);
                portal.stream.keep_up_to(&mut self.cx, last as usize).await?;
            }
            return Ok(portal.stream.seek(to));
        }
        for left in (0..rows as u64).rev() {
            let ahead = usize::try_from(left.saturating_add(wanted)).unwrap_or(usize::MAX);
            if !portal.stream.advance(&mut self.cx, ahead).await? {
                return Ok(false);
            }
            portal.cursor.passed += 1;
        }
        Ok(portal.stream.current().1.is_some())
    }
}

/// The `WITH HOLD` cursors that the transaction has declared.
impl Context {
    /// Runs the rest of each one's query, because the cursor outlives the snapshot.
    pub(crate) async fn read_held_cursors(&mut self) -> Result<()> {
        while let Some(name) = self.session.portals.first_unread_held() {
            self.read_to_end(&name).await?;
        }
        self.session.portals.end_deliveries();
        Ok(())
    }

    async fn read_to_end(&mut self, name: &str) -> Result<()> {
        let mut portal = self.session.portals.take("cursor", name)?;
        let read = portal.stream.materialize(self).await.inspect_err(|_| portal.fail());
        self.session.portals.put(name, portal);
        read
    }

    /// For a routine that has ended the transaction.
    pub(crate) fn settle_held_cursors(&mut self, has_committed: bool) {
        match has_committed {
            true => self.session.portals.keep_held(),
            false => self.session.portals.close_newly_held(),
        }
    }
}

/// The cursors that routines leave open under a name.
impl Context {
    pub(crate) fn has_cursor(&self, name: &str) -> bool {
        self.session.portals.get("cursor", name).is_ok()
    }

    /// Makes a routine's open cursor the session's, until the transaction ends. The routine has
    /// fetched `passed` rows from it.
    pub(crate) fn adopt_cursor(&mut self, name: &str, stream: Stream, passed: i64) -> Result<()> {
        if name.is_empty() {
            return Err(SqlError::unsupported("a cursor with an empty name"));
        }
        // Its parameters and its rows outlast the statement, and may come from any of its reads.
        self.note_side_effect();
        let statement = Statement::compile(self, Default::default(), false, None, &[], None)?;
        let mut portal = self.session.portals.open(name, statement.into())?;
        portal.columns = stream.columns().map(<[_]>::to_vec);
        portal.progress = Progress::Started;
        let created = self.env.statement_time;
        portal.cursor = Cursor { adopted: true, passed, created, ..Cursor::default() };
        portal.stream = stream;
        self.session.portals.put(name, portal);
        Ok(())
    }

    /// Gives a mark for [`Context::close_adopted_cursors`], which separates the cursors that are
    /// adopted from now on from the earlier ones.
    pub(crate) fn cursor_mark(&self) -> u64 {
        self.session.portals.next_number()
    }

    /// Closes the cursors that routines have left open since `mark`. A routine calls it when it
    /// catches an error or ends the transaction.
    pub(crate) fn close_adopted_cursors(&mut self, mark: u64) {
        self.session.portals.close_adopted_since(mark);
    }

    /// For a statement that ends the transaction while it runs.
    pub(crate) fn close_unstarted_portals(&mut self) {
        self.session.portals.close_unstarted();
    }
}

fn cannot_be_run(name: &str) -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "portal \"{name}\" cannot be run")
}

fn plan_walk(portal: &Portal, fetch: &FetchStmt) -> Result<Walk> {
    let Cursor { scroll, no_scroll, passed, .. } = portal.cursor;
    let (position, length) = portal.stream.place();
    let position = if scroll { position as i64 } else { passed };
    let count = fetch.how_many;
    let one_row = |step| Walk { step, steps: 1 };
    let walk = match fetch.direction() {
        FetchDirection::FetchAbsolute if count >= 0 => one_row(count - position),
        FetchDirection::FetchAbsolute if scroll => {
            one_row((length as i64 + 1 - position).saturating_add(count))
        }
        FetchDirection::FetchAbsolute => one_row(-1),
        FetchDirection::FetchRelative => one_row(count),
        _ if count == 0 => one_row(0),
        FetchDirection::FetchBackward => {
            Walk { step: -count.signum(), steps: count.unsigned_abs() }
        }
        _ => Walk { step: count.signum(), steps: count.unsigned_abs() },
    };
    match walk.step < 0 && !scroll {
        true if no_scroll => {
            Err(error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward"))
        }
        true => Err(SqlError::unsupported("going backward in a cursor without SCROLL")),
        false => Ok(walk),
    }
}
