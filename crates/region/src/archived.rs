//! Pages that are read from an archive as they are asked for, by a read-only node or by a clone.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use ledgerline_archive::{Ancestry, Error, Location};
use ledgerline_host::{Backoff, BoxFuture, Host};
use ledgerline_log::port::{Pages, ReadError};
use ledgerline_log::{Page, PageId, ReadPoint};
use ledgerline_protocol::origin::Origin;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Bounds the pages that are being read. Each takes a request to every layer that it may be in.
const MAX_READS: usize = 128;
/// A read that failed is made again so often, or the problem would be reported until a client read a page.
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(5));

type Locator = dyn Fn(&Origin) -> Result<Location, String> + Send + Sync;
type Opening = Shared<BoxFuture<'static, Result<Arc<Ancestry>, Error>>>;

/// The pages of one batch, whatever point a read names.
#[derive(Clone)]
pub struct ArchivedPages(Arc<Reader>);

struct Reader {
    host: Host,
    origin: Origin,
    locate: Arc<Locator>,
    /// All the reads that wait share one attempt. It is forgotten if it fails.
    opening: Mutex<Option<Opening>>,
    turns: Semaphore,
    /// A scan meets one bad object many times over, and the log says so once.
    last_error: Mutex<Option<(PageId, Error)>>,
    is_retrying: AtomicBool,
}

impl ArchivedPages {
    /// Makes no request.
    pub fn new(host: &Host, origin: Origin, locate: Arc<Locator>) -> Self {
        Self(Arc::new(Reader {
            host: host.clone(),
            origin,
            locate,
            opening: Mutex::default(),
            turns: Semaphore::new(MAX_READS),
            last_error: Mutex::default(),
            is_retrying: AtomicBool::new(false),
        }))
    }

    pub fn origin(&self) -> &Origin {
        &self.0.origin
    }

    /// Returns why the last read failed, unless one has succeeded since.
    pub fn problem(&self) -> Option<String> {
        self.0.last_error.lock().as_ref().map(|(_, error)| error.to_string())
    }

    /// Lists the archives, unless that has been done.
    pub async fn open(&self) -> Result<Arc<Ancestry>, Error> {
        let Reader { host, origin, locate, opening, .. } = &*self.0;
        let begin = || {
            let (host, origin, locate) = (host.clone(), origin.clone(), locate.clone());
            async move { Ancestry::open(&host, &*locate, &origin).await.map(Arc::new) }
                .boxed()
                .shared()
        };
        let attempt = opening.lock().get_or_insert_with(begin).clone();
        let outcome = attempt.clone().await;
        if outcome.is_err() {
            opening.lock().take_if(|current| current.ptr_eq(&attempt));
        }
        outcome
    }

    /// Tells a bad object from an archive that an operator can bring back, for which a commit will wait.
    async fn page(&self, id: PageId) -> Result<Page, (Error, ReadError)> {
        let away = |error| (error, ReadError::NoArchive);
        let ancestry = self.open().await.map_err(away)?;
        let _turn = self.0.turns.acquire().await;
        match ancestry.page(id).await {
            Ok(page) => Ok(page),
            Err(error @ Error::Unavailable(_)) => Err(away(error)),
            Err(error) => {
                ancestry.check_present().await.map_err(away)?;
                Err((error, ReadError::BadArchive(id)))
            }
        }
    }

    async fn read_noting_errors(&self, id: PageId) -> Result<Page, ReadError> {
        let outcome = self.page(id).await;
        let error = outcome.as_ref().err().map(|(error, _)| (id, error.clone()));
        let before = std::mem::replace(&mut *self.0.last_error.lock(), error);
        outcome.map_err(|(error, for_engine)| {
            if before.is_none_or(|(_, before)| before != error) {
                tracing::error!("cannot read page {} from {}: {error}", id.0, self.origin().url);
            }
            for_engine
        })
    }
}

/// Repeats the last read whenever that has failed, for as long as the reader lives.
async fn retry(host: Host, reader: Weak<Reader>) {
    let mut retries = RETRIES;
    loop {
        host.sleep(retries.pause(host.random())).await;
        let Some(pages) = reader.upgrade().map(ArchivedPages) else { return };
        let failed = pages.0.last_error.lock().as_ref().map(|&(id, _)| id);
        match failed {
            Some(id) => _ = pages.read_noting_errors(id).await,
            None => retries.reset(),
        }
    }
}

impl Pages for ArchivedPages {
    fn read(&self, id: PageId, _at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let pages = self.clone();
        Box::pin(async move {
            let outcome = pages.read_noting_errors(id).await;
            if outcome.is_err() && !pages.0.is_retrying.swap(true, SeqCst) {
                pages.0.host.spawn(retry(pages.0.host.clone(), Arc::downgrade(&pages.0)));
            }
            outcome
        })
    }
}
