//! The tables of the encodings that `COPY` converts.
//!
//! The library has the web's tables, many of which are those of other or larger encodings than PostgreSQL
//! means by the same names. `code_pages.txt` lists the differences.

use encoding_rs::Encoding;
use rustc_hash::FxHashMap;

/// The most bytes that a code has. A code is held as a big-endian number.
pub const MAX_CODE_BYTES: usize = 4;
/// GB18030's codes from here on are those beyond Unicode's first plane, which follow a rule.
const FIRST_COMPUTED_CODE: u32 = 0x9030_8130;

/// One encoding's codes beyond ASCII. None begins with another.
pub struct CodePage {
    nearest: &'static Encoding,
    characters: FxHashMap<u32, char>,
    codes: FxHashMap<char, u32>,
}

pub fn code_of(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |code, &byte| code << 8 | u32::from(byte))
}

pub fn bytes_of(code: u32) -> impl Iterator<Item = u8> {
    code.to_be_bytes().into_iter().skip_while(|&byte| byte == 0)
}

fn on_the_web(encoding: &'static Encoding, code: u32) -> Option<char> {
    let bytes: Vec<_> = bytes_of(code).collect();
    encoding.decode_without_bom_handling_and_without_replacement(&bytes)?.parse().ok()
}

/// Lists more than all of an encoding's codes, up to [`FIRST_COMPUTED_CODE`].
fn candidates(encoding: &'static Encoding) -> Vec<u32> {
    let mut codes = Vec::from_iter(0x80..=0xff);
    if !encoding.is_single_byte() {
        codes.extend(0x8000..=0xffff);
    }
    if encoding == encoding_rs::EUC_JP {
        codes.extend(0x8f_8000..=0x8f_ffff);
    } else if encoding == encoding_rs::GB18030 {
        let halves = |last: u32| (0x81..=last).flat_map(|it| it << 8 | 0x30..=it << 8 | 0x39);
        codes.extend(halves(0x84).flat_map(|high| halves(0xfe).map(move |low| high << 16 | low)));
    }
    codes
}

/// Returns the pairs of numbers that `code_pages.txt` joins by `sign` for an encoding.
fn differences(name: &str, sign: char) -> impl Iterator<Item = (u32, u32)> {
    let number = |hex| u32::from_str_radix(hex, 16).expect("the file is part of the program");
    let lines = include_str!("code_pages.txt").lines().filter_map(|line| line.split_once(' '));
    let items = lines.filter(move |line| line.0 == name).flat_map(|line| line.1.split(' '));
    items.filter_map(move |it| it.split_once(sign)).map(move |(a, b)| (number(a), number(b)))
}

impl CodePage {
    pub fn new(name: &str, nearest: &'static Encoding) -> CodePage {
        let listed = |sign| {
            differences(name, sign).filter_map(|(code, it)| Some((code, char::from_u32(it)?)))
        };
        let mut codes = candidates(nearest);
        let undefined: Vec<_> = differences(name, '-').collect();
        codes.retain(|code| {
            let at = undefined.partition_point(|(_, last)| last < code);
            undefined.get(at).is_none_or(|(first, _)| code < first)
        });
        let shared = codes.into_iter().filter_map(|code| Some((code, on_the_web(nearest, code)?)));
        let characters: FxHashMap<_, _> = shared.chain(listed('=')).collect();
        // A character that has several codes is written as the lowest, unless it is listed.
        let mut codes = FxHashMap::default();
        for (&code, &character) in &characters {
            codes.entry(character).and_modify(|it| *it = code.min(*it)).or_insert(code);
        }
        codes.extend(listed('<').map(|(code, character)| (character, code)));
        CodePage { nearest, characters, codes }
    }

    pub fn character(&self, code: u32) -> Option<char> {
        match code {
            FIRST_COMPUTED_CODE.. => on_the_web(self.nearest, code),
            _ => self.characters.get(&code).copied(),
        }
    }

    pub fn code(&self, character: char) -> Option<u32> {
        if self.nearest == encoding_rs::GB18030 && character.len_utf16() > 1 {
            return Some(code_of(&self.nearest.encode(&character.to_string()).0));
        }
        self.codes.get(&character).copied()
    }

    /// Whether bytes that are no code begin like one, and so merely have no equivalent in Unicode.
    pub fn is_well_formed(&self, bytes: &[u8]) -> bool {
        self.nearest.is_single_byte() || matches!(bytes, [0xa1..=0xfe, 0xa1..=0xfe, ..])
    }
}
