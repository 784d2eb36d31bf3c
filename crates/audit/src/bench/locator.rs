//! Which of several hosts is the writer. Every host is asked all the time, so that clients can
//! leave a writer that has gone silent as soon as it has a successor, and never merely for being slow.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::client::{Connection, Error, Target};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// A deposed writer that wakes may claim the role for a moment. It is ignored while the real one
/// has answered this recently.
const INCUMBENCY: Duration = Duration::from_millis(100);
const ANSWER_LIMIT: Duration = Duration::from_secs(3);
/// How long set-up and the final check wait for a writer.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Locator {
    pub(super) target: Target,
    /// An index into the target's addresses.
    pub(super) writer: watch::Receiver<Option<usize>>,
    findings: Arc<Findings>,
    _pollers: JoinSet<()>,
}

struct Findings {
    writer: watch::Sender<Option<usize>>,
    confirmed: Mutex<Option<Instant>>,
    last_error: Mutex<Option<Error>>,
}

impl Locator {
    pub fn start(target: Target) -> Self {
        let (sender, writer) = watch::channel(None);
        let (confirmed, last_error) = (Mutex::default(), Mutex::default());
        let findings = Arc::new(Findings { writer: sender, confirmed, last_error });
        let mut pollers = JoinSet::new();
        for host in 0..target.addresses.len() {
            let (target, findings) = (target.clone(), findings.clone());
            pollers.spawn(async move {
                loop {
                    let Err(error) = findings.poll(&target, host).await;
                    *findings.last_error.lock() = Some(error);
                    sleep(POLL_INTERVAL).await;
                }
            });
        }
        Self { target, writer, findings, _pollers: pollers }
    }

    /// Runs a script that is safe to repeat on the writer, whichever host that is by now.
    pub async fn query(&self, sql: &str) -> Result<Vec<Vec<String>>, Error> {
        let deadline = Instant::now() + PATIENCE;
        let mut writer = self.writer.clone();
        loop {
            let host = *writer.borrow_and_update();
            let attempt = async {
                let Some(host) = host else { return Err(self.why_no_writer()) };
                Connection::open(&self.target, &self.target.addresses[host]).await?.query(sql).await
            };
            let outcome = tokio::select! {
                outcome = attempt => outcome,
                _ = writer.changed() => continue,
            };
            let transient = match &outcome {
                Err(Error::Lost(_)) => true,
                Err(Error::Server(error)) => error.is_transient(),
                _ => false,
            };
            if !transient || Instant::now() > deadline {
                return outcome;
            }
            sleep(4 * POLL_INTERVAL).await;
        }
    }

    fn why_no_writer(&self) -> Error {
        let waiting = || std::io::Error::other("no host accepts writes").into();
        self.findings.last_error.lock().take().unwrap_or_else(waiting)
    }
}

impl Findings {
    async fn poll(&self, target: &Target, host: usize) -> Result<std::convert::Infallible, Error> {
        let late = |_| Error::Lost(std::io::ErrorKind::TimedOut.into());
        let opening = Connection::open(target, &target.addresses[host]);
        let mut connection = timeout(ANSWER_LIMIT, opening).await.map_err(late)??;
        loop {
            let asking = connection.query("SHOW transaction_read_only");
            match timeout(ANSWER_LIMIT, asking).await.map_err(late)? {
                Ok(rows) if rows == [["off"]] => self.claim(host),
                Ok(_) | Err(Error::Server(_)) => {}
                Err(error) => return Err(error),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn claim(&self, host: usize) {
        let mut confirmed = self.confirmed.lock();
        let incumbent = *self.writer.borrow() == Some(host);
        if incumbent || confirmed.is_none_or(|at| at.elapsed() > INCUMBENCY) {
            *confirmed = Some(Instant::now());
            self.writer.send_if_modified(|writer| writer.replace(host) != Some(host));
        }
    }
}
