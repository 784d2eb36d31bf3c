//! The process's real memory stays near the budget. This has a binary to itself, since any other
//! test's memory would be counted too.

#[allow(dead_code, reason = "it is shared with the other tests")]
#[path = "server/node.rs"]
mod node;
#[allow(dead_code, reason = "it is shared with the other tests")]
#[path = "server/raw.rs"]
mod raw;

use std::alloc::System;
use std::sync::Arc;

use ledgerline_memory::meter::Metered;
use node::Node;
use tokio::task::JoinSet;

#[global_allocator]
static ALLOCATOR: Metered<System> = Metered(System);

const SESSIONS: usize = 64;
const BUDGET_BYTES: usize = 256 << 20;

/// Keeps the other tests waiting, and starts the peak again from what is resident now.
async fn take_turn() -> tokio::sync::MutexGuard<'static, ()> {
    static TURN: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let turn = TURN.lock().await;
    std::fs::write("/proc/self/clear_refs", "5").ok();
    turn
}

fn peak_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() << 10
}

#[tokio::test]
async fn many_sessions_that_compile_huge_statements_at_once_fail_and_the_node_lives() {
    let _turn = take_turn().await;
    let node = Node::writer_with(|config| config.threads = 4);
    node.engine.memory().set_limit(BUDGET_BYTES);
    let mut owner = node.raw().await;
    // The lock keeps each statement alive, after it has been compiled, until all have arrived.
    owner.query("CREATE TABLE t (n int)").await;
    owner.query("BEGIN; LOCK t").await;
    let before = peak_resident_bytes();

    let text = Arc::new(format!("SELECT FROM t WHERE n IN (n{})", ",n+1".repeat(20_000)));
    let mut sessions = JoinSet::new();
    for _ in 0..SESSIONS {
        let (mut raw, text) = (node.raw().await, text.clone());
        sessions.spawn(async move { raw.query(&text).await });
    }
    // No more than a quarter of them can fit.
    for _ in 0..SESSIONS * 3 / 4 {
        assert_eq!(sessions.join_next().await.unwrap().unwrap(), "ERROR 53200, ready I");
    }
    owner.query("COMMIT").await;
    sessions.join_all().await;

    let growth = peak_resident_bytes() - before;
    println!("resident memory grew by {} MB", growth >> 20);
    assert!(growth < 2 * BUDGET_BYTES, "resident memory grew by {} MB", growth >> 20);
    assert_eq!(owner.query(&text).await, "T, SELECT 0, ready I");
}

#[tokio::test]
async fn a_row_or_a_key_that_repeats_one_large_value_is_refused_before_it_is_written_out() {
    let _turn = take_turn().await;
    let node = Node::writer();
    let mut raw = node.raw().await;
    let columns = |count| (0..count).map(|n| format!("c{n} text")).collect::<Vec<_>>().join(", ");
    let key: Vec<_> = (0..32).map(|n| format!("c{n}")).collect();
    let tables = format!(
        "CREATE TABLE wide ({}); CREATE TABLE keyed ({}, PRIMARY KEY ({}))",
        columns(32),
        columns(32),
        key.join(", ")
    );
    assert!(!raw.query(&tables).await.contains("ERROR"));
    let before = peak_resident_bytes();
    for table in ["wide", "keyed"] {
        let row = format!("SELECT x{} FROM repeat('x', 40000000) x", ", x".repeat(31));
        assert_eq!(raw.query(&format!("INSERT INTO {table} {row}")).await, "ERROR 54000, ready I");
    }
    let growth = peak_resident_bytes() - before;
    assert!(growth < 800 << 20, "resident memory grew by {} MB", growth >> 20);
}

#[tokio::test]
async fn a_result_row_that_repeats_one_large_value_is_charged_as_it_is_written() {
    let _turn = take_turn().await;
    let node = Node::writer();
    node.engine.memory().set_limit(64 << 20);
    let mut raw = node.raw().await;
    let row =
        format!("SELECT x{} FROM (SELECT repeat('x', 10000000) x OFFSET 0) s", ", x".repeat(89));
    let before = peak_resident_bytes();
    for text in
        [format!("COPY ({row}) TO STDOUT"), format!("COPY ({row}) TO STDOUT (FORMAT binary)"), row]
    {
        assert!(raw.query(&text).await.ends_with("ERROR 53200, ready I"));
    }
    let growth = peak_resident_bytes() - before;
    assert!(growth < 500 << 20, "resident memory grew by {} MB", growth >> 20);
}
