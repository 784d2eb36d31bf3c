//! `pg_trgm`: random patterns over random text under its index, and the similarity of random pairs.

use ledgerline_testbed::{connect, query};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Servers;

const SCHEMA: &str = r#"
CREATE TABLE names (id int PRIMARY KEY, name text, code varchar(30) COLLATE "C");
CREATE INDEX ON names USING gin (name gin_trgm_ops);
CREATE SCHEMA tools;
CREATE EXTENSION pg_trgm SCHEMA tools;
CREATE INDEX ON names USING gin (name tools.gin_trgm_ops, code tools.gin_trgm_ops);
CREATE INDEX ON names USING gin (lower(name) tools.gin_trgm_ops) WHERE id > 20;
CREATE INDEX ON names USING gin (id tools.gin_trgm_ops);
CREATE INDEX ON names USING gin (name);
DROP EXTENSION pg_trgm;
SELECT indexdef FROM pg_indexes WHERE tablename = 'names' ORDER BY 1;
"#;

fn text(rng: &mut SmallRng, parts: &[&str], longest: usize) -> String {
    (0..rng.random_range(0..longest)).map(|_| *parts.choose(rng).unwrap()).collect()
}

fn word(rng: &mut SmallRng) -> String {
    text(rng, &["a", "a", "a", "A", "b", "b", "é", "É", " ", "@", "%", "\\", "1"], 12)
}

fn search(rng: &mut SmallRng) -> String {
    let value = ["name", "name", "code", "id > 20 AND lower(name)"].choose(rng).unwrap();
    let pattern = text(
        rng,
        &["a", "a", "aa", "A", "b", "ab", "é", "É", " ", "@", "%", "_", "\\%", "\\\\", "\\a"],
        5,
    );
    match rng.random_range(0..8) {
        0 => format!(
            "SELECT tools.similarity(name, '{}'), tools.similarity(code, name) FROM names WHERE id < 30 ORDER BY id",
            word(rng)
        ),
        1 => format!(
            "SELECT id FROM names WHERE {value} ILIKE ANY (ARRAY['%{pattern}%', 'aab%']) ORDER BY id"
        ),
        2 => format!("SELECT id FROM names WHERE {value} = '{pattern}' ORDER BY id"),
        _ => format!(
            "SELECT id FROM names WHERE {value} {} '%{pattern}%' ORDER BY id",
            ["LIKE", "ILIKE", "NOT LIKE"].choose(rng).unwrap()
        ),
    }
}

#[tokio::test]
async fn an_index_of_trigrams_changes_no_answer() {
    let servers = Servers::start().await;
    let rng = &mut SmallRng::seed_from_u64(1);
    for (name, locale) in [("ascii", "C"), ("unicode", "C.UTF-8")] {
        let both =
            servers.create_both(name, &format!("TEMPLATE template0 LOCALE '{locale}'")).await;
        let mut script = SCHEMA.to_owned();
        for id in 0..400 {
            let (word, other) = (word(rng), word(rng));
            script +=
                &format!("INSERT INTO names VALUES ({id}, '{word}', nullif('{other}', ''));\n");
            script += &format!(
                "UPDATE names SET name = code, code = name WHERE id = {};\n",
                rng.random_range(0..400)
            );
        }
        // Rows that match nothing make the index the cheaper way.
        script += "INSERT INTO names SELECT g, 'zzz', 'zzz' FROM generate_series(1000, 6000) g; ANALYZE;\n";
        // This leaves those rows out by a test that no index serves.
        let searches: String = (0..200)
            .map(|_| search(rng).replace("WHERE", "WHERE id % 1000 = id AND") + ";\n")
            .collect();
        servers.agree_on(&both, &(script + &searches)).await;
        let plan = "EXPLAIN SELECT id FROM names WHERE name ILIKE '%ab@%'";
        let plan = query(&connect(&both[1]).await.unwrap(), plan).await.unwrap();
        assert!(plan.contains("names_name_code_idx"), "{plan}");
        servers.agree_after_a_dump(name, &both, &searches).await;
    }
    servers.cluster.run("verify").await;
}
