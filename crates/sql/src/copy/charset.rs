//! `COPY` data in encodings other than UTF-8.

use std::sync::OnceLock;

use encoding_rs::{self as web, Encoding};
use ledgerline_value::{Result, SqlError, bail, error};

use super::code_page::{CodePage, MAX_CODE_BYTES, bytes_of, code_of};

/// PostgreSQL's names for each encoding, its own first, and the web's encoding that is nearest to it. Any other
/// of the web's names means the first here that has its encoding.
static ENCODINGS: [(&[&str], &Encoding); 35] = [
    (&["win874"], web::WINDOWS_874),
    (&["win1250"], web::WINDOWS_1250),
    (&["win1251"], web::WINDOWS_1251),
    (&["win1252"], web::WINDOWS_1252),
    (&["win1253"], web::WINDOWS_1253),
    (&["win1254"], web::WINDOWS_1254),
    (&["win1255"], web::WINDOWS_1255),
    (&["win1256"], web::WINDOWS_1256),
    (&["win1257"], web::WINDOWS_1257),
    (&["win1258"], web::WINDOWS_1258),
    (&["latin1", "iso88591"], web::WINDOWS_1252),
    (&["latin2", "iso88592"], web::ISO_8859_2),
    (&["latin3", "iso88593"], web::ISO_8859_3),
    (&["latin4", "iso88594"], web::ISO_8859_4),
    (&["latin5", "iso88599"], web::WINDOWS_1254),
    (&["latin6", "iso885910"], web::ISO_8859_10),
    (&["latin7", "iso885913"], web::ISO_8859_13),
    (&["latin8", "iso885914"], web::ISO_8859_14),
    (&["latin9", "iso885915"], web::ISO_8859_15),
    (&["latin10", "iso885916"], web::ISO_8859_16),
    (&["iso88595"], web::ISO_8859_5),
    (&["iso88596"], web::ISO_8859_6),
    (&["iso88597"], web::ISO_8859_7),
    (&["iso88598"], web::ISO_8859_8),
    (&["win866"], web::IBM866),
    (&["koi8r"], web::KOI8_R),
    (&["koi8u"], web::KOI8_U),
    (&["big5"], web::BIG5),
    (&["gbk"], web::GBK),
    (&["euccn"], web::GBK),
    (&["gb18030"], web::GB18030),
    (&["eucjp"], web::EUC_JP),
    (&["sjis", "shiftjis", "win932"], web::SHIFT_JIS),
    (&["uhc"], web::EUC_KR),
    (&["euckr"], web::EUC_KR),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charset {
    Utf8,
    /// A position in [`ENCODINGS`].
    Other(usize),
}

/// Turns a client's data, which may be cut anywhere, into UTF-8.
pub struct Transcoder {
    page: &'static CodePage,
    /// The bytes of a code that has begun.
    pending: Vec<u8>,
    /// Set once bytes had no meaning. All before them has been converted, and nothing after.
    pub failure: Option<SqlError>,
}

impl Charset {
    pub fn named(name: &str) -> Result<Charset> {
        let plain = name.to_ascii_lowercase().replace(['-', '_'], "").replace("windows", "win");
        if matches!(&*plain, "utf8" | "unicode" | "sqlascii") {
            return Ok(Charset::Utf8);
        }
        let on_the_web = Encoding::for_label(plain.replace("win", "cp").as_bytes());
        let found = (ENCODINGS.iter().position(|(names, _)| names.contains(&&*plain)))
            .or_else(|| ENCODINGS.iter().position(|(_, nearest)| Some(*nearest) == on_the_web));
        found.map(Charset::Other).ok_or_else(|| {
            SqlError::unsupported(format_args!("the encoding \"{name}\""))
                .with_hint("Convert the file to UTF-8, as with iconv.")
        })
    }

    fn page(self) -> Option<&'static CodePage> {
        static PAGES: [OnceLock<CodePage>; ENCODINGS.len()] = [const { OnceLock::new() }; _];
        let Charset::Other(at) = self else { return None };
        let (names, nearest) = ENCODINGS[at];
        Some(PAGES[at].get_or_init(|| CodePage::new(names[0], nearest)))
    }

    pub fn transcoder(self) -> Option<Transcoder> {
        Some(Transcoder { page: self.page()?, pending: Vec::new(), failure: None })
    }

    /// Converts whole characters from UTF-8, in place.
    pub fn encode(self, line: &mut Vec<u8>) -> Result<()> {
        let Some(page) = self.page().filter(|_| !line.is_ascii()) else { return Ok(()) };
        for character in String::from_utf8_lossy(&std::mem::take(line)).chars() {
            if character.is_ascii() {
                line.push(character as u8);
            } else if let Some(code) = page.code(character) {
                line.extend(bytes_of(code));
            } else {
                bail!(
                    UNTRANSLATABLE_CHARACTER,
                    "character \"{character}\" is not in COPY's encoding"
                );
            }
        }
        Ok(())
    }
}

impl Transcoder {
    /// Converts what `data` has from `start` on. `last` if no more will come.
    pub fn convert(&mut self, data: &mut Vec<u8>, start: usize, last: bool) {
        for byte in data.split_off(start) {
            if self.pending.len() == MAX_CODE_BYTES {
                break;
            } else if self.pending.is_empty() && byte.is_ascii() {
                data.push(byte);
                continue;
            }
            self.pending.push(byte);
            if let Some(character) = self.page.character(code_of(&self.pending)) {
                data.extend(character.encode_utf8(&mut [0; 4]).bytes());
                self.pending.clear();
            }
        }
        if self.pending.len() == MAX_CODE_BYTES || last && !self.pending.is_empty() {
            let first = self.pending[0];
            self.failure = Some(match self.page.is_well_formed(&self.pending) {
                true => error!(
                    UNTRANSLATABLE_CHARACTER,
                    "a character of COPY's encoding that begins with {first:#x} has no equivalent in UTF8"
                ),
                false => error!(
                    CHARACTER_NOT_IN_REPERTOIRE,
                    "invalid byte sequence for COPY's encoding, beginning with {first:#x}"
                ),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_survives_each_encoding_however_the_data_is_cut() {
        for (name, text, bytes) in [
            ("WIN1252", "5 €", &b"5 \x80"[..]),
            ("latin1", "é\u{80}", b"\xe9\x80"),
            ("LATIN9", "€", b"\xa4"),
            ("Windows-1251", "я", b"\xff"),
            ("ISO_8859_7", "α", b"\xe1"),
            ("SJIS", "表,", b"\x95\\,"),
        ] {
            let (charset, mut line) = (Charset::named(name).unwrap(), Vec::from(text));
            charset.encode(&mut line).unwrap();
            assert_eq!(line, bytes);
            let (mut transcoder, mut data) = (charset.transcoder().unwrap(), Vec::new());
            for &byte in bytes {
                let start = data.len();
                data.push(byte);
                transcoder.convert(&mut data, start, false);
            }
            assert_eq!(data, text.as_bytes());
            assert!(charset.encode(&mut Vec::from("😀")).is_err());
        }
    }

    #[test]
    fn no_character_is_written_as_one_that_copy_gives_a_meaning() {
        for name in ENCODINGS.iter().flat_map(|it| it.0) {
            let charset = Charset::named(name).unwrap();
            for character in '\u{80}'..'\u{3000}' {
                let mut line = character.to_string().into_bytes();
                assert!(charset.encode(&mut line).is_err() || !line[0].is_ascii(), "{name}");
            }
        }
    }

    /// The sums are of each code times its character, as PostgreSQL 15's `convert` reads and writes them, beyond
    /// ASCII and in Unicode's first plane. They leave out the two characters that its `SJIS` writes as ASCII.
    #[test]
    fn every_code_is_read_and_written_as_in_postgresql() {
        let recorded: [(&str, u64, u64); ENCODINGS.len()] = [
            ("BIG5", 21_753_832_976_736, 21_737_503_201_664),
            ("EUC_CN", 11_418_840_460_423, 11_418_840_460_423),
            ("EUC_JP", 1_715_858_058_758_377, 1_714_688_747_780_179),
            ("EUC_KR", 15_157_981_303_338, 15_157_981_303_338),
            ("GB18030", 2_759_426_008_012_388_956, 2_759_426_008_012_388_956),
            ("GBK", 32_958_304_318_719, 32_958_305_389_311),
            ("SJIS", 10_476_152_307_463, 9_722_280_629_744),
            ("UHC", 33_572_619_361_911, 33_572_619_361_911),
            ("KOI8R", 100_099_749, 100_099_749),
            ("KOI8U", 88_204_186, 88_204_186),
            ("LATIN1", 4_868_800, 4_868_800),
            ("LATIN2", 6_596_371, 6_596_371),
            ("LATIN3", 5_349_442, 5_349_442),
            ("LATIN4", 6_211_738, 6_211_738),
            ("LATIN5", 4_980_857, 4_980_857),
            ("LATIN6", 7_387_181, 7_387_181),
            ("LATIN7", 12_020_489, 12_020_489),
            ("LATIN8", 35_690_046, 35_690_046),
            ("LATIN9", 6_440_058, 6_440_058),
            ("LATIN10", 10_041_962, 10_041_962),
            ("WIN866", 114_537_888, 114_537_888),
            ("WIN874", 75_600_484, 75_600_484),
            ("ISO_8859_5", 23_319_458, 23_319_458),
            ("ISO_8859_6", 17_176_969, 17_176_969),
            ("ISO_8859_7", 22_722_664, 22_722_664),
            ("ISO_8859_8", 17_205_788, 17_205_788),
            ("WIN1250", 26_032_236, 26_032_236),
            ("WIN1251", 42_567_587, 42_567_587),
            ("WIN1252", 24_741_580, 24_741_580),
            ("WIN1253", 36_566_977, 36_566_977),
            ("WIN1254", 24_739_179, 24_739_179),
            ("WIN1255", 43_515_161, 43_515_161),
            ("WIN1256", 48_324_387, 48_324_387),
            ("WIN1257", 25_512_483, 25_512_483),
            ("WIN1258", 27_419_281, 27_419_281),
        ];
        let product = |code: u32, character: char| u64::from(code) * u64::from(character);
        for (name, read, written) in recorded {
            let page = Charset::named(name).unwrap().page().unwrap();
            let long = (0x81..=0x84).flat_map(|it| it << 24 | 0x30_0000..it << 24 | 0x3a_0000);
            let codes = (0x80..=0xffff).chain(0x8f_0000..=0x8f_ffff).chain(long);
            let reads = codes.filter_map(|code| Some(product(code, page.character(code)?)));
            let writes = ('\u{80}'..='\u{ffff}').filter_map(|it| Some(product(page.code(it)?, it)));
            assert_eq!((reads.sum(), writes.sum()), (read, written), "{name}");
        }
        let page = Charset::named("GB18030").unwrap().page().unwrap();
        assert_eq!((page.code('😀'), page.character(0x9439_fc36)), (Some(0x9439_fc36), Some('😀')));
    }

    #[test]
    fn data_that_ends_inside_a_character_is_an_error() {
        let mut transcoder = Charset::named("SJIS").unwrap().transcoder().unwrap();
        transcoder.convert(&mut b"a\x95".to_vec(), 0, true);
        assert!(transcoder.failure.is_some());
    }
}
