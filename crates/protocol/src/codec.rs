//! The one encoding of messages and metadata values: a format version, then `postcard`.

use bytes::Bytes;
use ledgerline_log::Malformed;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Raised by any change to a message or a metadata value.
pub const FORMAT_VERSION: u8 = 1;

pub fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![FORMAT_VERSION]).expect("a vector always has room").into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, body)) => match postcard::take_from_bytes(body) {
            Ok((value, [])) => Ok(value),
            _ => Err(Malformed("message")),
        },
        _ => Err(Malformed("message: its format version is not this build's")),
    }
}
