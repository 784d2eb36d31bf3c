//! The same SQL, sent to a cluster and to a real PostgreSQL server, must give the same answers.

mod client;
mod concurrent;
mod coverage;
mod crossed;
mod expression;
mod generated;
mod grouped;
mod isolation;
mod literal;
mod locales;
mod migration;
mod migrations;
mod partitions;
mod pattern;
mod plans;
mod query;
mod schedules;
mod scripts;
mod statement;
mod template;
mod text_search;

use ledgerline_testbed::{Cluster, Postgres};

struct Servers {
    cluster: Cluster,
    postgres: Postgres,
}

impl Servers {
    async fn start() -> Servers {
        let cluster = Cluster::up("--replicas 0").await;
        let postgres = Postgres::start(&cluster.site).await;
        cluster.writer().await;
        Servers { cluster, postgres }
    }

    fn ours(&self) -> String {
        self.cluster.dsn.clone()
    }

    fn theirs(&self) -> String {
        self.postgres.dsn.clone()
    }

    /// Makes a PostgreSQL database whose letters are Unicode's, as those of our text search are.
    /// All else follows the locale C, which takes any character beyond ASCII for a letter.
    async fn theirs_for_text_search(&self) -> String {
        self.postgres.create_database_with("search", "TEMPLATE template0 LC_CTYPE 'C.UTF-8'").await
    }
}
