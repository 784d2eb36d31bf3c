//! A locale says which characters are letters, and what their other case is.
//!
//! `lower('É')` is `É` in the locale C, which knows only ASCII, and `é` in `C.UTF-8`. Both sort text by its
//! code points. A language has the letters of `C.UTF-8`, as in glibc, and the order of [`crate::collation`]. The answers end up in indexes, so they must never change: `C.UTF-8` is that of glibc 2.36,
//! and a character that is newer than Unicode 14 has no case and is in no class. The libraries' newer
//! tables are cut back to that, and a test pins the result.

use std::sync::LazyLock;

use regex_syntax::hir::{Class, HirKind};
use serde::{Deserialize, Serialize};

/// Other tables, such as those of a later Unicode, would be another variant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Locale {
    #[default]
    C,
    CUtf8,
    Language(Language),
}

/// The locales to which glibc gives no rules beyond those that all its languages share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Language {
    EnUs,
    EnGb,
    DeDe,
    FrFr,
}

impl Language {
    const ALL: [Language; 4] = [Language::EnUs, Language::EnGb, Language::DeDe, Language::FrFr];

    fn name(self) -> &'static str {
        match self {
            Language::EnUs => "en_US.UTF-8",
            Language::EnGb => "en_GB.UTF-8",
            Language::DeDe => "de_DE.UTF-8",
            Language::FrFr => "fr_FR.UTF-8",
        }
    }
}

// These sets are in the syntax of `regex-syntax`.
const ASSIGNED: &str = r"[\p{Age=14.0}--\p{Cn}]";
/// Unicode has called these marks alphabetic only since version 15 or later.
const LATER_ALPHABETIC: &str =
    r"[\x{363}-\x{36f}\x{c04}\x{f82}\x{f83}\x{1dd3}-\x{1de6}\x{11080}\x{11081}]";
const LATER_LOWERCASE: &str = r"[\x{10fc}\x{a7f2}-\x{a7f4}\x{ab69}]";
const SPACE: &str = r"[\p{White_Space}--[\x{85}\x{a0}\x{2007}\x{202f}]]";

impl Locale {
    /// Finds a locale by any of the names that glibc has for it.
    pub fn named(name: &str) -> Option<Locale> {
        match &*name.to_ascii_lowercase() {
            "c" | "posix" => Some(Locale::C),
            "c.utf-8" | "c.utf8" => Some(Locale::CUtf8),
            other => {
                let name = other.replace(".utf8", ".utf-8");
                let mut all = Language::ALL.into_iter();
                all.find(|it| it.name().eq_ignore_ascii_case(&name)).map(Locale::Language)
            }
        }
    }

    /// Returns the simplest locale that has the same letters.
    pub fn letters(self) -> Locale {
        if self.has_own_order() { Locale::CUtf8 } else { self }
    }

    /// Whether it sorts text otherwise than by its bytes.
    pub fn has_own_order(self) -> bool {
        matches!(self, Locale::Language(_))
    }

    pub fn name(self) -> &'static str {
        match self {
            Locale::C => "C",
            Locale::CUtf8 => "C.UTF-8",
            Locale::Language(language) => language.name(),
        }
    }

    #[inline]
    pub(crate) fn lower(self, c: char) -> char {
        if self == Locale::C || c.is_ascii() {
            return c.to_ascii_lowercase();
        }
        // Only `İ` becomes several characters, and its simple mapping is the first of them.
        if_assigned(c, c.to_lowercase().next().unwrap_or(c))
    }

    #[inline]
    pub(crate) fn upper(self, c: char) -> char {
        if self == Locale::C || c.is_ascii() {
            return c.to_ascii_uppercase();
        }
        // A character never becomes several, so `ß` stays. Only Greek with an iota below has another mapping.
        let after = |distance| char::from_u32(u32::from(c) + distance);
        let upper = match c {
            'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => after(8),
            'ᾳ' | 'ῃ' | 'ῳ' => after(9),
            _ => Some(c.to_uppercase()).filter(|all| all.len() == 1).and_then(|mut all| all.next()),
        };
        if_assigned(c, upper.unwrap_or(c))
    }

    pub(crate) fn lowercase(self, text: &str) -> String {
        if self == Locale::C || text.is_ascii() {
            return text.to_ascii_lowercase();
        }
        characters(text).map(|c| self.lower(c)).collect()
    }

    pub(crate) fn uppercase(self, text: &str) -> String {
        if self == Locale::C || text.is_ascii() {
            return text.to_ascii_uppercase();
        }
        characters(text).map(|c| self.upper(c)).collect()
    }

    #[inline]
    pub(crate) fn is_alphanumeric(self, c: char) -> bool {
        static ALPHANUMERIC: LazyLock<CharSet> =
            LazyLock::new(|| CharSet::new(&Locale::CUtf8.class("alnum")));
        if self == Locale::C || c.is_ascii() {
            return c.is_ascii_alphanumeric();
        }
        ALPHANUMERIC.contains(c)
    }

    /// Lists in order the characters that have another case.
    pub(crate) fn cased(self) -> &'static [char] {
        fn among(locale: Locale, last: char) -> Vec<char> {
            ('A'..=last).filter(|&c| locale.lower(c) != c || locale.upper(c) != c).collect()
        }
        static ASCII: LazyLock<Vec<char>> = LazyLock::new(|| among(Locale::C, 'z'));
        // No later plane has any.
        static UNICODE: LazyLock<Vec<char>> = LazyLock::new(|| among(Locale::CUtf8, '\u{1ffff}'));
        match self {
            Locale::C => &ASCII,
            Locale::CUtf8 | Locale::Language(_) => &UNICODE,
        }
    }

    /// Returns a class of POSIX, such as `alpha`, in the syntax of `regex-syntax`.
    pub(crate) fn class(self, name: &str) -> String {
        let of = |name| self.class(name);
        match (self.letters(), name) {
            (Locale::CUtf8, "alnum") => {
                format!(r"[\p{{Alphabetic}}\p{{Nd}}&&{ASSIGNED}--{LATER_ALPHABETIC}]")
            }
            // POSIX allows only ASCII's digits in `digit`, so glibc counts the others as letters.
            (Locale::CUtf8, "alpha") => format!("[{}--0-9]", of("alnum")),
            (Locale::CUtf8, "word") => format!("[{}_]", of("alnum")),
            (Locale::CUtf8, "upper") => format!(r"[\p{{Uppercase}}\p{{Lt}}&&{ASSIGNED}]"),
            (Locale::CUtf8, "lower") => {
                format!(r"[\p{{Lowercase}}ǅǈǋǲ\x{{295}}&&{ASSIGNED}--{LATER_LOWERCASE}]")
            }
            (Locale::CUtf8, "space") => SPACE.to_owned(),
            (Locale::CUtf8, "print") => format!(r"[{ASSIGNED}--[\p{{Cc}}\p{{Zl}}\p{{Zp}}]]"),
            (Locale::CUtf8, "graph") => format!("[{}--{SPACE}]", of("print")),
            (Locale::CUtf8, "punct") => format!("[{}--{}]", of("graph"), of("alnum")),
            (Locale::CUtf8, "cntrl") => r"[\p{Cc}]".to_owned(),
            _ => format!("[[:{name}:]]"),
        }
    }
}

fn characters(text: &str) -> impl Iterator<Item = char> {
    text.chars().inspect(|_| crate::interrupt::checkpoint())
}

/// Returns `other`, unless either character is too new to have a case here.
fn if_assigned(c: char, other: char) -> char {
    static KNOWN: LazyLock<CharSet> = LazyLock::new(|| CharSet::new(ASSIGNED));
    if c != other && KNOWN.contains(c) && KNOWN.contains(other) { other } else { c }
}

/// A set of characters, as ranges in order.
pub(crate) struct CharSet(Vec<(char, char)>);

impl CharSet {
    pub fn new(class: &str) -> CharSet {
        let parsed = regex_syntax::parse(class).expect("our own class is valid");
        let HirKind::Class(Class::Unicode(ranges)) = parsed.kind() else {
            panic!("{class} is no class of characters")
        };
        CharSet(ranges.iter().map(|range| (range.start(), range.end())).collect())
    }

    pub fn contains(&self, c: char) -> bool {
        let at = self.0.partition_point(|&(_, last)| last < c);
        self.0.get(at).is_some_and(|&(first, _)| first <= c)
    }
}

#[cfg(test)]
mod tests {
    use unicode_properties::UnicodeGeneralCategory;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn digest(of_character: impl Fn(char) -> u32) -> u64 {
        let all = ('\0'..=char::MAX).flat_map(|c| of_character(c).to_le_bytes());
        xxh3_64(&all.collect::<Vec<_>>())
    }

    /// Stored indexes rest on these tables. If a new compiler or library changes one, cut the change out
    /// above. Do not take the new digest.
    #[test]
    fn the_tables_of_c_utf8_never_change() {
        let names = "alnum alpha word upper lower space print graph punct cntrl".split(' ');
        let sets: Vec<_> = names.map(|name| CharSet::new(&Locale::CUtf8.class(name))).collect();
        let found = [
            digest(|c| Locale::CUtf8.lower(c).into()),
            digest(|c| Locale::CUtf8.upper(c).into()),
            digest(|c| sets.iter().fold(0, |bits, set| bits << 1 | u32::from(set.contains(c)))),
        ];
        assert_eq!(found, [11015989563236486000, 2973896118637514838, 17949220261218399326]);
    }

    /// Text search takes these straight from the libraries in every locale, and its vectors are stored.
    #[test]
    fn the_tables_of_text_search_never_change() {
        let found = [
            digest(|c| c.to_lowercase().next().unwrap_or(c).into()),
            digest(|c| u32::from(c.is_alphabetic()) << 1 | u32::from(c.is_alphanumeric())),
            digest(|c| c.general_category() as u32),
        ];
        assert_eq!(found, [6324911164786733563, 14457646622943134427, 11896003472120848880]);
    }
}
