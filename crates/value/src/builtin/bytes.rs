//! Functions on `bytea`: slicing, encodings and digests.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use md5::{Digest, Md5};

use super::text::{overlaid_range, wanted_range};
use super::{Args, Registry};
use crate::interrupt::{checkpoint, in_pieces};
use crate::value::check_size;
use crate::{Result, SqlError, Value, bail, error, wire};

const BASE64_LINE_BYTES: usize = 57;

pub(super) fn register(r: &mut Registry) {
    r.scalar("||(bytea, bytea) bytea", |_, a| concat(&[a.bytes(0)?, a.bytes(1)?]));
    r.scalar("length,octet_length(bytea) int4", |_, a| Ok((a.bytes(0)?.len() as i64).into()))
        .constant_time();
    r.scalar("bit_length(bytea) int4", |_, a| Ok((8 * a.bytes(0)?.len() as i64).into()))
        .constant_time();
    r.scalar("substr,substring(bytea, int4, int4?) bytea", |_, a| {
        concat(&[slice(a.bytes(0)?, wanted_range(a)?)])
    });
    r.scalar("overlay(bytea, bytea, int4, int4?) bytea", |_, a| {
        let bytes = a.bytes(0)?;
        let replaced = overlaid_range(a, a.bytes(1)?.len() as i64)?;
        concat(&[
            slice(bytes, 0..replaced.start),
            a.bytes(1)?,
            slice(bytes, replaced.end..i64::MAX),
        ])
    });
    r.scalar("position(bytea, bytea) int4", |_, a| {
        let bytes = a.bytes(0)?;
        let wanted = a.bytes(1)?;
        Ok(memchr::memmem::find(bytes, wanted).map_or(0, |at| at as i64 + 1).into())
    });
    r.scalar("get_byte(bytea, int4) int4", |_, a| Ok(i64::from(a.bytes(0)?[index(a)?]).into()))
        .constant_time();
    r.scalar("set_byte(bytea, int4, int4) bytea", |_, a| {
        let bytes = a.bytes(0)?;
        let at = index(a)?;
        concat(&[&bytes[..at], &[a.int(2)? as u8], &bytes[at + 1..]])
    });

    r.scalar("encode(bytea, text) text", |_, a| encode(a.bytes(0)?, a.str(1)?));
    r.scalar("decode(text, text) bytea", |_, a| concat(&[&decode(a.str(0)?, a.str(1)?)?]));
    r.scalar("convert_to(text, name) bytea", |_, a| {
        only_utf8(a.str(1)?).and(concat(&[a.str(0)?.as_bytes()]))
    })
    .stable();
    r.scalar("convert_from(bytea, name) text", |_, a| {
        only_utf8(a.str(1)?).and(wire::check_text(a.bytes(0)?).map(Value::from))
    })
    .stable();

    r.scalar("hashtext(text) int4", |_, a| Ok((lookup3(a.str(0)?.as_bytes(), 0) as i32).into()));
    r.scalar("hashtextextended(text, int8) int8", |_, a| {
        Ok((lookup3(a.str(0)?.as_bytes(), a.int(1)? as u64) as i64).into())
    });
    r.scalar("ledgerline_is_sampled(bytea, float4, float8) bool", |_, a| {
        let Some(percent) = a[1].as_float().filter(|it| (0.0..=100.0).contains(it)) else {
            bail!(INVALID_TABLESAMPLE_ARGUMENT, "sample percentage must be between 0 and 100");
        };
        let Some(seed) = a[2].as_float() else {
            bail!(INVALID_TABLESAMPLE_REPEAT, "TABLESAMPLE REPEATABLE parameter cannot be null");
        };
        let Value::Bytea(key) = &a[0] else { return Ok(Value::Null) };
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(key, seed.to_bits()) as u32;
        Ok((f64::from(hash) < percent / 100.0 * 2f64.powi(32)).into())
    })
    .takes_nulls();
    r.scalar("md5(text) text", |_, a| Ok(wire::hex(&hash::<Md5>(a.str(0)?.as_bytes())).into()));
    r.scalar("md5(bytea) text", |_, a| Ok(wire::hex(&hash::<Md5>(a.bytes(0)?)).into()));
    r.scalar("sha224(bytea) bytea", |_, a| concat(&[&hash::<sha2::Sha224>(a.bytes(0)?)]));
    r.scalar("sha256(bytea) bytea", |_, a| concat(&[&hash::<sha2::Sha256>(a.bytes(0)?)]));
    r.scalar("sha384(bytea) bytea", |_, a| concat(&[&hash::<sha2::Sha384>(a.bytes(0)?)]));
    r.scalar("sha512(bytea) bytea", |_, a| concat(&[&hash::<sha2::Sha512>(a.bytes(0)?)]));
}

/// In pieces, so that a cancel need not wait for all of it.
pub(super) fn hash<Hash: Digest>(data: &[u8]) -> md5::digest::Output<Hash> {
    let mut hash = Hash::new();
    in_pieces(data).for_each(|piece| hash.update(piece));
    hash.finalize()
}

/// Bob Jenkins's hash, seeded as PostgreSQL seeds it. Applications name advisory locks with it.
pub(super) fn lookup3(bytes: &[u8], seed: u64) -> u64 {
    let mut state = [0x9e37_79b9u32.wrapping_add(bytes.len() as u32).wrapping_add(3_923_095); 3];
    let absorb = |state: &mut [u32; 3], block: &[u8; 12]| {
        for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
            *word = word.wrapping_add(u32::from_le_bytes(*bytes));
        }
    };
    let (blocks, tail) = bytes.as_chunks();
    let mut seeding = [0; 12];
    seeding[..8].copy_from_slice(&seed.rotate_left(32).to_le_bytes());
    for block in (seed != 0).then_some(&seeding).into_iter().chain(blocks) {
        absorb(&mut state, block);
        for turn in [4, 6, 8, 16, 19, 4] {
            let [a, b, c] = state;
            state = [b, c.wrapping_add(b), a.wrapping_sub(c) ^ c.rotate_left(turn)];
        }
    }
    // The last word's lowest byte stays empty.
    let mut last = [0; 12];
    for (at, &byte) in tail.iter().enumerate() {
        last[at + at / 8] = byte;
    }
    absorb(&mut state, &last);
    for turn in [14, 11, 25, 16, 4, 14, 24] {
        let [a, b, c] = state;
        state = [b, (c ^ b).wrapping_sub(b.rotate_left(turn)), a];
    }
    u64::from(state[0]) << 32 | u64::from(state[1])
}

fn concat(parts: &[&[u8]]) -> Result<Value> {
    check_size(parts.iter().map(|part| part.len()).sum())?;
    Ok(Value::Bytea(parts.concat().into()))
}

fn slice(bytes: &[u8], range: Range<i64>) -> &[u8] {
    let clamp = |at: i64| at.clamp(0, bytes.len() as i64) as usize;
    &bytes[clamp(range.start)..clamp(range.end)]
}

fn index(args: &[Value]) -> Result<usize> {
    let length = args.bytes(0)?.len() as i64;
    let index = args.int(1)?;
    if !(0..length).contains(&index) {
        bail!(ARRAY_SUBSCRIPT_ERROR, "index {index} out of valid range, 0..{}", length - 1);
    }
    Ok(index as usize)
}

fn encode(bytes: &[u8], encoding: &str) -> Result<Value> {
    let mut text = String::new();
    match encoding.to_ascii_lowercase().as_str() {
        "hex" => text = wire::hex(bytes),
        "base64" => bytes.chunks(BASE64_LINE_BYTES).for_each(|line| {
            checkpoint();
            STANDARD.encode_string(line, &mut text);
            text.extend((line.len() == BASE64_LINE_BYTES).then_some('\n'));
        }),
        "escape" => in_pieces(bytes).flatten().for_each(|&byte| match byte {
            b'\\' => text.push_str("\\\\"),
            1..0x80 => text.push(byte.into()),
            _ => text.push_str(&format!("\\{byte:03o}")),
        }),
        _ => return Err(unknown_encoding(encoding)),
    }
    check_size(text.len()).map(|()| text.into())
}

fn decode(text: &str, encoding: &str) -> Result<Vec<u8>> {
    use base64::engine::{GeneralPurpose, GeneralPurposeConfig};
    const LENIENT: GeneralPurpose = GeneralPurpose::new(
        &base64::alphabet::STANDARD,
        GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true),
    );
    match encoding.to_ascii_lowercase().as_str() {
        "hex" => wire::parse_hex(text),
        "escape" => wire::parse_bytea_escapes(text),
        "base64" => {
            let digits = in_pieces(text.as_bytes()).flatten().copied();
            LENIENT
                .decode(digits.filter(|it| !b" \t\n\r".contains(it)).collect::<Vec<_>>())
                .map_err(|_| error!(INVALID_PARAMETER_VALUE, "invalid base64 sequence"))
        }
        _ => Err(unknown_encoding(encoding)),
    }
}

fn unknown_encoding(encoding: &str) -> SqlError {
    error!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{encoding}\"")
}

fn only_utf8(encoding: &str) -> Result<()> {
    match encoding.replace(['-', '_'], "").to_ascii_lowercase().as_str() {
        "utf8" | "unicode" => Ok(()),
        _ => Err(SqlError::unsupported(format_args!("encoding \"{encoding}\""))),
    }
}
