//! Values in the protocol's encoding.

use ledgerline_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Put, Store, Unavailable, Version, Versioned};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The store is unavailable, and the caller should try again later.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    /// Trying again will not help: the value is damaged, or was written by another build.
    #[error("the metadata under {key:?} is malformed: {cause}")]
    Malformed { key: String, cause: codec::DecodeError },
}

pub async fn read<T: DeserializeOwned>(
    store: &dyn Store,
    key: &str,
) -> Result<Option<Versioned<T>>, Error> {
    store.get(key).await?.map(|stored| decode(key, &stored)).transpose()
}

/// Returns every value under `prefix`, each with the rest of its key, in order.
pub async fn read_all<T: DeserializeOwned>(
    store: &dyn Store,
    prefix: &str,
) -> Result<Vec<(String, Versioned<T>)>, Error> {
    let entries = store.list(prefix).await?;
    let named = |(key, stored): &(String, Versioned)| {
        Ok((key.strip_prefix(prefix).unwrap_or(key).to_owned(), decode(key, stored)?))
    };
    entries.iter().map(named).collect()
}

pub async fn write_if<T: Serialize>(
    store: &dyn Store,
    key: &str,
    expected: Option<Version>,
    value: &T,
) -> Result<Put, Unavailable> {
    store.put_if(key, expected, codec::encode_metadata(value)).await
}

/// Reads, changes and writes a value, starting over whenever another write comes between. Returns
/// what was written, or `None` if `change` declined.
///
/// After [`Error::Unavailable`] the change may have been made, so a caller that tries again needs
/// a change that does no harm when made twice.
pub async fn update<T: Serialize + DeserializeOwned>(
    store: &dyn Store,
    key: &str,
    mut change: impl FnMut(Option<T>) -> Option<T>,
) -> Result<Option<Versioned<T>>, Error> {
    loop {
        let current = read::<T>(store, key).await?;
        let expected = current.as_ref().map(|current| current.version);
        let Some(value) = change(current.map(|current| current.value)) else { return Ok(None) };
        let encoded = codec::encode_metadata(&value);
        if let Put::Written(version) = store.put_if(key, expected, encoded).await? {
            return Ok(Some(Versioned { value, version }));
        }
    }
}

fn decode<T: DeserializeOwned>(key: &str, stored: &Versioned) -> Result<Versioned<T>, Error> {
    match codec::decode_metadata(&stored.value) {
        Ok(value) => Ok(Versioned { value, version: stored.version }),
        Err(cause) => Err(Error::Malformed { key: key.to_owned(), cause }),
    }
}
