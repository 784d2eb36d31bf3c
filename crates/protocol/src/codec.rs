//! The one encoding of messages and metadata values: a format version, then `postcard`.

use bytes::Bytes;
use ledgerline_log::Malformed;
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Raised by any change to a value that is stored. A message changes `WIRE_VERSION` in `host`.
pub const FORMAT_VERSION: u8 = 1;

pub fn encode(value: &impl Serialize) -> Bytes {
    // Measuring first costs less than growing: a large fleet is sent a frame for each node.
    let size = postcard::serialize_with_flavor(value, Size::default()).expect("sizes are known");
    let mut bytes = vec![FORMAT_VERSION; 1 + size];
    postcard::to_slice(value, &mut bytes[1..]).expect("it was measured");
    bytes.into()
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
