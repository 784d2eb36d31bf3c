//! `pgoutput`: the messages of PostgreSQL's logical replication protocol.
//!
//! Every transaction is sent whole after its commit, so versions 1 to 3 of the protocol are the same.

use std::sync::Arc;

use bytes::BufMut;
use ledgerline_catalog::{
    Actions, Catalog, ColumnDescription, ColumnId, Oid, ReplicaIdentity, TableDescription,
};
use ledgerline_engine::{Change, StoredRow, Truncation};
use ledgerline_value::{self as value, Result, Value, bail, error, wire};
use rustc_hash::FxHashMap;

use super::plugin::{
    CommitInfo, MAX_KNOWN_TABLES, Messages, Options, Plugin, Table, check_length, flag,
    unknown_option,
};
use crate::settings::table::split_names;

pub(super) struct PgOutput {
    env: value::Context,
    /// A change is sent if it was made under a publication with one of these oids or names. So
    /// neither renaming a publication nor making it anew hides a change.
    publications: Vec<(Oid, String)>,
    is_binary: bool,
    /// What the consumer was last told of each table.
    told: FxHashMap<Oid, Arc<Table>>,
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
        let (told, truncated, row) = Default::default();
        Ok(PgOutput { env, publications, is_binary, told, has_begun: false, truncated, row })
    }

    fn is_published(&self, table: &TableDescription, action: Actions) -> bool {
        table.publications.iter().any(|(oid, name, actions)| {
            actions.contains(action)
                && self.publications.iter().any(|it| it.0 == *oid || it.1 == *name)
        })
    }

    /// Sends what must precede a change: the start of its transaction, and its table's definition.
    fn introduce(
        &mut self,
        commit: &CommitInfo,
        position: u64,
        table: &Arc<Table>,
        out: &mut Messages,
    ) {
        if !std::mem::replace(&mut self.has_begun, true) {
            let begin = out.add(commit.start);
            begin.put_u8(b'B');
            begin.put_u64(commit.end - 1);
            begin.put_i64(commit.time);
            begin.put_u32(commit.xid());
        }
        let oid = table.description.oid;
        if !self.told.get(&oid).is_some_and(|told| Arc::ptr_eq(told, table)) {
            if self.told.len() >= MAX_KNOWN_TABLES {
                self.told.clear();
            }
            self.told.insert(oid, table.clone());
            describe(&table.description, position, out);
        }
    }

    fn put_row(&mut self, table: &Table, stored: StoredRow<'_>, out: &mut Vec<u8>) -> Result<()> {
        table.decode(stored, &mut self.row)?;
        self.put_values(&table.description, out)
    }

    fn put_old_row(
        &mut self,
        table: &Table,
        stored: StoredRow<'_>,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        let description = &table.description;
        let is_full = description.replica_identity == ReplicaIdentity::Full;
        out.put_u8(if is_full { b'O' } else { b'K' });
        table.decode(stored, &mut self.row)?;
        for id in description.key.iter().filter(|id| !description.identity.contains(id)) {
            self.row[*id] = Value::Null;
        }
        self.put_values(description, out)
    }

    fn put_values(&mut self, table: &TableDescription, out: &mut Vec<u8>) -> Result<()> {
        out.put_u16(sent_columns(table).count() as u16);
        for (id, column) in sent_columns(table) {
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
        let (action, kind, old, new) = match change {
            Change::Insert(new) => (Actions::INSERT, b'I', None, Some(new)),
            Change::Update { old, new } => (Actions::UPDATE, b'U', old, Some(new)),
            Change::Delete(old) => (Actions::DELETE, b'D', old, None),
            Change::Truncate(truncation) => {
                if self.is_published(&table.description, Actions::TRUNCATE) {
                    self.introduce(commit, position, table, out);
                    self.truncated.push(table.description.oid);
                }
                self.end_truncation(truncation, position, out);
                return Ok(());
            }
        };
        if !self.is_published(&table.description, action) {
            return Ok(());
        }
        self.introduce(commit, position, table, out);
        let out = out.add(position);
        out.put_u8(kind);
        out.put_u32(table.description.oid);
        if let Some(old) = old {
            self.put_old_row(table, old, out)?;
        }
        if let Some(new) = new {
            out.put_u8(b'N');
            self.put_row(table, new, out)?;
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

fn sent_columns(table: &TableDescription) -> impl Iterator<Item = (ColumnId, &ColumnDescription)> {
    table.columns.iter().enumerate().filter(|(_, column)| !column.dropped && !column.generated)
}

fn describe(table: &TableDescription, position: u64, out: &mut Messages) {
    for (_, column) in sent_columns(table) {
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
    out.put_u16(sent_columns(table).count() as u16);
    for (id, column) in sent_columns(table) {
        out.put_u8(table.identity.contains(&id).into());
        put_name(out, &column.name);
        out.put_u32(column.ty.oid());
        out.put_i32(column.typmod.unwrap_or(-1));
    }
}

fn put_name(out: &mut Vec<u8>, name: &str) {
    out.put_slice(name.as_bytes());
    out.put_u8(0);
}
