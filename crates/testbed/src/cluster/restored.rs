//! Clusters that `ledgerline restore` makes.

use super::{Cluster, DEFAULT_FLAGS};
use crate::program::succeed;

impl Cluster {
    /// Takes charge of a folder and ports beside this cluster's, in which nothing has been made yet.
    /// Up to three such `places`, numbered from 1, can be in use at once.
    pub fn annex(&self, place: u16) -> Self {
        let site = self.site.annex(place);
        Self::adopt(site.path("cluster"), site)
    }

    /// The command that restores into this folder. `flags` must have `--from`.
    pub fn restore_command(&self, flags: &str) -> tokio::process::Command {
        self.command_that_fills("restore", flags)
    }

    fn command_that_fills(&self, verb: &str, flags: &str) -> tokio::process::Command {
        let mut command = self.command(&format!("{verb} --port {} {flags}", self.site.first_port));
        for (flag, value) in DEFAULT_FLAGS.into_iter().filter(|(flag, _)| !flags.contains(flag)) {
            command.args([flag, value]);
        }
        command
    }

    pub async fn restore_from(self, flags: &str) -> Self {
        self.filled_by("restore", flags).await
    }

    pub async fn clone_from(self, flags: &str) -> Self {
        self.filled_by("clone", flags).await
    }

    async fn filled_by(mut self, verb: &str, flags: &str) -> Self {
        succeed(&mut self.command_that_fills(verb, flags)).await;
        self.dsn = self.status().await.dsn;
        self
    }
}
