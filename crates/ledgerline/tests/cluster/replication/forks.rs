//! A PostgreSQL source that is promoted, or whose disk is put back, and that then uses positions again.

use ledgerline_testbed::{Cluster, Postgres, connect, query, until};
use tokio_postgres::Client;

use super::{servers, until_true};

/// It has no key, so a row that was applied twice would show.
const TABLE: &str = "CREATE TABLE t (id int)";
const IDS: &str = "SELECT string_agg(id::text, ' ' ORDER BY id) FROM t";

struct Pair {
    postgres: Postgres,
    subscriber: Client,
    _cluster: Cluster,
}

impl Pair {
    /// Both sides have the row 1.
    async fn new() -> Pair {
        let (_cluster, postgres, [subscriber, _]) = servers().await;
        let pair = Pair { postgres, subscriber, _cluster };
        pair.write(&format!(
            "{TABLE}; CREATE TABLE other (n int); CREATE PUBLICATION p FOR TABLE t"
        ))
        .await;
        pair.ask(TABLE).await;
        let dsn = &pair.postgres.dsn;
        pair.ask(&format!("CREATE SUBSCRIPTION s CONNECTION '{dsn}' PUBLICATION p")).await;
        until_true(&pair.subscriber, "SELECT srsubstate = 'r' FROM pg_subscription_rel").await;
        pair.replicate("INSERT INTO t VALUES (1)").await;
        pair
    }

    async fn ask(&self, sql: &str) -> String {
        query(&self.subscriber, sql).await.unwrap()
    }

    async fn write(&self, sql: &str) -> String {
        query(&connect(&self.postgres.dsn).await.unwrap(), sql).await.unwrap()
    }

    async fn replicate(&self, sql: &str) {
        self.write(sql).await;
        let end = self.write("SELECT pg_current_wal_flush_lsn()").await;
        let has_it = format!("SELECT remote_lsn >= '{end}' FROM pg_replication_origin_status");
        until_true(&self.subscriber, &has_it).await;
    }

    /// The source loses `lost`, runs `instead`, and has a longer log than before by the time the
    /// subscription sees it. Returns the error that stops the subscription, and the rows that it has.
    async fn fork(mut self, lost: &str, is_promoted: bool, instead: &str) -> (String, String) {
        self.postgres.back_up().await;
        self.replicate(&format!("INSERT INTO other SELECT generate_series(1, 9999); {lost}")).await;
        self.ask("ALTER SUBSCRIPTION s DISABLE").await;
        until_true(&self.subscriber, "SELECT count(pid) = 0 FROM pg_stat_subscription").await;
        self.postgres.put_back().await;
        if is_promoted {
            self.postgres.promote().await;
        }
        self.write(instead).await;
        self.write("INSERT INTO other SELECT generate_series(1, 99999); INSERT INTO t VALUES (9)")
            .await;
        self.ask("ALTER SUBSCRIPTION s ENABLE").await;
        // The refusal must outlast further attempts.
        let count = self.ask("SELECT apply_error_count FROM pg_stat_subscription_stats").await;
        let outcome = format!(
            "SELECT last_error FROM pg_stat_subscription_stats
             WHERE last_error ~ 'cannot continue' AND apply_error_count > {count} + 1
             UNION ALL SELECT 'it went on' FROM t WHERE id = 9"
        );
        let ended = async || Some(self.ask(&outcome).await).filter(|it| !it.is_empty());
        (until("it stops or goes on", ended).await, self.ask(IDS).await)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_was_behind_when_it_was_promoted_is_refused() {
    let pair = Pair::new().await;
    let (error, ids) =
        pair.fork("INSERT INTO t VALUES (2)", true, "INSERT INTO t VALUES (3)").await;
    assert!(error.contains("its history lacks timeline 1"), "{error}");
    assert_eq!(ids, "1 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_lacks_an_applied_commit_is_refused() {
    let (error, ids) = Pair::new().await.fork("INSERT INTO t VALUES (2)", false, "").await;
    assert!(error.contains("its log lacks the commit"), "{error}");
    assert_eq!(ids, "1 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_commit_at_a_position_that_was_passed_in_idleness_is_not_skipped() {
    let (error, ids) = Pair::new().await.fork("", false, "INSERT INTO t VALUES (3)").await;
    assert!(error.contains("its log has a new commit"), "{error}");
    assert_eq!(ids, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn crashes_and_promotions_that_lose_nothing_are_followed() {
    let mut pair = Pair::new().await;
    for id in [2, 4] {
        // A crash sets the slot back, so the last transaction comes again.
        pair.postgres.crash_and_restart().await;
        pair.replicate(&format!("INSERT INTO t VALUES ({id})")).await;
        pair.postgres.promote().await;
        pair.replicate(&format!("INSERT INTO t VALUES ({id} + 1)")).await;
    }
    assert_eq!(pair.ask(IDS).await, "1 2 3 4 5");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_source_that_lacks_its_timelines_history_file_is_followed() {
    let mut pair = Pair::new().await;
    pair.postgres.promote().await;
    pair.replicate("INSERT INTO t VALUES (2)").await;
    pair.write("SELECT pg_switch_wal(); CHECKPOINT").await;
    pair.replicate("INSERT INTO t VALUES (3)").await;
    let directory = pair.write("SHOW data_directory").await;
    std::fs::remove_file(format!("{directory}/pg_wal/00000002.history")).unwrap();
    for id in [4, 5] {
        pair.write("SELECT pg_terminate_backend(pid) FROM pg_stat_replication").await;
        pair.replicate(&format!("INSERT INTO t VALUES ({id})")).await;
    }
    assert_eq!(pair.ask(IDS).await, "1 2 3 4 5");
}
