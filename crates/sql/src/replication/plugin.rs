//! What the output plugins share: the tables that changes are of, and the messages that they make.

use std::sync::Arc;

use ledgerline_catalog::encoding::decode;
use ledgerline_catalog::row_format::Layout;
use ledgerline_catalog::{Catalog, OutputPlugin, TableDescription};
use ledgerline_engine::{Change, StoredRow};
use ledgerline_memory::{Charge, meter};
use ledgerline_value::interrupt::checkpoint;
use ledgerline_value::{self as value, Result, SqlError, Value, bail, error};
use rustc_hash::FxHashMap;

use super::pgoutput::PgOutput;
use super::test_decoding::TestDecoding;
use crate::settings::table::parse_bool;

/// Bounds the descriptions that one stream keeps decoded, and the tables that it remembers.
pub(super) const MAX_KNOWN_TABLES: usize = 4096;
/// A batch's buffer keeps no more room than this for the next.
const KEPT_BYTES: usize = 4 << 20;

/// Each has a name, and perhaps a value.
pub(super) type Options = Vec<(String, Option<String>)>;

pub(super) trait Plugin: Send + Sync {
    /// The first change of a commit that makes a message must also begin that commit.
    fn change(
        &mut self,
        commit: &CommitInfo,
        position: u64,
        table: &Arc<Table>,
        change: Change<'_>,
        out: &mut Messages,
    ) -> Result<()>;

    fn commit(&mut self, commit: &CommitInfo, out: &mut Messages);
}

pub(super) fn start(
    plugin: OutputPlugin,
    options: &Options,
    catalog: &Catalog,
    env: value::Context,
) -> Result<Box<dyn Plugin>> {
    Ok(match plugin {
        OutputPlugin::PgOutput => Box::new(PgOutput::new(options, catalog, env)?),
        OutputPlugin::TestDecoding => Box::new(TestDecoding::new(options, env)?),
    })
}

/// Reads a Boolean option. One with no value is true.
pub(super) fn flag((name, value): &(String, Option<String>)) -> Result<bool> {
    let flag = value.as_deref().map_or(Some(true), parse_bool);
    flag.ok_or_else(|| {
        error!(INVALID_PARAMETER_VALUE, "option \"{name}\" requires a Boolean value")
    })
}

pub(super) fn unknown_option(name: &str) -> SqlError {
    error!(INVALID_PARAMETER_VALUE, "option \"{name}\" is unknown")
}

/// Call after each value of a message, since a small row can be far larger written out.
pub(super) fn check_length(messages: &[u8]) -> Result<()> {
    /// As in PostgreSQL. It keeps a message's length within its 31 bits.
    const MAX_BYTES: usize = 1 << 30;
    checkpoint();
    if messages.len() > MAX_BYTES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a decoded change exceeds 1 GB");
    }
    Ok(())
}

pub(super) struct CommitInfo {
    pub start: u64,
    pub end: u64,
    pub time: i64,
}

impl CommitInfo {
    /// A number that is the same each time the commit is sent. PostgreSQL reserves the first three.
    pub fn xid(&self) -> u32 {
        3 + (self.end % u64::from(u32::MAX - 2)) as u32
    }
}

pub(super) struct Table {
    pub description: TableDescription,
    layout: Layout,
}

impl Table {
    pub fn decode(&self, (key, value): StoredRow<'_>, row: &mut Vec<Value>) -> Result<()> {
        row.resize(self.layout.width, Value::Null);
        self.layout.decode(key, value, row)
    }
}

/// The descriptions that have been decoded, by their bytes.
#[derive(Default)]
pub(super) struct Tables(FxHashMap<Box<[u8]>, Arc<Table>>);

impl Tables {
    pub fn get(&mut self, stored: &[u8]) -> Result<Arc<Table>> {
        if let Some(table) = self.0.get(stored) {
            return Ok(table.clone());
        }
        if self.0.len() >= MAX_KNOWN_TABLES {
            self.0.clear();
        }
        let description: TableDescription = decode(stored)?;
        let table = Arc::new(Table { layout: description.layout()?, description });
        self.0.insert(stored.into(), table.clone());
        Ok(table)
    }
}

/// A plugin's messages, end to end.
#[derive(Default)]
pub(super) struct Messages {
    bytes: Vec<u8>,
    /// Each message's position in the change log, where it starts in `bytes`, and its transaction.
    starts: Vec<(u64, usize, u32)>,
    /// The transaction of the messages that are added next.
    pub next_xid: u32,
    memory: Option<Charge>,
}

impl Messages {
    /// Starts a message, which is whatever is then appended to the result.
    pub fn add(&mut self, position: u64) -> &mut Vec<u8> {
        self.starts.push((position, self.bytes.len(), self.next_xid));
        &mut self.bytes
    }

    pub fn count(&self) -> usize {
        self.starts.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Counts an unusually large batch against the budget until it has been sent. Failing now would only
    /// have it made again.
    pub fn charge(&mut self) {
        if let Some(excess) = self.bytes.len().checked_sub(KEPT_BYTES) {
            self.memory = meter::charge();
            if let Some(memory) = &mut self.memory {
                memory.force(excess);
            }
        }
    }

    pub fn clear(&mut self) {
        self.memory = None;
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
        self.starts.clear();
    }

    pub fn xid(&self, index: usize) -> u32 {
        self.starts[index].2
    }

    pub fn get(&self, index: usize) -> (u64, &[u8]) {
        let (position, start, _) = self.starts[index];
        let end = self.starts.get(index + 1).map_or(self.bytes.len(), |next| next.1);
        (position, &self.bytes[start..end])
    }
}
