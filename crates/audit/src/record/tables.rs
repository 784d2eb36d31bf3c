//! The recorder's tables and statements. Each record has a schema of its own.

use std::collections::BTreeMap;

use super::{OPEN_TRANSACTION_SPENDERS, SPENDERS};
use crate::history::{
    ACCOUNTS, CallId, MOST_COINS, OPENING_COINS, PURSES, Purse, Snapshot, Transfer,
};

/// Rows that matter lie this far apart, with filler between, so that one transfer touches several
/// pages and so several groups.
const SPACING: usize = 100;
const FILLER: &str = "repeat('x', 200)";
pub const ASK_ROLE: &str = "SHOW transaction_read_only";

pub type Rows = Vec<Vec<String>>;

pub struct Tables {
    schema: String,
    payers: usize,
}

impl Tables {
    pub fn new(payers: usize) -> Self {
        Self { schema: format!("audit_{:08x}", rand::random::<u32>()), payers }
    }

    pub fn create(&self) -> String {
        let schema = &self.schema;
        let spaced = |table, rows: usize| {
            format!(
                "CREATE TABLE {schema}.{table} (id bigint PRIMARY KEY, value bigint, filler text);
                 INSERT INTO {schema}.{table}
                 SELECT g, 0, CASE WHEN g % {SPACING} > 0 THEN {FILLER} END
                 FROM generate_series(0, {}) g;",
                rows * SPACING
            )
        };
        format!(
            "CREATE SCHEMA {schema}; {} {}
             CREATE TABLE {schema}.lists (id bigint PRIMARY KEY, items text, filler text);
             CREATE TABLE {schema}.transfers (payer bigint, number bigint, attempt bigint,
                 filler text DEFAULT {FILLER}, PRIMARY KEY (payer, number));
             CREATE TABLE {schema}.purses (id bigint PRIMARY KEY,
                 coins bigint CHECK (coins BETWEEN 0 AND {MOST_COINS}));
             INSERT INTO {schema}.purses SELECT g, {OPENING_COINS} FROM generate_series(0, {PURSES} - 1) g;
             CREATE TABLE {schema}.shares (purse bigint, spender bigint, coins bigint,
                 PRIMARY KEY (purse, spender));
             INSERT INTO {schema}.shares
             SELECT id, g, 0 FROM {schema}.purses, generate_series(0, {SPENDERS} + {OPEN_TRANSACTION_SPENDERS} - 1) g;
             CREATE FUNCTION {schema}.transfer(who bigint, nth bigint, try bigint,
                 one bigint, other bigint, amount bigint, late_ms bigint)
             RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
                 IF late_ms > 0 THEN PERFORM pg_sleep(late_ms / 1000.0); END IF;
                 INSERT INTO {schema}.transfers VALUES (who, nth, try) ON CONFLICT DO NOTHING;
                 IF NOT FOUND THEN RETURN false; END IF;
                 UPDATE {schema}.payers SET value = try WHERE id = who * {SPACING};
                 UPDATE {schema}.accounts SET value = value + amount WHERE id = one * {SPACING};
                 UPDATE {schema}.accounts SET value = value - amount WHERE id = other * {SPACING};
                 RETURN true;
             END $$",
            spaced("accounts", ACCOUNTS),
            spaced("payers", self.payers),
        )
    }

    /// Every transaction that writes, Farepath's too, starts with one of these.
    pub fn lock_out_writes(&self) -> String {
        let schema = &self.schema;
        let tables = format!("payments, {schema}.transfers, {schema}.lists, {schema}.purses");
        format!("BEGIN; LOCK TABLE {tables} IN EXCLUSIVE MODE")
    }

    pub fn make_coins_commutative(&self) -> String {
        format!("ALTER TABLE {}.purses ALTER coins SET (commutative = true)", self.schema)
    }

    pub fn add_coins(&self, spender: usize, purse: usize, coins: i64) -> String {
        let (schema, add) = (&self.schema, format!("SET coins = coins + {coins}"));
        format!(
            "UPDATE {schema}.purses {add} WHERE id = {purse}; \
             UPDATE {schema}.shares {add} WHERE purse = {purse} AND spender = {spender}"
        )
    }

    pub fn all_purses(&self) -> String {
        let schema = &self.schema;
        let shares = format!("SELECT sum(coins) FROM {schema}.shares WHERE purse = id");
        format!("SELECT coins, ({shares}) FROM {schema}.purses ORDER BY id")
    }

    pub fn call_transfer(&self, transfer: Transfer, attempt: CallId, late_ms: u64) -> String {
        let (Transfer { payer, number }, [(one, amount), (other, _)]) = (transfer, transfer.legs());
        let schema = &self.schema;
        let arguments =
            format!("{payer}, {number}, {attempt}, {one}, {other}, {amount}, {late_ms}");
        format!("SELECT {schema}.transfer({arguments})")
    }

    pub fn claim_key(&self, Transfer { payer, number }: Transfer, attempt: CallId) -> String {
        format!("INSERT INTO {}.transfers VALUES ({payer}, {number}, {attempt})", self.schema)
    }

    pub fn transfer_statements(&self, transfer: Transfer, attempt: CallId) -> [String; 4] {
        let set = |table: &str, row: usize, value: String| {
            let id = row * SPACING;
            format!("UPDATE {}.{table} SET value = {value} WHERE id = {id}", self.schema)
        };
        let [one, other] =
            transfer.legs().map(|(row, amount)| set("accounts", row, format!("value + {amount}")));
        let latest = set("payers", transfer.payer, attempt.to_string());
        [self.claim_key(transfer, attempt), latest, one, other]
    }

    /// Returns the one statement that takes a snapshot. Its rows are a kind, a position and a
    /// value.
    pub fn snapshot(&self, count_payer: Option<usize>) -> String {
        let schema = &self.schema;
        let part = |table, rows| {
            let ids: Vec<_> = (0..rows).map(|row| (row * SPACING).to_string()).collect();
            let ids = ids.join(",");
            format!(
                "SELECT '{table}', id / {SPACING}, value FROM {schema}.{table} WHERE id IN ({ids})"
            )
        };
        let mut parts = vec![part("payers", self.payers), part("accounts", ACCOUNTS)];
        parts.extend(count_payer.map(|payer| {
            format!(
                "SELECT 'count', {payer}, count(*) FROM {schema}.transfers WHERE payer = {payer}"
            )
        }));
        parts.join(" UNION ALL ") + " ORDER BY 1, 2"
    }

    pub fn point_read(&self, payer: usize) -> String {
        let id = payer * SPACING;
        format!("SELECT 'payers', {payer}, value FROM {}.payers WHERE id = {id}", self.schema)
    }

    pub fn append(&self, key: u64, item: u64) -> String {
        format!(
            "INSERT INTO {}.lists VALUES ({key}, '{item}', {FILLER}) \
             ON CONFLICT (id) DO UPDATE SET items = lists.items || ' {item}'",
            self.schema
        )
    }

    pub fn read_list(&self, key: u64) -> String {
        format!("SELECT items FROM {}.lists WHERE id = {key}", self.schema)
    }

    pub fn all_transfers(&self) -> String {
        format!("SELECT payer, number, attempt FROM {}.transfers", self.schema)
    }

    pub fn all_lists(&self) -> String {
        format!("SELECT id, items FROM {}.lists", self.schema)
    }
}

/// Rows that are missing or doubled are kept so, for the checker to find.
pub fn parse_snapshot(rows: &Rows) -> Option<Snapshot> {
    let (mut snapshot, mut writable) = (Snapshot::default(), 0);
    for row in rows {
        match &row[..] {
            [read_only] => writable += usize::from(read_only == "off"),
            [kind, _, value] if kind == "payers" => snapshot.latest.push(value.parse().ok()?),
            [kind, _, value] if kind == "accounts" => snapshot.balances.push(value.parse().ok()?),
            [_, payer, count] => {
                snapshot.counted = Some((payer.parse().ok()?, count.parse().ok()?));
            }
            _ => return None,
        }
    }
    Some(Snapshot { writer: writable == 2, ..snapshot })
}

pub fn parse_purses(rows: &Rows) -> Option<Vec<Purse>> {
    let purse = |row: &Vec<String>| {
        let [coins, shares] = &row[..] else { return None };
        Some(Purse { coins: coins.parse().ok()?, shares: shares.parse().ok()? })
    };
    rows.iter().map(purse).collect()
}

pub fn parse_list(rows: &Rows) -> Option<Vec<u64>> {
    rows.iter().flatten().flat_map(|text| text.split(' ')).map(|item| item.parse().ok()).collect()
}

pub fn parse_lists(rows: &Rows) -> Option<BTreeMap<u64, Vec<u64>>> {
    let list = |row: &Vec<String>| {
        let items: Option<_> = row.get(1)?.split(' ').map(|item| item.parse().ok()).collect();
        Some((row[0].parse().ok()?, items?))
    };
    rows.iter().map(list).collect()
}

pub fn parse_transfers(rows: &Rows) -> Option<Vec<(Transfer, CallId)>> {
    let transfer = |row: &Vec<String>| {
        let [payer, number, attempt] = &row[..] else { return None };
        let transfer = Transfer { payer: payer.parse().ok()?, number: number.parse().ok()? };
        Some((transfer, attempt.parse().ok()?))
    };
    rows.iter().map(transfer).collect()
}
