//! A standby region refuses reads once it is too far behind, unless the session accepts that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use tokio_postgres::error::SqlState;

use crate::node::Node;

const SECOND: i64 = 1_000_000;

#[tokio::test]
async fn a_standby_region_that_is_behind_or_cannot_tell_refuses_reads_on_every_path() {
    let source = Node::writer();
    let setup = "CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
        CREATE FUNCTION balance() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT balance FROM accounts); END'";
    source.client().await.batch_execute(setup).await.unwrap();
    let as_of = Arc::new(AtomicI64::new(i64::MIN));
    let standby = Node::start(source.engine.clone(), source.volume.clone(), |config| {
        (config.follows_region, config.region_as_of) =
            (Arc::new(AtomicBool::new(true)), as_of.clone());
    });
    let now = || source.engine.host().runtime.wall_micros();
    let reads = [
        "SELECT balance FROM accounts WHERE id = 1",
        "SELECT balance()",
        "DO 'BEGIN ASSERT balance() = 100; END'",
        "COPY accounts TO STDOUT",
    ];
    for groups in ["off", "always"] {
        let client = standby.client().await;
        client.batch_execute(&format!("SET ledgerline.group_calls = {groups}")).await.unwrap();
        let prepared = client.prepare(reads[0]).await.unwrap();
        for (limit, behind, is_served) in [
            ("DEFAULT", Some(-14), true),
            ("DEFAULT", Some(0), true),
            ("DEFAULT", Some(16), false),
            ("DEFAULT", Some(-3600), false),
            ("DEFAULT", None, false),
            ("'1h'", Some(1800), true),
            ("'1h'", None, false),
            ("0", None, true),
        ] {
            as_of.store(behind.map_or(i64::MIN, |seconds| now() - seconds * SECOND), SeqCst);
            client
                .batch_execute(&format!("SET ledgerline.max_region_lag = {limit}"))
                .await
                .unwrap();
            for _ in 0..3 {
                assert_eq!(
                    client.query(&prepared, &[]).await.is_ok(),
                    is_served,
                    "{limit}, {behind:?}"
                );
            }
            for read in reads.iter().filter(|_| !is_served) {
                let refusal = client.batch_execute(read).await.unwrap_err();
                assert_eq!(refusal.code(), Some(&SqlState::CANNOT_CONNECT_NOW), "{read}");
            }
        }
    }
}
