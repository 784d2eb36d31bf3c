//! The same SQL, sent to a cluster and to a real PostgreSQL server, must give the same answers.

mod client;
mod collations;
mod concurrent;
mod coverage;
mod crossed;
mod expression;
mod generated;
mod grouped;
mod isolation;
mod json_paths;
mod literal;
mod locales;
mod migration;
mod migrations;
mod partitions;
mod pattern;
mod pgp;
mod plans;
mod query;
mod schedules;
mod scripts;
mod short_cuts;
mod statement;
mod template;
mod text_order;
mod text_search;
mod trigrams;

use ledgerline_testbed::{Cluster, Postgres};

/// `DIFFERENTIAL_LANGUAGE=en_US` runs a test that knows nothing of locales in databases of that one.
fn language() -> Option<String> {
    std::env::var("DIFFERENTIAL_LANGUAGE").ok()
}

struct Servers {
    cluster: Cluster,
    postgres: Postgres,
}

impl Servers {
    async fn start() -> Servers {
        if let Some(language) = language() {
            return Servers::start_in(&language).await;
        }
        let cluster = Cluster::up("--replicas 0").await;
        let postgres = Postgres::start(&cluster.site).await;
        cluster.writer().await;
        Servers { cluster, postgres }
    }

    /// The two addresses lead to databases in the locale of `language`, which have its name in lower case.
    async fn start_in(language: &str) -> Servers {
        let cluster = Cluster::up("--replicas 0").await;
        let postgres = Postgres::start_knowing(&cluster.site, &[], &[language]).await;
        cluster.writer().await;
        let mut servers = Servers { cluster, postgres };
        let options = format!("TEMPLATE template0 LOCALE '{language}.UTF-8'");
        [servers.postgres.dsn, servers.cluster.dsn] =
            servers.create_both(&language.to_lowercase(), &options).await;
        servers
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
