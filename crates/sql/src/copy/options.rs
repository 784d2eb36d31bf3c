//! The options of a `COPY`.

use ledgerline_value::{Result, SqlError, bail};
use pg_query::NodeEnum;
use pg_query::protobuf::{CopyStmt, DefElem};

use super::charset::Charset;
use crate::session::{node_text, option_text};
use crate::settings::table::parse_bool;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Header {
    None,
    Present,
    Match,
}

#[derive(Clone, Debug)]
pub struct Options {
    pub format: Format,
    pub charset: Charset,
    pub delimiter: u8,
    pub null: String,
    pub header: Header,
    pub quote: u8,
    pub escape: u8,
    /// This field and the next two have a flag for each column, which says whether the option names
    /// it.
    pub force_quote: Vec<bool>,
    pub force_not_null: Vec<bool>,
    pub force_null: Vec<bool>,
}

impl Options {
    pub fn new(format: Format, columns: usize) -> Options {
        let is_csv = format == Format::Csv;
        Options {
            format,
            charset: Charset::Utf8,
            delimiter: if is_csv { b',' } else { b'\t' },
            null: if is_csv { "" } else { "\\N" }.to_owned(),
            header: Header::None,
            quote: b'"',
            escape: b'"',
            force_quote: vec![false; columns],
            force_not_null: vec![false; columns],
            force_null: vec![false; columns],
        }
    }

    pub fn parse(copy: &CopyStmt, columns: &[&str]) -> Result<Options> {
        let mut given: Vec<&DefElem> = Vec::new();
        for option in &copy.options {
            let Some(NodeEnum::DefElem(option)) = &option.node else { continue };
            if given.iter().any(|earlier| earlier.defname == option.defname) {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            given.push(option);
        }
        let named = |name: &str| given.iter().find(|option| option.defname == name);
        let format = match named("format").and_then(|option| option_text(option)).as_deref() {
            None | Some("text") => Format::Text,
            Some("csv") => Format::Csv,
            Some("binary") => Format::Binary,
            Some(other) => bail!(INVALID_PARAMETER_VALUE, "COPY format \"{other}\" not recognized"),
        };
        let mut options = Options::new(format, columns.len());
        for option in &given {
            options.apply(option, copy.is_from, columns)?;
        }
        if named("escape").is_none() {
            options.escape = options.quote;
        }
        options.check().map(|()| options)
    }

    fn apply(&mut self, option: &DefElem, is_from: bool, columns: &[&str]) -> Result<()> {
        let name = option.defname.as_str();
        let text = option_text(option);
        let one_byte = || match text.as_deref().map(str::as_bytes) {
            Some(&[byte]) => Ok(byte),
            _ => bail!(FEATURE_NOT_SUPPORTED, "COPY {name} must be a single one-byte character"),
        };
        match name {
            "delimiter" | "null" if self.format == Format::Binary => {
                bail!(SYNTAX_ERROR, "cannot specify {} in BINARY mode", name.to_uppercase())
            }
            "quote" | "escape" | "force_quote" | "force_not_null" | "force_null"
                if self.format != Format::Csv =>
            {
                bail!(FEATURE_NOT_SUPPORTED, "COPY {name} available only in CSV mode")
            }
            // There are no row versions to freeze.
            "format" | "freeze" => {}
            "delimiter" => self.delimiter = one_byte()?,
            "quote" => self.quote = one_byte()?,
            "escape" => self.escape = one_byte()?,
            "null" => self.null = text.unwrap_or_default(),
            "header" => {
                self.header = match text.as_deref().map(|text| (text, parse_bool(text))) {
                    None | Some((_, Some(true))) => Header::Present,
                    Some((_, Some(false))) => Header::None,
                    Some((text, _)) if text.eq_ignore_ascii_case("match") && is_from => {
                        Header::Match
                    }
                    _ => bail!(SYNTAX_ERROR, "header requires a Boolean value or \"match\""),
                }
            }
            "force_quote" if !is_from => self.force_quote = chosen(option, columns)?,
            "force_not_null" if is_from => self.force_not_null = chosen(option, columns)?,
            "force_null" if is_from => self.force_null = chosen(option, columns)?,
            "encoding" if self.format == Format::Binary => {}
            "encoding" => self.charset = Charset::named(&text.unwrap_or_default())?,
            _ => {
                return Err(SqlError::unsupported(format!(
                    "the COPY option \"{name}\" in this form"
                )));
            }
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let is_csv = self.format == Format::Csv;
        let escapes =
            self.delimiter.is_ascii_lowercase() || b"\\.0123456789".contains(&self.delimiter);
        if b"\r\n".contains(&self.delimiter) || self.null.contains(['\r', '\n']) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "COPY delimiter and null cannot use newline or carriage return"
            );
        } else if !is_csv && escapes {
            bail!(
                INVALID_PARAMETER_VALUE,
                "COPY delimiter cannot be \"{}\"",
                self.delimiter as char
            );
        } else if is_csv && self.delimiter == self.quote {
            bail!(INVALID_PARAMETER_VALUE, "COPY delimiter and quote must be different");
        } else if self
            .null
            .bytes()
            .any(|byte| byte == self.delimiter || (is_csv && byte == self.quote))
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "COPY delimiter and quote must not appear in the NULL specification"
            );
        } else if self.format == Format::Binary && self.header != Header::None {
            bail!(FEATURE_NOT_SUPPORTED, "cannot specify HEADER in BINARY mode");
        }
        Ok(())
    }
}

/// Returns, for each column, whether the option chooses it. The option is a list of columns, or
/// `*`.
fn chosen(option: &DefElem, columns: &[&str]) -> Result<Vec<bool>> {
    let names: Vec<String> = match option.arg.as_ref().and_then(|arg| arg.node.as_ref()) {
        Some(NodeEnum::AStar(_)) => return Ok(vec![true; columns.len()]),
        Some(NodeEnum::List(list)) => list.items.iter().filter_map(node_text).collect(),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "argument to option \"{}\" must be a list of column names",
            option.defname
        ),
    };
    if let Some(name) = names.iter().find(|name| !columns.contains(&name.as_str())) {
        bail!(INVALID_COLUMN_REFERENCE, "column \"{name}\" not referenced by COPY");
    }
    Ok(columns.iter().map(|column| names.iter().any(|name| name == column)).collect())
}
