//! Refusing a source whose text would compare otherwise in Ledgerline.
//!
//! Under `en_US`, `lower('É')` is `é`, and under `C` it stays `É`. So after a move from one to the other, a unique index
//! on `lower(email)` admits a duplicate. A locale decides two things, the order of text and what counts as a letter.
//! Both must be the same in Ledgerline's database, unless the operator accepts the change by the locale's name.
//! Each version of glibc and ICU orders some text in its own way, so only the order of code points counts as the same.
//! The encoding must be UTF8, since `md5`, `length` and others work on its bytes.

use std::collections::BTreeSet;

use anyhow::Context;
use ledgerline_value::Locale as Known;
use ledgerline_value::builtin::quote_literal;
use pg_query::protobuf::Token;

use super::definitions;
use super::schema::RELATIONS;
use super::sides::Side;

pub const FLAG: &str = "--accept-locale-change";

/// The names of the locales that give a database its order and its letters.
struct Locale {
    order: String,
    letters: String,
    encoding: String,
}

impl Locale {
    async fn read(side: &mut Side) -> anyhow::Result<Locale> {
        // `to_jsonb` reads the provider and its locale only in the versions that have them.
        let sql = "SELECT datcollate, datctype, to_jsonb(d) ->> 'datlocprovider',
                coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale'), current_setting('server_encoding')
            FROM pg_database d WHERE datname = current_database()";
        let row = side.query(sql).await?.pop().context("the database has been dropped")?;
        Ok(Locale::of(row))
    }

    fn of([collate, ctype, provider, own, encoding]: [String; 5]) -> Locale {
        let (order, letters) = match &*provider {
            "i" => (format!("{own}-x-icu"), format!("{own}-x-icu")),
            // This is the name of its collation. Its classes of characters are not those of glibc's `C.UTF-8`.
            "b" if own != "C" && own.starts_with("C.") => ("C".to_owned(), "pg_c_utf8".to_owned()),
            "b" => ("C".to_owned(), own),
            _ => (collate, ctype),
        };
        // C sorts by bytes, and only in these encodings is that the order of code points.
        let keeps_order = matches!(&*encoding, "UTF8" | "LATIN1" | "SQL_ASCII");
        match sorts_by_bytes(&order) && !keeps_order {
            true => Locale { order: format!("C.{encoding}"), letters, encoding },
            false => Locale { order, letters, encoding },
        }
    }

    /// Lists each of this locale's names whose rules a database of the locale `ours` would not follow.
    fn changed_by(&self, ours: &Locale) -> BTreeSet<&String> {
        let mut changed = BTreeSet::new();
        if !(sorts_by_bytes(&self.order) && sorts_by_bytes(&ours.order)) {
            changed.insert(&self.order);
        }
        let letters = |name| Known::named(name).map(Known::letters);
        if letters(&self.letters) != letters(&ours.letters) {
            changed.insert(&self.letters);
        }
        changed
    }
}

fn sorts_by_bytes(name: &str) -> bool {
    Known::named(name).is_some_and(|it| !it.has_own_order())
}

/// Lists the changes of the database's locale that have not been `accepted`.
pub async fn problems(
    source: &mut Side,
    target: &mut Side,
    accepted: &BTreeSet<String>,
) -> anyhow::Result<Vec<String>> {
    let (theirs, ours) = (Locale::read(source).await?, Locale::read(target).await?);
    let mut problems = Vec::new();
    let encoding = &theirs.encoding;
    if *encoding != ours.encoding && !accepted.contains(encoding) {
        problems.push(format!(
            "encoding {encoding}: Ledgerline has {}, so md5, length and the like could answer otherwise for text \
             beyond ASCII, also in keys. To move all the same, add {FLAG} {encoding}",
            ours.encoding
        ));
    }
    for name in theirs.changed_by(&ours).into_iter().filter(|name| !accepted.contains(*name)) {
        let remedy = match Known::named(name).map(Known::name) {
            Some(same) if same == ours.order && same == ours.letters => {
                problems.push(format!(
                    "locale {name}: Ledgerline's has the same letters and nearly the same order. Text may sort otherwise \
                     if it differs only in case and punctuation, or has rare symbols or letters. To move, add {FLAG} {name}"
                ));
                continue;
            }
            Some(same) => format!(
                "import into one from CREATE DATABASE … TEMPLATE template0 LOCALE {}",
                quote_literal(same)
            ),
            None => {
                "Ledgerline lacks this locale, and its en_US.UTF-8 may be the closest".to_owned()
            }
        };
        problems.push(format!(
            "locale {name}: Ledgerline's database has {}, so text could sort, match or change case otherwise, \
             also in unique indexes; {remedy}. To move all the same, add {FLAG} {name}",
            ours.letters
        ));
    }
    Ok(problems)
}

/// Lists the columns whose searches would miss rows. In the locale `C`, PostgreSQL neither folds nor splits text beyond
/// ASCII, and Ledgerline does both. So the words that such a source has stored are not those that a query would have.
pub async fn stored_searches(
    source: &mut Side,
    accepted: &BTreeSet<String>,
) -> anyhow::Result<Vec<String>> {
    const OBJECT: &str = "text search";
    let ctype =
        source.value("SELECT datctype FROM pg_database WHERE datname = current_database()").await?;
    if !matches!(&*ctype, "C" | "POSIX") || accepted.contains(OBJECT) {
        return Ok(Vec::new());
    }
    // The types that hold words, also as a domain's base, an array's element or a row's field.
    let columns = format!(
        "WITH RECURSIVE parts (whole, part) AS (
             SELECT oid, greatest(typbasetype, typelem) FROM pg_type
             UNION ALL SELECT reltype, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE c.oid >= 16384
         ), holders (id) AS (
             VALUES ('tsvector'::regtype::oid), ('tsquery'::regtype::oid)
             UNION SELECT whole FROM parts JOIN holders ON part = id)
         SELECT name, quote_ident(attname) FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid
         WHERE relkind IN ('r', 'm') AND relispopulated AND atttypid IN (TABLE holders)"
    );
    let mut problems = Vec::new();
    for [table, column] in source.query(&columns).await? {
        if source
            .exists(&format!("ONLY {table} WHERE format('%s', {column}) ~ '[^[:ascii:]]'"))
            .await?
        {
            let difference = format!(
                "{table}.{column} has words beyond ASCII from the locale {ctype}, which Ledgerline's searches would miss \
                 until they are computed again after the move"
            );
            problems.push(definitions::problem(OBJECT, &difference, "empty the column"));
        }
    }
    Ok(problems)
}

/// Whether the import takes this collation from whatever has it. It keeps those that Ledgerline has.
pub fn is_dropped(collation: &str, accepted: &BTreeSet<String>) -> bool {
    accepted.contains(collation) && !["C", "POSIX", "ucs_basic"].contains(&collation)
}

/// Removes from a dump's statement each `COLLATE` that names an `accepted` collation, so that the database's applies.
/// Ledgerline itself refuses any other that it lacks.
pub fn without_collations(statement: &str, accepted: &BTreeSet<String>) -> anyhow::Result<String> {
    let (mut kept, mut copied) = (String::new(), 0);
    // A dump spells it as `COLLATE "schema"."name"`.
    for tokens in pg_query::scan(statement)?.tokens.windows(4) {
        let [keyword, _, dot, name] = tokens else { continue };
        let is_accepted = |it: &String| {
            statement[name.start as usize..name.end as usize]
                == format!("\"{}\"", it.replace('"', "\"\""))
        };
        if keyword.token() == Token::Collate
            && dot.token() == Token::Ascii46
            && accepted.iter().filter(|it| is_dropped(it, accepted)).any(is_accepted)
        {
            kept += &statement[copied..keyword.start as usize];
            copied = name.end as usize;
        }
    }
    Ok(kept + &statement[copied..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_locale_is_changed_if_its_order_or_its_letters_are() {
        let locale = |row: &str| {
            Locale::of(row.split('|').map(str::to_owned).collect::<Vec<_>>().try_into().unwrap())
        };
        let ours = [locale("C|C|c||UTF8"), locale("C.UTF-8|C.UTF-8|c||UTF8")];
        for (theirs, expected) in [
            ("POSIX|C|||LATIN1", ["", "C"]),
            ("C.utf8|C.utf8|c||UTF8", ["C.utf8", ""]),
            ("C|en_US.UTF-8|c||UTF8", ["en_US.UTF-8", ""]),
            ("de_DE.UTF-8|C|c||UTF8", ["de_DE.UTF-8", "C de_DE.UTF-8"]),
            ("C|C|i|en-US|UTF8", ["en-US-x-icu"; 2]),
            ("en_US|en_US|b|C.UTF-8|UTF8", ["pg_c_utf8"; 2]),
            ("C|C|b|PG_UNICODE_FAST|UTF8", ["PG_UNICODE_FAST"; 2]),
            ("C|C|c||WIN1252", ["C.WIN1252", "C C.WIN1252"]),
        ] {
            let changed = ours.each_ref().map(|ours| {
                Vec::from_iter(locale(theirs).changed_by(ours).into_iter().cloned()).join(" ")
            });
            assert_eq!(changed, expected, "{theirs}");
        }
    }

    #[test]
    fn only_an_accepted_collation_is_removed_and_never_from_a_literal() {
        let statement = |first: &str| {
            format!(
                r#"CREATE TABLE é (a text {first}, b text COLLATE "pg_catalog"."C" DEFAULT 'COLLATE "x"."de"')"#
            )
        };
        let dumped = statement(r#"COLLATE "pg_catalog"."de""#);
        assert_eq!(
            without_collations(&dumped, &["de".into(), "C".into()].into()).unwrap(),
            statement("")
        );
    }
}
