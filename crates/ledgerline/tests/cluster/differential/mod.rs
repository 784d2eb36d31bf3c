//! The same SQL, sent to a cluster and to a real PostgreSQL server, must give the same answers.

mod client;
mod expression;
mod generated;
mod isolation;
mod literal;
mod postgres;
mod query;
mod scripts;

use crate::harness::Cluster;
use postgres::Postgres;

struct Servers {
    cluster: Cluster,
    postgres: Postgres,
}

impl Servers {
    async fn start() -> Servers {
        let (postgres, cluster) = (Postgres::start(), Cluster::up("--replicas 0").await);
        cluster.writer().await;
        Servers { cluster, postgres }
    }

    fn ours(&self) -> String {
        self.cluster.dsn.clone()
    }

    fn theirs(&self) -> String {
        self.postgres.address()
    }
}
