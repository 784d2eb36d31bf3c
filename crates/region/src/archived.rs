//! Pages that are read from an archive as they are asked for, by a read-only node or by a clone.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::Shared;
use ledgerline_archive::{Ancestry, Error, Location};
use ledgerline_host::{BoxFuture, Host};
use ledgerline_log::port::{Pages, ReadError};
use ledgerline_log::{Page, PageId, ReadPoint};
use ledgerline_protocol::origin::Origin;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Bounds the pages that are being read. Each takes a request to every layer that it may be in.
const MAX_READS: usize = 128;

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
    last_error: Mutex<Option<Error>>,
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
        }))
    }

    pub fn origin(&self) -> &Origin {
        &self.0.origin
    }

    /// Returns why the last read failed, unless one has succeeded since.
    pub fn problem(&self) -> Option<String> {
        self.0.last_error.lock().as_ref().map(Error::to_string)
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
}

impl Pages for ArchivedPages {
    fn read(&self, id: PageId, _at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let pages = self.clone();
        Box::pin(async move {
            let outcome = pages.page(id).await;
            let error = outcome.as_ref().err().map(|(error, _)| error.clone());
            let before = std::mem::replace(&mut *pages.0.last_error.lock(), error);
            outcome.map_err(|(error, for_engine)| {
                if before.as_ref() != Some(&error) {
                    let url = &pages.origin().url;
                    tracing::error!("cannot read page {} from {url}: {error}", id.0);
                }
                for_engine
            })
        })
    }
}
