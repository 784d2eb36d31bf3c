//! Runs a schedule on one server, and records what came back and when.
//!
//! Time is counted in rounds. A round sends one step, and ends when each request in flight has
//! either been answered or is seen in `pg_locks` to be waiting. So the interleaving is the
//! schedule's, and not the operating system's.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::select_all;
use ledgerline_audit::client::{Connection, ServerError, Target, text_row};

use crate::action::{SCHEMA, STAFF, USER};
use crate::schedule::{CAUGHT, Command, MAKE_COMMUTATIVE, MAX_SESSIONS, Step, session_name, setup};

/// How long to listen for an answer before asking the server who waits. It only saves questions.
const LISTEN: Duration = Duration::from_millis(1);
/// Only a hang takes this long, even on a busy machine.
const PATIENCE: Duration = Duration::from_secs(60);

/// All that came back for one request. A row is its values with commas between them.
#[derive(Clone, Debug, Default)]
pub struct Answer {
    /// The rows of each statement that returns any, sorted.
    pub results: Vec<Vec<String>>,
    /// The notices that a `DO` block raised, sorted.
    pub notices: Vec<String>,
    pub error: Option<ServerError>,
}

impl Answer {
    /// The position of each block whose handler ran, and the SQLSTATE that it caught.
    pub fn caught(&self) -> impl Iterator<Item = (usize, &str)> {
        self.notices.iter().filter_map(|notice| {
            let (position, state) = notice.strip_prefix(CAUGHT)?.trim().split_once(' ')?;
            Some((position.parse().ok()?, state))
        })
    }

    /// The SQLSTATE of each error, whether or not it was caught.
    pub fn states(&self) -> impl Iterator<Item = &str> {
        self.caught().map(|(_, state)| state).chain(self.error.as_ref().map(|error| &*error.code))
    }
}

impl std::fmt::Display for Answer {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        if let Some(error) = &self.error {
            return write!(f, "{error}");
        }
        let rows = self.results.iter().flatten().map(|row| format!("({row})"));
        write!(f, "[{}]", rows.chain(self.notices.clone()).collect::<Vec<_>>().join(", "))
    }
}

/// A step as it ran.
#[derive(Clone, Debug)]
pub struct Request {
    pub step: Step,
    /// The rounds in which it was sent and answered. They differ if it waited.
    pub sent: usize,
    pub answered: usize,
    pub answer: Answer,
}

impl Request {
    pub fn waited(&self) -> bool {
        self.answered > self.sent
    }
}

struct Session {
    connection: Connection,
    pid: String,
    /// What has come back so far, while a request is in flight.
    partial: Option<Answer>,
    in_transaction: bool,
    /// Whether it has run anything since it was last reset.
    used: bool,
    /// The payloads of the notifications that it has been sent.
    heard: Vec<String>,
}

impl Session {
    async fn open(target: &Target) -> Result<Session> {
        let mut connection = Connection::open(target, &target.addresses[0]).await?;
        let sql = format!("set search_path = {SCHEMA}; select pg_backend_pid()");
        let pid = connection.query(&sql).await?.concat().concat();
        Ok(Session {
            connection,
            pid,
            partial: None,
            in_transaction: false,
            used: false,
            heard: Vec::new(),
        })
    }

    async fn send(&mut self, sql: &str) -> Result<()> {
        self.partial = Some(Answer::default());
        self.connection.queue_query(sql)?;
        Ok(self.connection.flush().await?)
    }

    fn take_answer(&mut self) -> Result<Option<Answer>> {
        let Some(answer) = &mut self.partial else { return Ok(None) };
        while let Some((kind, body)) = self.connection.take_message()? {
            match kind {
                b'T' => answer.results.push(Vec::new()),
                b'D' => {
                    let row = text_row(&body).context("a malformed row")?.join(",");
                    answer.results.last_mut().context("a row without a description")?.push(row);
                }
                b'A' => {
                    let payload = body.get(4..).and_then(|it| it.split(|&byte| byte == 0).nth(1));
                    let payload = payload.context("a malformed notification")?;
                    self.heard.push(String::from_utf8_lossy(payload).into());
                }
                b'E' => answer.error = Some(ServerError::parse(&body)),
                b'N' => {
                    let notice = ServerError::parse(&body).message;
                    if notice.starts_with(CAUGHT) || notice.starts_with(char::is_numeric) {
                        answer.notices.push(notice);
                    }
                }
                b'Z' => {
                    self.in_transaction = body[..] != *b"I";
                    answer.results.iter_mut().for_each(|rows| rows.sort());
                    answer.notices.sort();
                    return Ok(self.partial.take());
                }
                _ => {}
            }
        }
        Ok(None)
    }

    async fn ask(&mut self, sql: &str) -> Result<Answer> {
        self.send(sql).await?;
        loop {
            let received = tokio::time::timeout(PATIENCE, self.connection.receive()).await;
            received.with_context(|| format!("no answer to: {sql}"))??;
            if let Some(answer) = self.take_answer()? {
                return Ok(answer);
            }
        }
    }

    async fn must(&mut self, sql: &str) -> Result<Answer> {
        let answer = self.ask(sql).await?;
        match answer.error {
            Some(error) => bail!("{error}, from: {sql}"),
            None => Ok(answer),
        }
    }
}

/// The connections to one server, which nothing else may use meanwhile.
pub struct Runner {
    target: Target,
    sessions: Vec<Session>,
    /// Sets up, watches and inspects, and takes no part in a schedule.
    observer: Session,
    /// Whether the server has `ledgerline_verify` and commutative columns.
    pub is_ledgerline: bool,
}

impl Runner {
    pub async fn connect(dsn: &str) -> Result<Runner> {
        Runner::connect_to(Target::parse(dsn, None)?).await
    }

    async fn connect_to(target: Target) -> Result<Runner> {
        let mut observer = Session::open(&target).await?;
        for role in [USER, STAFF] {
            // The role may be left from an earlier run.
            observer.ask(&format!("create role {role}")).await?;
        }
        observer.must(&format!("listen {SCHEMA}")).await?;
        let found =
            observer.must("select from pg_proc where proname = 'ledgerline_verify'").await?;
        let mut sessions = Vec::new();
        for _ in 0..MAX_SESSIONS {
            sessions.push(Session::open(&target).await?);
        }
        // In every other session, even the smallest scan, index build or check is divided among workers.
        let is_ledgerline = !found.results[0].is_empty();
        for session in sessions.iter_mut().skip(1).step_by(2).filter(|_| is_ledgerline) {
            session.must("set min_parallel_table_scan_size = 0").await?;
        }
        Ok(Runner { target, sessions, observer, is_ledgerline })
    }

    pub async fn reconnect(&mut self) -> Result<()> {
        self.sessions.clear();
        *self = Runner::connect_to(self.target.clone()).await?;
        Ok(())
    }

    /// Runs a script outside the schedule's sessions.
    pub async fn ask(&mut self, sql: &str) -> Result<Answer> {
        self.observer.ask(sql).await
    }

    /// Ends whatever the sessions are doing, and makes the tables anew.
    pub async fn reset(&mut self) -> Result<()> {
        self.abandon().await?;
        let forget = "close all; deallocate all; discard temp; reset role; reset default_transaction_isolation";
        for session in &mut self.sessions {
            if std::mem::take(&mut session.used) {
                session.must(forget).await?;
            }
        }
        let option = if self.is_ledgerline { MAKE_COMMUTATIVE } else { "" };
        let sql = format!(
            "rollback; {forget}; drop schema if exists {SCHEMA} cascade; create schema {SCHEMA}; \
             grant usage on schema {SCHEMA} to public; revoke {STAFF} from {USER}; {}; {option}",
            setup()
        );
        self.observer.must(&sql).await?;
        self.observer.heard.clear();
        Ok(())
    }

    /// The payloads of the notifications that have been committed since the last reset.
    pub async fn take_notifications(&mut self) -> Result<Vec<String>> {
        self.observer.must("select").await?;
        Ok(std::mem::take(&mut self.observer.heard))
    }

    /// Rolls back every session, each as soon as it stops waiting for the others.
    async fn abandon(&mut self) -> Result<()> {
        loop {
            match self.idle_in_transaction() {
                Some(session) => self.sessions[session].send("rollback").await?,
                None if self.is_busy() => {}
                None => return Ok(()),
            }
            self.await_any().await?;
        }
    }

    /// Runs the steps in order, except that those of a waiting session are put off until it is
    /// free. A transaction that the schedule leaves open is rolled back.
    pub async fn run(&mut self, steps: &[Step]) -> Result<Vec<Request>> {
        self.reset().await?;
        let mut remaining = steps.to_vec();
        let mut requests: Vec<Request> = Vec::new();
        for round in 0.. {
            let runnable = remaining.iter().position(|it| self.is_idle(it.session));
            let step = runnable.map(|at| remaining.remove(at)).or_else(|| {
                let session = self.idle_in_transaction()?;
                Some(Step { session, command: Command::Rollback })
            });
            let answers = match step {
                Some(step) => {
                    let answers = self.round(&step).await;
                    let (sent, answered, answer) = (round, usize::MAX, Answer::default());
                    requests.push(Request { step, sent, answered, answer });
                    answers
                }
                // Everyone waits, so the server has a deadlock to break.
                None if self.is_busy() => self.await_any().await,
                None => break,
            };
            for (session, answer) in answers.with_context(|| transcript(&requests))? {
                let request = requests.iter_mut().rfind(|it| it.step.session == session);
                let request = request.expect("an answer follows its request");
                (request.answered, request.answer) = (round, answer);
            }
        }
        Ok(requests)
    }

    /// Sends a step, and returns the answers that it led to, each with its session.
    pub async fn round(&mut self, step: &Step) -> Result<Vec<(usize, Answer)>> {
        let session = &mut self.sessions[step.session];
        session.used = true;
        session.send(&step.command.sql()).await?;
        let (mut answers, started) = (Vec::new(), Instant::now());
        let mut is_fresh = true;
        while self.is_busy() {
            // Once the step itself is answered, only waiters are left, and those are likely to stay.
            if is_fresh && self.listen(&mut answers).await? {
                is_fresh = !self.is_idle(step.session);
            } else if self.all_wait().await? {
                break;
            } else {
                is_fresh = true;
            }
            if started.elapsed() > PATIENCE {
                bail!("a session neither answers nor waits for a lock");
            }
        }
        Ok(answers)
    }

    async fn await_any(&mut self) -> Result<Vec<(usize, Answer)>> {
        let (mut answers, started) = (Vec::new(), Instant::now());
        while answers.is_empty() {
            self.listen(&mut answers).await?;
            if started.elapsed() > PATIENCE {
                bail!("every session waits, and the server finds no deadlock");
            }
        }
        Ok(answers)
    }

    /// Tells whether anything arrived.
    async fn listen(&mut self, answers: &mut Vec<(usize, Answer)>) -> Result<bool> {
        let busy = self.sessions.iter_mut().filter(|session| session.partial.is_some());
        let any = select_all(busy.map(|session| Box::pin(session.connection.receive())));
        match tokio::time::timeout(LISTEN, any).await {
            Ok((received, ..)) => received?,
            Err(_) => return Ok(false),
        }
        for (at, session) in self.sessions.iter_mut().enumerate() {
            answers.extend(session.take_answer()?.map(|answer| (at, answer)));
        }
        Ok(true)
    }

    async fn all_wait(&mut self) -> Result<bool> {
        // A wait that names no blocker never counts as one, and so fails the schedule.
        let blocked =
            "select pid from pg_locks where not granted and pg_blocking_pids(pid) <> '{}'";
        let waiting = self.observer.must(blocked).await?;
        let mut busy = self.sessions.iter().filter(|session| session.partial.is_some());
        Ok(busy.all(|session| waiting.results[0].contains(&session.pid)))
    }

    fn is_idle(&self, session: usize) -> bool {
        self.sessions[session].partial.is_none()
    }

    fn is_busy(&self) -> bool {
        self.sessions.iter().any(|session| session.partial.is_some())
    }

    fn idle_in_transaction(&self) -> Option<usize> {
        self.sessions.iter().position(|session| session.partial.is_none() && session.in_transaction)
    }
}

/// Writes out a run in the format of `crates/sql/tests/schedules`. The rows that came back are
/// only comments, since they may be the wrong ones.
pub fn transcript(requests: &[Request]) -> String {
    let mut lines = Vec::new();
    for request in requests {
        let (name, sql) = (session_name(request.step.session), request.step.command.sql());
        let answer = match &request.answer {
            Answer { error: Some(error), .. } => format!("# {}\n= {}\n", error.message, error.code),
            answer if answer.results.is_empty() && answer.notices.is_empty() => String::new(),
            answer => format!("# {answer}\n"),
        };
        if request.answered == request.sent {
            lines.push((request.sent, 0, format!("{name}: {sql}\n{answer}")));
        } else {
            lines.push((request.sent, 0, format!("{name}& {sql}\n")));
            lines.push((request.answered, 1, format!("{name}?\n{answer}")));
        }
    }
    lines.sort();
    format!("a: {}; {MAKE_COMMUTATIVE}\n", setup())
        + &lines.into_iter().map(|(.., line)| line).collect::<String>()
}
