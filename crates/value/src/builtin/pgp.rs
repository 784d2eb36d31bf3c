//! `pgcrypto`'s `pgp_sym_encrypt` and `pgp_sym_decrypt`: OpenPGP's messages under a password (RFC 4880), with AES.
//!
//! A message is two packets. The first says how the password becomes a key. The second holds, encrypted, a random block,
//! the data in a packet of its own, perhaps compressed, and a SHA-1 of all that. No data is returned unless that matches.

use cfb_mode::cipher::KeyIvInit;
use md5::digest::DynDigest;
use miniz_oxide::{deflate, inflate};

use super::bytes::hash;
use super::{Args, Registry};
use crate::interrupt::checkpoint;
use crate::value::check_size;
use crate::{Context, MAX_VALUE_BYTES, Result, SqlError, Value, bail, error, wire};

// The tags of packets.
const KEY: u8 = 3;
const COMPRESSED: u8 = 8;
const UNPROTECTED: u8 = 9;
const LITERAL: u8 = 11;
const PROTECTED: u8 = 18;
const CHECK_HEADER: [u8; 2] = [0xd3, 20];

const BLOCK: usize = 16;
const SHA1_BYTES: usize = 20;
const SALT_BYTES: usize = 8;
const AES128: u8 = 7;
const AES192: u8 = 8;
const AES256: u8 = 9;
const SHA1: u8 = 2;
/// The way of making a key that hashes a salt and the password many times over.
const ITERATED: u8 = 3;
/// Work on large data goes in pieces of this size, so that it can be cancelled.
const PIECE_BYTES: usize = 1 << 16;

pub(super) fn register(r: &mut Registry) {
    r.scalar("ledgerline_pgp_encrypt(bytea, text, text, bool) bytea", |cx, a| {
        let options = Options::parse(a.str(2)?, true)?;
        let format = if !a.flag(3, false) { b'b' } else { options.text_format };
        let message = encrypt(cx, a.bytes(0)?, a.str(1)?.as_bytes(), &options, format)?;
        check_size(message.len()).map(|()| Value::Bytea(message.into()))
    })
    .volatile();
    r.scalar("ledgerline_pgp_decrypt(bytea, text, text) bytea", |_, a| {
        Options::parse(a.str(2)?, false)?;
        Ok(Value::Bytea(decrypt(a.bytes(0)?, a.str(1)?.as_bytes())?.1.into()))
    });
    r.scalar("ledgerline_pgp_decrypt_text(bytea, text, text) text", |_, a| {
        Options::parse(a.str(2)?, false)?;
        match decrypt(a.bytes(0)?, a.str(1)?.as_bytes())? {
            (b't' | b'u', data) => wire::check_text(&data).map(Value::from),
            _ => bail!(EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Not text data"),
        }
    });
}

fn illegal() -> SqlError {
    error!(EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Illegal argument to function")
}

fn corrupt() -> SqlError {
    error!(EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Wrong key or corrupt data")
}

struct Options {
    cipher: u8,
    /// 0 for none, 1 for ZIP and 2 for ZLIB.
    compression: u8,
    level: u8,
    /// As [`iterated_bytes`] reads it.
    count: Option<u8>,
    text_format: u8,
}

impl Options {
    /// A message says how it was made, so those options are passed over unless the call `encrypts`.
    fn parse(text: &str, encrypts: bool) -> Result<Options> {
        let mut options =
            Options { cipher: AES128, compression: 0, level: 6, count: None, text_format: b't' };
        for option in text.to_ascii_lowercase().split_terminator(',') {
            let (name, value) = option.split_once('=').ok_or_else(illegal)?;
            match (name.trim(), value.trim(), value.trim().parse::<usize>().ok()) {
                ("cipher-algo", "aes" | "aes128", _) => options.cipher = AES128,
                ("cipher-algo", "aes192", _) => options.cipher = AES192,
                ("cipher-algo", "aes256", _) => options.cipher = AES256,
                ("compress-algo", _, Some(number @ 0..=2)) => options.compression = number as u8,
                ("compress-level", _, Some(level @ 0..=9)) => options.level = level as u8,
                ("s2k-count", _, Some(bytes @ 1024..=65_011_712)) => {
                    options.count = (0..=u8::MAX).find(|&count| iterated_bytes(count) >= bytes);
                }
                ("unicode-mode", _, Some(mode)) => {
                    options.text_format = if mode == 0 { b't' } else { b'u' }
                }
                ("s2k-mode", "3", _) | ("s2k-digest-algo", "sha1", _) => {}
                ("convert-crlf" | "disable-mdc" | "sess-key", "0", _) => {}
                (
                    name @ ("cipher-algo" | "s2k-mode" | "s2k-digest-algo" | "s2k-cipher-algo"
                    | "convert-crlf" | "disable-mdc" | "sess-key"),
                    ..,
                ) => {
                    if encrypts || name == "convert-crlf" {
                        return Err(SqlError::unsupported(format_args!(
                            "this value of the option {name}"
                        )));
                    }
                }
                _ => return Err(illegal()),
            }
        }
        Ok(options)
    }
}

fn iterated_bytes(count: u8) -> usize {
    (16 + usize::from(count & 15)) << ((count >> 4) + 6)
}

fn take<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    input.split_off(..length).ok_or_else(corrupt)
}

fn take_number(input: &mut &[u8], length: usize) -> Result<usize> {
    Ok(take(input, length)?.iter().fold(0, |number, &byte| number << 8 | usize::from(byte)))
}

/// Takes the description of how a password becomes a key off the front, and returns that key.
fn derive_key(description: &mut &[u8], cipher: u8, password: &[u8]) -> Result<Vec<u8>> {
    // An empty password is most likely a setting that was never made.
    if password.is_empty() {
        return Err(illegal());
    }
    let length = match cipher {
        AES128 => 16,
        AES192 => 24,
        AES256 => 32,
        1..=4 | 10 => return Err(SqlError::unsupported("a PGP cipher other than AES")),
        _ => return Err(corrupt()),
    };
    let mode = take(description, 1)?[0];
    let mut hasher: Box<dyn DynDigest> = match take(description, 1)?[0] {
        1 => Box::new(md5::Md5::default()),
        SHA1 => Box::new(sha1::Sha1::default()),
        8 => Box::new(sha2::Sha256::default()),
        9 => Box::new(sha2::Sha384::default()),
        10 => Box::new(sha2::Sha512::default()),
        _ => return Err(corrupt()),
    };
    let (salt, bytes) = match mode {
        0 => (&[][..], 0),
        1 => (take(description, SALT_BYTES)?, 0),
        ITERATED => (take(description, SALT_BYTES)?, iterated_bytes(take(description, 1)?[0])),
        _ => return Err(corrupt()),
    };
    let salted = [salt, password].concat();
    let repeated = salted.repeat(PIECE_BYTES.min(bytes) / salted.len() + 1);
    let (mut key, mut part) = (Vec::new(), vec![0; hasher.output_size()]);
    while key.len() < length {
        // Each further part of the key starts from one more zero.
        hasher.update(&vec![0; key.len() / part.len()]);
        let mut left = bytes.max(salted.len());
        while left > 0 {
            checkpoint();
            let piece = &repeated[..left.min(repeated.len())];
            hasher.update(piece);
            left -= piece.len();
        }
        hasher.finalize_into_reset(&mut part).expect("it has the hash's size");
        key.extend(&part);
    }
    key.truncate(length);
    Ok(key)
}

/// Encrypts or decrypts in place, by AES in the mode CFB from a block of zeros.
fn apply_cipher(key: &[u8], data: &mut [u8], encrypts: bool) -> Result<()> {
    let pieces = data.chunks_mut(PIECE_BYTES).inspect(|_| checkpoint());
    macro_rules! by {
        ($cipher:ty) => {
            if encrypts {
                let mut mode = cfb_mode::BufEncryptor::<$cipher>::new_from_slices(key, &[0; BLOCK])
                    .map_err(|_| corrupt())?;
                pieces.for_each(|piece| mode.encrypt(piece));
            } else {
                let mut mode = cfb_mode::BufDecryptor::<$cipher>::new_from_slices(key, &[0; BLOCK])
                    .map_err(|_| corrupt())?;
                pieces.for_each(|piece| mode.decrypt(piece));
            }
        };
    }
    match key.len() {
        16 => by!(aes::Aes128),
        24 => by!(aes::Aes192),
        _ => by!(aes::Aes256),
    }
    Ok(())
}

fn packet(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let length = parts.iter().map(|part| part.len()).sum::<usize>();
    let mut packet = vec![0xc0 | tag];
    match length {
        0..192 => packet.push(length as u8),
        _ => packet.extend([0xff].into_iter().chain((length as u32).to_be_bytes())),
    }
    parts.iter().for_each(|part| packet.extend_from_slice(part));
    packet
}

/// Takes a packet off the front, and returns its tag and its body.
fn take_packet(input: &mut &[u8]) -> Result<(u8, Vec<u8>)> {
    let header = take(input, 1)?[0];
    match header >> 6 {
        // This is the older form of a header, which other programs write.
        2 => {
            let length =
                if header & 3 == 3 { input.len() } else { take_number(input, 1 << (header & 3))? };
            return Ok((header >> 2 & 15, take(input, length)?.to_vec()));
        }
        3 => {}
        _ => return Err(corrupt()),
    }
    let mut body = Vec::new();
    loop {
        checkpoint();
        let (length, is_last) = match take_number(input, 1)? {
            first @ 0..192 => (first, true),
            first @ 192..224 => (((first - 192) << 8) + take_number(input, 1)? + 192, true),
            255 => (take_number(input, 4)?, true),
            first => (1 << (first & 31), false),
        };
        body.extend_from_slice(take(input, length)?);
        if is_last {
            return Ok((header & 63, body));
        }
    }
}

fn encrypt(
    cx: &Context,
    data: &[u8],
    password: &[u8],
    options: &Options,
    format: u8,
) -> Result<Vec<u8>> {
    let [random, first_block] = [(); 2].map(|()| (cx.entropy)().to_be_bytes());
    // As in `pgcrypto`, between 65,536 and 253,952 bytes are hashed.
    let count = options.count.unwrap_or(96 + (random[SALT_BYTES] & 31));
    let description = [&[ITERATED, SHA1], &random[..SALT_BYTES], &[count]].concat();
    let key = derive_key(&mut &description[..], options.cipher, password)?;

    // The data has no file's name and no date.
    let mut content = packet(LITERAL, &[&[format, 0, 0, 0, 0, 0], data]);
    if options.compression > 0 && options.level > 0 {
        let compress = if options.compression == 1 {
            deflate::compress_to_vec
        } else {
            deflate::compress_to_vec_zlib
        };
        content = packet(COMPRESSED, &[&[options.compression], &compress(&content, options.level)]);
    }
    let mut body = [&first_block[..], &first_block[BLOCK - 2..], &content, &CHECK_HEADER].concat();
    body.extend(hash::<sha1::Sha1>(&body));
    apply_cipher(&key, &mut body, true)?;
    Ok([packet(KEY, &[&[4, options.cipher], &description]), packet(PROTECTED, &[&[1], &body])]
        .concat())
}

/// Returns the letter of the data's format, and the data.
fn decrypt(mut message: &[u8], password: &[u8]) -> Result<(u8, Vec<u8>)> {
    let (KEY, body) = take_packet(&mut message)? else { return Err(corrupt()) };
    let [4, cipher, rest @ ..] = &body[..] else { return Err(corrupt()) };
    let mut rest = rest;
    let mut key = derive_key(&mut rest, *cipher, password)?;
    // What is left is another key, encrypted, after the number of its cipher.
    if !rest.is_empty() {
        let mut inner = rest.to_vec();
        apply_cipher(&key, &mut inner, false)?;
        key = inner.split_off(1);
    }
    let mut body = match take_packet(&mut message)? {
        (PROTECTED, body) if body.first() == Some(&1) && message.is_empty() => body,
        (UNPROTECTED, _) => {
            return Err(SqlError::unsupported("a PGP message that was made with disable-mdc"));
        }
        _ => return Err(corrupt()),
    };
    apply_cipher(&key, &mut body[1..], false)?;
    let (checked, check) = body[1..].split_last_chunk::<SHA1_BYTES>().ok_or_else(corrupt)?;
    if hash::<sha1::Sha1>(checked)[..] != *check {
        return Err(corrupt());
    }
    let mut content = checked
        .strip_suffix(&CHECK_HEADER)
        .and_then(|it| it.get(BLOCK + 2..))
        .ok_or_else(corrupt)?;
    let (mut tag, mut body) = take_packet(&mut content)?;
    if tag == COMPRESSED {
        let expanded = match &body[..] {
            [1, data @ ..] => inflate::decompress_to_vec_with_limit(data, MAX_VALUE_BYTES),
            [2, data @ ..] => inflate::decompress_to_vec_zlib_with_limit(data, MAX_VALUE_BYTES),
            _ => return Err(SqlError::unsupported("a PGP compression other than ZIP and ZLIB")),
        };
        (tag, body) = take_packet(&mut &expanded.map_err(|_| corrupt())?[..])?;
    }
    let (LITERAL, [format, name_length, rest @ ..]) = (tag, &body[..]) else {
        return Err(corrupt());
    };
    // A date of four bytes follows the name.
    Ok((*format, rest.get(usize::from(*name_length) + 4..).ok_or_else(corrupt)?.to_vec()))
}
