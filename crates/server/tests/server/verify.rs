//! `ledgerline_verify`, against damage that is done to the trees behind SQL's back.

use std::ops::Bound::Unbounded;
use std::sync::Arc;

use ledgerline_catalog::{Catalog, CatalogCache};
use ledgerline_engine::{Direction, Isolation, TreeId};
use ledgerline_log::page::Cell;
use tokio_postgres::Client;

use crate::node::{Node, ask, code};

/// `forged` has the layout of `t` and none of its rules, so its rows can be copied into `t`.
const SCHEMA: &str = "
    CREATE TABLE parent (id int PRIMARY KEY);
    CREATE TABLE t (
        id int PRIMARY KEY, name text NOT NULL, code int UNIQUE, amount int CHECK (amount >= 0),
        parent int REFERENCES parent, twice int GENERATED ALWAYS AS (amount * 2) STORED);
    CREATE INDEX by_name ON t (lower(name) DESC);
    CREATE INDEX large ON t (amount) WHERE amount > 100;
    CREATE TABLE forged (id int PRIMARY KEY, name text, code int, amount int, parent int, twice int);
    INSERT INTO parent VALUES (1);
    INSERT INTO t VALUES (1, 'One', 1, 1, 1), (2, 'Two', NULL, 200, NULL), (3, 'Three', 3, 3, 1);";

struct Damaged {
    node: Node,
    client: Client,
}

impl Damaged {
    async fn with(schema: &str) -> Self {
        let node = Node::writer();
        let client = node.client().await;
        client.batch_execute(schema).await.unwrap();
        Self { node, client }
    }

    /// The tree of a table or of an index.
    async fn tree(&self, name: &str) -> TreeId {
        let mut transaction = self.node.engine.connect(0).begin(Isolation::ReadCommitted);
        let mut catalog = Arc::<Catalog>::default();
        CatalogCache::new(ledgerline_sql::system_catalog())
            .refresh(&mut transaction, &mut catalog)
            .await
            .unwrap();
        let mut trees = catalog.user_relations().flat_map(|relation| {
            let indexes = relation.indexes().map(|index| (&index.name, index.tree));
            indexes.chain(relation.table().map(|table| (&relation.name, table.tree)))
        });
        trees.find(|(found, _)| *found == name).unwrap().1
    }

    async fn entries(&self, name: &str) -> Vec<(Vec<u8>, Vec<u8>)> {
        let tree = self.tree(name).await;
        let mut transaction = self.node.engine.connect(0).begin(Isolation::ReadCommitted);
        let snapshot = transaction.latest().unwrap();
        let mut cursor =
            transaction.scan(&snapshot, tree, Unbounded, Unbounded, Direction::Forward);
        let mut entries = Vec::new();
        while let Some((key, value)) = cursor.next(&mut transaction).await.unwrap() {
            entries.push((key.to_vec(), value.to_vec()));
        }
        entries
    }

    async fn write(&self, name: &str, key: &[u8], value: Option<&[u8]>) {
        let tree = self.tree(name).await;
        let mut transaction = self.node.engine.connect(0).begin(Isolation::ReadCommitted);
        transaction.write_unlocked(tree, key, value).await.unwrap();
        transaction.commit().await.unwrap().wait().await.unwrap();
    }

    /// Stores a row in `t`, and leaves its indexes as they are.
    async fn forge(&self, row: &str) {
        self.client.batch_execute(&format!("INSERT INTO forged VALUES ({row})")).await.unwrap();
        let (key, value) = self.entries("forged").await.remove(0);
        self.write("t", &key, Some(&value)).await;
    }

    /// What the check of `t` finds, which must be the same whole and in steps, here and on a replica.
    async fn problems(&self) -> Vec<String> {
        let whole = problems(&self.client).await;
        let replica = self.node.replica();
        assert_eq!(problems_in_steps(&replica.client().await, 1).await.0, whole);
        // And with sums of entries, and workers.
        let divided = replica.client().await;
        divided.batch_execute(crate::parallel::FORCE).await.unwrap();
        assert_eq!(problems(&divided).await, whole);
        assert_eq!(problems_in_steps(&divided, 3000).await.0, whole);
        whole
    }
}

const PROBLEM: &str = "concat_ws(' ', kind, object, row_key)";

async fn problems(client: &Client) -> Vec<String> {
    let sql = format!("SELECT {PROBLEM} FROM ledgerline_verify('t') ORDER BY 1");
    client.query(&sql, &[]).await.unwrap().iter().map(|row| row.get(0)).collect()
}

/// Also gives how many entries each step checked.
async fn problems_in_steps(client: &Client, entries: usize) -> (Vec<String>, Vec<i64>) {
    let sql = format!(
        "SELECT {PROBLEM}, checked, resume FROM ledgerline_verify_step('t', $1, {entries})"
    );
    let (mut problems, mut steps, mut position) = (Vec::new(), Vec::new(), Some(Vec::<u8>::new()));
    while let Some(from) = position {
        let mut rows = client.query(&sql, &[&from]).await.unwrap();
        let progress = rows.pop().unwrap();
        problems.extend(rows.iter().map(|row| row.get::<_, String>(0)));
        steps.push(progress.get(1));
        position = progress.get(2);
    }
    problems.sort();
    (problems, steps)
}

#[tokio::test]
async fn a_sound_table_has_no_problems_and_each_entry_is_checked_once() {
    let db = Damaged::with(SCHEMA).await;
    let more =
        "INSERT INTO t SELECT i, repeat('n', i % 300), i, i, 1 FROM generate_series(101, 20100) i;
        DELETE FROM t WHERE id BETWEEN 5001 AND 15000;
        ALTER TABLE t ADD COLUMN later numeric NOT NULL DEFAULT 1.50";
    db.client.batch_execute(more).await.unwrap();
    assert_eq!(db.problems().await, [""; 0]);
    let steps = problems_in_steps(&db.client, 1).await.1;
    assert!(steps.len() > 100);
    assert_eq!(steps.iter().sum::<i64>(), 3 * 10_003 + 10_001);
    db.client.batch_execute(crate::parallel::FORCE).await.unwrap();
    assert_eq!(
        problems_in_steps(&db.client, 3000).await.1.iter().sum::<i64>(),
        3 * 10_003 + 10_001
    );
}

#[tokio::test]
async fn workers_find_the_same_bad_pages_as_a_session_alone() {
    let edits: [fn(&mut Vec<Cell<'_>>); 4] = [
        |cells| cells[1..].reverse(),
        |cells| cells[1..].rotate_left(1),
        |cells| cells[2].key = cells[1].key,
        |cells| cells.last_mut().unwrap().key = &[0xff],
    ];
    let sql = "SELECT object, detail FROM ledgerline_verify('t') WHERE kind = 'bad_page'";
    let schema = "CREATE TABLE t (id int PRIMARY KEY, name text);
        INSERT INTO t SELECT i, repeat(md5(i::text), 3) FROM generate_series(1, 2000) i;
        CREATE INDEX by_name ON t (name)";
    for (name, level) in [("t", 0), ("t", 1), ("by_name", 0), ("by_name", 1)] {
        for (number, edit) in edits.into_iter().enumerate() {
            let db = Damaged::with(schema).await;
            db.node.volume.damage(db.tree(name).await, level, edit);
            let replica = db.node.replica();
            let client = replica.client().await;
            let alone = ask(&client, sql).await;
            assert!(alone.starts_with(name), "{name}, level {level}, edit {number}");
            client.batch_execute(crate::parallel::FORCE).await.unwrap();
            assert_eq!(ask(&client, sql).await, alone, "level {level}, edit {number}");
        }
    }
}

#[tokio::test]
async fn a_damaged_table_does_not_hide_the_others_from_a_dump() {
    let schema = "CREATE TABLE sound AS SELECT 1;
        CREATE TABLE t AS SELECT repeat(md5(i::text), 3) FROM generate_series(1, 2000) i";
    let db = Damaged::with(schema).await;
    let misdirect: fn(&mut Vec<Cell<'_>>) =
        |cells| cells.iter_mut().for_each(|it| *it = Cell::new(it.key, &[0; 4]));
    db.node.volume.damage(db.tree("t").await, 1, misdirect);
    let replica = db.node.replica();
    let client = replica.client().await;
    let measured = "SELECT string_agg(relname, ' ') FILTER (WHERE relpages > 0) FROM pg_class
        WHERE relname IN ('t', 'sound')";
    assert_eq!(ask(&client, measured).await, "sound");
    assert_eq!(code(client.batch_execute("TABLE t").await), "XX001");
}

/// Changes the column's type, and returns what the check then finds.
async fn problems_after_retyping(to: &str) -> Vec<String> {
    let schema = format!(
        "CREATE TABLE t (id int PRIMARY KEY, fee numeric(8, 2) GENERATED ALWAYS AS (id / 3.0) STORED);
         INSERT INTO t VALUES (1); ALTER TABLE t ALTER fee TYPE {to}"
    );
    problems(&Damaged::with(&schema).await.client).await
}

#[tokio::test]
async fn a_generated_column_passes_after_a_change_to_another_kind_of_type() {
    assert_eq!(problems_after_retyping("numeric(12, 4)").await, [""; 0]);
    assert_eq!(problems_after_retyping("text").await, [""; 0]);
    assert_eq!(problems_after_retyping("int; ALTER TABLE t ALTER fee TYPE text").await, [""; 0]);
}

#[tokio::test]
async fn each_kind_of_bad_row_is_named() {
    let cases: [(&str, &[&str]); 7] = [
        ("1, 'One', 1, -1, 1, -2", &["check t_amount_check (id)=(1)"]),
        ("1, 'One', 1, 1, 7, 2", &["foreign_key t_parent_fkey (id)=(1)"]),
        ("1, 'One', 1, 1, 1, 5", &["generated twice (id)=(1)"]),
        ("1, 'One', 1, 101, 1, 202", &["missing_entry large (id)=(1)"]),
        ("2, 'Two', NULL, 5, NULL, 10", &["wrong_entry large (id)=(2)"]),
        (
            "1, 'One', 3, 1, 1, 2",
            &["duplicate t_code_key (id)=(1)", "wrong_entry t_code_key (id)=(1)"],
        ),
        (
            "1, NULL, 1, 1, 1, 2",
            &[
                "missing_entry by_name (id)=(1)",
                "not_null name (id)=(1)",
                "wrong_entry by_name (id)=(1)",
            ],
        ),
    ];
    for (row, expected) in cases {
        let db = Damaged::with(SCHEMA).await;
        db.forge(row).await;
        assert_eq!(db.problems().await, expected, "{row}");
    }
}

#[tokio::test]
async fn a_row_in_the_wrong_partition_is_found_through_its_parent() {
    let db = Damaged::with(
        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE one PARTITION OF t FOR VALUES IN (1);
        CREATE TABLE rest PARTITION OF t DEFAULT;
        INSERT INTO t VALUES (1), (2)",
    )
    .await;
    let (key, value) = db.entries("one").await.remove(0);
    db.write("rest", &key, Some(&value)).await;
    assert_eq!(problems(&db.client).await, ["check partition constraint (id)=(1)"]);
}

#[tokio::test]
async fn a_row_that_does_not_decode_is_named_by_its_key() {
    let db = Damaged::with(SCHEMA).await;
    let (key, value) = db.entries("t").await.remove(2);
    db.write("t", &key, Some(&value[..2])).await;
    assert_eq!(db.problems().await, ["bad_row t (id)=(3)"]);
}

#[tokio::test]
async fn entries_whose_row_is_gone_are_found() {
    let db = Damaged::with(SCHEMA).await;
    db.write("t", &db.entries("t").await[1].0, None).await;
    let expected =
        ["by_name", "large", "t_code_key"].map(|it| format!("extra_entry {it} (id)=(2)"));
    assert_eq!(db.problems().await, expected);
}

#[tokio::test]
async fn a_unique_entry_that_leads_to_another_row_is_found() {
    let db = Damaged::with(SCHEMA).await;
    let entries = db.entries("t_code_key").await;
    db.write("t_code_key", &entries[0].0, Some(&entries[1].1)).await;
    assert_eq!(
        db.problems().await,
        ["wrong_entry t_code_key (id)=(1)", "wrong_entry t_code_key (id)=(3)"]
    );
}

#[tokio::test]
async fn a_row_without_a_primary_key_is_named_by_its_columns() {
    let db = Damaged::with(
        "CREATE TABLE t (a int, b text); CREATE INDEX by_a ON t (a); INSERT INTO t VALUES (1, 'x')",
    )
    .await;
    db.write("by_a", &db.entries("by_a").await[0].0, None).await;
    assert_eq!(db.problems().await, ["missing_entry by_a (a, b)=(1, x)"]);
}

#[tokio::test]
async fn what_old_rows_need_not_meet_is_not_checked() {
    let db = Damaged::with(
        "CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE t (id int CHECK (id > length(current_setting('application_name'))));
        INSERT INTO t VALUES (1), (1);
        ALTER TABLE t ADD CHECK (id > 5) NOT VALID, ADD FOREIGN KEY (id) REFERENCES parent NOT VALID;
        SET application_name = 'longer'",
    )
    .await;
    let build = db.client.batch_execute("CREATE UNIQUE INDEX CONCURRENTLY ON t (id)").await;
    assert_eq!(code(build), "23505");
    assert_eq!(db.problems().await, [""; 0]);
}

#[tokio::test]
async fn a_transaction_may_check_its_own_writes_and_its_own_tables() {
    let db = Damaged::with(&format!("BEGIN; {SCHEMA}")).await;
    let more = "INSERT INTO t SELECT i, 'n', i, i, 1 FROM generate_series(101, 20100) i";
    db.client.batch_execute(more).await.unwrap();
    assert_eq!(problems(&db.client).await, [""; 0]);
    db.client.batch_execute("COMMIT; BEGIN; UPDATE t SET id = -id WHERE id < 500").await.unwrap();
    assert_eq!(problems(&db.client).await, [""; 0]);
}

#[tokio::test]
async fn only_the_owner_may_check_and_the_owners_functions_run_as_the_owner_and_write_nothing() {
    let db = Damaged::with(
        "CREATE ROLE owner; CREATE ROLE reader; GRANT CREATE ON SCHEMA public TO owner; SET ROLE owner;
        CREATE FUNCTION ok(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT true';
        CREATE TABLE t (id int PRIMARY KEY CHECK (ok(id))); INSERT INTO t VALUES (1);
        GRANT ALL ON t TO reader; CREATE TABLE loot (who text);
        CREATE FUNCTION steal() RETURNS bool LANGUAGE sql AS 'INSERT INTO loot VALUES (1) RETURNING true';
        CREATE OR REPLACE FUNCTION ok(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
            $$BEGIN RAISE 'as %', current_user; END$$;
        SET ROLE reader",
    )
    .await;
    let check =
        async || db.client.query_one("SELECT detail FROM ledgerline_verify('t')", &[]).await;
    assert_eq!(code(check().await), "42501");
    db.client.batch_execute("RESET ROLE").await.unwrap();
    assert_eq!(check().await.unwrap().get::<_, &str>(0), "checking it fails with P0001: as owner");

    let steal = "CREATE OR REPLACE FUNCTION ok(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
        $$BEGIN RETURN steal(); END$$";
    db.client.batch_execute(steal).await.unwrap();
    assert!(check().await.unwrap().get::<_, &str>(0).starts_with("checking it fails"));
    assert!(db.client.query("TABLE loot", &[]).await.unwrap().is_empty());
}

#[tokio::test]
async fn each_entry_of_a_gin_index_is_checked() {
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, tags int[]); CREATE INDEX terms ON t USING gin (tags);
        INSERT INTO t VALUES (1, '{1,2,3}'), (2, '{4,5}'), (3, '{6}'), (4, NULL)";
    let db = Damaged::with(schema).await;
    assert_eq!(db.problems().await, [""; 0]);
    let entries = db.entries("terms").await;
    assert_eq!(entries.len(), 6);
    db.client
        .batch_execute("UPDATE t SET tags = '{4}' WHERE id = 2; DELETE FROM t WHERE id = 3")
        .await
        .unwrap();
    db.write("terms", &entries[1].0, None).await;
    db.write("terms", &entries[4].0, Some(&[])).await;
    db.write("terms", &entries[5].0, Some(&[])).await;
    assert_eq!(
        db.problems().await,
        [
            "extra_entry terms (id)=(3)",
            "missing_entry terms (id)=(1)",
            "wrong_entry terms (id)=(2)"
        ]
    );
}
