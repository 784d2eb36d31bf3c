//! No statement uses a right that was revoked before it began, or whose grant was undone.

use super::Violation;
use crate::action::{Effect, Right};
use crate::history::{History, Operation};

pub fn check(history: &History) -> Option<Violation> {
    let is_restricted =
        |it: &&Operation| it.action.restricted || history.transaction(it).restricted;
    history.operations.iter().filter(is_restricted).find_map(|operation| {
        let rights = [Right::On(operation.action.table()?), Right::MemberOfStaff];
        if rights.into_iter().any(|right| may_hold(history, operation, right)) {
            return None;
        }
        Some(Violation::new("right-not-held", format!("42501 from: {}", operation.action.sql)))
    })
}

fn may_hold(history: &History, user: &Operation, right: Right) -> bool {
    let with = |effect| history.operations.iter().filter(move |it| it.action.effect == effect);
    with(Effect::Grants(right)).any(|grant| {
        let is_revoked = with(Effect::Revokes(right)).any(|revoke| {
            // The restricted role's own `REVOKE` only draws a warning.
            !history.transaction(revoke).restricted
                && history.must_see(revoke, grant, revoke.ran)
                && history.must_see(user, revoke, user.ran)
        });
        history.may_see(user, grant, user.ran) && !is_revoked
    })
}
