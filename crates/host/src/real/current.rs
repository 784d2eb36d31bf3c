//! A value that its owner may replace while the process runs, such as a certificate.

use std::sync::Arc;

/// Whoever opens a connection asks anew, and keeps that one answer for the whole handshake.
pub struct Current<T>(Arc<dyn Fn() -> Arc<T> + Send + Sync>);

impl<T> Current<T> {
    /// `get` runs on event loops, so it must not block.
    pub fn new(get: impl Fn() -> Arc<T> + Send + Sync + 'static) -> Self {
        Self(Arc::new(get))
    }

    pub fn get(&self) -> Arc<T> {
        (self.0)()
    }
}

/// Makes one that never changes.
impl<T: Send + Sync + 'static> From<T> for Current<T> {
    fn from(value: T) -> Self {
        let value = Arc::new(value);
        Self::new(move || value.clone())
    }
}

impl<T> Clone for Current<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// The value is left out, since it may hold a key.
impl<T> std::fmt::Debug for Current<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Current").finish_non_exhaustive()
    }
}
