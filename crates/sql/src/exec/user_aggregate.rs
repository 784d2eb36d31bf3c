//! Running a user's aggregate over the rows of a group or of a window's frame.

use ledgerline_planner::expr::UserAggregate;
use ledgerline_value::{Result, Value};

use super::Run;

pub(super) struct UserState {
    /// The state, and then a place for each argument.
    row: Vec<Value>,
    /// Whether the next row's first argument becomes the state, as it does for a strict transition
    /// function with no initial value.
    takes_first: bool,
}

impl UserState {
    pub async fn start(run: &mut Run<'_>, aggregate: &UserAggregate) -> Result<UserState> {
        let mut row = vec![Value::Null; 1 + aggregate.function.parameters.len()];
        if let Some(initial) = &aggregate.initial {
            row[0] = run.eval(initial, &[]).await?;
        }
        Ok(UserState { row, takes_first: aggregate.is_strict && aggregate.initial.is_none() })
    }

    pub async fn update(
        &mut self,
        run: &mut Run<'_>,
        aggregate: &UserAggregate,
        args: &[Value],
    ) -> Result<()> {
        self.row[1..].clone_from_slice(args);
        self.row[0] = match std::mem::take(&mut self.takes_first) {
            true => args[0].clone(),
            false => run.eval(&aggregate.transition, &self.row).await?,
        };
        Ok(())
    }

    /// Returns the aggregate of the rows so far. More may be added afterwards.
    pub async fn finish(&mut self, run: &mut Run<'_>, aggregate: &UserAggregate) -> Result<Value> {
        let Some(finish) = &aggregate.finish else { return Ok(self.row[0].clone()) };
        self.row[1..].fill(Value::Null);
        run.eval(finish, &self.row).await
    }
}
