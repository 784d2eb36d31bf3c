//! The `sqllogictest` files in `crates/sql/tests/logic`, one for each feature. PostgreSQL must pass them too,
//! which shows that what they expect is right.

use std::path::Path;

use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};
use tokio_postgres::Client;

use super::Servers;
use super::client::{Failure, connect_in, run_simply};

struct Database(Client);

#[async_trait::async_trait]
impl AsyncDB for Database {
    type Error = Failure;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Failure> {
        let answer = run_simply(&self.0, sql).await?;
        let Some(first) = answer.rows.first() else {
            return Ok(DBOutput::StatementComplete(answer.count));
        };
        let types = vec![DefaultColumnType::Text; first.len()];
        let show = |cell: Option<String>| match cell {
            None => "NULL".into(),
            Some(text) if text.trim().is_empty() => "(empty)".into(),
            Some(text) => text,
        };
        Ok(DBOutput::Rows {
            types,
            rows: answer.rows.into_iter().map(|row| row.into_iter().map(show).collect()).collect(),
        })
    }

    async fn shutdown(&mut self) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn each_feature_behaves_as_its_script_says() {
    let servers = Servers::start().await;
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sql/tests/logic");
    let mut failures = Vec::new();
    for entry in folder.read_dir().expect("the scripts") {
        let path = entry.expect("a script").path();
        let feature = path.file_stem().and_then(|stem| stem.to_str()).expect("a name");
        let schema = format!("test_{feature}");
        for (server, address) in [("PostgreSQL", servers.theirs()), ("Ledgerline", servers.ours())]
        {
            let mut runner =
                Runner::new(async || Ok(Database(connect_in(&address, &schema).await)));
            for record in sqllogictest::parse_file(&path).expect("a valid script") {
                if let Err(error) = runner.run_async(record).await {
                    failures.push(format!("{server}: {}", error.display(false)));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{}", failures.len(), failures.join("\n"));
}
