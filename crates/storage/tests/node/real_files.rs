//! The same node on real threads, sockets and files.

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use ledgerline_host::real::{self, Folder};
use ledgerline_meta::embedded;
use ledgerline_simhost::Rng;

use crate::fleet::config;
use crate::leader::{Leader, node_name};
use crate::model::groups;

fn free_address() -> String {
    TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_learner_copies_real_files_and_they_can_be_inspected() {
    // Nodes run until the process ends, and halt if their files go, so the next run cleans up.
    let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join("storage-real-files");
    std::fs::remove_dir_all(&root).ok();
    let folder = |name: &str| Arc::new(Folder::lock(&root.join(name)).unwrap());
    let (host, address) = (real::host(None), free_address());
    embedded::serve(&host, folder("meta"), &address).unwrap();
    let meta = Arc::new(embedded::Client::new(&host, &address));
    for name in (0..2).map(node_name) {
        let config = config(&name, &free_address());
        ledgerline_storage::start(real::host(None), folder(&name), meta.clone(), config)
            .await
            .unwrap();
    }

    let mut leader = Leader::open(host, meta, 2, Rng::new(1)).await;
    leader.churn(300, &[0]).await;
    leader.until_caught_up(1, false).await;
    leader.churn(100, &[0, 1]).await;
    let head = leader.durable;
    leader.check_pages(0, head).await;
    leader.check_pages(1, head).await;

    // The node is still running, so a merge may remove a file from under the first tries.
    let disk = Folder::read_only(&root.join(node_name(1))).unwrap();
    let mut inspection = ledgerline_storage::inspect(&disk, true).await;
    for _ in 0..600 {
        if inspection.is_ok() {
            break;
        }
        leader.host.sleep(100 * crate::leader::TICK).await;
        inspection = ledgerline_storage::inspect(&disk, true).await;
    }
    let inspection = inspection.unwrap();
    assert_eq!(inspection.bad_layers(), 0);
    for (group, segment) in groups().zip(&inspection.segments) {
        assert_eq!(segment.complete, leader.model.tail(group, head));
    }
}
