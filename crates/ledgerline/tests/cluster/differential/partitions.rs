//! Generated writes to partition trees whose tables each have their columns in another order, under rules that
//! take whole rows or read the tree. Every answer, and every row afterwards, must be PostgreSQL's.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::Servers;
use super::client::{connect_in, run_unordered};

const TREES: u64 = 40;
const WRITES: usize = 25;
/// Each table, with the values of `k` that it takes.
const TABLES: [(&str, &[u32]); 5] =
    [("top", &[1, 2, 3]), ("middle", &[1, 2]), ("one", &[1]), ("two", &[2]), ("three", &[3])];

const FUNCTIONS: &str = "
    CREATE TABLE fired (name text, own text, converted top);
    CREATE FUNCTION net(top) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.a - $1.b';
    CREATE FUNCTION a_of(anyelement) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1.a; END';
    CREATE FUNCTION has(int) RETURNS bool STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN EXISTS (SELECT FROM top WHERE a = $1); END';
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO fired VALUES (TG_NAME, NEW, NEW); RETURN NEW; END'";

/// `DIFFERENTIAL_SEED` picks other trees than the usual ones.
#[tokio::test(flavor = "multi_thread")]
async fn rules_mean_the_same_through_every_table_of_a_partition_tree() {
    let servers = Servers::start().await;
    let first: u64 =
        std::env::var("DIFFERENTIAL_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let (mut written, mut differences) = (0, Vec::new());
    for seed in first * TREES..(first + 1) * TREES {
        match play(&servers, seed).await {
            Ok(rows) => written += rows,
            Err(difference) => differences.push(format!("Tree {seed}:\n{difference}")),
        }
    }
    assert!(differences.is_empty(), "{} trees differ. {}", differences.len(), differences[0]);
    assert!(written > TREES * WRITES as u64 / 2, "only {written} rows were written");
}

/// Returns how many rows were written, or the statements up to the first difference.
async fn play(servers: &Servers, seed: u64) -> Result<u64, String> {
    let (rng, schema) = (&mut SmallRng::seed_from_u64(seed), format!("tree_{seed}"));
    let ours = connect_in(&servers.ours(), &schema).await;
    let theirs = connect_in(&servers.theirs(), &schema).await;
    let mut history = String::new();
    let mut compare = async |sql: &str| {
        history += &format!("{sql};\n");
        match tokio::join!(run_unordered(&ours, sql), run_unordered(&theirs, sql)) {
            (Ok(ours), Ok(theirs)) if ours == theirs => Ok(Some(ours.count)),
            // A write may break several rules, and either server may meet any of them first.
            (Err(ours), Err(theirs)) if ours.state[..2] == theirs.state[..2] => Ok(None),
            (ours, theirs) => Err(format!("{history}Ledgerline: {ours:?}\nPostgreSQL: {theirs:?}")),
        }
    };
    let mut definitions = vec![tree(rng), FUNCTIONS.into()];
    definitions.extend((0..rng.random_range(2..8)).map(|number| rule(rng, number)));
    for definition in definitions {
        compare(&definition).await?.unwrap_or_else(|| panic!("both refused {definition}"));
    }
    let mut written = 0;
    for _ in 0..WRITES {
        written += compare(&write(rng)).await?.unwrap_or(0);
    }
    compare("SELECT tableoid::regclass, * FROM top").await?;
    compare("TABLE fired").await?;
    match run_unordered(&ours, "SELECT * FROM ledgerline_verify('top')").await {
        Ok(problems) if problems.rows.is_empty() => Ok(written),
        problems => Err(format!("{history}ledgerline_verify: {problems:?}")),
    }
}

fn tree(rng: &mut SmallRng) -> String {
    let mut sql = String::new();
    for (table, keys) in TABLES {
        let mut columns = ["k int", "a int", "b int", "gone text"];
        columns.shuffle(rng);
        let key = if keys.len() > 1 { "PARTITION BY LIST (k)" } else { "" };
        let columns = columns.join(", ");
        sql += &format!("CREATE TABLE {table} ({columns}) {key}; ALTER TABLE {table} DROP gone;\n");
    }
    sql + "ALTER TABLE top ATTACH PARTITION middle FOR VALUES IN (1, 2);
        ALTER TABLE top ATTACH PARTITION three DEFAULT;
        ALTER TABLE middle ATTACH PARTITION one FOR VALUES IN (1);
        ALTER TABLE middle ATTACH PARTITION two FOR VALUES IN (2)"
}

/// Makes an immutable integer out of a row.
fn measure(rng: &mut SmallRng, row: &str) -> String {
    match rng.random_range(0..4) {
        0 => format!("net({row})"),
        1 => format!("a_of({row})"),
        2 => format!("({row}::top).b"),
        _ => format!("{row}.a"),
    }
}

fn rule(rng: &mut SmallRng, number: u32) -> String {
    let (table, _) = TABLES.choose(rng).unwrap();
    let (leaf, _) = TABLES[2..].choose(rng).unwrap();
    let timing = ["BEFORE", "AFTER"].choose(rng).unwrap();
    let trigger = |event: &str, condition: String| {
        format!(
            "CREATE TRIGGER g{number} {timing} {event} ON {table} FOR EACH ROW WHEN ({condition}) \
             EXECUTE FUNCTION note()"
        )
    };
    match rng.random_range(0..7) {
        0 => format!("CREATE UNIQUE INDEX ON {leaf} (({leaf}))"),
        1 => {
            let [key, tested] = [(); 2].map(|()| measure(rng, leaf));
            format!("CREATE UNIQUE INDEX ON {leaf} (({key})) WHERE {tested} > 15")
        }
        2 => format!("ALTER TABLE {leaf} ADD CHECK ({} <> 3)", measure(rng, leaf)),
        3 => format!("ALTER TABLE {table} ADD CHECK (b > 2 OR NOT has(a))"),
        4 => trigger("INSERT", "has(NEW.a)".into()),
        5 => trigger("INSERT OR UPDATE", format!("{} > 5", measure(rng, "NEW"))),
        _ => trigger("UPDATE", format!("{} > {}", measure(rng, "NEW"), measure(rng, "OLD"))),
    }
}

fn write(rng: &mut SmallRng) -> String {
    let (table, keys) = TABLES.choose(rng).unwrap();
    let (source, _) = TABLES.choose(rng).unwrap();
    let (key, shared) = (keys.choose(rng).unwrap(), rng.random_range(0..20));
    let rows = [shared, shared, rng.random_range(0..20)]
        .map(|a| format!("{},{a},{}", keys.choose(rng).unwrap(), rng.random_range(0..20)));
    let chosen = format!("{} % 4 = {}", measure(rng, "t"), rng.random_range(0..4));
    let copy = format!("COPY {table} (k, a, b) FROM STDIN (FORMAT csv)");
    match rng.random_range(0..8) {
        0 => {
            format!("INSERT INTO {table} AS t (k, a, b) VALUES ({}) RETURNING t", rows.join("), ("))
        }
        1 => format!("{copy}\n{}", rows.join("\n")),
        2 => format!("{copy} WHERE NOT has(a)\n{}", rows.join("\n")),
        3 => format!(
            "INSERT INTO {table} (k, a, b) SELECT {key}, b, a FROM {source} t WHERE {chosen}"
        ),
        4 => format!("UPDATE {table} t SET a = {shared} WHERE {chosen} RETURNING t::top"),
        5 => format!("UPDATE {table} t SET k = {key} WHERE {chosen} RETURNING t"),
        6 => format!("DELETE FROM {table} t WHERE {chosen} RETURNING t::top"),
        _ => format!(
            "MERGE INTO {table} t USING (VALUES ({})) s (k, a, b) ON t.a = s.a \
             WHEN MATCHED AND {chosen} THEN DELETE \
             WHEN NOT MATCHED THEN INSERT (k, a, b) VALUES (s.k, s.a, s.b)",
            rows[0]
        ),
    }
}
