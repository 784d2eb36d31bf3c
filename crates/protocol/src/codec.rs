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

/// Makes a value fail to decode unless `is_sound`, so that whoever holds one may rely on that. The
/// type derives both traits with `#[serde(remote = "Self")]`.
macro_rules! decode_only_if_sound {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                $name::serialize(self, out)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                let unsound = || serde::de::Error::custom(concat!("unsound ", stringify!($name)));
                Some($name::deserialize(input)?).filter($name::is_sound).ok_or_else(unsound)
            }
        }
    };
}
pub(crate) use decode_only_if_sound;
