//! A client must not be able to tell that its calls were grouped, except by speed.
//!
//! Each *history* has random tables, routines and lone statements. `one_connection` knows the order of its calls, and
//! compares everything with a run that groups nothing and with PostgreSQL. `crowd` has many connections, and looks for a
//! serial order that explains what they saw.
//!
//! `DIFFERENTIAL_SEED=n` draws other histories, `GROUPED_HISTORIES=n` runs more of them, and `GROUPED_HISTORY=n` runs one.
//! If that one fails on one connection, it is shrunk to a few statements.

mod crowd;
mod judge;
mod one_connection;
mod record;
mod replay;
mod replies;
mod routines;
mod schema;
mod several;
mod statements;
mod stream;
mod values;
mod wire;

use std::ops::Range;

use ledgerline_testbed::{Cluster, Node, Postgres, metric, until};

use super::Servers;
use routines::FIRST_SETTINGS;
use wire::{Call, Connection};

/// The three ways in which the same calls are run.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Grouped,
    Ungrouped,
    Postgres,
}

/// The seeds to run, of which there are `usual` unless the environment says otherwise.
fn histories(usual: u64) -> Range<u64> {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect("a number"));
    if let Some(seed) = number("GROUPED_HISTORY") {
        return seed..seed + 1;
    }
    let first = number("DIFFERENTIAL_SEED").unwrap_or(0) * 100_000;
    first..first + number("GROUPED_HISTORIES").unwrap_or(usual)
}

/// Both servers, with the roles that histories use.
async fn start(flags: &str) -> Servers {
    let cluster = Cluster::up(&format!("--storage-nodes 6 --groups 8 --cache-mb 1 {flags}")).await;
    // With a plan for each call's own arguments, PostgreSQL computes values that no row needs.
    let (settings, language) = (["plan_cache_mode=force_generic_plan"], super::language());
    let postgres =
        Postgres::start_knowing(&cluster.site, &settings, language.as_deref().as_slice()).await;
    let servers = Servers { cluster, postgres };
    for way in [Way::Ungrouped, Way::Postgres] {
        connect(&servers, way, "ledgerline").await.must("CREATE ROLE ann; CREATE ROLE bob").await;
    }
    let ballast = "CREATE TABLE public.ballast (id int PRIMARY KEY, pad text);
        INSERT INTO public.ballast SELECT g, repeat('x', 1500) FROM generate_series(1, 2000) g";
    connect(&servers, Way::Ungrouped, "ledgerline").await.must(ballast).await;
    servers
}

/// Fills the writer's small cache with other pages, so that the next groups must park calls and fetch their rows.
async fn chill(servers: &Servers) {
    let sql = "SELECT count((SELECT pad FROM public.ballast WHERE id = g)) FROM generate_series(1, 2000, 4) g";
    // A failover may interrupt it.
    connect(servers, Way::Ungrouped, "ledgerline").await.ask(sql).await;
}

async fn create_database(servers: &Servers, way: Way, name: &str) {
    let locale = super::language().map(|it| format!(" TEMPLATE template0 LOCALE '{it}.UTF-8'"));
    let sql = format!("CREATE DATABASE {name}{}", locale.unwrap_or_default());
    connect(servers, way, "ledgerline").await.must(&sql).await;
}

/// Waits for a writer if there is none.
async fn connect(servers: &Servers, way: Way, database: &str) -> Connection {
    let (dsn, switch) = match way {
        Way::Grouped => (servers.ours(), "SET ledgerline.group_calls = always"),
        Way::Ungrouped => (servers.ours(), "SET ledgerline.group_calls = off"),
        Way::Postgres => (servers.theirs(), ""),
    };

    until("a writer accepts connections", async || {
        let mut connection = Connection::to_writer(&dsn, database).await?;
        connection
            .ask(&format!("{FIRST_SETTINGS}; {switch}"))
            .await
            .is_success()
            .then_some(connection)
    })
    .await
}

/// Replaces the objects of the last history by those of the next.
async fn define(owner: &mut Connection, definitions: impl Iterator<Item = &String>) {
    let scripts = [schema::CLEAR].into_iter().chain(definitions.map(String::as_str));
    let requests: Vec<_> = scripts.map(|sql| vec![Call::simple(sql)]).collect();
    for (reply, request) in owner.pipeline(&requests).await.iter().zip(&requests) {
        assert!(reply.is_success(), "{}\n{:#?}", request[0], reply.exactly());
    }
}

/// How many calls a node has answered from groups, by its own count.
async fn grouped_calls(node: &Node) -> usize {
    metric(node, "grouped_calls_total").await as usize
}

/// Prints why calls were not grouped, for whoever finds that too few were.
async fn print_obstacles(servers: &Servers) {
    let sql = "SELECT sum(calls), sum(grouped_calls), sum(left_calls), coalesce(regexp_replace(obstacle, '\\d', '', 'g'), last_left_because)
        FROM ledgerline_grouped_statements GROUP BY 4 ORDER BY 1 DESC LIMIT 20";
    let rows = connect(servers, Way::Ungrouped, "ledgerline").await.must(sql).await;
    println!("calls, grouped, left, why\n{}", rows.join("\n"));
}

/// What `ledgerline_verify` finds wrong with a history's tables, indexes and constraints.
async fn damage(connection: &mut Connection) -> Vec<String> {
    let sql = "SELECT found::text FROM pg_class c, ledgerline_verify(c.oid::regclass) found
        WHERE relkind = 'r' AND relnamespace IN ('s'::regnamespace, 'other'::regnamespace)";
    connection.must(sql).await
}

/// Every table's rows, in an order that does not depend on which values a sequence skipped.
async fn contents(connection: &mut Connection, schema: &schema::Schema) -> Vec<String> {
    let mut rows = connection.must(&schema.contents().join(" UNION ALL ")).await;
    rows.sort_by_cached_key(|row| (replies::hide_drawn(row), row.clone()));
    rows
}
