//! Sending for the cold rows of a request whose turn has not come yet.
//!
//! The statement may be replaced or refused before then. A wrong guess costs time and nothing else.

use ledgerline_value::{Value, panics, wire};
use smallvec::SmallVec;

use super::{Formats, Session};
use crate::statement::KeysToPrefetch;
use crate::statement::plan_cache::statement::Kind;

/// Longer values are seldom keys, and would be costly to decode twice.
const MAX_PARAMETER_BYTES: usize = 256;

impl Session {
    /// Whether this client has lately waited for a row.
    #[inline]
    pub fn expects_misses(&self) -> bool {
        self.cx.txn.expects_misses()
    }

    /// Asks storage for what a later Bind of the prepared statement `name` will need. Returns false, and
    /// does nothing, if enough is on its way already.
    pub fn foresee_bind(
        &mut self,
        name: &str,
        params: &[Option<&[u8]>],
        formats: &Formats,
    ) -> bool {
        let cx = &mut self.cx;
        if !cx.txn.may_foresee_later() {
            return false;
        }
        let Some(statement) = cx.session.prepared.get(name).map(|it| &it.statement) else {
            return true;
        };
        let Kind::Plan(plan) = &statement.kind else { return true };
        let fits = params.len() == statement.param_types.len() && formats.suits(params.len());
        if !fits || !statement.is_current(cx) || !plan.has_keys_to_foresee() {
            return true;
        }
        // A null stands for a value that is not known.
        let mut values = SmallVec::<[Value; 8]>::new();
        for (index, (param, ty)) in params.iter().zip(&statement.param_types).enumerate() {
            let value = panics::pure(|| match param.filter(|it| it.len() <= MAX_PARAMETER_BYTES) {
                None => Ok(Value::Null),
                Some(bytes) if formats.is_binary(index) => wire::parse_binary(&cx.env, ty, bytes),
                Some(bytes) => wire::parse_text(&cx.env, ty, wire::check_text(bytes)?),
            });
            values.push(value.unwrap_or(Value::Null));
        }
        values.extend(statement.literals.iter().cloned());
        let plan = plan.clone();
        KeysToPrefetch::default().foresee_later(cx, &plan, &values);
        true
    }

    /// Call once none of the foreseen requests is waiting.
    #[inline]
    pub fn forget_foreseen(&mut self) {
        self.cx.txn.forget_foreseen();
    }
}
