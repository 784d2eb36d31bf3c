//! `pgoutput`: the messages of PostgreSQL's logical replication protocol.
//!
//! Every transaction is sent whole after its commit, so versions 1 to 3 of the protocol are the same.

use std::sync::Arc;

use bytes::BufMut;
use ledgerline_catalog::{Actions, Catalog, Oid, ReplicaIdentity};
use ledgerline_engine::{Change, StoredRow, Truncation};
use ledgerline_value::{self as value, Result, Value, bail, error, wire};
use rustc_hash::FxHashMap;

use super::plugin::{
    CommitInfo, MAX_KNOWN_TABLES, Messages, Options, Plugin, Table, check_length, flag,
    unknown_option,
};
use super::shape::{Heading, Shape};
use crate::settings::table::split_names;

pub(super) struct PgOutput {
    env: value::Context,
    /// A change is sent if it was made under a publication with one of these oids or names. So
    /// neither renaming a publication nor making it anew hides a change.
    publications: Vec<(Oid, String)>,
    is_binary: bool,
    /// The shape of each table that has rows, for its last description.
    shapes: FxHashMap<Oid, (Arc<Table>, Arc<Shape>)>,
    /// What the consumer was last told of each table under whose name rows go.
    told: FxHashMap<Oid, Arc<Shape>>,
    has_begun: bool,
    /// The tables so far of the `TRUNCATE` at hand.
    truncated: Vec<Oid>,
    row: Vec<Value>,
}

impl PgOutput {
    pub fn new(options: &Options, catalog: &Catalog, env: value::Context) -> Result<PgOutput> {
        let (mut version, mut names, mut is_binary) = ("0", Vec::new(), false);
        for option @ (name, value) in options {
            let text = value.as_deref().unwrap_or_default();
            match name.as_str() {
                "proto_version" => version = text,
                "publication_names" => {
                    let invalid = || error!(INVALID_NAME, "invalid publication_names syntax");
                    names = split_names(text).ok_or_else(invalid)?;
                }
                "binary" => is_binary = flag(option)?,
                // These allow messages that nothing here gives rise to.
                "messages" | "streaming" | "two_phase" => _ = flag(option)?,
                _ => return Err(unknown_option(name)),
            }
        }
        if !matches!(version, "1" | "2" | "3") {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "client sent proto_version={version} but we only support protocols 1 to 3"
            );
        }
        if names.is_empty() {
            bail!(INVALID_PARAMETER_VALUE, "publication_names parameter missing");
        }
        let with_oid = |name: String| Ok((catalog.find_publication(&name)?.oid, name));
        let publications = names.into_iter().map(with_oid).collect::<Result<_>>()?;
        let (shapes, told, truncated, row) = Default::default();
        Ok(PgOutput {
            env,
            publications,
            is_binary,
            shapes,
            told,
            has_begun: false,
            truncated,
            row,
        })
    }

    fn shape(&mut self, table: &Arc<Table>) -> Result<Arc<Shape>> {
        let oid = table.description.oid;
        if let Some((_, shape)) = self.shapes.get(&oid).filter(|(it, _)| Arc::ptr_eq(it, table)) {
            return Ok(shape.clone());
        }
        let is_wanted =
            |oid, name: &str| self.publications.iter().any(|it| it.0 == oid || it.1 == name);
        let shape = Arc::new(Shape::of(&table.description, is_wanted)?);
        if self.shapes.len() >= MAX_KNOWN_TABLES {
            self.shapes.clear();
            self.told.clear();
        }
        self.told.remove(&shape.heading.oid);
        self.shapes.insert(oid, (table.clone(), shape.clone()));
        Ok(shape)
    }

    /// Sends what must precede a change: the start of its transaction, and its table's definition.
    fn introduce(
        &mut self,
        commit: &CommitInfo,
        position: u64,
        shape: &Arc<Shape>,
        out: &mut Messages,
    ) {
        if !std::mem::replace(&mut self.has_begun, true) {
            let begin = out.add(commit.start);
            begin.put_u8(b'B');
            begin.put_u64(commit.end - 1);
            begin.put_i64(commit.time);
            begin.put_u32(commit.xid());
        }
        let heading = &shape.heading;
        if !self
            .told
            .get(&heading.oid)
            .is_some_and(|told| Arc::ptr_eq(told, shape) || told.heading == *heading)
        {
            self.told.insert(heading.oid, shape.clone());
            describe(heading, position, out);
        }
    }

    fn put_old_row(
        &mut self,
        (table, shape): (&Table, &Shape),
        stored: StoredRow<'_>,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let description = &table.description;
        let is_full = shape.heading.replica_identity == ReplicaIdentity::Full;
        out.put_u8(if is_full { b'O' } else { b'K' });
        table.decode(stored, &mut self.row)?;
        for id in description.key.iter().filter(|id| !description.identity.contains(id)) {
            self.row[*id] = Value::Null;
        }
        self.put_values(shape, out)
    }

    fn put_values(&mut self, shape: &Shape, out: &mut Vec<u8>) -> Result<()> {
        out.put_u16(shape.ids.len() as u16);
        for (&id, (column, _)) in shape.ids.iter().zip(&shape.heading.columns) {
            let value = std::mem::take(&mut self.row[id]);
            if value.is_null() {
                out.put_u8(b'n');
                continue;
            }
            out.put_u8(if self.is_binary { b'b' } else { b't' });
            out.put_u32(0);
            let start = out.len();
            match self.is_binary {
                true => wire::write_binary(&column.ty, &value, out)?,
                false => wire::write_result(&self.env, &value, out)?,
            }
            check_length(out)?;
            let length = (out.len() - start) as u32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
        Ok(())
    }

    /// One message names all of a statement's tables, since foreign keys may tie them together.
    fn end_truncation(&mut self, truncation: Truncation, position: u64, out: &mut Messages) {
        if truncation.is_last && !self.truncated.is_empty() {
            let out = out.add(position);
            out.put_u8(b'T');
            out.put_u32(self.truncated.len() as u32);
            out.put_u8(
                u8::from(truncation.cascades) | u8::from(truncation.restarts_sequences) << 1,
            );
            self.truncated.drain(..).for_each(|oid| out.put_u32(oid));
        }
    }
}

impl Plugin for PgOutput {
    fn change(
        &mut self,
        commit: &CommitInfo,
        position: u64,
        table: &Arc<Table>,
        change: Change<'_>,
        out: &mut Messages,
    ) -> Result<()> {
        let shape = self.shape(table)?;
        let (action, kind, old, new) = match change {
            Change::Insert(new) => (Actions::INSERT, b'I', None, Some(new)),
            Change::Update { old, new } => (Actions::UPDATE, b'U', old, Some(new)),
            Change::Delete(old) => (Actions::DELETE, b'D', old, None),
            Change::Truncate(truncation) => {
                // Under its ancestor's name, a partition's truncation would empty the others too.
                if shape.actions.contains(Actions::TRUNCATE)
                    && shape.heading.oid == table.description.oid
                {
                    self.introduce(commit, position, &shape, out);
                    self.truncated.push(table.description.oid);
                }
                self.end_truncation(truncation, position, out);
                return Ok(());
            }
        };
        if !shape.actions.contains(action) {
            return Ok(());
        }
        self.introduce(commit, position, &shape, out);
        let out = out.add(position);
        out.put_u8(kind);
        out.put_u32(shape.heading.oid);
        if let Some(old) = old {
            self.put_old_row((table, &shape), old, out)?;
        }
        if let Some(new) = new {
            out.put_u8(b'N');
            table.decode(new, &mut self.row)?;
            self.put_values(&shape, out)?;
        }
        Ok(())
    }

    fn commit(&mut self, commit: &CommitInfo, out: &mut Messages) {
        if std::mem::take(&mut self.has_begun) {
            let out = out.add(commit.end);
            out.put_slice(b"C\0");
            out.put_u64(commit.end - 1);
            out.put_u64(commit.end);
            out.put_i64(commit.time);
        }
    }
}

fn describe(table: &Heading, position: u64, out: &mut Messages) {
    for (column, _) in &table.columns {
        let Some(schema) = &column.type_schema else { continue };
        let out = out.add(position);
        out.put_u8(b'Y');
        out.put_u32(column.ty.oid());
        // A domain goes by the name of its base type, and `pg_catalog` by none.
        let is_domain = matches!(column.ty, ledgerline_value::Type::Domain(_));
        put_name(out, if is_domain { column.base_schema.as_deref().unwrap_or("") } else { schema });
        put_name(out, &column.ty.base().name());
    }
    let out = out.add(position);
    out.put_u8(b'R');
    out.put_u32(table.oid);
    put_name(out, &table.schema);
    put_name(out, &table.name);
    out.put_slice(table.replica_identity.code().as_bytes());
    out.put_u16(table.columns.len() as u16);
    for (column, is_in_identity) in &table.columns {
        out.put_u8((*is_in_identity).into());
        put_name(out, &column.name);
        out.put_u32(column.ty.oid());
        out.put_i32(column.typmod.unwrap_or(-1));
    }
}

fn put_name(out: &mut Vec<u8>, name: &str) {
    out.put_slice(name.as_bytes());
    out.put_u8(0);
}
