//! A listing is whole, or it fails.

use ledgerline_host::real::object_store;

#[tokio::test]
async fn a_file_that_cannot_be_examined_fails_the_listing_of_its_folder() {
    let folder = tempfile::tempdir().unwrap();
    let store = object_store(&format!("file://{}", folder.path().display())).unwrap();
    store.put("a/b/1", "0123".into()).await.unwrap();
    // A put that was killed leaves this, which is no object.
    std::fs::write(folder.path().join("a/b/2#1"), "01").unwrap();
    let listed = store.list("a", None).await.unwrap().objects;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| (&*it.name, it.bytes))), [("a/b/1", 4)]);

    let link = folder.path().join("a/b/2");
    for target in ["1/in-a-file", "2", "/nowhere/at/all"] {
        std::os::unix::fs::symlink(target, &link).unwrap();
        let listing = store.list("a", None).await;
        assert!(listing.is_err(), "{target}: {listing:?}");
        std::fs::remove_file(&link).unwrap();
    }
    assert!(store.list("a/b/1/c", None).await.is_err());
}
