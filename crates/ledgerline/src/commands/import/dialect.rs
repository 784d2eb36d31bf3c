//! Rewording what a dump holds and Ledgerline lacks, where no answer depends on it.
//!
//! `GRANT SELECT,MAINTAIN ON TABLE "t"` becomes `GRANT SELECT ON TABLE "t"`, and the operator is told. The dump quotes
//! every name, so a word without quotes is a keyword. All else is left for Ledgerline to accept or refuse.

use std::collections::BTreeMap;
use std::ops::Range;

use pg_query::protobuf::Token;

use super::schema::RELATIONS;
use super::sides::Side;

/// For each kind of change, the number of statements that it was made in.
#[derive(Default)]
pub struct Changes(BTreeMap<&'static str, usize>);

/// A statement's tokens, without its comments.
struct Words<'a> {
    statement: &'a str,
    places: Vec<Range<usize>>,
    words: Vec<&'a str>,
}

impl<'a> Words<'a> {
    fn of(statement: &'a str) -> anyhow::Result<Words<'a>> {
        let mut tokens = pg_query::scan(statement)?.tokens;
        tokens.retain(|it| !matches!(it.token(), Token::SqlComment | Token::CComment));
        let places: Vec<_> = tokens.iter().map(|it| it.start as usize..it.end as usize).collect();
        let words = places.iter().map(|place| &statement[place.clone()]).collect();
        Ok(Words { statement, places, words })
    }

    /// Returns the statement with `text` in place of these tokens.
    fn replaced(&self, tokens: Range<usize>, text: &str) -> String {
        let (start, end) = (self.places[tokens.start].start, self.places[tokens.end - 1].end);
        format!("{}{text}{}", &self.statement[..start], &self.statement[end..])
    }

    /// Returns the place of the parenthesis that ends the first virtual column's expression.
    fn end_of_virtual_column(&self) -> Option<usize> {
        let is_start =
            |at: &usize| self.words[*at..].starts_with(&["GENERATED", "ALWAYS", "AS", "("]);
        let end_of = |start: usize| {
            let mut depth = 0;
            (start + 3..self.words.len()).find(|&at| {
                depth += i32::from(self.words[at] == "(") - i32::from(self.words[at] == ")");
                depth == 0
            })
        };
        let mut ends = (0..self.words.len()).filter(is_start).filter_map(end_of);
        ends.find(|end| self.words.get(end + 1) != Some(&"STORED"))
    }

    /// Makes one change, and says what is not carried by it. The new statement is empty if nothing is left.
    fn reworded(&self) -> Option<(String, &'static str)> {
        const MAINTAIN: &str = "the privilege MAINTAIN, so only owners can vacuum and analyze";
        let (words, count) = (&self.words[..], self.words.len());
        let left_out = |what| Some((String::new(), what));
        match words {
            ["ALTER", "TABLE" | "MATERIALIZED", .., "SET", "STORAGE" | "COMPRESSION", _] => {
                left_out("columns' STORAGE and COMPRESSION, which Ledgerline chooses itself")
            }
            ["ALTER", "TABLE" | "MATERIALIZED", .., "CLUSTER", "ON", _] => {
                left_out("CLUSTER ON, since rows are always in the order of their primary key")
            }
            ["CREATE" | "ALTER", "STATISTICS", ..] | ["COMMENT", "ON", "STATISTICS", ..] => {
                left_out("extended statistics")
            }
            ["ALTER", "TABLE", .., "NOT", "NULL", column, "NOT", "VALID"] if *column != ")" => {
                Some((
                    self.replaced(
                        count - 5..count - 2,
                        &format!("CHECK ({column} IS DISTINCT FROM NULL)"),
                    ),
                    "NOT NULL … NOT VALID, which becomes a check of the same name",
                ))
            }
            ["CREATE", "TABLE", ..] => self.end_of_virtual_column().map(|end| {
                let stored = self.replaced(end..end + 1, ") STORED");
                (stored, "that a generated column is virtual: it is stored")
            }),
            ["GRANT" | "REVOKE", ..] | ["ALTER", "DEFAULT", "PRIVILEGES", ..] => {
                let at = words.iter().position(|word| *word == "MAINTAIN")?;
                match (words[at - 1], words.get(at + 1)) {
                    (",", _) => Some((self.replaced(at - 1..at + 1, ""), MAINTAIN)),
                    (_, Some(&",")) => Some((self.replaced(at..at + 2, ""), MAINTAIN)),
                    _ => left_out(MAINTAIN),
                }
            }
            _ => None,
        }
    }
}

impl Changes {
    /// Returns the statement as Ledgerline takes it, or `None` if it is left out.
    pub fn apply(&mut self, mut statement: String) -> anyhow::Result<Option<String>> {
        while let Some((changed, what)) = Words::of(&statement)?.reworded() {
            *self.0.entry(what).or_default() += 1;
            statement = changed;
        }
        Ok(Some(statement).filter(|it| !it.is_empty()))
    }

    pub fn report(&self) {
        for (what, count) in &self.0 {
            say!("Not carried: {what} ({count} in the schema).");
        }
    }
}

/// From PostgreSQL 17 on a partition shares its parent's identity, of which a dump says nothing. Here it lacks that, so
/// these statements give it a default from the same sequence.
pub async fn partitions_identities(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let sql = format!(
        "SELECT format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT nextval(%L)', name, attname,
             pg_get_serial_sequence(pg_partition_root(c.oid)::text, attname))
         FROM {RELATIONS} JOIN pg_attribute ON attrelid = c.oid
         WHERE relispartition AND attidentity <> '' AND current_setting('server_version_num')::int >= 170000"
    );
    let statements = source.column(&sql).await?;
    if !statements.is_empty() {
        let what = "a partition's identity, which becomes a default from its parent's sequence";
        Changes([(what, statements.len())].into()).report();
    }
    Ok(statements)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keywords_are_reworded_and_never_names_or_literals() {
        for (dumped, expected) in [
            (
                r#"GRANT SELECT,MAINTAIN,UPDATE ON "t" TO "r""#,
                r#"GRANT SELECT,UPDATE ON "t" TO "r""#,
            ),
            (r#"GRANT MAINTAIN,UPDATE ON "t" TO "r""#, r#"GRANT UPDATE ON "t" TO "r""#),
            ("-- A comment\nGRANT MAINTAIN ON \"t\" TO \"r\"", ""),
            (r#"GRANT SELECT ON "MAINTAIN" TO "r""#, r#"GRANT SELECT ON "MAINTAIN" TO "r""#),
            (r#"ALTER TABLE ONLY "t" ALTER COLUMN "é" SET STORAGE EXTERNAL"#, ""),
            (
                r#"ALTER TABLE "é" ADD CONSTRAINT "n" NOT NULL "a" NOT VALID"#,
                r#"ALTER TABLE "é" ADD CONSTRAINT "n" CHECK ("a" IS DISTINCT FROM NULL) NOT VALID"#,
            ),
            (
                "CREATE TABLE t (a int GENERATED ALWAYS AS ((1)) STORED, \
                 b text GENERATED ALWAYS AS (f(')')), c int GENERATED ALWAYS AS (2))",
                "CREATE TABLE t (a int GENERATED ALWAYS AS ((1)) STORED, \
                 b text GENERATED ALWAYS AS (f(')')) STORED, c int GENERATED ALWAYS AS (2) STORED)",
            ),
        ] {
            let changed = Changes::default().apply(dumped.to_owned()).unwrap();
            assert_eq!(changed.unwrap_or_default(), expected);
        }
    }
}
