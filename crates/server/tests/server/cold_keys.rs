//! Statements that want many keys of tables which are far larger than the cache.

use std::time::Duration;

use tokio::time::timeout;

use crate::node::{Node, PATIENCE, until};
use crate::raw::{self, Raw};

const SCHEMA: &str = "
    CREATE TABLE owners (id int PRIMARY KEY, name text);
    INSERT INTO owners SELECT g, repeat(md5(g::text), 8) FROM generate_series(0, 19999) g;
    CREATE TABLE items (
        id uuid PRIMARY KEY DEFAULT gen_random_uuid(), code text, owner int REFERENCES owners, shelf int, pad text);
    INSERT INTO items SELECT md5('id' || g)::uuid, md5(g::text) || repeat('.', 100), g * 7919 % 20000, g % 2000, repeat(md5(g::text), 4)
        FROM generate_series(1, 40000) g;
    CREATE UNIQUE INDEX ON items (code);
    CREATE INDEX ON items (shelf);
    CREATE INDEX ON items ((100 / (shelf + 1))) WHERE shelf < 5;
    ANALYZE";

/// Each of these wants at least [`MANY`] leaves that no other one does.
const STATEMENTS: [&str; 7] = [
    "SELECT md5(string_agg(pad, '' ORDER BY id)) FROM items WHERE shelf = 77",
    "SELECT sum(length(name)) FROM owners WHERE id = ANY (ARRAY(SELECT generate_series(5, 19999, 500)))",
    "SELECT sum(length(name)) FROM generate_series(100, 19999, 500) g JOIN owners ON id = g",
    "UPDATE items SET pad = 'new' WHERE shelf = 78",
    "INSERT INTO items (code) SELECT md5('a' || g) FROM generate_series(1, 100) g",
    "INSERT INTO items (owner) VALUES (200), (1200), (2200), (3200), (4200), (5200), (6200), (7200)",
    "INSERT INTO items (code, owner) SELECT md5('b' || g % 30), 1 FROM generate_series(1, 60) g ON CONFLICT DO NOTHING",
];
const MANY: usize = 6;

/// Errors must come from the rows that raise them, in their turn, and volatile values must not be drawn early.
const CORNERS: [&str; 10] = [
    "SELECT sum(owner) FROM items WHERE code = ANY (ARRAY(SELECT md5(g::text) || repeat('.', 100) FROM generate_series(-5, 60) g))",
    "INSERT INTO items (code, owner) SELECT md5('c' || g % 10), 100 / (20 - g) FROM generate_series(1, 30) g",
    "INSERT INTO items (code) SELECT md5((40020 - g)::text) || repeat('.', 100) FROM generate_series(1, 30) g",
    "INSERT INTO items (code, shelf) VALUES ('d', 1), (md5('7') || repeat('.', 100), 2), ('e', -1)",
    "INSERT INTO items (owner) SELECT 700 * g FROM generate_series(1, 30) g",
    "SELECT setseed(0.5); INSERT INTO items (code, shelf) SELECT md5(random()::text), 5000 FROM generate_series(1, 50)",
    "INSERT INTO items (id, code) VALUES (DEFAULT, 'f'), (md5('f')::uuid, 'g'), (DEFAULT, 'h'), (md5('h')::uuid, 'i')",
    "SELECT string_agg(code, '' ORDER BY code) FROM items WHERE id IN (md5('f')::uuid, md5('h')::uuid)",
    "BEGIN; SELECT count(*) FROM items WHERE code = md5('j'); SAVEPOINT s; INSERT INTO items (code) VALUES (md5('j'));
     ROLLBACK TO s; INSERT INTO items (code) VALUES (md5('j')); COMMIT; INSERT INTO items (code) VALUES (md5('j'))",
    "SELECT count(*) || md5(string_agg(concat(code, owner, shelf, pad), '' ORDER BY code, owner)) FROM items",
];

/// Two writers of equal volumes, of which the second has few of the leaves.
async fn cached_and_cold() -> [Node; 2] {
    let [cached, loader] = [Node::writer(), Node::writer()];
    for node in [&cached, &loader] {
        let replies = node.raw().await.query(SCHEMA).await;
        assert!(!replies.contains("ERROR"), "{replies}");
    }
    let config = ledgerline_server::engine_config(2 << 20);
    [cached, loader.successor(ledgerline_engine::Config { always_probes: true, ..config })]
}

/// Brings the catalog and the inner pages into the cache, and ends with a wait for storage.
async fn warm_up(raw: &mut Raw, statement: &str, turn: usize) {
    raw.query(&format!("EXPLAIN {statement}")).await;
    let rows = format!("SELECT md5('{turn}' || g), 1, 77 FROM generate_series(1, 100) g");
    raw.query(&format!("BEGIN; INSERT INTO items (code, owner, shelf) {rows}; ROLLBACK")).await;
    raw.query("SELECT count(*) FROM items WHERE shelf IN (77, 78)").await;
    for id in (300 + 30 * turn..20_000).step_by(2000) {
        raw.query(&format!("SELECT name FROM owners WHERE id = {id}")).await;
    }
}

#[tokio::test]
async fn a_statement_asks_for_its_cold_keys_side_by_side_and_gives_the_same_answers() {
    let [cached, cold] = cached_and_cold().await;
    let (mut expected, mut raw) = (cached.raw().await, cold.raw().await);
    for (turn, statement) in STATEMENTS.into_iter().enumerate() {
        warm_up(&mut raw, statement, turn).await;
        cold.volume.hold_reads(true);
        raw.send(&raw::query(statement)).await;
        until(async || cold.volume.reads_held() >= MANY).await;
        cold.volume.hold_reads(false);
        assert_eq!(raw.replies().await, expected.query(statement).await, "{statement}");
    }
    for statement in CORNERS {
        assert_eq!(raw.query(statement).await, expected.query(statement).await, "{statement}");
    }
}

#[tokio::test]
async fn a_copy_that_looks_ahead_fails_at_its_first_bad_line() {
    let [cached, cold] = cached_and_cold().await;
    let (mut expected, mut raw) = (cached.raw().await, cold.raw().await);
    for (duplicate, garbled) in [(70, 75), (75, 70), (0, 0)] {
        let line = |line| match line {
            _ if line == duplicate => "1\t1\n".to_owned(),
            _ if line == garbled => "x\tx\n".to_owned(),
            _ => format!("{line:x}\t{}\n", line * 97),
        };
        let data = raw::message(b'd', (1..200).map(line).collect::<String>().as_bytes());
        let copy =
            [raw::query("COPY items (code, owner) FROM STDIN"), data, raw::message(b'c', &[])];
        assert_eq!(raw.exchange_verbatim(&copy).await, expected.exchange_verbatim(&copy).await);
    }
}

#[tokio::test]
async fn a_unique_index_that_is_built_after_the_load_proves_rising_keys_new() {
    let loader = Node::writer().successor(ledgerline_server::engine_config(256 << 20));
    let load = "CREATE TABLE events (tenant int, number bigint);
        INSERT INTO events SELECT g % 500, g FROM generate_series(1, 200000) g;
        CREATE UNIQUE INDEX ON events (tenant, number)";
    assert!(!loader.raw().await.query(load).await.contains("ERROR"));
    let node = loader.successor(ledgerline_server::engine_config(1 << 20));
    let mut raw = node.raw().await;
    for tenant in 0..500 {
        raw.query(&format!("INSERT INTO events VALUES ({tenant}, 300000)")).await;
    }
    assert!(raw.query("INSERT INTO events VALUES (7, 300000)").await.contains("ERROR 23505"));
    let stats = node.engine.stats();
    assert!(stats.cache_misses + stats.probes < 100, "{stats:?}");
}

#[tokio::test]
async fn pipelined_requests_ask_for_their_cold_rows_side_by_side_and_answer_in_order() {
    let [cached, cold] = cached_and_cold().await;
    let (mut expected, mut raw) = (cached.raw().await, cold.raw().await);
    let statements = [
        ("SELECT name FROM owners WHERE id = $1", 449),
        ("SELECT max(code) FROM (SELECT code FROM items WHERE shelf = $1 LIMIT 30) it", 47),
        ("INSERT INTO owners VALUES ($1, 'new')", 601),
        ("UPDATE owners SET name = name || '!' WHERE id = $1 RETURNING name", 467),
        ("SELECT rename($1)", 499),
    ];
    let rename = "CREATE FUNCTION rename(owner int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE old text; BEGIN
        SELECT name INTO old FROM owners WHERE id = owner; UPDATE owners SET name = md5(old) WHERE id = owner; RETURN old; END $$";
    for raw in [&mut raw, &mut expected] {
        assert!(!raw.query(rename).await.contains("ERROR"));
    }
    for (turn, (statement, step)) in statements.into_iter().enumerate() {
        let name = format!("s{turn}");
        for raw in [&mut raw, &mut expected] {
            raw.query("SET ledgerline.group_calls = off").await;
            raw.exchange(&[raw::parse(&name, statement), raw::sync()]).await;
        }
        // A function's keys are foreseen only by a thread that has run it, and any poll of over 2 ms may cost the
        // loop its thread. Spare threads are used again, so each soon has.
        let mut spare_rounds = if statement.contains("rename") { 11 } else { 0 };
        loop {
            warm_up(&mut raw, "SELECT 1", turn).await;
            // A function's last calls show which of its statements usually run.
            for key in ["1", "2", "3"] {
                let request = [raw::bind("", &name, &[key]), raw::execute("", 0), raw::sync()];
                assert_eq!(raw.exchange(&request).await, expected.exchange(&request).await);
            }
            // Each key comes twice, so that what was sent for early is out of date by its turn. One is no number.
            let key = |nth| match nth {
                30 => "x".into(),
                _ => (nth * step + spare_rounds * 40).to_string(),
            };
            let request = |key: String| {
                [raw::bind("", &name, &[&key]), raw::execute("", 0), raw::sync()].concat()
            };
            let requests = Vec::from_iter((1..40).chain(1..40).map(key).map(request));
            cold.volume.hold_reads(true);
            raw.send(&requests.concat()).await;
            let side_by_side = until(async || cold.volume.reads_held() >= MANY);
            let patience = if spare_rounds > 0 { Duration::from_secs(2) } else { PATIENCE };
            let was_side_by_side = timeout(patience, side_by_side).await.is_ok();
            cold.volume.hold_reads(false);
            expected.send(&requests.concat()).await;
            for _ in &requests {
                assert_eq!(raw.replies().await, expected.replies().await, "{statement}");
            }
            if was_side_by_side {
                break;
            }
            assert!(spare_rounds > 0, "{statement} waited for its rows one by one");
            spare_rounds -= 1;
        }
    }
}

#[tokio::test]
async fn looking_ahead_runs_no_volatile_function() {
    let [cached, cold] = cached_and_cold().await;
    let (mut expected, mut raw) = (cached.raw().await, cold.raw().await);
    let setup = "CREATE SEQUENCE draws; SET ledgerline.group_calls = off; SELECT setseed(0.5);
        CREATE FUNCTION draw(id int) RETURNS int LANGUAGE sql AS $$ SELECT id + nextval('draws')::int $$;
        CREATE FUNCTION name_of(owner int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE other int := draw(owner); BEGIN
            PERFORM FROM owners WHERE id = other; RETURN (SELECT name FROM owners WHERE id = owner); END $$";
    let statements = [
        "SELECT name_of(draw($1))",
        "SELECT name_of($1)",
        "INSERT INTO owners VALUES (20000 * nextval('draws') + $1::int, 'new') RETURNING id",
        "INSERT INTO owners VALUES (-(random() * 1e9)::int - $1::int, 'new') RETURNING id",
    ];
    for raw in [&mut raw, &mut expected] {
        assert!(!raw.query(setup).await.contains("ERROR"));
    }
    for (turn, statement) in statements.into_iter().enumerate() {
        warm_up(&mut raw, "SELECT 1", turn).await;
        let request = |nth: i32| {
            let key = (nth * 463).to_string();
            [raw::bind("", "", &[&key]), raw::execute("", 0), raw::sync()].concat()
        };
        let requests = [raw::parse("", statement), (1..40).flat_map(request).collect()].concat();
        for raw in [&mut raw, &mut expected] {
            raw.send(&requests).await;
        }
        for _ in 1..40 {
            let replies = raw.replies().await;
            assert!(!replies.contains("ERROR"), "{statement}: {replies}");
            assert_eq!(replies, expected.replies().await, "{statement}");
        }
    }
    assert!(raw.query("SELECT nextval('draws')").await.contains("(157)"));
}

#[tokio::test]
async fn a_replica_sends_for_a_cold_row_before_the_writers_word_and_answers_only_after_it() {
    let writer = Node::writer();
    assert!(!writer.raw().await.query(SCHEMA).await.contains("ERROR"));
    let volume = writer.volume.clone();
    let engine = volume.replica_with(ledgerline_server::engine_config(2 << 20));
    let replica = Node::start(engine, volume.clone(), |_| {});
    let mut raw = replica.raw().await;
    raw.query("SET ledgerline.group_calls = off").await;
    raw.exchange(&[raw::parse("s", "SELECT name FROM owners WHERE id = $1"), raw::sync()]).await;
    let request = |key: &str| [raw::bind("", "s", &[key]), raw::execute("", 0), raw::sync()];
    for key in ["100", "1100", "2100"] {
        assert!(!raw.exchange(&request(key)).await.contains("ERROR"));
    }
    volume.leave_unanswered(&replica.engine);
    volume.hold_reads(true);
    raw.send(&request("3100").concat()).await;
    until(async || volume.reads_held() > 0).await;
    volume.hold_reads(false);
    let replies = raw.replies().await;
    assert!(replies.contains("ERROR 57P03"), "{replies}");
}
