//! Plays the schedules in this folder, whose README describes them, on any server. The server's
//! tests run it on Ledgerline, and the differential suite runs it on PostgreSQL.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinHandle;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage};

/// Only a schedule that is stuck takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// Gives an empty database what every schedule starts with.
const SET_UP: &str = "CREATE ROLE mallory LOGIN PASSWORD 'mallory'; CREATE ROLE staff;
    CREATE SCHEMA z; GRANT USAGE, CREATE ON SCHEMA z TO mallory";

pub struct Schedule {
    /// The file's name and the schedule's.
    pub name: String,
    steps: Vec<Step>,
}

struct Step {
    line: String,
    session: char,
    action: Action,
    expected: Answer,
    /// What Ledgerline answers, where that is known to differ.
    difference: Option<Answer>,
}

enum Action {
    Run(String),
    Start(String),
    Finish,
}

#[derive(Debug, PartialEq)]
enum Answer {
    /// As an expectation: any rows at all.
    Success,
    Rows(Vec<Vec<Option<String>>>),
    Failure(String),
}

/// Every schedule, or those that the variable `SCHEDULE` selects.
pub fn schedules(on_ledgerline: bool) -> Vec<Schedule> {
    let common = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sql/tests/schedules");
    let own = on_ledgerline.then(|| common.join("ledgerline_only"));
    let mut all = Vec::new();
    for entry in own.iter().chain([&common]).flat_map(|folder| std::fs::read_dir(folder).unwrap()) {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "txt") {
            let file = path.file_stem().unwrap().to_string_lossy();
            let text = std::fs::read_to_string(&path).unwrap();
            all.extend(text.split("\n\n").filter_map(|block| Schedule::parse(&file, block)));
        }
    }
    let wanted = std::env::var("SCHEDULE").unwrap_or_default();
    all.retain(|schedule| schedule.name.contains(&wanted));
    all.sort_by(|a, b| a.name.cmp(&b.name));
    assert!(!all.is_empty(), "no schedule was found");
    all
}

impl Schedule {
    /// `None` for a block that is all comments.
    fn parse(file: &str, block: &str) -> Option<Schedule> {
        let mut lines = block.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
        let name = format!("{file}/{}", lines.next()?);
        let mut steps: Vec<Step> = Vec::new();
        for line in lines {
            let (head, rest) = line.split_at(2);
            let action = match (head.as_bytes(), steps.last_mut()) {
                (b"= ", Some(step)) => {
                    step.expected = Answer::parse(rest);
                    continue;
                }
                (b"! ", Some(step)) => {
                    step.difference = Some(Answer::parse(rest));
                    continue;
                }
                ([_, b':'], _) => Action::Run(rest.into()),
                ([_, b'&'], _) => Action::Start(rest.into()),
                ([_, b'?'], _) => Action::Finish,
                _ => panic!("{name}: this is not a step: {line}"),
            };
            steps.push(Step {
                line: line.into(),
                session: char::from(head.as_bytes()[0]),
                action,
                expected: Answer::Success,
                difference: None,
            });
        }
        Some(Schedule { name, steps })
    }

    /// Plays it in the empty database that `superuser` leads to. The error describes the first step
    /// whose answer was not the expected one.
    pub async fn play(&self, superuser: &Config, on_ledgerline: bool) -> Result<(), String> {
        let observer = connect(superuser).await;
        observer.batch_execute(SET_UP).await.unwrap();
        let mut sessions = BTreeMap::new();
        for letter in self.steps.iter().map(|step| step.session).collect::<BTreeSet<_>>() {
            sessions.insert(letter, Session::open(superuser, letter).await);
        }
        for step in &self.steps {
            let session = sessions.get_mut(&step.session).unwrap();
            let taken = tokio::time::timeout(PATIENCE, session.take(&step.action, &observer));
            let Ok((answer, message)) = taken.await else {
                return Err(format!("{}\n  {}\n  never ended", self.name, step.line));
            };
            let difference = step.difference.as_ref().filter(|_| on_ledgerline);
            let expected = difference.unwrap_or(&step.expected);
            if !expected.is_met_by(&answer) {
                return Err(format!(
                    "{}\n  {}\n  expected {expected:?}\n  got      {answer:?} {message}",
                    self.name, step.line
                ));
            }
        }
        Ok(())
    }
}

impl Answer {
    fn parse(text: &str) -> Answer {
        let text = text.trim();
        let Some(mut rest) = text.strip_prefix('[') else {
            return if text == "ok" { Answer::Success } else { Answer::Failure(text.into()) };
        };
        let mut rows: Vec<Vec<Option<String>>> = Vec::new();
        loop {
            rest = rest.trim_start_matches([' ', ',', ')']);
            if rest == "]" {
                return Answer::Rows(rows);
            }
            if let Some(inside) = rest.strip_prefix('(') {
                rows.push(Vec::new());
                rest = inside;
                continue;
            }
            let value;
            (value, rest) = Self::parse_value(rest);
            rows.last_mut().expect("a row").push(value.map(String::from));
        }
    }

    /// Splits off the value at the start of `text`, and gives it as a server would print it.
    fn parse_value(text: &str) -> (Option<&str>, &str) {
        if let Some(quoted) = text.strip_prefix('\'') {
            let (value, rest) = quoted.split_once('\'').expect("a closing quote");
            return (Some(value), rest);
        }
        let (word, rest) = text.split_at(text.find([',', ')']).expect("the end of a row"));
        let value = match word {
            "None" => None,
            "True" => Some("t"),
            "False" => Some("f"),
            number => Some(number),
        };
        (value, rest)
    }

    fn is_met_by(&self, answer: &Answer) -> bool {
        self == answer || matches!((self, answer), (Answer::Success, Answer::Rows(_)))
    }
}

struct Session {
    client: Arc<Client>,
    pid: i32,
    running: Option<JoinHandle<(Answer, String)>>,
}

impl Session {
    async fn open(superuser: &Config, letter: char) -> Session {
        let mut config = superuser.clone();
        if letter == 'u' {
            config.user("mallory").password("mallory");
        }
        let client = connect(&config).await;
        client.batch_execute("SET search_path = z").await.unwrap();
        let pid = client.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
        Session { client: Arc::new(client), pid, running: None }
    }

    /// Gives the answer, and the server's message if that is a failure.
    async fn take(&mut self, action: &Action, observer: &Client) -> (Answer, String) {
        if let Action::Run(sql) | Action::Start(sql) = action {
            assert!(self.running.is_none(), "the session is still waiting: {sql}");
            self.running = Some(tokio::spawn(ask(self.client.clone(), sql.clone())));
        }
        if let Action::Start(_) = action {
            self.until_ended_or_blocked(observer).await;
            return (Answer::Success, String::new());
        }
        self.running.take().expect("a statement that was started").await.unwrap()
    }

    async fn until_ended_or_blocked(&self, observer: &Client) {
        let blocked = "SELECT FROM pg_locks WHERE pid = $1 AND NOT granted";
        while self.running.as_ref().is_some_and(|running| !running.is_finished())
            && observer.query(blocked, &[&self.pid]).await.unwrap().is_empty()
        {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
}

async fn ask(client: Arc<Client>, sql: String) -> (Answer, String) {
    let messages = match client.simple_query(&sql).await {
        Ok(messages) => messages,
        Err(error) => {
            return match error.as_db_error() {
                Some(error) => {
                    (Answer::Failure(error.code().code().into()), error.message().into())
                }
                None => (Answer::Failure("no answer".into()), error.to_string()),
            };
        }
    };
    let (mut last, mut current) = (Vec::new(), Vec::new());
    for message in messages {
        match message {
            SimpleQueryMessage::Row(row) => {
                current.push((0..row.len()).map(|at| row.get(at).map(String::from)).collect());
            }
            SimpleQueryMessage::CommandComplete(_) => last = std::mem::take(&mut current),
            _ => {}
        }
    }
    (Answer::Rows(last), String::new())
}

pub async fn connect(config: &Config) -> Client {
    let (client, connection) = config.connect(NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}
