//! How far each subscription has come. That is stored beside the slots, by the commits that bring the
//! rows, so no failover can part the two (R24).

use ledgerline_catalog::encoding::{decode, encode};
use ledgerline_catalog::{EngineResult, Oid, SourceHistory, SourcePosition};
use ledgerline_engine::{Error, RowLock, Transaction, TreeId, Wait};
use ledgerline_log::site::SiteId;
use ledgerline_value::Result;

use super::site::Home;

/// Keeps these rows apart from the others of their tree.
const KEY_PREFIX: u8 = 1;
/// Follows a position's key in that of its history.
const HISTORY_SUFFIX: u8 = 0;
const ERROR_SUFFIX: u8 = 1;
const HOME_SUFFIX: u8 = 2;
const SITE_SUFFIX: u8 = u8::MAX;

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub subscription: Oid,
    /// The table whose first copy this is about, or `None` for the stream.
    pub table: Option<Oid>,
}

impl Progress {
    fn key(self) -> Vec<u8> {
        let oids = [self.subscription].into_iter().chain(self.table);
        [KEY_PREFIX].into_iter().chain(oids.flat_map(Oid::to_be_bytes)).collect()
    }

    fn history_key(self) -> Vec<u8> {
        [self.key(), vec![HISTORY_SUFFIX]].concat()
    }

    pub async fn read_history(self, txn: &mut Transaction) -> Result<Option<SourceHistory>> {
        let latest = txn.latest().sql()?;
        let stored = txn.get(&latest, TreeId::SLOTS, &self.history_key()).await.sql()?;
        stored.as_deref().map(decode).transpose()
    }

    pub async fn store_history(self, txn: &mut Transaction, history: &SourceHistory) -> Result<()> {
        txn.put(TreeId::SLOTS, &self.history_key(), &encode(history)).await.sql()
    }

    fn site_key(self) -> Vec<u8> {
        [self.key(), vec![SITE_SUFFIX]].concat()
    }

    pub async fn read_site(self, txn: &mut Transaction) -> Result<Option<SiteId>> {
        let latest = txn.latest().sql()?;
        let stored = txn.get(&latest, TreeId::SLOTS, &self.site_key()).await.sql()?;
        stored.as_deref().map(decode).transpose()
    }

    pub async fn store_site(self, txn: &mut Transaction, site: SiteId) -> Result<()> {
        txn.put(TreeId::SLOTS, &self.site_key(), &encode(&site)).await.sql()
    }

    fn home_key(self) -> Vec<u8> {
        [self.key(), vec![HOME_SUFFIX]].concat()
    }

    pub async fn read_home(self, txn: &mut Transaction) -> Result<Option<Home>> {
        let latest = txn.latest().sql()?;
        let stored = txn.get(&latest, TreeId::SLOTS, &self.home_key()).await.sql()?;
        stored.as_deref().map(decode).transpose()
    }

    pub async fn store_home(self, txn: &mut Transaction, home: &Home) -> Result<()> {
        txn.put(TreeId::SLOTS, &self.home_key(), &encode(home)).await.sql()
    }

    /// Erases the home too.
    pub async fn erase_site(self, txn: &mut Transaction) -> Result<()> {
        if self.read_home(txn).await?.is_some() {
            txn.delete(TreeId::SLOTS, &self.home_key()).await.sql()?;
        }
        if self.read_site(txn).await?.is_some() {
            txn.delete(TreeId::SLOTS, &self.site_key()).await.sql()?;
        }
        Ok(())
    }

    fn error_key(self) -> Vec<u8> {
        [self.key(), vec![ERROR_SUFFIX]].concat()
    }

    /// Returns the error that disabled the subscription, unless it has been enabled since.
    pub async fn read_error(self, txn: &mut Transaction) -> Result<Option<String>> {
        let latest = txn.latest().sql()?;
        let stored = txn.get(&latest, TreeId::SLOTS, &self.error_key()).await.sql()?;
        stored.as_deref().map(decode).transpose()
    }

    pub async fn store_error(self, txn: &mut Transaction, error: &str) -> Result<()> {
        txn.put(TreeId::SLOTS, &self.error_key(), &encode(&error)).await.sql()
    }

    pub async fn erase_error(self, txn: &mut Transaction) -> Result<()> {
        match self.read_error(txn).await? {
            Some(_) => txn.delete(TreeId::SLOTS, &self.error_key()).await.sql(),
            None => Ok(()),
        }
    }

    pub async fn read(self, txn: &mut Transaction) -> Result<Option<SourcePosition>> {
        let latest = txn.latest().sql()?;
        let stored = txn.get(&latest, TreeId::SLOTS, &self.key()).await.sql()?;
        stored.as_deref().map(decode).transpose()
    }

    /// Fails unless it stands at `from`, as when a failover has taken back a commit of the caller's.
    pub async fn advance(
        self,
        txn: &mut Transaction,
        from: Option<&SourcePosition>,
        to: &SourcePosition,
    ) -> Result<()> {
        let (key, value) = (self.key(), encode(to));
        let stored = match from {
            None => txn.insert(TreeId::SLOTS, &key, &value).await,
            Some(_) => txn.lock_row(TreeId::SLOTS, &key, RowLock::NoKeyUpdate, Wait::Block).await,
        };
        if stored.sql()?.as_deref().map(decode).transpose()?.as_ref() != from {
            return Err(Error::ConcurrentUpdate).sql();
        }
        txn.put(TreeId::SLOTS, &key, &value).await.sql()
    }

    pub async fn erase(self, txn: &mut Transaction) -> Result<()> {
        self.erase_error(txn).await?;
        if self.read_history(txn).await?.is_some() {
            txn.delete(TreeId::SLOTS, &self.history_key()).await.sql()?;
        }
        self.erase_site(txn).await?;
        match self.read(txn).await? {
            Some(_) => txn.delete(TreeId::SLOTS, &self.key()).await.sql(),
            None => Ok(()),
        }
    }
}
