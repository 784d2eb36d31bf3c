//! The error for a key that is too long for a tree.
//!
//! PostgreSQL has about the same limit, but compresses a value before it applies it. Keys here are
//! compared as bytes, so they cannot be compressed, and one that PostgreSQL might take is refused
//! with 0A000. For the others the engine gives 54000, as PostgreSQL does.

use ledgerline_engine::MAX_KEY_BYTES;
use ledgerline_value::key::{self, Order};
use ledgerline_value::{Result, SqlError, Value};

/// Neither PostgreSQL's method of compression nor LZ4 shrinks anything by more than this factor.
const BEST_RATIO: usize = 255;

/// Appends a column, unless the key is hopelessly long already. Its columns may share one large value.
#[inline]
pub fn encode_key_part(key: &mut Vec<u8>, value: &Value, order: Order) {
    if key.len() <= BEST_RATIO * MAX_KEY_BYTES {
        key::encode(key, value, order);
    }
}

#[inline]
pub fn refuse_if_compressible(key: &[u8]) -> Result<()> {
    if key.len() > MAX_KEY_BYTES && might_compress_to_fit(key) {
        let feature =
            format!("an index key that exceeds {MAX_KEY_BYTES} bytes unless it is compressed");
        return Err(
            SqlError::unsupported(feature).with_hint("Index a hash of the value, such as its md5.")
        );
    }
    Ok(())
}

/// An entry of an index that is not unique ends with the row's key. PostgreSQL's does not, so it takes
/// values that fit only without that.
#[inline]
pub fn refuse_if_only_row_key_overflows(entry: &[u8], row_key: &[u8]) -> Result<()> {
    if entry.len() > MAX_KEY_BYTES && entry.len() - row_key.len() <= MAX_KEY_BYTES {
        let feature =
            format!("an index key that exceeds {MAX_KEY_BYTES} bytes with the row's primary key");
        return Err(
            SqlError::unsupported(feature).with_hint("Index a hash of the value, such as its md5.")
        );
    }
    Ok(())
}

/// PostgreSQL's own method is not LZ4 and may do better, so this errs towards yes.
#[cold]
fn might_compress_to_fit(key: &[u8]) -> bool {
    key.len() <= BEST_RATIO * MAX_KEY_BYTES
        && lz4_flex::compress(key).len() <= (2 * MAX_KEY_BYTES).min(key.len() / 10 * 9)
}
