//! What the functions of the `pgcrypto` and `uuid-ossp` extensions call.

use hmac::{Hmac, KeyInit, Mac};

use super::bytes::hash;
use super::{Args, Registry};
use crate::interrupt::in_pieces;
use crate::{Result, SqlError, Value, bail};

/// The most random bytes that one call may ask for, which is `pgcrypto`'s limit.
const MAX_RANDOM_BYTES: i64 = 1024;

pub(super) fn register(r: &mut Registry) {
    r.scalar("ledgerline_digest(bytea, text, bytea?) bytea", |_, a| {
        digest(a.bytes(0)?, a.str(1)?, a.bytes(2).ok())
    });
    r.scalar("ledgerline_random_bytes(int4) bytea", |cx, a| {
        let count = a.int(0)?;
        if !(1..=MAX_RANDOM_BYTES).contains(&count) {
            bail!(EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Length not in range");
        }
        let bytes = std::iter::repeat_with(cx.entropy).flat_map(u128::to_le_bytes);
        Ok(Value::Bytea(bytes.take(count as usize).collect()))
    })
    .volatile();
    r.scalar("ledgerline_named_uuid(uuid, text, int4) uuid", |_, a| {
        let Value::Uuid(space) = &a[0] else { return Err(a[0].mistyped()) };
        let version = a.int(2)? as u8;
        let hash = digest(
            &[space, a.str(1)?.as_bytes()].concat(),
            if version == 3 { "md5" } else { "sha1" },
            None,
        )?;
        let mut bytes = [0; 16];
        bytes.copy_from_slice(&[hash].bytes(0)?[..16]);
        bytes[6] = bytes[6] & 0x0f | version << 4;
        bytes[8] = bytes[8] & 0x3f | 0x80;
        Ok(Value::Uuid(bytes))
    });
}

/// Hashes `data` with the named algorithm, or computes its HMAC if there is a key.
fn digest(data: &[u8], algorithm: &str, key: Option<&[u8]>) -> Result<Value> {
    macro_rules! by {
        ($hash:ty) => {
            Value::Bytea(match key {
                None => hash::<$hash>(data)[..].into(),
                Some(key) => {
                    let mut mac = Hmac::<$hash>::new_from_slice(key).expect("HMAC takes any key");
                    in_pieces(data).for_each(|piece| mac.update(piece));
                    mac.finalize().into_bytes()[..].into()
                }
            })
        };
    }
    Ok(match algorithm.to_ascii_lowercase().as_str() {
        "md5" => by!(md5::Md5),
        "sha1" => by!(sha1::Sha1),
        "sha224" => by!(sha2::Sha224),
        "sha256" => by!(sha2::Sha256),
        "sha384" => by!(sha2::Sha384),
        "sha512" => by!(sha2::Sha512),
        _ => return Err(SqlError::unsupported(format_args!("the digest \"{algorithm}\""))),
    })
}
