//! The server's tests hold Ledgerline to the answers in crates/sql/tests/schedules. This test
//! shows that those answers are PostgreSQL's.

#[path = "../../../../server/tests/server/schedule_runner.rs"]
mod runner;

use tokio_postgres::Config;

use super::Servers;

#[tokio::test(flavor = "multi_thread")]
async fn the_recorded_answers_are_those_of_postgresql() {
    let servers = Servers::start().await;
    let mut config: Config = servers.theirs().parse().unwrap();
    let admin = runner::connect(&config).await;
    config.dbname("schedule");
    let mut failures = Vec::new();
    for schedule in runner::schedules(false) {
        admin.batch_execute("CREATE DATABASE schedule").await.unwrap();
        failures.extend(schedule.play(&config, false).await.err());
        admin.batch_execute("DROP DATABASE schedule WITH (FORCE)").await.unwrap();
        // Roles outlive a database.
        let made = "SELECT format('DROP ROLE %I', rolname) FROM pg_roles
            WHERE oid >= 16384 AND rolname <> current_user";
        for row in admin.query(made, &[]).await.unwrap() {
            admin.batch_execute(row.get(0)).await.unwrap();
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
