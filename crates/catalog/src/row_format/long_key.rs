//! Keys that are too long for a tree.
//!
//! PostgreSQL has about the same limit, but compresses a value before it applies it. Keys here are
//! compared as bytes, so they cannot be compressed. A long one is abbreviated instead, and its cell's
//! value carries the whole of it:
//!
//! ```text
//! key     | the first PREFIX_BYTES of the whole key | its SHA-256 |
//! value   | length 4 | the whole key | the value that a short key would have |
//! ```
//!
//! Equal keys have equal abbreviations, so look-ups, locks and uniqueness need nothing more. Keys that
//! share the prefix lie together, but in the order of their digests, so a scan sorts each such group.

use std::borrow::Cow;

use ledgerline_engine::{Blob, MAX_KEY_BYTES};
use ledgerline_value::{Result, SqlError, error};
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};

/// The longest key that is stored as it is. An abbreviation is known by being one byte longer.
const MAX_SHORT_BYTES: usize = MAX_KEY_BYTES - 1;
/// How much of a long key its abbreviation keeps.
pub const PREFIX_BYTES: usize = MAX_KEY_BYTES - SHA256_OUTPUT_LEN;

/// Whether a whole key must be abbreviated, or a stored key is an abbreviation.
#[inline]
pub fn is_long(key: &[u8]) -> bool {
    key.len() > MAX_SHORT_BYTES
}

/// Turns a whole key into the one that is stored.
#[inline]
pub fn abbreviate(key: &mut Vec<u8>) {
    if is_long(key) {
        *key = abbreviation(key);
    }
}

/// Returns the key under which a whole key is stored.
#[inline]
pub fn stored_key(whole: &[u8]) -> Cow<'_, [u8]> {
    if is_long(whole) { abbreviation(whole).into() } else { whole.into() }
}

/// Returns the value that is stored for a whole key and a bare value.
#[inline]
pub fn stored_value<'a>(whole: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
    if is_long(whole) { wrap(whole, value).into() } else { value.into() }
}

#[cold]
fn abbreviation(whole: &[u8]) -> Vec<u8> {
    [&whole[..PREFIX_BYTES], digest(&SHA256, whole).as_ref()].concat()
}

/// Returns what is stored under the abbreviation of `whole`.
#[cold]
pub fn wrap(whole: &[u8], value: &[u8]) -> Vec<u8> {
    [&(whole.len() as u32).to_le_bytes(), whole, value].concat()
}

/// Returns the whole key and the bare value of a stored cell.
#[inline]
pub fn unwrap<'a>(key: &'a [u8], value: &'a [u8]) -> Result<(&'a [u8], &'a [u8])> {
    if is_long(key) { split(value) } else { Ok((key, value)) }
}

/// Returns the bare value of what is stored under `key`.
#[inline]
pub fn bare_value(key: &[u8], value: Blob) -> Result<Blob> {
    if is_long(key) { Ok(Blob::from_slice(split(&value)?.1)) } else { Ok(value) }
}

#[cold]
fn split(value: &[u8]) -> Result<(&[u8], &[u8])> {
    let parts = value
        .split_first_chunk()
        .and_then(|(length, rest)| rest.split_at_checked(u32::from_le_bytes(*length) as usize));
    parts.filter(|(whole, _)| is_long(whole)).ok_or_else(damaged)
}

fn damaged() -> SqlError {
    error!(DATA_CORRUPTED, "a long key is malformed")
}

/// Widens a range of whole keys, from `start` to just before `end`, to one of stored keys. All that
/// it gains have at least [`PREFIX_BYTES`].
#[inline]
pub fn widen(start: &mut Vec<u8>, end: &mut Vec<u8>) {
    start.truncate(PREFIX_BYTES);
    if end.len() > PREFIX_BYTES {
        end.truncate(PREFIX_BYTES);
        end.resize(MAX_KEY_BYTES + 1, u8::MAX);
    }
}

/// Refuses an index's encoded columns if PostgreSQL could not compress them to fit.
#[inline]
pub fn check_size(columns: &[u8]) -> Result<()> {
    if is_long(columns) && !might_compress_to_fit(columns) {
        let size = columns.len();
        return Err(error!(
            PROGRAM_LIMIT_EXCEEDED,
            "index row size {size} exceeds maximum {MAX_SHORT_BYTES}, and does not compress to fit"
        )
        .with_hint("Index a hash of the value, such as its md5."));
    }
    Ok(())
}

/// Guesses whether PostgreSQL could compress the key to fit. PostgreSQL's own method is not LZ4 and
/// may do better, so this errs towards yes.
#[cold]
fn might_compress_to_fit(key: &[u8]) -> bool {
    // Neither method shrinks anything by more than this factor.
    const BEST_RATIO: usize = 255;
    key.len() <= BEST_RATIO * MAX_SHORT_BYTES
        && lz4_flex::compress(key).len() <= (2 * MAX_SHORT_BYTES).min(key.len() / 10 * 9)
}
