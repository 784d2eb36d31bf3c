//! Comparing both sides' owners and grants.
//!
//! Ledgerline may have roles and objects of its own, so only what concerns the source's is compared.

use std::collections::BTreeSet;

use super::super::admission::Admission;
use super::super::sides::Side;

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

/// `imported` has the source's roles, and `revoked` those whose `CONNECT` the pause has taken.
pub async fn differences(
    source: &mut Side,
    target: &mut Side,
    imported: &BTreeSet<String>,
    revoked: Option<&Admission>,
) -> anyhow::Result<Vec<String>> {
    let mut problems = Vec::new();
    let (theirs, ours) = tokio::try_join!(read(source), read(target))?;
    let objects = |facts: &BTreeSet<Fact>| -> BTreeSet<_> {
        let objects = facts.iter().filter(|it| it.text == EXISTS).map(|it| it.object.clone());
        objects.chain(imported.iter().map(|role| format!("role {role}"))).collect()
    };
    let shared = &objects(&theirs) & &objects(&ours);
    for fact in theirs.difference(&ours) {
        // An import does not open a database to Ledgerline's other roles.
        let is_withheld = fact.object == "the database" && fact.role == "PUBLIC";
        if shared.contains(&fact.object) && !is_withheld {
            problems.push(fact.only_on("the source"));
        }
    }
    let is_revoked_by_pause = |fact: &Fact| {
        fact.object == "the database"
            && fact.text.starts_with("CONNECT")
            && revoked.is_some_and(|it| it.has(&fact.role))
    };
    for fact in
        ours.difference(&theirs).filter(|it| !it.may_be_added && shared.contains(&it.object))
    {
        let is_compared = matches!(&*fact.role, "" | "PUBLIC") || imported.contains(&fact.role);
        if is_compared && !is_revoked_by_pause(fact) {
            problems.push(fact.only_on("Ledgerline"));
        }
    }
    Ok(problems)
}

async fn read(side: &mut Side) -> anyhow::Result<BTreeSet<Fact>> {
    let rows = side.query(include_str!("rights.sql")).await?.into_iter();
    Ok(rows
        .map(|[object, role, text, is_free]| Fact {
            object,
            role,
            text,
            may_be_added: is_free == "t",
        })
        .collect())
}
