//! Running out of file descriptors. The limit is the whole process's, so this test has one to itself.

use std::sync::Arc;

use ledgerline_host::real;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[tokio::test]
async fn what_is_first_used_without_descriptors_fails_and_works_later() {
    let (host, folder) = (real::host(None), tempfile::tempdir().unwrap());
    let url = format!("file://{}", folder.path().display());
    let limits = getrlimit(Resource::Nofile);
    let allow = |current| setrlimit(Resource::Nofile, Rlimit { current, ..limits }).unwrap();
    let listen = || host.urgent().network.listen("127.0.0.1:0", Arc::new(|_, _| {}));

    allow(Some(0));
    assert!(listen().is_err() && real::object_store(&url).is_err());
    allow(limits.current);
    listen().unwrap();
    let store = real::object_store(&url).unwrap();

    allow(Some(0));
    assert!(store.put("name", "text".into()).await.is_err());
    allow(limits.current);
    store.put("name", "text".into()).await.unwrap();
}
