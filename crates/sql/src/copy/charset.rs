//! `COPY` data in encodings other than UTF-8.

use encoding_rs::{DecoderResult, EncoderResult, Encoding, mem};
use ledgerline_value::{Result, SqlError, bail};

/// PostgreSQL's names that the library knows by another. It takes `LATIN1` for `WIN1252`, and `LATIN5`
/// for `WIN1254`, which differ only in control characters. We keep the first pair apart.
const LABELS: [(&str, &str); 17] = [
    ("win866", "ibm866"),
    ("win874", "windows-874"),
    ("latin7", "iso-8859-13"),
    ("latin8", "iso-8859-14"),
    ("latin9", "iso-8859-15"),
    ("latin10", "iso-8859-16"),
    ("iso885916", "iso-8859-16"),
    ("koi8r", "koi8-r"),
    ("koi8u", "koi8-u"),
    ("eucjp", "euc-jp"),
    ("euckr", "euc-kr"),
    ("uhc", "euc-kr"),
    ("euccn", "gbk"),
    ("shiftjis", "sjis"),
    ("win932", "sjis"),
    ("unicode", "utf8"),
    ("sqlascii", "utf8"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charset {
    Utf8,
    Latin1,
    Other(&'static Encoding),
}

/// Turns a client's data, which may be cut anywhere, into UTF-8.
pub struct Transcoder {
    /// `None` for Latin-1, which has no state.
    decoder: Option<encoding_rs::Decoder>,
    /// Set once bytes had no meaning. All before them has been converted, and nothing after.
    pub failure: Option<SqlError>,
}

impl Charset {
    pub fn named(name: &str) -> Result<Charset> {
        let plain = name.to_ascii_lowercase().replace(['-', '_'], "").replace("windows", "win");
        if matches!(&*plain, "latin1" | "iso88591") {
            return Ok(Charset::Latin1);
        }
        let listed = LABELS.iter().find(|(ours, _)| *ours == plain);
        let label = listed.map_or_else(|| plain.replace("win", "cp"), |it| it.1.to_owned());
        match Encoding::for_label(label.as_bytes()).filter(|it| it.is_ascii_compatible()) {
            Some(encoding) if encoding == encoding_rs::UTF_8 => Ok(Charset::Utf8),
            Some(encoding) => Ok(Charset::Other(encoding)),
            None => Err(SqlError::unsupported(format_args!("the encoding \"{name}\""))
                .with_hint("Convert the file to UTF-8, as with iconv.")),
        }
    }

    pub fn transcoder(self) -> Option<Transcoder> {
        let decoder = match self {
            Charset::Utf8 => return None,
            Charset::Latin1 => None,
            Charset::Other(encoding) => Some(encoding.new_decoder_without_bom_handling()),
        };
        Some(Transcoder { decoder, failure: None })
    }

    /// Converts whole characters from UTF-8, in place.
    pub fn encode(self, line: &mut Vec<u8>) -> Result<()> {
        if self == Charset::Utf8 || line.is_ascii() {
            return Ok(());
        }
        let text = String::from_utf8_lossy(line).into_owned();
        line.clear();
        let missing = if let Charset::Other(encoding) = self {
            let mut encoder = encoding.new_encoder();
            let most = encoder.max_buffer_length_from_utf8_without_replacement(text.len());
            line.reserve(most.expect("a line's length is bounded"));
            match encoder.encode_from_utf8_to_vec_without_replacement(&text, line, true).0 {
                EncoderResult::Unmappable(missing) => Some(missing),
                _ => text.chars().find(|&it| turns_into_ascii(encoding, it)),
            }
        } else {
            line.extend(text.chars().map(|it| it as u8));
            text.chars().find(|it| u8::try_from(*it).is_err())
        };
        if let Some(missing) = missing {
            bail!(UNTRANSLATABLE_CHARACTER, "character \"{missing}\" is not in COPY's encoding");
        }
        Ok(())
    }
}

/// The Japanese encodings write these as a backslash and a tilde, which a reader would take for an
/// escape or a delimiter.
fn turns_into_ascii(encoding: &'static Encoding, character: char) -> bool {
    matches!(character, '¥' | '‾')
        && [encoding_rs::SHIFT_JIS, encoding_rs::EUC_JP].contains(&encoding)
}

impl Transcoder {
    /// Converts what `data` has from `start` on. `last` if no more will come.
    pub fn convert(&mut self, data: &mut Vec<u8>, start: usize, last: bool) {
        let raw = data.split_off(start);
        let Some(decoder) = &mut self.decoder else {
            return data.extend(mem::decode_latin1(&raw).bytes());
        };
        let most = decoder.max_utf8_buffer_length_without_replacement(raw.len());
        data.resize(start + most.expect("a message's length is bounded"), 0);
        let (result, _, written) =
            decoder.decode_to_utf8_without_replacement(&raw, &mut data[start..], last);
        data.truncate(start + written);
        if result != DecoderResult::InputEmpty {
            self.failure = Some(ledgerline_value::error!(
                CHARACTER_NOT_IN_REPERTOIRE,
                "invalid byte sequence for encoding \"{}\"",
                decoder.encoding().name()
            ));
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
        for name in LABELS.iter().map(|it| it.0).chain(["big5", "gb18030", "win1252", "latin1"]) {
            let charset = Charset::named(name).unwrap();
            for character in '\u{80}'..'\u{3000}' {
                let mut line = character.to_string().into_bytes();
                assert!(charset.encode(&mut line).is_err() || !line[0].is_ascii(), "{name}");
            }
        }
    }

    #[test]
    fn data_that_ends_inside_a_character_is_an_error() {
        let mut transcoder = Charset::named("SJIS").unwrap().transcoder().unwrap();
        transcoder.convert(&mut b"a\x95".to_vec(), 0, true);
        assert!(transcoder.failure.is_some());
    }
}
