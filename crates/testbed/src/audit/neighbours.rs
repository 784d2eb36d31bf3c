//! Faults in which nothing breaks: one client makes heavy but lawful use of the writer. Its own work
//! must succeed, and the recorded clients must go on being served, by the same writer.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use ledgerline_audit::check::LONGEST_WAIT_BESIDE_A_NEIGHBOUR;
use ledgerline_audit::client::{Connection, Error, Target};
use tokio::time::sleep;

/// Work that has no end of its own goes on for long enough that to be stuck behind it fails the check.
const ENDURANCE: Duration = Duration::from_micros(2 * LONGEST_WAIT_BESIDE_A_NEIGHBOUR);
const WIDE_PAD_BYTES: u64 = 1500;
const NARROW_PAD_BYTES: u64 = 80;
const TABLES_PER_TRANSACTION: u64 = 100;
const PLANNED_TERMS: usize = 200_000;
const OUT_OF_MEMORY: &str = "53200";
const QUERY_CANCELED: &str = "57014";

pub(super) struct Neighbour<'a> {
    pub target: &'a Target,
    /// The writer's SQL address.
    pub address: String,
    /// The share of its full size that the work is to have.
    pub percent: u64,
}

impl Neighbour<'_> {
    /// Each new row goes between two old ones, so the statement changes every leaf of the table.
    pub async fn insert_between_keys(&self) -> Result<(), Error> {
        let rows = self.scaled((1 << 30) / WIDE_PAD_BYTES);
        let insert = format!(
            "INSERT INTO neighbour SELECT 2 * g + 1, -1, repeat('z', {WIDE_PAD_BYTES})
             FROM generate_series(1, {rows}) g"
        );
        self.change_table(rows, WIDE_PAD_BYTES, &[&insert]).await
    }

    pub async fn update_every_row(&self) -> Result<(), Error> {
        let statements = ["CREATE INDEX ON neighbour (v)", "UPDATE neighbour SET v = -1 - v"];
        self.change_table(self.scaled(4_000_000), NARROW_PAD_BYTES, &statements).await
    }

    pub async fn drop_large_schema(&self) -> Result<(), Error> {
        let mut session = self.connect().await?;
        session.query("CREATE SCHEMA neighbours").await?;
        for first in (0..self.scaled(3000)).step_by(TABLES_PER_TRANSACTION as usize) {
            let create = |number| {
                format!("CREATE TABLE neighbours.t{number} (id serial PRIMARY KEY, s text UNIQUE);")
            };
            let script: String = (first..first + TABLES_PER_TRANSACTION).map(create).collect();
            session.query(&script).await?;
        }
        session.query("DROP SCHEMA neighbours CASCADE").await.map(drop)
    }

    /// One call takes quadratic time, so there is no boundary between rows at which to yield.
    pub async fn compute(&self) -> Result<(), Error> {
        self.keep_running("SELECT length(regexp_replace(repeat('a', 1000000), 'a.*b|a', 'x', 'g'))")
            .await
    }

    pub async fn plan(&self) -> Result<(), Error> {
        let terms: String = (0..PLANNED_TERMS).map(|it| format!(" AND balance <> {it}")).collect();
        self.keep_running(&format!("EXPLAIN SELECT 1 FROM accounts WHERE true{terms}")).await
    }

    /// Asks for far more than the sockets hold, from a table that the payments change.
    pub async fn never_read(&self) -> Result<(), Error> {
        let mut session = self.connect().await?;
        session.queue_query("SELECT *, repeat('x', 100000) FROM accounts")?;
        session.flush().await?;
        sleep(ENDURANCE).await;
        Ok(())
    }

    pub async fn make_temporary_objects(&self) -> Result<(), Error> {
        const SCRIPT: &str = "
            CREATE TEMP TABLE scratch (id int PRIMARY KEY);
            CREATE FUNCTION pg_temp.twice(n int) RETURNS int LANGUAGE plpgsql
                AS 'BEGIN RETURN 2 * n; END';
            INSERT INTO scratch VALUES (pg_temp.twice(1))";
        let mut sessions = Vec::new();
        for _ in 0..self.scaled(1000) {
            sessions.push(self.connect().await?);
        }
        let deadline = Instant::now() + ENDURANCE;
        let churn = async |mut session: Connection| {
            while Instant::now() < deadline {
                session.query(SCRIPT).await?;
                session.query("DROP FUNCTION pg_temp.twice(int); DROP TABLE scratch").await?;
                sleep(Duration::from_millis(rand::random_range(0..1000))).await;
            }
            // The last are left for the server to drop, when all the sessions end together.
            session.query(SCRIPT).await.map(|_| session)
        };
        try_join_all(sessions.into_iter().map(churn)).await.map(drop)
    }

    /// The memory is taken a little at a time, so the other clients meet a budget that is all but spent.
    pub async fn exhaust_memory(&self) -> Result<(), Error> {
        // The locks are what is refused. The sort spills, so without a bound it would fill the disk
        // before a large budget was spent.
        const HOARD: &str = "
            SELECT count(DISTINCT repeat('x', 1000) || g) FILTER (WHERE g <= 4000000),
                   count(pg_advisory_xact_lock(g))
            FROM generate_series(1, 1000000000) g";
        match self.connect().await?.query(HOARD).await {
            Err(Error::Server(error)) if error.code == OUT_OF_MEMORY => Ok(()),
            Err(error) => Err(error),
            Ok(_) => Err(Error::Setup("it was never refused".into())),
        }
    }

    fn scaled(&self, amount: u64) -> u64 {
        (amount * self.percent).div_ceil(100)
    }

    async fn connect(&self) -> Result<Connection, Error> {
        Connection::open(self.target, &self.address).await
    }

    /// Fills a table with even keys and runs `statements`, which must leave `rows` rows with a negative `v`.
    async fn change_table(&self, rows: u64, pad: u64, statements: &[&str]) -> Result<(), Error> {
        let mut session = self.connect().await?;
        let fill = format!(
            "CREATE TABLE neighbour (id bigint PRIMARY KEY, v bigint, pad text);
             INSERT INTO neighbour SELECT 2 * g, g * 7919 % 1000003, repeat('x', {pad})
             FROM generate_series(1, {rows}::bigint) g"
        );
        session.query(&fill).await?;
        for statement in statements {
            session.query(statement).await?;
        }
        let changed = session.query("SELECT count(*) FROM neighbour WHERE v < 0").await?;
        if changed != [[rows.to_string()]] {
            return Err(Error::Setup(format!("it wrote {rows} rows, and found {changed:?}")));
        }
        session.query("DROP TABLE neighbour").await.map(drop)
    }

    /// Starts the statement again whenever it ends, until a timeout ends the last.
    async fn keep_running(&self, statement: &str) -> Result<(), Error> {
        let mut session = self.connect().await?;
        let deadline = Instant::now() + ENDURANCE;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            session.query(&format!("SET statement_timeout = {}", left.as_millis() + 1)).await?;
            match session.query(statement).await {
                Err(Error::Server(error)) if error.code == QUERY_CANCELED => break,
                outcome => drop(outcome?),
            }
        }
        Ok(())
    }
}
