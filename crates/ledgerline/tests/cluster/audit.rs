//! The black-box audit, with each kind of fault once. A failure keeps its record and logs with
//! `KEEP_CLUSTER=1`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;

use crate::harness::{Site, ledgerline};

async fn audit(flags: &str) {
    let site = Site::reserve().await;
    let mut run = ledgerline(&format!("audit run -R 200 --riders 5000 {flags}"));
    run.args(["--port", &site.first_port.to_string()]).arg("--dir").arg(site.path("audit"));
    // It bounds each of its own waits, and may rightly take longer than the harness allows.
    let output = run.stdin(Stdio::null()).output().await.unwrap();
    let [verdict, faults] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{faults}{verdict}");
}

#[tokio::test]
async fn promises_hold_while_processes_and_the_network_fail() {
    let faults = "pause-writer,isolate-writer,hurt-replica,hurt-zone,switchover,chaos,\
                  split-brain,interrupt-drain,kill-writer";
    audit(&format!("--groups 40 --faults {faults}")).await;
}

#[tokio::test]
async fn promises_hold_while_disks_and_quorums_are_lost() {
    let faults = "lose-zone-and-node,blackout,old-disks,hurt-metadata,interrupt-recovery,\
                  hide-last-commits,damaged-disk,kill-everything";
    audit(&format!("--groups 40 --etcd --fan-out relays --cache-mb 4 --faults {faults}")).await;
}

#[tokio::test]
async fn commits_go_on_while_the_cluster_digs_itself_out() {
    let faults = "cut-writer-from-metadata,cut-replica-from-storage,empty-metadata";
    audit(&format!("--groups 40 --etcd --faults {faults}")).await;
}

/// Where it cannot mount a FUSE file system, as in many containers, its kills keep unsynced writes.
#[tokio::test]
async fn promises_hold_where_one_rule_alone_keeps_them() {
    let faults = "strand-idle-writer,race-the-fence,tear-last-batches,lose-kept-batches,\
                  starve-newcomers,roll-back-unseen,kill-everything";
    let is_root = Path::new("/proc/self").metadata().unwrap().uid() == 0;
    let power_cuts = if is_root && Path::new("/dev/fuse").exists() { "--power-cuts" } else { "" };
    audit(&format!("--groups 40 --faults {faults} {power_cuts}")).await;
}
