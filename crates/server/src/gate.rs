//! Turning new clients away from a node that could not serve them.
//!
//! libpq goes on to the next host of its connection string only after `57P03` in place of the request
//! for a password. A login that hangs, or ends in any other way, fails the whole connection. So every
//! wait that comes before that request ends in this error.

use std::time::Duration;

use ledgerline_value::{Result, SqlError, error, state};
use tokio::sync::watch;

const HINT: &str = "Try another node. `ledgerline status` says what is wrong.";

/// Holds the reason why logins are refused, while they are.
#[derive(Default)]
pub struct Gate(watch::Sender<Option<&'static str>>);

impl Gate {
    pub fn set(&self, refusal: Option<&'static str>) {
        self.0.send_if_modified(|current| std::mem::replace(current, refusal) != refusal);
    }

    /// Runs the steps of a login that need the volume, unless the gate closes or `limit` passes first.
    pub async fn pass<T>(
        &self,
        limit: Duration,
        steps: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut refusals = self.0.subscribe();
        let closed = async { refusals.wait_for(Option::is_some).await.ok().and_then(|it| *it) };
        tokio::select! {
            biased;
            Some(reason) = closed => Err(refusal(reason)),
            outcome = steps => outcome.map_err(|error| match error.state {
                state::IO_ERROR => refusal("this node cannot read the catalog"),
                _ => error,
            }),
            () = tokio::time::sleep(limit) => Err(refusal("this node cannot read the catalog in time")),
        }
    }
}

fn refusal(reason: &str) -> SqlError {
    error!(CANNOT_CONNECT_NOW, "{reason}").with_hint(HINT)
}
