//! The superuser's password as its file has it now, since rotating it restarts nothing.
//!
//! A node needs it long after its start: for the superuser's logins while it is in a standby region, and at each promotion.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_host::real::Current;
use parking_lot::Mutex;

use super::Cluster;

const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Cluster {
    /// Follows the file on a thread, so that no login waits for a disk. While it cannot be read, the last password holds.
    pub fn watch_password(&self) -> anyhow::Result<Current<String>> {
        let password = Arc::new(Mutex::new(Arc::new(self.password()?)));
        let (cluster, watched) = (self.clone(), Arc::downgrade(&password));
        std::thread::Builder::new().name("password".into()).spawn(move || {
            while let Some(password) = watched.upgrade() {
                if let Ok(found) = cluster.password() {
                    *password.lock() = Arc::new(found);
                }
                std::thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(Current::new(move || password.lock().clone()))
    }
}
