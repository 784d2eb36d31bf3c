//! Farepath's payments in the background, with a record of what was acknowledged.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use clap::Parser;
use ledgerline_audit::bench::{self, Args, Live, Report};
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::program::until;

/// One of the files in `workloads/farepath`.
pub fn workload(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/farepath").join(file)
}

pub struct Load {
    live: Arc<Live>,
    run: Option<JoinHandle<Report>>,
}

impl Cluster {
    /// Loads Farepath if need be, and returns once payments flow. `flags` are those of `bench`.
    pub async fn pay(&self, flags: &str) -> Load {
        let mut line =
            format!("bench --quiet --seconds 3600 --threads 1 --dsn {} {flags}", self.dsn);
        for (flag, value) in [("--riders", 20_000), ("--clients", 16), ("--rate", 1000)] {
            if !flags.contains(flag) {
                line += &format!(" {flag} {value}");
            }
        }
        let (args, live) = (Args::parse_from(line.split_whitespace()), Arc::new(Live::default()));
        let shared = live.clone();
        let run = tokio::spawn(async move { bench::run(&args, &shared).await.unwrap().unwrap() });
        let load = Load { live, run: Some(run) };
        load.until_more(1).await;
        load
    }
}

impl Load {
    pub fn acknowledged(&self) -> u64 {
        self.live.ledger.acknowledged.load(Relaxed)
    }

    pub async fn until_more(&self, payments: u64) {
        let goal = self.acknowledged() + payments;
        let reached = async || {
            assert!(!self.run.as_ref().unwrap().is_finished(), "the load has ended");
            (self.acknowledged() >= goal).then_some(())
        };
        until("more payments are acknowledged", reached).await;
    }

    /// Fails the test if a payment is acknowledged. The absence of an event has no condition to
    /// wait for; a longer wait only makes this stricter.
    pub async fn stands_still(&self) {
        let before = self.acknowledged();
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        assert_eq!(self.acknowledged(), before, "payments were acknowledged");
    }

    /// Stops, and fails the test unless the ledger holds exactly what was acknowledged.
    pub async fn finish(mut self) -> Report {
        self.live.stop();
        let report = self.run.take().unwrap().await.unwrap();
        assert!(report.passed(), "{report}");
        report
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.live.stop();
    }
}
