//! Comparing both sides' roles, rights and objects, any of which the source may have changed since they
//! were copied.
//!
//! Ledgerline may have roles and objects of its own, so only what concerns the source's is compared.

use std::collections::BTreeSet;

use super::record::Record;
use super::sides::Side;
use super::{Import, roles, schema, texts};

/// The fact that every object has.
const EXISTS: &str = "it";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Fact {
    object: String,
    /// Empty if it concerns none.
    role: String,
    text: String,
    /// Whether it is harmless if only Ledgerline has it.
    may_be_added: bool,
}

impl Fact {
    fn only_on(&self, side: &str) -> String {
        let Fact { object, role, text, .. } = self;
        let link = if role.is_empty() { "" } else { " for " };
        format!("{object}: only {side} has {text}{link}{role}; make the two alike")
    }
}

pub async fn require_same(import: &mut Import) -> anyhow::Result<()> {
    let Record { roles: mut imported, texts: first, pause, .. } =
        Record::read(import).await?.unwrap_or_default();
    let mut problems = texts::differences(&first, &texts::read(import).await?);
    let Import { source, target, .. } = import;
    imported.extend(roles::names(source).await?);
    problems.extend(roles::differences(source, target, &imported).await?);

    let (theirs, ours) = tokio::try_join!(read(source), read(target))?;
    let objects = |facts: &BTreeSet<Fact>| -> BTreeSet<_> {
        let objects = facts.iter().filter(|it| it.text == EXISTS).map(|it| it.object.clone());
        objects.chain(imported.iter().map(|role| format!("role {role}"))).collect()
    };
    let shared = &objects(&theirs) & &objects(&ours);
    for fact in theirs.difference(&ours) {
        // An import does not open a database to Ledgerline's other roles.
        let is_withheld = fact.object == "the database" && fact.role == "PUBLIC";
        if fact.text == EXISTS || shared.contains(&fact.object) && !is_withheld {
            problems.push(fact.only_on("the source"));
        }
    }
    let revoked = pause.and_then(|it| it.admission);
    let is_revoked_by_pause = |fact: &Fact| {
        fact.object == "the database"
            && fact.text.starts_with("CONNECT")
            && revoked.as_ref().is_some_and(|it| it.has(&fact.role))
    };
    for fact in
        ours.difference(&theirs).filter(|it| !it.may_be_added && shared.contains(&it.object))
    {
        let is_compared = matches!(&*fact.role, "" | "PUBLIC") || imported.contains(&fact.role);
        if is_compared && !is_revoked_by_pause(fact) {
            problems.push(fact.only_on("Ledgerline"));
        }
    }
    schema::report(&problems)
}

async fn read(side: &mut Side) -> anyhow::Result<BTreeSet<Fact>> {
    let rows = side.query(include_str!("definitions.sql")).await?.into_iter();
    Ok(rows
        .map(|[object, role, text, is_free]| Fact {
            object,
            role,
            text,
            may_be_added: is_free == "t",
        })
        .collect())
}
