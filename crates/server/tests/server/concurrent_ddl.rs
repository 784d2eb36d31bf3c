//! Sessions that change the same few objects at once, at random, leave a sound catalog.

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::node::Node;
use crate::raw::Raw;

const SESSIONS: u64 = 6;
const ROUNDS: u64 = 10;
const TRANSACTIONS_PER_ROUND: usize = 60;

/// Each `#` becomes one of a few digits.
const STATEMENTS: [&str; 36] = [
    "CREATE SCHEMA s#",
    "DROP SCHEMA s# CASCADE",
    "ALTER SCHEMA s# RENAME TO s#",
    "CREATE TABLE s#.t# (id serial PRIMARY KEY, a int, b int)",
    "CREATE TABLE s#.t# (id serial PRIMARY KEY, a int, b int)",
    "CREATE TABLE s#.t# AS SELECT * FROM s#.t#",
    "DROP TABLE s#.t# CASCADE",
    "ALTER TABLE s#.t# RENAME TO t#",
    "ALTER TABLE s#.t# SET SCHEMA s#",
    "ALTER TABLE s#.t# RENAME a TO c",
    "ALTER TABLE s#.t# DROP b CASCADE",
    "ALTER TABLE s#.t# ADD e# s#.e#",
    "ALTER TABLE s#.t# ADD CHECK (s#.f#(id) > 0)",
    "ALTER TABLE s#.t# ADD FOREIGN KEY (a) REFERENCES s#.t#",
    "ALTER TABLE s#.t# OWNER TO r#",
    "TRUNCATE s#.t# CASCADE",
    "CREATE INDEX ON s#.t# (s#.f#(id))",
    "CREATE INDEX ON s#.t# (b)",
    "INSERT INTO s#.t# DEFAULT VALUES",
    "INSERT INTO s#.t# DEFAULT VALUES",
    "CREATE OR REPLACE VIEW s#.v# AS SELECT id, a, b FROM s#.t#",
    "CREATE OR REPLACE VIEW s#.v# AS SELECT s#.f#(id) id, a, b FROM s#.t#",
    "CREATE TEMP VIEW v# AS TABLE s#.t#",
    "DISCARD TEMP",
    "CREATE OR REPLACE FUNCTION s#.f#(n int) RETURNS int IMMUTABLE RETURN n",
    "CREATE OR REPLACE FUNCTION s#.f#(n int) RETURNS int IMMUTABLE RETURN n",
    "ALTER FUNCTION s#.f# RENAME TO f#",
    "DROP FUNCTION s#.f# CASCADE",
    "CREATE TYPE s#.e# AS ENUM ('x')",
    "DROP TYPE s#.e# CASCADE",
    "CREATE ROLE r#",
    "DROP OWNED BY r# CASCADE",
    "DROP ROLE r#",
    "GRANT r# TO r#",
    "GRANT SELECT ON s#.t# TO r#",
    "SAVEPOINT s; DROP TABLE IF EXISTS s#.t# CASCADE; ROLLBACK TO s",
];

/// Fails unless every name is taken once, and all that is named exists and can be used.
const CHECK: &str = "DO $$ DECLARE r record; BEGIN
    ASSERT NOT EXISTS (SELECT FROM pg_class GROUP BY relnamespace, relname HAVING count(*) > 1);
    ASSERT NOT EXISTS (SELECT FROM pg_namespace GROUP BY nspname HAVING count(*) > 1);
    ASSERT NOT EXISTS (SELECT FROM pg_roles GROUP BY rolname HAVING count(*) > 1);
    ASSERT NOT EXISTS (SELECT FROM pg_proc WHERE proname ~ '^f[0-9]$'
        GROUP BY pronamespace, proname HAVING count(*) > 1);
    ASSERT NOT EXISTS (SELECT FROM pg_class WHERE relnamespace NOT IN (SELECT oid FROM pg_namespace)
        OR relowner NOT IN (SELECT oid FROM pg_roles));
    ASSERT NOT EXISTS (SELECT FROM pg_proc WHERE pronamespace NOT IN (SELECT oid FROM pg_namespace));
    ASSERT NOT EXISTS (SELECT FROM pg_attribute WHERE attname ~ '^e[0-9]$'
        AND atttypid NOT IN (SELECT oid FROM pg_type));
    ASSERT NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f'
        AND confrelid NOT IN (SELECT oid FROM pg_class));
    ASSERT NOT EXISTS (SELECT FROM pg_auth_members WHERE roleid NOT IN (SELECT oid FROM pg_roles)
        OR pg_has_role(roleid, member, 'MEMBER'));
    FOR r IN SELECT c.oid::regclass AS name, relkind FROM pg_class c
        JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname ~ '^s[0-9]$' AND relkind IN ('r', 'v')
    LOOP
        EXECUTE format('SELECT count(t) FROM %s t', r.name);
        IF r.relkind = 'r' THEN
            ASSERT NOT EXISTS (SELECT FROM ledgerline_verify(r.name));
            EXECUTE format('INSERT INTO %s DEFAULT VALUES', r.name);
        END IF;
    END LOOP;
END $$";

/// All that a node knows of the objects, for comparing one node with another.
const DUMP: &str = "SELECT c.oid::regclass, relowner, relacl, attname, format_type(atttypid, atttypmod)
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
    WHERE nspname ~ '^s[0-9]$' ORDER BY c.oid, attnum";

fn statement(random: &mut StdRng) -> String {
    let form = STATEMENTS[random.random_range(0..STATEMENTS.len())];
    let fill = |letter| if letter == '#' { random.random_range('0'..='1') } else { letter };
    form.chars().map(fill).collect()
}

async fn change_at_random(session: &mut Raw, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..TRANSACTIONS_PER_ROUND {
        let level = if random.random_bool(0.25) { "REPEATABLE READ" } else { "READ COMMITTED" };
        let mut steps = vec![format!("BEGIN ISOLATION LEVEL {level}")];
        steps.extend((0..random.random_range(1..=2)).map(|_| statement(&mut random)));
        steps.push("COMMIT".to_owned());
        for step in steps {
            let replies = session.query(&step).await;
            assert!(
                !replies.contains("ERROR XX") && !replies.contains("FATAL"),
                "{step}: {replies}"
            );
        }
    }
}

#[tokio::test]
async fn random_ddl_from_many_sessions_leaves_a_sound_catalog() {
    let node = Node::writer_with(|config| config.threads = 4);
    let mut sessions = join_all((0..SESSIONS).map(|_| node.raw())).await;
    let checker = node.client().await;
    for round in 0..ROUNDS {
        let seeded = sessions.iter_mut().zip(round * SESSIONS..);
        join_all(seeded.map(|(session, seed)| change_at_random(session, seed))).await;
        checker.batch_execute(CHECK).await.unwrap();
    }
    // The writer's catalog was built up change by change, and a new node reads it whole.
    let replica = node.replica();
    assert_eq!(replica.raw().await.query(DUMP).await, sessions[0].query(DUMP).await);
}

#[tokio::test]
async fn a_concurrent_build_ends_though_the_table_always_has_a_writer() {
    let node = Node::writer();
    let (mut builder, mut writers) = (node.raw().await, [node.raw().await, node.raw().await]);
    builder.query("CREATE TABLE t (id serial PRIMARY KEY, k int)").await;
    writers[0].query("BEGIN; INSERT INTO t (k) VALUES (0)").await;
    let overlapping = async {
        // Each transaction begins before the last one ends.
        loop {
            writers.swap(0, 1);
            let write = "BEGIN; UPDATE t SET k = k + 1 WHERE id = (SELECT max(id) FROM t);
                INSERT INTO t (k) VALUES (0)";
            assert!(writers[0].query(write).await.ends_with("INSERT 0 1, ready T"));
            assert_eq!(writers[1].query("COMMIT").await, "COMMIT, ready I");
        }
    };
    tokio::select! {
        replies = builder.query("CREATE INDEX CONCURRENTLY ON t (k)") => {
            assert_eq!(replies, "CREATE INDEX, ready I");
        }
        () = overlapping => {}
    }
    assert_eq!(builder.query("SELECT FROM ledgerline_verify('t')").await, "T, SELECT 0, ready I");
}
