//! Calls to the object store, each with a time limit and retries.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_host::{Backoff, Counter, Host, Listed, ObjectError, ObjectResult, ObjectStore};

use crate::Error;

/// No step has more requests under way than this.
pub const REQUESTS_AT_ONCE: usize = 64;
/// The contents of an object whose name says all.
pub const BLANK: Bytes = Bytes::from_static(b"\n");
const ATTEMPTS: u32 = 6;
/// The first attempt is given this long, and each later one twice as long as the last. So a lost
/// request costs little, and a slow store is still served.
const FIRST_LIMIT: Duration = Duration::from_secs(2);
/// An attempt is also given this long for each byte: 250 kB a second. Transfers share a link, and one
/// that is cut off has used it in vain.
const NANOS_PER_BYTE: u64 = 4000;
const PAUSES: Backoff = Backoff::new(Duration::from_millis(40), Duration::from_secs(1));

#[derive(Clone)]
pub struct Objects {
    pub host: Host,
    store: Arc<dyn ObjectStore>,
    puts: Counter,
    gets: Counter,
    lists: Counter,
    deletes: Counter,
    failures: Counter,
    written_bytes: Counter,
    read_bytes: Counter,
}

impl Objects {
    pub fn new(host: &Host, store: Arc<dyn ObjectStore>) -> Self {
        let all = &host.metrics;
        let requests = |kind| {
            all.counter_with("archive_requests", "Requests to the archive", &[("kind", kind)])
        };
        Self {
            host: host.clone(),
            store,
            puts: requests("put"),
            gets: requests("get"),
            lists: requests("list"),
            deletes: requests("delete"),
            failures: all.counter("archive_failed_requests", "Requests that failed or timed out"),
            written_bytes: all.counter("archive_written_bytes", "Bytes put in the archive"),
            read_bytes: all.counter("archive_read_bytes", "Bytes read from the archive"),
        }
    }

    /// Creates an object. A name is only ever given to one content, so if it is taken then an
    /// earlier attempt, or another node, has done the work.
    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let length = bytes.len() as u64;
        let attempt = || -> BoxFuture<'_, _> {
            let put = self.store.put(name, bytes.clone());
            Box::pin(async {
                put.await.or_else(|it| (it == ObjectError::Exists).then_some(()).ok_or(it))
            })
        };
        self.call(&self.puts, name, length, attempt).await?;
        self.written_bytes.inc_by(length);
        Ok(())
    }

    /// Creates a blank object, and fails unless the store then refuses to create it again. A store that
    /// overwrites would give one term to two rivals (R18).
    pub async fn put_blank_exclusively(&self, name: &str) -> Result<(), Error> {
        let is_refused = || -> BoxFuture<'_, _> {
            Box::pin(async {
                match self.store.put(name, BLANK).await {
                    Err(ObjectError::Exists) => Ok(true),
                    outcome => outcome.map(|()| false),
                }
            })
        };
        for _ in 0..2 {
            if self.call(&self.puts, name, 0, is_refused).await? {
                return Ok(());
            }
        }
        Err(Error::Unconditional)
    }

    pub async fn get(&self, name: &str) -> Result<Bytes, Error> {
        self.fetch(name, None).await
    }

    /// Reads a range, or as much of it as the object has.
    pub async fn get_upto(&self, name: &str, range: Range<u64>) -> Result<Bytes, Error> {
        if range.is_empty() { Ok(Bytes::new()) } else { self.fetch(name, Some(range)).await }
    }

    /// Reads exactly this range.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let length = range.end.saturating_sub(range.start);
        let bytes = self.get_upto(name, range).await?;
        if bytes.len() as u64 == length {
            Ok(bytes)
        } else {
            Err(Error::damaged(name, "it is cut short"))
        }
    }

    async fn fetch(&self, name: &str, range: Option<Range<u64>>) -> Result<Bytes, Error> {
        let length = range.as_ref().map_or(0, |range| range.end - range.start);
        let attempt = || self.store.get(name, range.clone());
        let outcome = self.retry(&self.gets, length, attempt).await;
        // S3 refuses a read of a missing object, unless the reader may list the whole bucket.
        if let (Err(ObjectError::Refused(_)), Some((folder, _))) = (&outcome, name.rsplit_once('/'))
            && self.list(folder).await.is_ok_and(|all| all.iter().all(|it| it.name != name))
        {
            return Err(Error::Missing(name.to_owned()));
        }
        let bytes = outcome.map_err(|failure| error_of(name, failure))?;
        self.read_bytes.inc_by(bytes.len() as u64);
        Ok(bytes)
    }

    /// Lists a whole folder, in the order of the names.
    pub async fn list(&self, folder: &str) -> Result<Vec<Listed>, Error> {
        let (mut all, mut page) = (Vec::new(), None::<String>);
        let mut followed = BTreeSet::new();
        loop {
            let attempt = || self.store.list(folder, page.as_deref());
            let listing = self.call(&self.lists, folder, 0, attempt).await?;
            all.extend(listing.objects);
            page = listing.next;
            if page.is_none() {
                all.sort_unstable_by(|one: &Listed, other| one.name.cmp(&other.name));
                return Ok(all);
            }
            if !followed.insert(page.clone()) {
                return Err(Error::Unavailable(format!("the listing of {folder} repeats a page")));
            }
        }
    }

    pub async fn delete_all(&self, names: Vec<String>) -> Result<(), Error> {
        let delete = |name: String| async move {
            self.call(&self.deletes, &name, 0, || self.store.delete(&name)).await
        };
        side_by_side(names.into_iter().map(delete).collect()).await.map(drop)
    }

    async fn call<'a, T>(
        &self,
        requests: &Counter,
        name: &str,
        bytes: u64,
        attempt: impl Fn() -> BoxFuture<'a, ObjectResult<T>>,
    ) -> Result<T, Error> {
        self.retry(requests, bytes, attempt).await.map_err(|failure| error_of(name, failure))
    }

    async fn retry<'a, T>(
        &self,
        requests: &Counter,
        bytes: u64,
        attempt: impl Fn() -> BoxFuture<'a, ObjectResult<T>>,
    ) -> ObjectResult<T> {
        let mut pauses = PAUSES;
        let mut limit = FIRST_LIMIT + Duration::from_nanos(bytes.saturating_mul(NANOS_PER_BYTE));
        let mut attempts = 0;
        loop {
            requests.inc();
            attempts += 1;
            let failure = match self.host.timeout(limit, attempt()).await {
                Some(outcome @ (Ok(_) | Err(ObjectError::Missing))) => return outcome,
                Some(Err(failure)) => failure,
                None => ObjectError::Unavailable(format!("no answer came in {limit:.0?}")),
            };
            self.failures.inc();
            if attempts == ATTEMPTS || matches!(failure, ObjectError::Refused(_)) {
                return Err(failure);
            }
            self.host.sleep(pauses.pause(self.host.random())).await;
            limit *= 2;
        }
    }
}

fn error_of(name: &str, failure: ObjectError) -> Error {
    match failure {
        ObjectError::Missing => Error::Missing(name.to_owned()),
        failure => Error::Unavailable(format!("{failure}, for {name}")),
    }
}

/// Runs requests [`REQUESTS_AT_ONCE`] at a time, and returns their results in order.
pub async fn side_by_side<T>(
    requests: Vec<impl Future<Output = Result<T, Error>>>,
) -> Result<Vec<T>, Error> {
    let numbered = requests.into_iter().enumerate();
    let numbered: Vec<_> =
        numbered.map(|(at, it)| async move { it.await.map(|result| (at, result)) }).collect();
    let mut results: Vec<(usize, T)> =
        stream::iter(numbered).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await?;
    results.sort_unstable_by_key(|&(at, _)| at);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
