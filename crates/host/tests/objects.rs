//! A folder keeps the object store's contract.

use ledgerline_host::real::{check_object_store_url, object_store};
use ledgerline_host::{ObjectError, ObjectStore};

async fn names(store: &dyn ObjectStore) -> Vec<String> {
    let listing = store.list("a", None).await.unwrap();
    assert_eq!(listing.next, None);
    let mut names = Vec::from_iter(listing.objects.into_iter().map(|one| one.name));
    names.sort();
    names
}

#[tokio::test]
async fn objects_are_created_once_read_in_ranges_and_listed() {
    let folder = tempfile::tempdir().unwrap();
    let store = object_store(&format!("file://{}/new", folder.path().display())).unwrap();
    assert!(names(&*store).await.is_empty());
    for name in ["a/3", "a/1", "ab/1", "a/2/x"] {
        store.put(name, "0123456789".into()).await.unwrap();
    }
    assert_eq!(store.put("a/1", "other".into()).await, Err(ObjectError::Exists));
    assert_eq!(store.get("a/1", None).await.unwrap(), "0123456789");
    assert_eq!(store.get("a/1", Some(8..20)).await.unwrap(), "89");
    assert_eq!(store.get("a/1", Some(10..20)).await.unwrap(), "");
    assert_eq!(names(&*store).await, ["a/1", "a/2/x", "a/3"]);
    for _ in 0..2 {
        store.delete("a/1").await.unwrap();
        assert_eq!(store.get("a/1", Some(0..1)).await, Err(ObjectError::Missing));
    }
}

#[test]
fn a_url_with_credentials_is_refused() {
    for url in ["s3://id:secret@b/x", "s3://id:sec/ret@b", "s3://b?endpoint=https://id:secret@host"]
    {
        assert!(check_object_store_url(url).unwrap_err().contains("credentials"), "{url}");
    }
}

#[test]
fn a_url_of_another_kind_is_refused() {
    for url in
        ["/tmp/x", "file://relative", "s3://", "ftp://host/x", "s3://b/../x", "s3://b?token=x"]
    {
        assert!(matches!(object_store(url), Err(ObjectError::Refused(_))), "{url}");
    }
}
