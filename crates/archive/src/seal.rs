//! Everything in the archive is stored as sealed blocks: compressed, and then either checksummed or
//! encrypted. A block opens only in the place that it was sealed for, so one that has been moved, or
//! belongs to another object or volume, is a damaged one.
//!
//! ```text
//! plain      | ARCHIVE_VERSION 1 | section | XXH3 8 |
//! encrypted  | ARCHIVE_VERSION 1 | nonce 12 | section under AES-256-GCM | tag 16 |
//! ```

use std::borrow::Cow;
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use ledgerline_host::Host;
use ledgerline_log::items::{Compressor, open_section};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The first byte of every block. Raise it when what is archived would no longer be read, or would
/// mean something else. That includes changes to log records and to pages.
pub const ARCHIVE_VERSION: u8 = 1;

const KEY_BYTES: usize = 32;

/// The operator's key. It encrypts nothing itself: each object has a key that is derived from it and
/// from the object's name, so no key is used for more than a few thousand blocks.
#[derive(Clone)]
pub struct Key(hmac::Key);

impl Key {
    pub fn new(bytes: [u8; KEY_BYTES]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &bytes))
    }

    /// Returns a number that tells keys apart, and gives nothing away.
    pub fn fingerprint(&self) -> u64 {
        xxh3_64(hmac::sign(&self.0, b"fingerprint").as_ref())
    }

    fn derive(&self, name: &str) -> LessSafeKey {
        let derived = hmac::sign(&self.0, format!("object {name}").as_bytes());
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, derived.as_ref()).expect("it has 32 bytes"))
    }
}

impl FromStr for Key {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const WANTED: &str = "a key is 64 hexadecimal digits, as `openssl rand -hex 32` prints";
        let digits: Option<Vec<u32>> = text.trim().chars().map(|it| it.to_digit(16)).collect();
        let digits = digits.filter(|it| it.len() == 2 * KEY_BYTES).ok_or(WANTED)?;
        Ok(Self::new(std::array::from_fn(|at| (digits[2 * at] << 4 | digits[2 * at + 1]) as u8)))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key {:016x}", self.fingerprint())
    }
}

/// Seals and opens the blocks of one object.
pub enum Seal {
    Checksum { seed: u64 },
    Encryption(Box<LessSafeKey>),
}

impl Seal {
    pub fn new(key: Option<&Key>, name: &str) -> Self {
        match key {
            Some(key) => Self::Encryption(Box::new(key.derive(name))),
            None => Self::Checksum { seed: xxh3_64(name.as_bytes()) },
        }
    }

    /// Appends `plain` as the object's block of this number.
    pub fn put(&self, host: &Host, number: u64, plain: &[u8], out: &mut Vec<u8>) {
        let start = out.len();
        out.push(ARCHIVE_VERSION);
        match self {
            Self::Checksum { seed } => {
                Compressor::default().put_section(plain, out);
                let sum = xxh3_64_with_seed(&out[start..], seed.wrapping_add(number));
                out.extend(sum.to_le_bytes());
            }
            Self::Encryption(key) => {
                let random = [host.random().to_le_bytes(), host.random().to_le_bytes()];
                let nonce: [u8; NONCE_LEN] = std::array::from_fn(|at| random.as_flattened()[at]);
                out.extend(nonce);
                let body = out.len();
                Compressor::default().put_section(plain, out);
                let (nonce, place) = (Nonce::assume_unique_for_key(nonce), number.to_le_bytes());
                let tag = key.seal_in_place_separate_tag(nonce, Aad::from(place), &mut out[body..]);
                out.extend(tag.expect("a block is far below the cipher's limit").as_ref());
            }
        }
    }

    /// Returns the contents of a block, or what is wrong with it.
    pub fn open(&self, number: u64, sealed: &Bytes) -> Result<Bytes, String> {
        const CUT_SHORT: &str = "a block is cut short";
        let (&version, rest) = sealed.split_first().ok_or(CUT_SHORT)?;
        if version != ARCHIVE_VERSION {
            return Err(format!("it has format {version}, and this build reads {ARCHIVE_VERSION}"));
        }
        let section = match self {
            Self::Checksum { seed } => {
                let (section, sum) = rest.split_last_chunk().ok_or(CUT_SHORT)?;
                let covered = &sealed[..=section.len()];
                if xxh3_64_with_seed(covered, seed.wrapping_add(number)).to_le_bytes() != *sum {
                    return Err("a block fails its checksum".to_owned());
                }
                sealed.slice_ref(section)
            }
            Self::Encryption(key) => {
                let (&nonce, encrypted) = rest.split_first_chunk().ok_or(CUT_SHORT)?;
                let (nonce, place) = (Nonce::assume_unique_for_key(nonce), number.to_le_bytes());
                let mut section = encrypted.to_vec();
                let opened = key.open_in_place(nonce, Aad::from(place), &mut section);
                let length = opened.map_err(|_| "a block fails its authentication")?.len();
                section.truncate(length);
                section.into()
            }
        };
        Ok(match open_section(&section).map_err(|error| error.to_string())? {
            Cow::Borrowed(plain) => section.slice_ref(plain),
            Cow::Owned(plain) => plain.into(),
        })
    }
}
