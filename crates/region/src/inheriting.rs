//! A clone's reads: a page that its own storage has never seen is its parent's (R29).

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use ledgerline_archive::{PARENT_PAGE, parent_of};
use ledgerline_host::{BoxFuture, Host, Instant};
use ledgerline_log::port::{Pages, ReadError};
use ledgerline_log::{Lsn, Page, PageId, ReadPoint};
use ledgerline_protocol::origin::Origin;

use crate::{ArchivedPages, Source, Surroundings};

/// Leads straight to storage once the volume is known to be no clone, so that others pay one load for this.
pub(crate) struct VolumePages(Inheriting);

/// It has nothing but `read`, through which the port's other calls then go. So storage answers no
/// probe in a clone, where it would call every key absent from a leaf that it has never seen.
#[derive(Clone)]
struct Inheriting(Arc<Sources>);

struct Sources {
    host: Host,
    storage: Arc<dyn Pages>,
    surroundings: Arc<dyn Surroundings>,
    /// Set by the first read, since a volume is a clone for all its life or not at all.
    parent: OnceLock<Option<ArchivedPages>>,
}

impl VolumePages {
    pub fn new(host: &Host, storage: Arc<dyn Pages>, surroundings: Arc<dyn Surroundings>) -> Self {
        let sources =
            Sources { host: host.clone(), storage, surroundings, parent: OnceLock::new() };
        Self(Inheriting(Arc::new(sources)))
    }

    /// Returns only the pages that the volume stores itself.
    pub fn stored(&self) -> &dyn Pages {
        &*self.0.0.storage
    }

    /// Returns `None` unless the volume is known to be a clone.
    pub fn parent(&self) -> Option<&ArchivedPages> {
        self.0.0.parent.get()?.as_ref()
    }
}

impl Deref for VolumePages {
    type Target = dyn Pages;

    fn deref(&self) -> &Self::Target {
        match self.0.0.parent.get() {
            Some(None) => &*self.0.0.storage,
            _ => &self.0,
        }
    }
}

impl Sources {
    async fn parent(&self, at: &ReadPoint) -> Result<Option<&ArchivedPages>, ReadError> {
        if let Some(known) = self.parent.get() {
            return Ok(known.as_ref());
        } else if at.lsn() == Lsn::ZERO {
            return Ok(None);
        }
        let page = self.storage.read(PARENT_PAGE, at.clone()).await?;
        let origin = parent_of(&page).map_err(|error| {
            tracing::error!("{error}; a later release wrote it, and this one cannot serve");
            ReadError::BadArchive(PARENT_PAGE)
        })?;
        let surroundings = self.surroundings.clone();
        let locate = Arc::new(move |origin: &Origin| surroundings.locate(&Source::of(origin)));
        let open = || origin.map(|origin| ArchivedPages::new(&self.host, origin, locate));
        Ok(self.parent.get_or_init(open).as_ref())
    }

    /// Reads a page that release 0.3.0 changed without logging its image. The changes were made to the
    /// parent's page, so storage is lent that one to apply them to.
    async fn read_from_parents(&self, id: PageId, at: &ReadPoint) -> Result<Page, ReadError> {
        let parent = self.parent(at).await?.ok_or(ReadError::Unbuildable(id))?;
        let start = parent.read(id, at.clone()).await?;
        self.storage.read_from(id, at.clone(), &start).await
    }
}

impl Pages for Inheriting {
    fn read(&self, id: PageId, at: ReadPoint) -> BoxFuture<'static, Result<Page, ReadError>> {
        let (sources, stored) = (self.0.clone(), self.0.storage.read(id, at.clone()));
        Box::pin(async move {
            let stored = async {
                match stored.await {
                    Err(ReadError::Unbuildable(_)) => sources.read_from_parents(id, &at).await,
                    // Storage gives no reason before wire 13, which a writer does not record while commits
                    // are waiting for this page. A node of 0.3.0 drops the request.
                    Err(error @ ReadError::Unavailable(_))
                        if !sources.host.wire.is_at_least(13) =>
                    {
                        sources.read_from_parents(id, &at).await.or(Err(error))
                    }
                    outcome => outcome,
                }
            };
            match futures::future::try_join(stored, sources.parent(&at)).await? {
                (page, Some(parent)) if page.lsn() == Lsn::ZERO => parent.read(id, at).await,
                (page, _) => Ok(page),
            }
        })
    }

    fn check_stored(&self, id: PageId, at: ReadPoint) -> BoxFuture<'static, Result<(), ReadError>> {
        self.0.storage.check_stored(id, at)
    }

    fn inherited_upto(&self, at: ReadPoint) -> BoxFuture<'static, Result<Lsn, ReadError>> {
        let sources = self.0.clone();
        Box::pin(async move {
            Ok(sources.parent(&at).await?.map_or(Lsn::ZERO, |parent| parent.origin().lsn))
        })
    }

    fn hasten_freshness(&self, arrived: Instant) {
        self.0.storage.hasten_freshness(arrived);
    }
}
