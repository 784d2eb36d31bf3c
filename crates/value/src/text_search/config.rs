//! The built-in configurations, which turn tokens into lexemes.
//!
//! The stemmers and the lists of stop words are the Snowball project's, as PostgreSQL's are. Stored vectors
//! and indexes rest on what they give, so a change to either is a change of format. They are those of
//! Snowball 2.2. `rust-stemmers` has older rules for three languages, which come from another library.

use std::borrow::Cow;
use std::sync::LazyLock;

use rust_stemmers::{Algorithm, Stemmer};
use rustc_hash::FxHashSet;
use tantivy_stemmers::algorithms::{finnish, french, russian};

use super::tokens::{Kind, Token, Tokens};
use super::vector::MAX_LEXEME_BYTES;
use crate::{Oid, Result, SqlError, Value, bail, error};

/// A longer token is no word of any language, and some stemmers would take long over it.
const MAX_STEMMED_BYTES: usize = 1000;
/// PostgreSQL's configurations for which the library has no stemmer.
const MISSING: &str =
    "armenian basque catalan estonian hindi indonesian irish lithuanian nepali serbian yiddish";

struct Language {
    oid: Oid,
    name: &'static str,
    stemmer: Option<fn(&str) -> Cow<'_, str>>,
    stop_words: &'static str,
}

macro_rules! language {
    ($oid:literal, $name:literal, $stemmer:ident) => {
        language!($oid, $name, $stemmer, include_str!(concat!("stop_words/", $name, ".txt")))
    };
    ($oid:literal, $name:literal, $stemmer:ident, $stop_words:expr) => {
        Language {
            oid: $oid,
            name: $name,
            stemmer: Some(|word| Stemmer::create(Algorithm::$stemmer).stem(word)),
            stop_words: $stop_words,
        }
    };
}

/// Columns of `regconfig` store these oids.
static LANGUAGES: [Language; 19] = [
    language!(13164, "english", English),
    Language { oid: 3748, name: "simple", stemmer: None, stop_words: "" },
    language!(13152, "arabic", Arabic, ""),
    language!(13160, "danish", Danish),
    language!(13162, "dutch", Dutch),
    Language {
        oid: 13166,
        name: "finnish",
        stemmer: Some(finnish),
        stop_words: include_str!("stop_words/finnish.txt"),
    },
    Language {
        oid: 13168,
        name: "french",
        stemmer: Some(french),
        stop_words: include_str!("stop_words/french.txt"),
    },
    language!(13170, "german", German),
    language!(13172, "greek", Greek, ""),
    language!(13176, "hungarian", Hungarian),
    language!(13182, "italian", Italian),
    language!(13188, "norwegian", Norwegian),
    language!(13190, "portuguese", Portuguese),
    language!(13192, "romanian", Romanian, ""),
    Language {
        oid: 13194,
        name: "russian",
        stemmer: Some(russian),
        stop_words: include_str!("stop_words/russian.txt"),
    },
    language!(13198, "spanish", Spanish),
    language!(13200, "swedish", Swedish),
    language!(13202, "tamil", Tamil, ""),
    language!(13204, "turkish", Turkish),
];

static STOP_WORDS: LazyLock<Vec<FxHashSet<&str>>> = LazyLock::new(|| {
    LANGUAGES.iter().map(|it| it.stop_words.split_whitespace().collect()).collect()
});

/// A text search configuration. The default is `english`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Config(usize);

impl Config {
    const ENGLISH: Config = Config(0);

    pub fn all() -> impl Iterator<Item = Config> {
        (0..LANGUAGES.len()).map(Config)
    }

    pub fn oid(self) -> Oid {
        LANGUAGES[self.0].oid
    }

    pub fn name(self) -> &'static str {
        LANGUAGES[self.0].name
    }

    /// `written` may be quoted and qualified.
    pub fn named(written: &str) -> Result<Config> {
        let unquoted = |part: &str| match part.strip_prefix('"').and_then(|it| it.strip_suffix('"'))
        {
            Some(quoted) => quoted.to_owned(),
            None => part.to_ascii_lowercase(),
        };
        let (schema, name) = written.split_once('.').unwrap_or(("pg_catalog", written));
        let name = unquoted(name.trim());
        if unquoted(schema.trim()) == "pg_catalog" {
            if let Some(config) = Config::all().find(|it| it.name() == name) {
                return Ok(config);
            }
            if MISSING.split(' ').any(|missing| missing == name) {
                return Err(SqlError::unsupported(format_args!(
                    "text search configuration \"{name}\""
                )));
            }
        }
        bail!(UNDEFINED_OBJECT, "text search configuration \"{written}\" does not exist")
    }

    /// Returns the configuration that a `regconfig` names.
    pub fn of(value: &Value) -> Result<Config> {
        let oid = value.as_int().ok_or_else(|| value.mistyped())?;
        Config::all().find(|it| i64::from(it.oid()) == oid).ok_or_else(|| {
            error!(UNDEFINED_OBJECT, "text search configuration with OID {oid} does not exist")
        })
    }

    /// Returns the lexeme at each position of a text, or `None` where there is a stop word.
    pub(super) fn lexemes(self, text: &str) -> impl Iterator<Item = Option<String>> {
        Tokens::new(text).filter(has_position).map(move |token| self.lexeme(token))
    }

    /// Returns `None` for a stop word.
    pub(super) fn lexeme(self, Token { kind, text }: Token<'_>) -> Option<String> {
        let word: String = text.chars().map(|c| c.to_lowercase().next().unwrap_or(c)).collect();
        let config = match kind {
            // A few letters are longer in lower case.
            _ if word.len() > MAX_LEXEME_BYTES => return None,
            _ if text.len() > MAX_STEMMED_BYTES => return Some(word),
            Kind::AsciiWord | Kind::AsciiCompound | Kind::AsciiPart if self.name() == "russian" => {
                Config::ENGLISH
            }
            Kind::AsciiWord | Kind::AsciiCompound | Kind::AsciiPart => self,
            Kind::Word | Kind::Compound | Kind::Part => self,
            _ => return Some(word),
        };
        if STOP_WORDS[config.0].contains(word.as_str()) {
            return None;
        }
        let stem = LANGUAGES[config.0].stemmer.map(|stem| stem(&word).into_owned());
        Some(stem.filter(|stem| !stem.is_empty()).unwrap_or(word))
    }
}

/// Whether a token counts as a word of its document.
pub(super) fn has_position(token: &Token<'_>) -> bool {
    !matches!(token.kind, Kind::Blank | Kind::Tag | Kind::Protocol | Kind::Entity)
        && token.text.len() <= MAX_LEXEME_BYTES
}
