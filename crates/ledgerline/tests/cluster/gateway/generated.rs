//! Sessions that change their state, pipeline, cancel and idle, while the writer's role moves, nodes are
//! killed and paused, and the gateway dies. Each session is checked against a model of its own, and the
//! table against what the clients were told. `GATEWAY_SEED` and `GATEWAY_ROUNDS` choose another run.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::join_all;
use ledgerline_testbed::{Cluster, PATIENCE, Signal, query};
use parking_lot::Mutex;
use rand::prelude::*;
use tokio::time::{sleep, timeout};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Config, Error, Statement};

use super::{Connection, SMALL};

const WRITERS: u64 = 16;
const READERS: u64 = 4;
/// A handover waits this long for a transaction.
const SHORT_TRANSACTION: Duration = Duration::from_millis(200);
/// The table has no key, so that a request which ran twice would show.
const SCHEMA: &str =
    "CREATE TABLE marks (id bigint, note text); CREATE SEQUENCE drawn; CREATE ROLE clerk;
    GRANT ALL ON marks, drawn TO clerk; CREATE TABLE clock (id int PRIMARY KEY, ticks bigint);
    INSERT INTO clock VALUES (1, 0)";
/// What ties a session to its node, and a query that gives `t` while that lasts.
const TIES: [(&str, &str); 4] = [
    (
        "SELECT pg_advisory_lock_shared(7)",
        "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()",
    ),
    ("CREATE TEMP TABLE own AS SELECT true AS held", "SELECT held FROM own"),
    ("DECLARE kept CURSOR WITH HOLD FOR SELECT true FROM generate_series(1, 9999)", "FETCH kept"),
    ("LISTEN news", "SELECT count(*) = 1 FROM pg_listening_channels()"),
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Switchover,
    /// The writer gets SIGTERM, and so hands over before it ends.
    StopWriter,
    KillWriter,
    PauseWriter,
    KillReplica,
    KillGateway,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Told {
    Committed,
    Failed,
    Unknown,
}

#[derive(Default)]
struct Record {
    /// Each fault, from when it began until a request could no longer be caught by it.
    faults: Mutex<Vec<(Fault, Instant, Option<Instant>)>>,
    /// The ids that were inserted together, and what their client was told.
    writes: Mutex<Vec<(Vec<i64>, Told)>>,
    next_id: AtomicI64,
    acknowledged_ticks: AtomicI64,
    /// How often a session found its state whole on another node.
    survivals: AtomicUsize,
    is_over: AtomicBool,
}

impl Record {
    /// Says whether one of these faults has been under way at any time from `since` until now.
    fn has_had(&self, kinds: &[Fault], since: Instant) -> bool {
        let faults = self.faults.lock();
        faults
            .iter()
            .any(|(kind, _, end)| kinds.contains(kind) && end.is_none_or(|end| end >= since))
    }

    fn new_ids(&self, count: usize) -> Vec<i64> {
        (0..count).map(|_| self.next_id.fetch_add(1, SeqCst)).collect()
    }
}

/// One connection, and what it must be like.
struct Session {
    connection: Connection,
    opened: Instant,
    insert: Statement,
    /// The values of `app.k0` and the rest. That of the first is `login` after a reset.
    settings: [String; 3],
    is_clerk: bool,
    /// What `EXECUTE pN(0)` gives.
    prepared: BTreeMap<u8, i32>,
    /// Statements that the protocol has prepared, each with what it gives.
    parsed: Vec<(Statement, i32)>,
    last_value: Option<String>,
    tie: Option<&'static str>,
    node: String,
    /// The writes of the present step that have had no reply.
    unanswered: Vec<Vec<i64>>,
    /// Whether the present step may outlast a handover's patience.
    may_be_long: bool,
}

impl Session {
    async fn open(config: &Config) -> Option<Self> {
        let (opened, connection) = (Instant::now(), connect(config).await);
        Some(Self {
            insert: connection.client.prepare("INSERT INTO marks VALUES ($1, $2)").await.ok()?,
            connection,
            opened,
            settings: ["login", "", ""].map(str::to_owned),
            is_clerk: false,
            prepared: BTreeMap::new(),
            parsed: Vec::new(),
            last_value: None,
            tie: None,
            node: String::new(),
            unanswered: Vec::new(),
            may_be_long: false,
        })
    }

    async fn step(&mut self, random: &mut StdRng, record: &Record) -> Result<(), Error> {
        let client = &self.connection.client;
        let (key, name, value) =
            (random.random_range(0..3), random.random_range(0..4), random.random::<u16>());
        self.may_be_long = false;
        match random.random_range(0..100) {
            0..8 => {
                query(client, &format!("SET app.k{key} = '{value}'")).await?;
                self.settings[key] = value.to_string();
            }
            8..10 => {
                query(client, "RESET ALL").await?;
                self.settings = ["login", "", ""].map(str::to_owned);
            }
            10..14 => {
                query(client, if self.is_clerk { "RESET ROLE" } else { "SET ROLE clerk" }).await?;
                self.is_clerk = !self.is_clerk;
            }
            14..22 if self.prepared.remove(&name).is_some() => {
                query(client, &format!("DEALLOCATE p{name}")).await?;
            }
            14..22 => {
                query(client, &format!("SELECT 1; PREPARE p{name}(int) AS SELECT $1 + {value}"))
                    .await?;
                self.prepared.insert(name, value.into());
            }
            22..28 => {
                self.parsed.retain(|_| random.random_ratio(4, 5));
                self.parsed
                    .push((client.prepare(&format!("SELECT $1 + {value}")).await?, value.into()));
            }
            28..33 => self.last_value = Some(query(client, "SELECT nextval('drawn')").await?),
            33..35 if self.tie.is_none() && !self.is_clerk && random.random_ratio(1, 8) => {
                let (tie, check) = TIES[usize::from(name)];
                self.tie = Some(check);
                // The session may have moved since its last check, and must stay on this node from now on.
                self.node = query(client, &format!("{tie}; SELECT pg_postmaster_start_time()"))
                    .await?
                    .trim()
                    .to_owned();
            }
            33..38 => {
                self.may_be_long = true;
                self.sleep_and_cancel().await?;
            }
            38..65 => {
                let count = if random.random() { 1 } else { random.random_range(2..200) };
                let note = "x".repeat(if random.random_ratio(1, 10) { 600_000 / count } else { 3 });
                self.insert_pipelined(record.new_ids(count), &note, record).await?;
            }
            65..80 => {
                self.may_be_long = true;
                self.transact(key, value, record.new_ids(2), random.random(), record).await?;
            }
            _ => self.check(record).await?,
        }
        Ok(())
    }

    async fn sleep_and_cancel(&self) -> Result<(), Error> {
        let client = &self.connection.client;
        let cancel = async {
            loop {
                sleep(Duration::from_millis(20)).await;
                self.connection.cancel().await;
            }
        };
        // The library does not wait until a cancel has been taken, so a late one needs something to strike.
        let outcome = tokio::select! {
            outcome = query(client, "SELECT pg_sleep(3600)") => outcome,
            () = cancel => unreachable!(),
        };
        sleep(Duration::from_millis(300)).await;
        Some(outcome.unwrap_err())
            .filter(|it| it.code() != Some(&SqlState::QUERY_CANCELED))
            .map_or(Ok(()), Err)
    }

    async fn insert_pipelined(
        &mut self,
        ids: Vec<i64>,
        note: &str,
        record: &Record,
    ) -> Result<(), Error> {
        let (client, insert) = (&self.connection.client, &self.insert);
        let outcomes = join_all(
            ids.iter().map(|&id| async move { client.execute(insert, &[&id, &note]).await }),
        )
        .await;
        let (mut last_error, is_burst) = (None, ids.len() > 1);
        for (id, outcome) in ids.into_iter().zip(outcomes) {
            match outcome {
                Ok(_) => record.writes.lock().push((vec![id], Told::Committed)),
                Err(error) if error.as_db_error().is_some_and(|it| it.severity() == "ERROR") => {
                    record.writes.lock().push((vec![id], Told::Failed));
                    // A node that is behind refuses pipelined requests, with or without a gateway. The
                    // table must then lack them, and the session must go on as it was.
                    if !(is_burst && error.code() == Some(&SqlState::INSUFFICIENT_RESOURCES)) {
                        last_error = Some(error);
                    }
                }
                Err(error) => {
                    // The first of these has the connection's last message, which speaks for them all.
                    if self.unanswered.is_empty() {
                        last_error = Some(error);
                    }
                    self.unanswered.push(vec![id]);
                }
            }
        }
        last_error.map_or(Ok(()), Err)
    }

    async fn transact(
        &mut self,
        key: usize,
        value: u16,
        ids: Vec<i64>,
        commits: bool,
        record: &Record,
    ) -> Result<(), Error> {
        let client = &self.connection.client;
        let other = (key + 1) % 3;
        query(
            client,
            &format!("BEGIN; SET app.k{key} = '{value}'; SET LOCAL app.k{other} = 'local'"),
        )
        .await?;
        for id in &ids {
            client.execute(&self.insert, &[id, &""]).await?;
        }
        if !commits {
            return query(client, "ROLLBACK").await.map(drop);
        }
        self.unanswered.push(ids);
        query(client, "COMMIT").await?;
        record.writes.lock().extend(self.unanswered.drain(..).map(|ids| (ids, Told::Committed)));
        self.settings[key] = value.to_string();
        Ok(())
    }

    async fn check(&mut self, record: &Record) -> Result<(), Error> {
        let client = &self.connection.client;
        let state = "SELECT current_setting('app.k0'), current_setting('app.k1', true), current_setting('app.k2', true),
            current_user = 'clerk', (SELECT count(*) FROM pg_prepared_statements)";
        let (role, count) =
            (if self.is_clerk { 't' } else { 'f' }, 1 + self.prepared.len() + self.parsed.len());
        assert_eq!(
            query(client, state).await?,
            format!("{}|{role}|{count}", self.settings.join("|"))
        );
        for (name, value) in &self.prepared {
            assert_eq!(query(client, &format!("EXECUTE p{name}(0)")).await?, value.to_string());
        }
        for (statement, value) in &self.parsed {
            assert_eq!(client.query_one(statement, &[&0]).await?.get::<_, i32>(0), *value);
        }
        if let Some(value) = &self.last_value {
            assert_eq!(
                query(client, "SELECT lastval(), currval('drawn')").await?,
                format!("{value}|{value}")
            );
        }
        if let Some(check) = self.tie.filter(|_| !self.is_clerk) {
            assert_eq!(query(client, check).await?, "t", "{check}");
        }
        let node = query(client, "SELECT pg_postmaster_start_time()").await?;
        if ![&node, ""].contains(&&*std::mem::replace(&mut self.node, node.clone())) {
            assert_eq!(self.tie, None);
            record.survivals.fetch_add(1, SeqCst);
        }
        Ok(())
    }

    /// Checks that the error of a step which began at `began` has an excuse, and records what it says.
    async fn fail(self, error: Error, began: Instant, record: &Record) {
        use Fault::*;
        let (took, shown) = (began.elapsed(), format!("{error:?}"));
        let tail = self.connection.tail.clone();
        let said = self.connection.last_words(error).await;
        let is_gateway_dead = record.has_had(&[KillGateway], self.opened);
        let is_planned = record.has_had(&[Switchover, StopWriter], began);
        let is_excused = is_gateway_dead
            || record.has_had(&[KillWriter, PauseWriter], began)
            || is_planned && self.may_be_long && took >= SHORT_TRANSACTION
            || self.tie.is_some()
                && record.has_had(&[Switchover, StopWriter, KillWriter, PauseWriter], self.opened);
        assert!(is_excused, "after {took:?}: {shown}, {said:?}; {:?}", record.faults.lock());
        let told = match said.map(|said| said.code().clone()).or_else(|| tail.fatal_state()) {
            Some(state) if state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => Told::Unknown,
            Some(state) => {
                assert!(
                    ["40", "57"].contains(&&state.code()[..2])
                        || state == SqlState::READ_ONLY_SQL_TRANSACTION,
                    "{state:?}: {shown}"
                );
                Told::Failed
            }
            None => {
                assert!(is_gateway_dead, "a connection ended without a word: {shown}");
                Told::Unknown
            }
        };
        record.writes.lock().extend(self.unanswered.into_iter().map(|ids| (ids, told)));
    }
}

async fn connect(config: &Config) -> Connection {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match Connection::open(config).await {
            Ok(connection) => return connection,
            Err(error) => assert!(Instant::now() < deadline, "{error:?}"),
        }
        sleep(Duration::from_millis(20)).await;
    }
}

async fn write(mut config: Config, mut random: StdRng, record: Arc<Record>) {
    let groups = ["off", "always"].choose(&mut random).unwrap();
    config.options(format!("-c app.k0=login -c ledgerline.group_calls={groups}"));
    // Some sessions are idle through whole faults, and others hardly ever.
    let longest_pause = *[2, 30, 600].choose(&mut random).unwrap();
    while !record.is_over.load(SeqCst) {
        let Some(mut session) = Session::open(&config).await else { continue };
        while !record.is_over.load(SeqCst) {
            let began = Instant::now();
            let step = timeout(PATIENCE, session.step(&mut random, &record)).await;
            if let Err(error) = step.expect("a request had no reply") {
                session.fail(error, began, &record).await;
                break;
            }
            sleep(Duration::from_millis(random.random_range(0..longest_pause))).await;
        }
    }
}

async fn tick(config: Config, record: Arc<Record>) {
    while !record.is_over.load(SeqCst) {
        let ticker = connect(&config).await;
        let sql = "UPDATE clock SET ticks = ticks + 1 RETURNING ticks";
        while let (Ok(ticks), false) =
            (query(&ticker.client, sql).await, record.is_over.load(SeqCst))
        {
            record.acknowledged_ticks.store(ticks.parse().unwrap(), SeqCst);
        }
    }
}

/// A replica may refuse a read. It may not answer with less than was seen or acknowledged before.
async fn read(config: Config, record: Arc<Record>) -> usize {
    let (mut seen, mut moves) = (0, 0);
    while !record.is_over.load(SeqCst) {
        let reader = connect(&config).await;
        let mut node = None;
        while !record.is_over.load(SeqCst) && !reader.client.is_closed() {
            let least = record.acknowledged_ticks.load(SeqCst).max(seen);
            let sql = "SELECT ticks, pg_postmaster_start_time() FROM clock";
            let outcome =
                timeout(PATIENCE, query(&reader.client, sql)).await.expect("a read had no reply");
            if let Some((ticks, started)) =
                outcome.as_deref().ok().and_then(|row| row.split_once('|'))
            {
                seen = ticks.parse().unwrap();
                assert!(seen >= least, "a reader went back from {least} to {seen}");
                moves +=
                    usize::from(node.replace(started.to_owned()).is_some_and(|old| old != started));
            }
            sleep(Duration::from_millis(10)).await;
        }
    }
    moves
}

async fn inflict(fault: Fault, cluster: &Cluster, record: &Record) {
    let status = cluster.until_healthy().await;
    let victim = match fault {
        Fault::KillReplica => &status.with_role("replica")[0].name,
        Fault::KillGateway => "gateway",
        _ => &status.writer().name,
    };
    record.faults.lock().push((fault, Instant::now(), None));
    match fault {
        Fault::Switchover => drop(cluster.run("switchover").await),
        Fault::StopWriter => {
            cluster.signal(victim, Signal::TERM);
            cluster.until_gone(victim).await;
        }
        Fault::PauseWriter => cluster.signal(victim, Signal::STOP),
        Fault::KillWriter | Fault::KillReplica | Fault::KillGateway => {
            cluster.kill(&[victim]).await
        }
    }
    // The gateway takes 0.3 s to doubt a silent node, and hears of a dead process at once.
    sleep(Duration::from_millis(if fault == Fault::PauseWriter { 1000 } else { 200 })).await;
    record.faults.lock().last_mut().unwrap().2 = Some(Instant::now());
    match fault {
        Fault::Switchover => {}
        Fault::PauseWriter => {
            cluster
                .until_status("another node writes", |it| it.writable && it.epoch > status.epoch)
                .await;
            cluster.signal(victim, Signal::CONT);
        }
        _ => cluster.start(&[victim]).await,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_keep_their_state_and_each_write_happens_as_its_client_was_told() {
    use Fault::*;
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut random = StdRng::seed_from_u64(setting("GATEWAY_SEED", 1));
    let cluster = Cluster::up(SMALL).await;
    query(&cluster.writer().await, SCHEMA).await.unwrap();
    let config: Config = cluster.dsn.parse().unwrap();
    let replicas: Config = cluster.status().await.gateway.unwrap().replicas_dsn.parse().unwrap();

    let record = Arc::<Record>::default();
    let writers = (0..WRITERS).map(|_| {
        tokio::spawn(write(config.clone(), StdRng::from_rng(&mut random), record.clone()))
    });
    let writers =
        Vec::from_iter(writers.chain([tokio::spawn(tick(config.clone(), record.clone()))]));
    let readers =
        Vec::from_iter((0..READERS).map(|_| tokio::spawn(read(replicas.clone(), record.clone()))));
    for _ in 0..setting("GATEWAY_ROUNDS", 1) {
        let mut faults = vec![
            StopWriter,
            StopWriter,
            KillWriter,
            KillWriter,
            PauseWriter,
            KillReplica,
            KillGateway,
        ];
        faults.extend([Switchover; 5]);
        faults.shuffle(&mut random);
        for fault in faults {
            sleep(Duration::from_millis(random.random_range(500..1500))).await;
            inflict(fault, &cluster, &record).await;
        }
    }
    cluster.until_healthy().await;
    record.is_over.store(true, SeqCst);
    for writer in writers {
        writer.await.unwrap();
    }
    let readers_moves: usize = join_all(readers).await.into_iter().map(Result::unwrap).sum();

    let stored = query(&cluster.writer().await, "SELECT id FROM marks").await.unwrap();
    let mut counts = BTreeMap::<i64, usize>::new();
    stored.lines().for_each(|id| *counts.entry(id.parse().unwrap()).or_default() += 1);
    let writes = record.writes.lock();
    for (ids, told) in writes.iter() {
        let found = Vec::from_iter(ids.iter().map(|id| counts.remove(id).unwrap_or(0)));
        let allowed: &[usize] = match told {
            Told::Committed => &[1],
            Told::Failed => &[0],
            Told::Unknown => &[0, 1],
        };
        assert!(
            allowed.iter().any(|&count| found == vec![count; ids.len()]),
            "{ids:?}: {told:?}, {found:?}"
        );
    }
    assert_eq!(counts, BTreeMap::new(), "these were never committed");
    let (survivals, told) =
        (record.survivals.load(SeqCst), |wanted| writes.iter().filter(|it| it.1 == wanted).count());
    println!(
        "{} committed, {} failed, {} unknown; {survivals} moves of writers, and {readers_moves} of readers",
        told(Told::Committed),
        told(Told::Failed),
        told(Told::Unknown)
    );
    assert!(survivals >= WRITERS as usize && readers_moves > 0);
}
