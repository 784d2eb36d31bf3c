//! `COPY` between a table or a query and the client.

mod charset;
mod chunks;
mod code_page;
mod decode;
mod encode;
mod options;

use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, ColumnId, EngineResult, Privileges, Relation, SearchPath,
};
use ledgerline_planner::bind::Binder;
use ledgerline_planner::expr::Expr;
use ledgerline_value::{
    Coercion, MAX_VALUE_BYTES, NO_TYPMOD, Result, SqlError, Type, Value, apply_typmod, bail, error,
    wire,
};
use pg_query::NodeEnum;
use pg_query::protobuf::{CopyStmt, RangeVar};

use self::chunks::Chunks;
use self::decode::Decoder;
use self::encode::{BINARY_SIGNATURE, Encoder};
use self::options::{Format, Header, Options};
use crate::Context;
use crate::ddl::table::large_load;
use crate::exec::ROWS_AHEAD;
use crate::exec::modify::TableWriter;
use crate::monitor::progress;
use crate::monitor::progress::Task;
use crate::session::{Output, Session, Stream, Tag, node_text};
use crate::statement::scalar::Scalar;
use crate::statement::{Plan, compile};

pub(crate) async fn run(
    session: &mut Session,
    copy: &CopyStmt,
    out: &mut impl Output,
) -> Result<Tag> {
    if copy.is_program || !copy.filename.is_empty() {
        return Err(SqlError::unsupported("COPY with a file or a program on the server")
            .with_hint("Use STDIN or STDOUT, as psql's \\copy does."));
    }
    let count = match &copy.relation {
        Some(name) if copy.is_from => from_client(session, copy, name, out).await?,
        _ => to_client(session, copy, out).await?,
    };
    Ok(Tag::Counted("COPY", count))
}

/// Finds the table, and the columns that are copied.
fn resolve(
    cx: &Context,
    copy: &CopyStmt,
    name: &RangeVar,
) -> Result<(Arc<Relation>, Vec<ColumnId>)> {
    // A subscription's worker has the role of the table's owner, who may not be let into its schema.
    let role = if cx.session.is_subscriber { BOOTSTRAP_SUPERUSER } else { cx.path.role };
    let path = SearchPath { role, ..SearchPath::clone(&cx.path) };
    let table = cx.catalog.resolve_relation(&path, &name.schemaname, &name.relname)?;
    cx.refuse_foreign_temporary(table.schema)?;
    if copy.is_from && table.triggers().iter().any(|it| it.instead && it.on_insert) {
        return Err(SqlError::unsupported("COPY to a view").with_hint("Use INSERT."));
    }
    if table.definition().is_some()
        || table.sequence().is_some()
        || (copy.is_from && table.table().is_none())
    {
        let direction = if copy.is_from { "to" } else { "from" };
        bail!(WRONG_OBJECT_TYPE, "cannot copy {direction} {} \"{}\"", table.noun(), table.name);
    }
    let mut ids = Vec::new();
    for column in copy.attlist.iter().filter_map(node_text) {
        match table.column_id(&column) {
            None => bail!(
                UNDEFINED_COLUMN,
                "column \"{column}\" of relation \"{}\" does not exist",
                table.name
            ),
            Some(id) if ids.contains(&id) => {
                bail!(DUPLICATE_COLUMN, "column \"{column}\" specified more than once")
            }
            Some(id) if table.columns[id].generated => {
                bail!(INVALID_COLUMN_REFERENCE, "column \"{column}\" is a generated column")
            }
            Some(id) => ids.push(id),
        }
    }
    if ids.is_empty() {
        ids.extend(table.live_columns().filter(|(_, column)| !column.generated).map(|(id, _)| id));
    }
    Ok((table.clone(), ids))
}

fn source_plan(cx: &Context, copy: &CopyStmt) -> Result<Plan> {
    let query = match (&copy.relation, copy.query.as_ref().and_then(|query| query.node.as_ref())) {
        (Some(name), _) => {
            let (table, ids) = resolve(cx, copy, name)?;
            if table.is_partitioned() {
                let error = error!(
                    WRONG_OBJECT_TYPE,
                    "cannot copy from partitioned table \"{}\"", table.name
                );
                return Err(error.with_hint("Try the COPY (SELECT ...) TO variant."));
            }
            let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
            let columns: Vec<_> = ids.iter().map(|&id| quoted(&table.columns[id].name)).collect();
            let schema = quoted(cx.catalog.schema_name(table.schema));
            &parse(&format!("SELECT {} FROM {schema}.{}", columns.join(", "), quoted(&table.name)))?
                .remove(0)
                .node
        }
        (None, Some(query))
            if Plan::accepts(query) && !matches!(query, NodeEnum::ExplainStmt(_)) =>
        {
            query
        }
        _ => return Err(SqlError::unsupported("COPY of this kind of statement")),
    };
    let plan = compile(cx, query, &[], None)?;
    if plan.columns.is_none() {
        bail!(FEATURE_NOT_SUPPORTED, "COPY query must have a RETURNING clause");
    } else if !plan.param_types.is_empty() {
        bail!(UNDEFINED_PARAMETER, "there is no parameter $1");
    }
    Ok(plan)
}

async fn to_client(session: &mut Session, copy: &CopyStmt, out: &mut impl Output) -> Result<u64> {
    let mut stream = Stream::default();
    session.cx.refresh_catalog().await?;
    let (plan, options) = loop {
        let plan = Arc::new(source_plan(&session.cx, copy)?);
        let names: Vec<_> =
            plan.columns.iter().flatten().map(|column| column.name.as_str()).collect();
        let options = Options::parse(copy, &names)?;
        if stream.start(&mut session.cx, &plan, &[], usize::MAX).await? {
            break (plan, options);
        }
    };
    let columns = plan.columns.as_deref().unwrap_or_default();
    let is_binary = options.format == Format::Binary;
    let mut encoder = Encoder::new(options);
    let mut line = Vec::new();
    let mut count = 0;
    let table = copy.relation.as_ref().map(|name| resolve(&session.cx, copy, name)).transpose()?;
    let _shown = progress::show(&session.cx, Task::Copy, "COPY TO", table.map_or(0, |it| it.0.oid));
    out.start_copy(false, is_binary, columns.len());
    if is_binary {
        line = [BINARY_SIGNATURE, &[0; 8]].concat();
    } else if encoder.options.header != Header::None {
        encoder.header(columns, &mut line);
        encoder.options.charset.encode(&mut line)?;
        out.copy_out(&std::mem::take(&mut line))?;
    }
    while stream.advance(&mut session.cx, usize::MAX).await? {
        encoder.row(&session.cx.env, columns, stream.current().1.unwrap_or_default(), &mut line)?;
        encoder.options.charset.encode(&mut line)?;
        out.copy_out(&line)?;
        line.clear();
        count += 1;
        progress::count_copied(&session.cx, count);
        if out.is_full() {
            session.release(out).await?;
        }
    }
    if is_binary {
        out.copy_out(&[&line[..], &(-1i16).to_be_bytes()].concat())?;
    }
    out.end_copy_out();
    Ok(count)
}

async fn lock_target(
    cx: &mut Context,
    copy: &CopyStmt,
    name: &RangeVar,
) -> Result<(Arc<Relation>, Vec<ColumnId>)> {
    cx.txn.check_writable().sql()?;
    let mut locked = None;
    loop {
        cx.refresh_catalog().await?;
        let (table, ids) = resolve(cx, copy, name)?;
        // A superuser has ordered a subscription's rows, so as in its stream no grant or policy limits them.
        if !cx.session.is_subscriber {
            require_right_to_load(cx, &table, &ids)?;
        }
        if cx.is_read_only(table.oid) {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute COPY FROM in a read-only transaction");
        }
        cx.require_open()?;
        if locked.replace(table.oid) == Some(table.oid) {
            cx.catalog.confirm_unaltered(table.oid)?;
            return Ok((table, ids));
        }
        cx.lock_for_writes(table.oid).await?;
    }
}

fn require_right_to_load(cx: &Context, table: &Relation, ids: &[ColumnId]) -> Result<()> {
    cx.catalog.require_on_columns(cx.path.role, table, Privileges::INSERT, ids.iter().copied())?;
    if cx.catalog.has_row_security(cx.path.role, table)? {
        cx.session.settings.admit_policies(&table.name)?;
        let error =
            error!(FEATURE_NOT_SUPPORTED, "COPY FROM not supported with row-level security");
        return Err(error.with_hint("Use INSERT statements instead."));
    }
    Ok(())
}

async fn from_client(
    session: &mut Session,
    copy: &CopyStmt,
    name: &RangeVar,
    out: &mut impl Output,
) -> Result<u64> {
    // Prepare to write to the table, and then tell the client to send its data.
    let (table, ids) = lock_target(&mut session.cx, copy, name).await?;
    let names: Vec<_> = ids.iter().map(|&id| table.columns[id].name.as_str()).collect();
    let options = Options::parse(copy, &names)?;
    let format = options.format;
    let header = options.header;
    let condition = condition(&session.cx, copy, &table)?;
    let mut writer = TableWriter::new(&mut session.cx, &table, &ids, condition.clone()).await?;
    let mut moves_at = Some(large_load::first_try(&session.cx));
    session.cx.transaction.unread_load = Some(table.oid);
    let _shown = progress::show(&session.cx, Task::Copy, "COPY FROM", table.oid);
    out.start_copy(true, format == Format::Binary, ids.len());
    session.release(out).await?;

    let cx = &mut session.cx;
    let mut transcoder = options.charset.transcoder();
    let mut decoder = Decoder::new(options);
    let mut values = Vec::new();
    let mut line = 0u64;
    let mut count = 0;
    let mut more = true;
    let mut chunks = Chunks::new(format);
    let mut unfinished_line = cx.account().charge();
    // Take the data as it arrives, and insert each row once the whole of it has come.
    while more {
        let place = |line| format!("COPY {}, line {line}", table.name);
        if let Some(error) = transcoder.as_mut().and_then(|it| it.failure.take()) {
            return Err(error.with_context(place(line + 1)));
        }
        let start = decoder.input.len();
        more = cx.session.backend.interruptible(out.copy_in(&mut decoder.input)).await??;
        if let Some(transcoder) = &mut transcoder {
            transcoder.convert(&mut decoder.input, start, !more);
            // The rows before a bad byte are read first, so that its error has the right line.
            more |= transcoder.failure.is_some();
        }
        let is_readable = transcoder.as_ref().is_none_or(|it| it.failure.is_none());
        let must_move = moves_at.is_some_and(|bytes| cx.txn.buffered_bytes() >= bytes);
        let (may_hold, before) = (more && !must_move && is_readable, line);
        let is_held = chunks.feed(cx, &mut decoder, &mut writer, &mut line, may_hold).await;
        count += line - before;
        if is_held.map_err(|error| error.with_context(place(line + 1)))? {
            continue;
        }
        while decoder.next_row(!more).map_err(|error| error.with_context(place(line + 1)))? {
            line += 1;
            unfinished_line.shrink_to(0);
            if line.is_multiple_of(ROWS_AHEAD as u64) && cx.txn.expects_misses() {
                let mut ahead = decoder.ahead();
                for _ in 0..ROWS_AHEAD {
                    if !matches!(ahead.next_row(false), Ok(true))
                        || parse_row(cx, &ahead, format, &table, &ids, &mut values).is_err()
                    {
                        break;
                    }
                    writer.foresee(cx, &values);
                }
            }
            let stored = if line == 1 && header != Header::None {
                check_header(&decoder, &names, header).map(|()| false)
            } else {
                match parse_row(cx, &decoder, format, &table, &ids, &mut values) {
                    Ok(()) => writer.insert(cx, &mut values).await,
                    Err(error) => {
                        let field = ids.get(values.len()).zip(decoder.fields().nth(values.len()));
                        let field = field.map(|(&id, bytes)| {
                            describe_field(
                                &table.columns[id].name,
                                bytes.filter(|_| format != Format::Binary),
                            )
                        });
                        return Err(error.with_context(place(line) + &field.unwrap_or_default()));
                    }
                }
            };
            count += u64::from(stored.map_err(|error| error.with_context(place(line)))?);
            progress::count_copied(cx, count);
            cx.maybe_yield().await?;
            if moves_at.take_if(|bytes| cx.txn.buffered_bytes() >= *bytes).is_none() {
                continue;
            }
            let snapshot = writer.snapshot().cloned();
            if large_load::prepare(cx, &table, snapshot.is_some()).await? {
                writer.finish(cx).await?;
                let moved = Box::pin(large_load::move_table(cx, table.clone())).await?;
                writer = TableWriter::new(cx, &moved, &ids, condition.clone()).await?;
                if let Some(snapshot) = snapshot {
                    writer.inherit(cx, snapshot, !Arc::ptr_eq(&moved, &table));
                }
            } else {
                moves_at = large_load::next_try(cx);
            }
        }
        if decoder.input.len() >= ledgerline_memory::meter::STEP_BYTES {
            unfinished_line.cover(decoder.input.len())?;
        }
    }
    if line == 0 && header == Header::Match {
        bail!(BAD_COPY_FILE_FORMAT, "the header line is missing");
    }
    writer.finish(cx).await.map(|()| count)
}

fn condition(cx: &Context, copy: &CopyStmt, table: &Relation) -> Result<Option<Expr>> {
    const PLACE: &str = "COPY FROM WHERE conditions";
    let Some(node) = &copy.where_clause else { return Ok(None) };
    let binder = Binder::new(cx.plan_env(), &[], None);
    let condition = Scalar::compile_over(cx, binder, node, Some(table), PLACE)?;
    if condition.columns.iter().any(|&id| table.columns[id].generated) {
        bail!(INVALID_COLUMN_REFERENCE, "generated columns are not supported in {PLACE}");
    }
    let ty = condition.ty.clone();
    match condition.cast(cx, &Type::Bool, NO_TYPMOD, Coercion::Assignment)? {
        None => bail!(DATATYPE_MISMATCH, "argument of WHERE must be type boolean, not type {ty}"),
        condition => Ok(condition.map(Scalar::into_expr)),
    }
}

/// Ends an error's context, which quotes as much of the value as PostgreSQL's does.
fn describe_field(column: &str, text: Option<&[u8]>) -> String {
    const MAX_QUOTED_BYTES: usize = 100;
    let Some(text) = text else { return format!(", column {column}") };
    let more = if text.len() > MAX_QUOTED_BYTES { "..." } else { "" };
    let start = String::from_utf8_lossy(&text[..text.len().min(MAX_QUOTED_BYTES)]);
    format!(", column {column}: \"{}{more}\"", start.replace('\0', "\u{fffd}"))
}

fn check_header(decoder: &Decoder, names: &[&str], header: Header) -> Result<()> {
    if header == Header::Match
        && !decoder.fields().eq(names.iter().map(|name| Some(name.as_bytes())))
    {
        bail!(BAD_COPY_FILE_FORMAT, "the header line does not match the columns");
    }
    Ok(())
}

/// After an error, `values` has the fields before the one at fault.
fn parse_row(
    cx: &Context,
    decoder: &Decoder,
    format: Format,
    table: &Relation,
    ids: &[ColumnId],
    values: &mut Vec<Value>,
) -> Result<()> {
    ledgerline_value::panics::pure(|| {
        let mut fields = decoder.fields();
        // A row without columns is an empty line, which would otherwise be one empty field.
        let is_empty_row = ids.is_empty()
            && format != Format::Binary
            && decoder.fields().all(|it| it.is_none_or(<[u8]>::is_empty));
        if fields.len() > ids.len() + usize::from(is_empty_row) {
            values.resize(ids.len(), Value::Null);
            bail!(BAD_COPY_FILE_FORMAT, "extra data after last expected column");
        }
        values.clear();
        for column in ids.iter().map(|&id| &table.columns[id]) {
            let value = match fields.next() {
                None => {
                    return Err(error!(
                        BAD_COPY_FILE_FORMAT,
                        "missing data for column \"{}\"", column.name
                    ));
                }
                Some(None) => Value::Null,
                Some(Some(bytes)) if format == Format::Binary => {
                    wire::parse_binary(&cx.env, &column.ty, bytes)?
                }
                Some(Some(bytes)) => {
                    wire::parse_field(&cx.env, &column.ty, column.typmod, wire::check_text(bytes)?)?
                }
            };
            if value.as_str().is_some_and(|text| text.len() > MAX_VALUE_BYTES) {
                bail!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "a value of COPY data exceeds {} MB",
                    MAX_VALUE_BYTES >> 20
                );
            }
            values.push(match column.typmod {
                NO_TYPMOD => value,
                typmod => apply_typmod(value, &column.ty, typmod, false)?,
            });
        }
        Ok(())
    })
}
