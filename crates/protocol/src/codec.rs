//! How messages and metadata values become bytes. `docs/internals/formats.md` has the rules for changing them.
//!
//! Most are *tagged*: MessagePack with the name of every field and variant, so their order means
//! nothing and a field can be added. The few messages that are sent for every commit or page read
//! are *positional*: `postcard`, which writes only the values.

use bytes::Bytes;
use postcard::ser_flavors::Size;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first byte of a metadata value. Raise it when values that are already stored would no longer
/// be read, or would mean something else.
pub const METADATA_VERSION: u8 = 2;

/// Bounds the recursion with which a field of unknown name is skipped.
const MAX_DEPTH: usize = 32;
/// LZ4 cannot expand its input further, so this bounds what a false length can make us allocate.
const MAX_EXPANSION: usize = 255;

/// The first byte of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Positional = 1,
    Tagged = 2,
}

/// What one node sends to another.
pub trait Message: Serialize {
    fn encoding(&self) -> Encoding {
        Encoding::Tagged
    }
}

/// Why some bytes are not a value that this build can read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

impl DecodeError {
    #[cold]
    fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

pub fn encode(message: &impl Message) -> Bytes {
    match message.encoding() {
        Encoding::Positional => {
            // Measuring first costs less than growing: a large fleet is sent a frame for each node.
            let size = postcard::serialize_with_flavor(message, Size::default());
            let mut bytes = vec![Encoding::Positional as u8; 1 + size.expect("sizes are known")];
            postcard::to_slice(message, &mut bytes[1..]).expect("it was measured");
            bytes.into()
        }
        Encoding::Tagged => {
            let mut bytes = vec![Encoding::Tagged as u8];
            write_tagged(&mut bytes, message);
            bytes.into()
        }
    }
}

pub fn decode<T: Message + DeserializeOwned>(frame: &[u8]) -> Result<T, DecodeError> {
    match frame.split_first() {
        Some((&first, body)) if first == Encoding::Positional as u8 => {
            match postcard::take_from_bytes(body).map_err(DecodeError::new)? {
                (message, []) => Ok(message),
                _ => Err(DecodeError::new("bytes follow the message")),
            }
        }
        Some((&first, body)) if first == Encoding::Tagged as u8 => read_tagged(body),
        _ => Err(DecodeError::new("the first byte names no encoding")),
    }
}

/// Encodes a metadata value as the version, and then the tagged value under LZ4. A large fleet's
/// value repeats a few field names thousands of times, and is written every second.
pub fn encode_metadata(value: &impl Serialize) -> Bytes {
    let mut tagged = Vec::new();
    write_tagged(&mut tagged, value);
    [&[METADATA_VERSION][..], &lz4_flex::compress_prepend_size(&tagged)].concat().into()
}

pub fn decode_metadata<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (&version, body) = bytes.split_first().ok_or_else(|| DecodeError::new("it is empty"))?;
    if version != METADATA_VERSION {
        return Err(DecodeError(format!(
            "it has metadata format {version}, and this build reads {METADATA_VERSION}"
        )));
    }
    let (length, compressed) =
        lz4_flex::block::uncompressed_size(body).map_err(DecodeError::new)?;
    if length > compressed.len().saturating_mul(MAX_EXPANSION) {
        return Err(DecodeError::new("its length is impossible"));
    }
    read_tagged(&lz4_flex::decompress(compressed, length).map_err(DecodeError::new)?)
}

/// Appends a tagged value and nothing else, for a file that has a version of its own.
pub fn write_tagged(out: &mut Vec<u8>, value: &impl Serialize) {
    rmp_serde::encode::write_named(out, value).expect("plain data can be encoded");
}

pub fn read_tagged<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let mut input = rmp_serde::Deserializer::from_read_ref(bytes);
    input.set_max_depth(MAX_DEPTH);
    let value = T::deserialize(&mut input).map_err(DecodeError::new)?;
    // The reader does not tell its position, but at the end it fails to find another value's marker.
    // Asking for a boolean reads that one byte and no more.
    match bool::deserialize(&mut input) {
        Err(rmp_serde::decode::Error::InvalidMarkerRead(_)) => Ok(value),
        _ => Err(DecodeError::new("bytes follow the value")),
    }
}

/// For `#[serde(default, skip_serializing_if = "is_default")]`. A stored field that is marked so
/// takes no room while it is unused, and until then builds that do not know it can read the value.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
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
