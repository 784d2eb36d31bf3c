//! The store for real clusters. A version is etcd's revision of the key's last change, followed by a
//! checksum of the value, since an etcd that is emptied or restored counts the same revisions again.
//!
//! A read goes to the member that last answered, and to the others too if that one is slow, or at once
//! if `silence` knows it to be gone. A write is sent once only, since a repeat could report a conflict
//! with its own first copy; so a read goes ahead of it, to find a member that works. `unity` keeps out
//! a member that has become a cluster of its own, and `parts` splits a value that is too large for one
//! request.

mod compaction;
mod parts;
mod silence;
mod unity;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use etcd_client::{
    Certificate, Compare, CompareOp, ConnectOptions, GetOptions, GetResponse, Identity, KeyValue,
    KvClient, TlsOptions, Txn, TxnOp,
};
use futures::StreamExt;
use futures::future::{OptionFuture, join_all, try_join};
use futures::stream::FuturesUnordered;
use ledgerline_host::BoxFuture;
use ledgerline_host::real::Current;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::patience::LONGEST_WAIT;
use crate::{Delete, Patience, Put, Store, Unavailable, Version, Versioned};

/// How long a member has to answer a read before the next is asked as well. It doubles with each
/// hedge, and stays so until a member answers promptly: when all are slow, hedges only add to the load.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
/// How a member ends the reads that were waiting for an election.
const LEADER_CHANGED: &str = "etcdserver: leader changed";
/// Finds connections that died in silence. etcd hangs up on clients that ping more often than 5 s.
const PING_INTERVAL: Duration = Duration::from_secs(10);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// Neither the limit on connecting nor the pings cover a TLS handshake, and all calls queue behind it.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The rest of a version holds revisions for 35 years at a thousand writes a second.
const CHECKSUM_BITS: u32 = 24;
/// A write carries the value that it replaces only while both fit well within etcd's limit of 1.5 MB
/// on a request.
const MOST_COMPARED_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, Default)]
pub struct Config {
    /// A URL for each member.
    pub endpoints: Vec<String>,
    /// Put before every key, so that clusters can share an etcd.
    pub prefix: String,
    pub tls: Option<Current<Tls>>,
    /// This says whether to wait longer for an etcd that is silent. See [`Patience`].
    pub patient: bool,
}

/// Holds the certificates and key for TLS connections to etcd, all in PEM.
#[derive(Clone, PartialEq, Eq)]
pub struct Tls {
    pub authority: Vec<u8>,
    /// A certificate and its key, if etcd asks clients for one.
    pub identity: Option<(Vec<u8>, Vec<u8>)>,
}

impl Tls {
    fn options(&self) -> TlsOptions {
        let options = TlsOptions::new()
            .timeout(HANDSHAKE_TIMEOUT)
            .ca_certificate(Certificate::from_pem(&self.authority));
        match &self.identity {
            Some((certificate, key)) => options.identity(Identity::from_pem(certificate, key)),
            None => options,
        }
    }
}

pub struct Client {
    members: Vec<Member>,
    tls: Option<Current<Tls>>,
    prefix: String,
    /// The member that last answered first, or else the last that was tried.
    preferred: AtomicUsize,
    hedge_after: Mutex<Duration>,
    patience: Arc<Patience>,
    /// A write follows a read that was answered, so its silence points to a slow disk, which reads
    /// need not show.
    write_patience: Patience,
    compactor: compaction::Compactor,
}

struct Member {
    endpoint: String,
    connection: tokio::sync::Mutex<Option<Connection>>,
    /// As of when it was last found to belong with the others. A proxy answers for several members.
    trusted: Mutex<Vec<unity::Standing>>,
    /// It was last found not to, and the log says so.
    is_stray: AtomicBool,
    silence: Arc<silence::Silence>,
}

/// It redials by itself with the certificates that it was made with, so new ones need a new one.
struct Connection {
    client: etcd_client::Client,
    tls: Option<Arc<Tls>>,
}

impl Client {
    /// Connects on first use, so etcd need not be up yet. Calls need a tokio runtime.
    pub fn new(config: Config) -> Self {
        let member = |endpoint| Member {
            endpoint,
            connection: Default::default(),
            trusted: Mutex::default(),
            is_stray: AtomicBool::default(),
            silence: Arc::default(),
        };
        let mut listed = BTreeSet::new();
        let endpoints = config.endpoints.into_iter().filter(|it| listed.insert(it.clone()));
        Self {
            members: endpoints.map(member).collect(),
            tls: config.tls,
            prefix: config.prefix,
            preferred: AtomicUsize::new(0),
            hedge_after: Mutex::new(HEDGE_AFTER),
            patience: Arc::new(Patience::new(config.patient)),
            write_patience: Patience::new(true),
            compactor: compaction::Compactor::default(),
        }
    }

    fn full_key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }

    async fn connect(&self, member: &Member) -> Result<etcd_client::Client, String> {
        let mut connection = member.connection.lock().await;
        let tls = self.tls.as_ref().map(Current::get);
        if let Some(connection) = connection.as_ref().filter(|it| it.tls == tls) {
            return Ok(connection.client.clone());
        }
        let mut options = ConnectOptions::new()
            .with_connect_timeout(CONNECTION_TIMEOUT)
            .with_keep_alive(PING_INTERVAL, CONNECTION_TIMEOUT)
            .with_keep_alive_while_idle(false);
        if let Some(tls) = &tls {
            options = options.with_tls(tls.options());
        }
        let client = etcd_client::Client::connect([&member.endpoint], Some(options)).await;
        let client = client.map_err(|error| gist(&error))?;
        Ok(connection.insert(Connection { client, tls }).client.clone())
    }

    async fn read_from(
        &self,
        member: &Member,
        key: &str,
        options: GetOptions,
    ) -> Result<(KvClient, GetResponse), String> {
        let silence = member.silence.clone();
        silence.note_question(Instant::now());
        let connection = self.connect(member).await?;
        let mut reader = connection.kv_client().max_decoding_message_size(usize::MAX);
        let roll = (self.members.len() > 1).then(|| unity::roll(connection, self.full_key("any")));
        let key = key.to_owned();
        let read = async move {
            // In this order, so that the roll is from no earlier process than the answer.
            let roll = async {
                OptionFuture::from(roll).await.transpose().inspect(|_| silence.note_answer())
            };
            let read = async { reader.get(key, Some(options)).await.map_err(|error| gist(&error)) };
            let answers = try_join(read, roll).await?;
            Ok::<_, String>((reader, answers))
        };
        let (reader, (response, roll)) = self.timed(read).await?;
        if let Some(roll) = roll {
            self.check_unity(member, response.header().ok_or("etcd gave no header")?, roll).await?;
        }
        Ok((reader, response))
    }

    /// Lets a read outlive a call that is given up, since only its answer tells slow from silent.
    async fn timed<T: Send + 'static>(
        &self,
        read: impl Future<Output = Result<T, String>> + Send + 'static,
    ) -> Result<T, String> {
        if !self.patience.needs_late_answers() {
            return read.await;
        }
        let (patience, asked) = (self.patience.clone(), Instant::now());
        let read = async move { read.await.inspect(|_| patience.note_answer(asked.elapsed())) };
        match tokio::spawn(timeout(LONGEST_WAIT, read)).await {
            Ok(Ok(outcome)) => outcome,
            _ => Err("it does not answer".into()),
        }
    }

    /// Returns the first answer to a linearizable read, and the member that gave it.
    async fn read(
        &self,
        key: &str,
        options: GetOptions,
    ) -> Result<(KvClient, GetResponse), Unavailable> {
        self.read_anywhere(key, options).await.map(|(_, answer)| answer)
    }

    async fn read_anywhere(
        &self,
        key: &str,
        options: GetOptions,
    ) -> Result<(&Member, (KvClient, GetResponse)), Unavailable> {
        let (first, count) = (self.preferred.load(Relaxed), self.members.len());
        let mut untried = VecDeque::from_iter((0..count).map(|step| (first + step) % count));
        let is_silent = |index: usize| self.members[index].silence.has_lasted(Instant::now());
        let mut attempts = FuturesUnordered::new();
        let mut complaint = String::from("no etcd endpoint is configured");
        loop {
            if let Some(index) = untried.pop_front() {
                self.preferred.store(index, Relaxed);
                let attempt = self.read_from(&self.members[index], key, options.clone());
                let asked = Instant::now();
                attempts.push(async move { (index, asked, attempt.await) });
                if is_silent(index) && !untried.iter().copied().all(is_silent) {
                    continue;
                }
            }
            // The second member is always left some of the call's time.
            let hedge_after = (self.patience.limit() * 2 / 3).min(*self.hedge_after.lock());
            match timeout(hedge_after, attempts.next()).await {
                Ok(Some((index, asked, Ok(answer)))) => {
                    self.preferred.store(index, Relaxed);
                    if asked.elapsed() < HEDGE_AFTER {
                        *self.hedge_after.lock() = HEDGE_AFTER;
                    }
                    return Ok((&self.members[index], answer));
                }
                // That member works, and has just learnt who leads, so it is the best one to ask.
                Ok(Some((index, _, Err(error)))) if error == LEADER_CHANGED => {
                    untried.push_front(index);
                }
                Ok(Some((index, _, Err(error)))) => {
                    complaint = format!("{}: {error}", self.members[index].endpoint);
                }
                Ok(None) => return Err(Unavailable(complaint)),
                Err(_) => *self.hedge_after.lock() = hedge_after * 2,
            }
        }
    }

    /// Makes a conditional write. Returns the revision written, or `None` after a conflict.
    async fn write_if(
        &self,
        key: &str,
        expected: Option<Version>,
        value: Option<Bytes>,
    ) -> Result<Option<Version>, Unavailable> {
        let key = self.full_key(key);
        let (member, found) = self.limited(self.read(&key, GetOptions::new())).await?;
        let current = found.kvs().first();
        if current.map(version_of) != expected {
            return Ok(None);
        }
        self.limited_by(&self.write_patience, self.replace(member, key, current, value)).await
    }

    /// Writes through `member`, if the key still has the entry that was read.
    async fn replace(
        &self,
        mut member: KvClient,
        key: String,
        current: Option<&KeyValue>,
        value: Option<Bytes>,
    ) -> Result<Option<Version>, Unavailable> {
        // etcd gives an absent key the revision 0.
        let revision = current.map_or(0, KeyValue::mod_revision);
        let mut unchanged = vec![Compare::mod_revision(&*key, CompareOp::Equal, revision)];
        // This process may be paused here for long enough that etcd is replaced.
        if let Some(entry) = current.filter(|entry| entry.value().len() <= MOST_COMPARED_BYTES) {
            unchanged.push(Compare::value(&*key, CompareOp::Equal, entry.value()));
        }
        let bytes = value.as_ref().map_or(0, Bytes::len);
        let split = value.as_ref().and_then(|value| parts::Split::of(&key, value));
        let value = split.as_ref().map(parts::Split::index).or(value);
        let mut changes = vec![match &value {
            Some(value) => TxnOp::put(&*key, value.clone(), None),
            None => TxnOp::delete(&*key, None),
        }];
        if let Some(split) = &split {
            split.upload(&member, revision).await?;
            unchanged.extend(split.are_present());
            changes.extend(split.delete_others());
        } else {
            // A write that never ended may have left parts, whatever the key holds.
            changes.push(parts::delete_all(&key));
        }
        let response = member.txn(Txn::new().when(unchanged).and_then(changes)).await;
        let response = response.map_err(|error| Unavailable(gist(&error)))?;
        if !response.succeeded() {
            return Ok(None);
        }
        let header =
            response.header().ok_or_else(|| Unavailable("etcd gave no revision".into()))?;
        let value = value.unwrap_or_default();
        self.compactor.note_write(member, key, bytes, header.revision());
        Ok(Some(version(header.revision(), &value)))
    }

    fn limited<'a, T>(
        &'a self,
        call: impl Future<Output = Result<T, Unavailable>> + Send + 'a,
    ) -> BoxFuture<'a, Result<T, Unavailable>> {
        self.limited_by(&self.patience, call)
    }

    fn limited_by<'a, T>(
        &'a self,
        patience: &'a Patience,
        call: impl Future<Output = Result<T, Unavailable>> + Send + 'a,
    ) -> BoxFuture<'a, Result<T, Unavailable>> {
        Box::pin(async move {
            let began = Instant::now();
            let outcome = timeout(patience.limit().max(self.patience.limit()), call).await;
            patience.note_wait(began.elapsed());
            outcome.unwrap_or_else(|_| Err(Unavailable("etcd does not answer".into())))
        })
    }
}

fn version(revision: i64, value: &[u8]) -> Version {
    let checksum = crc32c::crc32c(value) >> (u32::BITS - CHECKSUM_BITS);
    Version((revision as u64) << CHECKSUM_BITS | u64::from(checksum))
}

fn version_of(entry: &KeyValue) -> Version {
    version(entry.mod_revision(), entry.value())
}

/// `entry` is one of those that `member` has `found`.
async fn versioned(
    member: &KvClient,
    found: &GetResponse,
    entry: &KeyValue,
) -> Result<Versioned, Unavailable> {
    let value = match parts::is_index(entry) {
        true => parts::join(member, entry, found.header().map_or(0, |it| it.revision())).await?,
        false => Bytes::copy_from_slice(entry.value()),
    };
    Ok(Versioned { value, version: version_of(entry) })
}

/// gRPC's own text is a debug dump of every layer beneath it.
fn gist(error: &etcd_client::Error) -> String {
    match error {
        etcd_client::Error::GRpcStatus(status) => status.message().to_owned(),
        other => other.to_string(),
    }
}

impl Store for Client {
    fn compaction_error(&self) -> Option<String> {
        self.compactor.lasting_error()
    }

    fn ask_members(&self) -> BoxFuture<'_, Vec<(String, bool)>> {
        Box::pin(join_all(self.members.iter().map(move |member| async move {
            let key = self.full_key("any");
            let read = self.read_from(member, &key, GetOptions::new());
            (
                member.endpoint.clone(),
                matches!(timeout(self.patience.limit(), read).await, Ok(Ok(_))),
            )
        })))
    }

    fn get<'a>(&'a self, key: &'a str) -> BoxFuture<'a, Result<Option<Versioned>, Unavailable>> {
        self.limited(async move {
            let (member, found) = self.read(&self.full_key(key), GetOptions::new()).await?;
            let Some(entry) = found.kvs().first() else { return Ok(None) };
            versioned(&member, &found, entry).await.map(Some)
        })
    }

    fn list<'a>(
        &'a self,
        prefix: &'a str,
    ) -> BoxFuture<'a, Result<Vec<(String, Versioned)>, Unavailable>> {
        self.limited(async move {
            let options = GetOptions::new().with_prefix();
            let (member, found) = self.read(&self.full_key(prefix), options).await?;
            let mut entries = Vec::new();
            for entry in found.kvs().iter().filter(|entry| !parts::is_part(entry)) {
                if let Some(key) = entry.key_str().ok().and_then(|it| it.strip_prefix(&self.prefix))
                {
                    entries.push((key.to_owned(), versioned(&member, &found, entry).await?));
                }
            }
            Ok(entries)
        })
    }

    fn put_if<'a>(
        &'a self,
        key: &'a str,
        expected: Option<Version>,
        value: Bytes,
    ) -> BoxFuture<'a, Result<Put, Unavailable>> {
        Box::pin(async move {
            Ok(self.write_if(key, expected, Some(value)).await?.map_or(Put::Conflict, Put::Written))
        })
    }

    fn delete_if<'a>(
        &'a self,
        key: &'a str,
        expected: Version,
    ) -> BoxFuture<'a, Result<Delete, Unavailable>> {
        Box::pin(async move {
            let written = self.write_if(key, Some(expected), None).await?;
            Ok(written.map_or(Delete::Conflict, |_| Delete::Deleted))
        })
    }
}
