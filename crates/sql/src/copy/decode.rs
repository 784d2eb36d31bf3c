//! The three formats of `COPY` into fields. Data may be cut anywhere, and comes a piece at a time.

use std::ops::Range;

use ledgerline_value::{Result, bail};

use super::encode::{BINARY_SIGNATURE, MAX_LINE_BYTES};
use super::options::{Format, Options};

pub struct Decoder {
    options: Options,
    pub input: Vec<u8>,
    /// Where the next row starts in `input`.
    start: usize,
    /// How far the search for its end has come, and whether that is inside quotes.
    scanned: usize,
    in_quotes: bool,
    past_signature: bool,
    /// The end-of-data marker has been read.
    ended: bool,
    /// Whether lines end in a carriage return and a newline. The first decides for all.
    is_crlf: Option<bool>,
    /// Whether they end in a carriage return alone. They then count as not `is_crlf`.
    is_cr: bool,
    /// The last row's fields, unescaped, end to end.
    bytes: Vec<u8>,
    fields: Vec<Option<Range<usize>>>,
    /// The last row had nothing to unescape, so `fields` are places in `input` and not in `bytes`.
    is_in_place: bool,
    /// Says of each byte whether it ends a field or may need unescaping.
    is_special: Box<[bool; 256]>,
}

impl Decoder {
    pub fn new(options: Options) -> Decoder {
        let mut is_special = Box::new([false; 256]);
        for byte in [options.delimiter, b'\\', b'\r', b'\n'] {
            is_special[usize::from(byte)] = true;
        }
        is_special[usize::from(options.quote)] |= options.format == Format::Csv;
        Decoder {
            options,
            is_in_place: false,
            is_special,
            input: Vec::new(),
            start: 0,
            scanned: 0,
            in_quotes: false,
            past_signature: false,
            ended: false,
            is_crlf: None,
            is_cr: false,
            bytes: Vec::new(),
            fields: Vec::new(),
        }
    }

    /// Returns a decoder for the first rows that this one has yet to read.
    pub fn ahead(&self) -> Decoder {
        const MOST_BYTES: usize = 32 << 10;
        let input = &self.input[self.start..];
        let input = input[..input.len().min(MOST_BYTES)].to_vec();
        let Decoder { past_signature, ended, is_crlf, is_cr, .. } = *self;
        Decoder {
            input,
            past_signature,
            ended,
            is_crlf,
            is_cr,
            ..Decoder::new(self.options.clone())
        }
    }

    pub fn has_ended(&self) -> bool {
        self.ended
    }

    /// Call after changing the start of `input`, which must then be the start of a line.
    pub fn search_again(&mut self) {
        (self.start, self.scanned, self.in_quotes) = (0, 0, false);
    }

    pub fn fields(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        let bytes = if self.is_in_place { &self.input } else { &self.bytes };
        self.fields.iter().map(|field| field.clone().map(|range| &bytes[range]))
    }

    /// Reads a row into [`Decoder::fields`]; false if that takes more input. `last` if none will come.
    pub fn next_row(&mut self, last: bool) -> Result<bool> {
        self.bytes.clear();
        self.fields.clear();
        let found = match self.options.format {
            _ if self.ended => false,
            Format::Binary => self.binary_row()?,
            _ => self.text_row(last)?,
        };
        if !found {
            // As of two files that were joined, whose second would be lost.
            if self.ended && self.options.format == Format::Binary && self.start < self.input.len()
            {
                bail!(BAD_COPY_FILE_FORMAT, "received copy data after EOF marker");
            }
            let used = if self.ended { self.input.len() } else { self.start };
            self.input.drain(..used);
            self.start = 0;
            self.scanned = self.scanned.saturating_sub(used);
            if self.input.len() > MAX_LINE_BYTES {
                bail!(PROGRAM_LIMIT_EXCEEDED, "a row of COPY data exceeds 1 GB");
            } else if last && self.options.format == Format::Binary && !self.past_signature {
                bail!(BAD_COPY_FILE_FORMAT, "COPY file signature not recognized");
            } else if last && !self.input.is_empty() {
                bail!(BAD_COPY_FILE_FORMAT, "unexpected EOF in COPY data");
            }
        }
        Ok(found)
    }

    fn text_row(&mut self, last: bool) -> Result<bool> {
        // A line that has been searched before is not searched from its start again. One that ends
        // in a bare newline is an error once the first has ended otherwise.
        let may_be_plain = self.scanned == self.start && self.is_crlf != Some(true) && !self.is_cr;
        self.is_in_place = may_be_plain && self.split_plain_line();
        if self.is_in_place {
            return Ok(true);
        }
        self.fields.clear();
        let end = match self.find_line_end() {
            Some(end) => end,
            None if last && self.in_quotes && self.scanned >= self.input.len() => {
                bail!(BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field")
            }
            None if last && self.start < self.input.len() => self.input.len(),
            None => return Ok(false),
        };
        let input = std::mem::take(&mut self.input);
        let line = &input[self.start..end];
        let is_escaped = |before: &[u8]| {
            let backslashes = before.iter().rev().take_while(|&&byte| byte == b'\\');
            self.options.format == Format::Text && backslashes.count() % 2 == 1
        };
        let stripped = line.strip_suffix(b"\r").filter(|before| !is_escaped(before));
        let (line, has_newline) = (stripped.unwrap_or(line), end < input.len());
        let is_crlf = stripped.is_some();
        let is_stray = self.is_cr && input.get(end) == Some(&b'\n');
        if is_stray || (has_newline || is_crlf) && *self.is_crlf.get_or_insert(is_crlf) != is_crlf {
            let how = if self.options.format == Format::Csv { "unquoted" } else { "literal" };
            let what = if is_crlf { "carriage return" } else { "newline" };
            bail!(BAD_COPY_FILE_FORMAT, "{how} {what} found in data");
        }
        self.start = input.len().min(end + 1);
        self.scanned = self.start;
        // In CSV these two characters are a value, unless the line is ended.
        self.ended = line == b"\\." && (has_newline || self.options.format != Format::Csv);
        let split = match self.options.format {
            _ if self.ended => Ok(()),
            Format::Csv => self.split_csv(line),
            _ => self.split_text(line),
        };
        self.input = input;
        split.map(|()| !self.ended)
    }

    /// Finds the fields of the next line in one pass, if all of it has come and it has no special
    /// byte but delimiters. Most lines are like that.
    fn split_plain_line(&mut self) -> bool {
        let Options { delimiter, quote, .. } = self.options;
        let mut start = self.start;
        loop {
            let rest = &self.input[start..];
            let Some(length) = rest.iter().position(|&byte| self.is_special[usize::from(byte)])
            else {
                return false;
            };
            let is_last = match rest[length] {
                // CSV allows a backslash as its delimiter, and a newline as its quote.
                byte if byte == b'\\' || byte == quote => return false,
                b'\n' => true,
                byte if byte == delimiter => false,
                _ => return false,
            };
            let is_null = rest[..length] == *self.options.null.as_bytes()
                && self.options.force_not_null.get(self.fields.len()) != Some(&true);
            self.keep_field((!is_null).then_some(start..start + length));
            start += length + 1;
            if is_last {
                self.start = start;
                self.scanned = start;
                self.is_crlf = Some(false);
                return true;
            }
        }
    }

    fn find_line_end(&mut self) -> Option<usize> {
        let Options { format, quote, escape, .. } = self.options;
        while let Some(&byte) = self.input.get(self.scanned) {
            let escapes = match format {
                Format::Csv => self.in_quotes && byte == escape && escape != quote,
                _ => byte == b'\\',
            };
            if escapes {
                // What is escaped may not have come yet.
                self.input.get(self.scanned + 1)?;
                self.scanned += 1;
            } else if format == Format::Csv && byte == quote {
                self.in_quotes = !self.in_quotes;
            } else if byte == b'\n' && !self.in_quotes {
                return Some(self.scanned);
            } else if byte == b'\r' && !self.in_quotes {
                self.is_cr |= self.is_crlf.is_none() && *self.input.get(self.scanned + 1)? != b'\n';
                if self.is_cr {
                    return Some(self.scanned);
                }
            }
            self.scanned += 1;
        }
        None
    }

    /// One field too many shows that the line has too many, so no more are kept.
    fn keep_field(&mut self, field: Option<Range<usize>>) {
        if self.fields.len() <= self.options.force_null.len() {
            self.fields.push(field);
        }
    }

    fn split_text(&mut self, mut rest: &[u8]) -> Result<()> {
        loop {
            let raw = rest;
            let start = self.bytes.len();
            while let Some((&byte, after)) =
                rest.split_first().filter(|(byte, _)| **byte != self.options.delimiter)
            {
                rest = after;
                match byte {
                    b'\\' => self.bytes.extend(unescape(&mut rest)?),
                    b'\r' => bail!(BAD_COPY_FILE_FORMAT, "literal carriage return found in data"),
                    _ => self.bytes.push(byte),
                }
            }
            let is_null = raw[..raw.len() - rest.len()] == *self.options.null.as_bytes();
            self.keep_field((!is_null).then_some(start..self.bytes.len()));
            let Some((_, after)) = rest.split_first() else { return Ok(()) };
            rest = after;
        }
    }

    fn split_csv(&mut self, mut rest: &[u8]) -> Result<()> {
        let Options { delimiter, quote, escape, .. } = self.options;
        loop {
            let start = self.bytes.len();
            let mut in_quotes = false;
            let mut was_quoted = false;
            while let Some((&byte, after)) =
                rest.split_first().filter(|(byte, _)| in_quotes || **byte != delimiter)
            {
                rest = after;
                match rest.split_first() {
                    Some((&next, after))
                        if in_quotes && byte == escape && [quote, escape].contains(&next) =>
                    {
                        self.bytes.push(next);
                        rest = after;
                    }
                    _ if byte == quote => (in_quotes, was_quoted) = (!in_quotes, true),
                    _ if byte == b'\r' && !in_quotes => {
                        bail!(BAD_COPY_FILE_FORMAT, "unquoted carriage return found in data")
                    }
                    _ => self.bytes.push(byte),
                }
            }
            if in_quotes {
                bail!(BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field");
            }
            let forced = |flags: &[bool]| flags.get(self.fields.len()).is_some_and(|flag| *flag);
            let may_be_null = if was_quoted {
                forced(&self.options.force_null)
            } else {
                !forced(&self.options.force_not_null)
            };
            let is_null = may_be_null && self.bytes[start..] == *self.options.null.as_bytes();
            self.keep_field((!is_null).then_some(start..self.bytes.len()));
            let Some((_, after)) = rest.split_first() else { return Ok(()) };
            rest = after;
        }
    }

    fn binary_row(&mut self) -> Result<bool> {
        let mut rest = &self.input[self.start..];
        if !self.past_signature {
            let Some(signature) = rest.split_off(..BINARY_SIGNATURE.len()) else {
                return Ok(false);
            };
            let (Some(flags), Some(extension)) = (take_i32(&mut rest), take_i32(&mut rest)) else {
                return Ok(false);
            };
            if signature != BINARY_SIGNATURE || flags >> 16 != 0 || extension < 0 {
                bail!(BAD_COPY_FILE_FORMAT, "COPY file signature not recognized");
            } else if rest.split_off(..extension as usize).is_none() {
                return Ok(false);
            }
            self.past_signature = true;
            self.start = self.input.len() - rest.len();
        }
        let Some(&[high, low]) = rest.split_off(..2) else { return Ok(false) };
        let count = i16::from_be_bytes([high, low]);
        let row = rest;
        self.ended = count == -1;
        for _ in 0..count {
            let field = match take_i32(&mut rest) {
                Some(-1) => None,
                Some(..-1) => bail!(BAD_COPY_FILE_FORMAT, "invalid field size"),
                Some(length) if rest.split_off(..length as usize).is_some() => {
                    let end = row.len() - rest.len();
                    Some(end - length as usize..end)
                }
                _ => return Ok(false),
            };
            self.fields.push(field);
        }
        self.bytes.extend(&row[..row.len() - rest.len()]);
        self.start = self.input.len() - rest.len();
        Ok(!self.ended)
    }
}

fn take_i32(rest: &mut &[u8]) -> Option<i32> {
    rest.split_off(..4)?.try_into().ok().map(i32::from_be_bytes)
}

/// Reads what follows a backslash.
fn unescape(rest: &mut &[u8]) -> Result<Option<u8>> {
    let first = rest.first().copied();
    let hex_follows = rest.get(1).is_some_and(u8::is_ascii_hexdigit);
    let mut number = |skip: usize, radix: u32, most: usize| {
        let digits =
            rest[skip..].iter().take(most).map_while(|&byte| char::from(byte).to_digit(radix));
        let (count, value) =
            digits.fold((0, 0), |(count, value), digit| (count + 1, value * radix + digit));
        *rest = &rest[skip + count..];
        value as u8
    };
    Ok(match first {
        None => None,
        Some(b'0'..=b'7') => Some(number(0, 8, 3)),
        Some(b'x') if hex_follows => Some(number(1, 16, 2)),
        Some(b'.') => bail!(BAD_COPY_FILE_FORMAT, "end-of-copy marker corrupt"),
        Some(letter) => {
            *rest = &rest[1..];
            Some(
                b"btnvfr"
                    .iter()
                    .position(|&known| known == letter)
                    .map_or(letter, |at| at as u8 + 8),
            )
        }
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_value::{Context, Type, Value};
    use proptest::prelude::*;

    use super::super::encode::Encoder;
    use super::*;
    use ledgerline_planner::ResultColumn;

    type Row = Vec<Option<Vec<u8>>>;

    fn decode(format: Format, data: &[u8], piece: usize) -> Result<Vec<Row>> {
        let mut decoder = Decoder::new(Options::new(format, 2));
        let mut rows = Vec::new();
        for piece in data.chunks(piece).chain([&[][..]]) {
            decoder.input.extend(piece);
            while decoder.next_row(piece.is_empty())? {
                rows.push(decoder.fields().map(|field| field.map(<[u8]>::to_vec)).collect());
            }
        }
        Ok(rows)
    }

    #[test]
    fn the_fields_past_the_last_column_are_not_kept() {
        for (format, delimiter) in [(Format::Text, b'\t'), (Format::Csv, b',')] {
            assert_eq!(decode(format, &[delimiter; 1000], 100).unwrap()[0].len(), 3);
            let whole_line = [&[delimiter; 1000][..], b"\n"].concat();
            assert_eq!(decode(format, &whole_line, 2000).unwrap()[0].len(), 3);
        }
    }

    #[test]
    fn a_line_may_be_longer_than_any_value() {
        let mut decoder = Decoder::new(Options::new(Format::Text, 1));
        decoder.input = vec![0; ledgerline_value::MAX_VALUE_BYTES + 1];
        assert!(!decoder.next_row(false).unwrap());
    }

    #[test]
    fn an_escaped_carriage_return_at_the_end_of_a_line_is_data() {
        let field = |format, data| decode(format, data, 1).unwrap().remove(0).remove(0).unwrap();
        assert_eq!(field(Format::Text, b"a\\\r\n"), b"a\r");
        assert_eq!(field(Format::Text, b"a\\\r\r\n"), b"a\r");
        assert_eq!(field(Format::Text, b"a\\\\\r\n"), b"a\\");
        assert_eq!(field(Format::Csv, b"a\\\r\n"), b"a\\");
    }

    #[test]
    fn binary_data_after_the_trailer_is_an_error() {
        let file = [BINARY_SIGNATURE, &[0; 8], &[0, 1], &[0xff; 4], &[0xff; 2]].concat();
        for piece in [1, file.len(), 1000] {
            assert_eq!(decode(Format::Binary, &file, piece).unwrap(), [[None]]);
            assert!(decode(Format::Binary, &file.repeat(2), piece).is_err());
        }
    }

    #[test]
    fn all_lines_must_end_as_the_first_does() {
        for (format, piece) in [(Format::Text, 1), (Format::Csv, 1), (Format::Csv, 100)] {
            let count = |data: &[u8]| decode(format, data, piece).ok().map(|rows| rows.len());
            assert_eq!(count(b"a\r\nb\r\nc"), Some(3));
            assert_eq!(count(b"a\r\n\\.\r\nb\n"), Some(1));
            assert_eq!(count(b"a\r\rb\r"), Some(3));
            assert_eq!(count(b"a\rb\nc"), None);
            assert_eq!(count(b"a\nb\r\n"), None);
            assert_eq!(count(b"a\nb\r"), None);
            assert_eq!(count(b"a\r\nb\n"), None);
            assert_eq!(count(b"a\r\n\\.\nb\r\n"), None);
        }
        assert_eq!(decode(Format::Csv, b"\"a\r\nb\"\nc\n", 1).unwrap().len(), 2);
    }

    #[test]
    fn a_last_csv_value_that_looks_like_the_end_marker_is_data() {
        assert_eq!(decode(Format::Csv, b"a\n\\.", 1).unwrap()[1], [Some(b"\\.".to_vec())]);
    }

    fn formats() -> impl Strategy<Value = Format> {
        prop::sample::select(vec![Format::Text, Format::Csv, Format::Binary])
    }

    proptest! {
        #[test]
        fn rows_survive_each_format_however_the_data_is_cut(
            format in formats(),
            rows in prop::collection::vec([prop::option::of("[aN.,\"\\\\\t\r\né]{0,5}"), prop::option::of("[\\\\.\"]{0,2}")], 0..6),
            piece in 1..9usize,
        ) {
            let column = ResultColumn { name: String::new(), ty: Type::Text, typmod: -1, origin: (0, 0), collation: None };
            let mut encoder = Encoder::new(Options::new(format, 2));
            let mut data = Vec::new();
            if format == Format::Binary {
                data = [BINARY_SIGNATURE, &[0; 8]].concat();
            }
            for row in &rows {
                let columns = [column.clone(), column.clone()];
                encoder.row(&Context::new(), &columns, &row.clone().map(Value::from), &mut data).unwrap();
            }
            let expected = rows.into_iter().map(|row| row.map(|field| field.map(String::into_bytes)).to_vec());
            prop_assert_eq!(decode(format, &data, piece).unwrap(), expected.collect::<Vec<_>>());
        }

        #[test]
        fn arbitrary_bytes_never_panic(format in formats(), data: Vec<u8>, piece in 1..9usize) {
            let _ = decode(format, &[BINARY_SIGNATURE, &[0; 8], &data].concat(), piece);
        }
    }
}
