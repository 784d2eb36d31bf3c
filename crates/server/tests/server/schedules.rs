//! The schedules in `crates/sql/tests/schedules` must end as they do on PostgreSQL.

#[path = "schedule_runner.rs"]
mod runner;

use crate::node::Node;

#[tokio::test]
async fn every_schedule_gives_the_answers_of_postgresql() {
    let mut failures = Vec::new();
    for schedule in runner::schedules(true) {
        let node = Node::writer();
        failures.extend(schedule.play(&node.dsn().parse().unwrap(), true).await.err());
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
