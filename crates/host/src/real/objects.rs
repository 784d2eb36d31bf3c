//! An S3-compatible bucket or a folder, through the `object_store` crate.

use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, GetOptions, ObjectStoreExt, PutMode, RetryConfig};
use tokio::runtime::{Builder, Runtime};
use tokio::task::spawn_blocking;

use super::lazy_runtime::LazyRuntime;
use super::listings::{CheckedListings, failure, list_files};
use super::object_file;
use crate::{Listed, Listing, ObjectError, ObjectResult, ObjectStore};

/// Signing and encrypting a large upload takes milliseconds, which must not be spent on a thread
/// that carries commits. So all requests run on threads of their own.
static THREADS: LazyRuntime = LazyRuntime::new(|| {
    let mut threads = Builder::new_multi_thread();
    threads.worker_threads(WORKERS).max_blocking_threads(MAX_FILE_THREADS).thread_name("objects");
    threads.enable_all().build()
});
const WORKERS: usize = 2;
/// Bounds the threads that a folder on a hung mount can swallow.
const MAX_FILE_THREADS: usize = 64;
/// A folder may share its disk with a journal, whose fsyncs wait while the disk discards freed blocks.
/// So its large files are deleted one after another, with a pause for their size.
const LEAST_PACED_BYTES: u64 = 256 << 10;
const NANOS_PER_DELETED_BYTE: u64 = 5;
/// Keeps a delete that waits behind many others within its caller's time limit.
const MAX_DELETE_PAUSE: Duration = Duration::from_millis(25);

struct Store {
    threads: &'static Runtime,
    objects: Arc<dyn object_store::ObjectStore>,
    /// Where the objects are, if they are files.
    folder: Option<PathBuf>,
    /// The bucket and the prefix in it, otherwise. Only the bucket itself lists a page at a time.
    bucket: Option<(AmazonS3, Path)>,
    delete_turns: Arc<tokio::sync::Mutex<()>>,
}

/// The settings that a URL's query may have. Credentials are not among them, since URLs are shown.
const URL_SETTINGS: [&str; 3] = ["endpoint", "region", "virtual_hosted_style_request"];

struct Url<'a> {
    /// `None` for a folder.
    bucket: Option<&'a str>,
    path: &'a str,
    prefix: Path,
    settings: Vec<(&'a str, &'a str)>,
}

impl<'a> Url<'a> {
    fn parse(url: &'a str) -> Result<Self, String> {
        let (place, query) = url.split_once('?').unwrap_or((url, ""));
        let (bucket, path) = match place.split_once("://") {
            Some(("file", path)) if path.starts_with('/') && query.is_empty() => (None, path),
            Some(("s3", rest)) if rest.starts_with(char::is_alphanumeric) => {
                let (bucket, path) = rest.split_once('/').unwrap_or((rest, ""));
                (Some(bucket), path)
            }
            _ => return Err("write s3://BUCKET/PREFIX or file:///ABSOLUTE/FOLDER".to_owned()),
        };
        if bucket.is_some_and(|bucket| bucket.contains([':', '@'])) || query.contains('@') {
            return Err("a URL is shown and stored, so give credentials as AWS_* variables".into());
        }
        let setting = |pair: &'a str| {
            let setting = pair.split_once('=').filter(|(key, _)| URL_SETTINGS.contains(key));
            setting.ok_or_else(|| format!("the query may set only {}", URL_SETTINGS.join(", ")))
        };
        let settings = query.split_terminator('&').map(setting).collect::<Result<_, _>>()?;
        let prefix = Path::parse(path).map_err(|error| error.to_string())?;
        Ok(Self { bucket, path, prefix, settings })
    }
}

/// Says what is wrong with a URL, if [`object_store()`] would refuse it on any machine.
pub fn check_object_store_url(url: &str) -> Result<(), String> {
    Url::parse(url).map(drop)
}

/// Opens `s3://BUCKET/PREFIX` or `file:///FOLDER`, without a request. S3 takes its credentials,
/// region and endpoint from the usual `AWS_*` variables, unless the URL ends as in
/// `?endpoint=https://HOST&region=NAME`.
pub fn object_store(url: &str) -> ObjectResult<Arc<dyn ObjectStore>> {
    let refused = |why: String| ObjectError::Refused(format!("{url}: {why}"));
    let Url { bucket, path, prefix, settings } = Url::parse(url).map_err(refused)?;
    let threads = THREADS
        .get()
        .map_err(|it| ObjectError::Unavailable(format!("cannot start threads: {it}")))?;
    let _threads = threads.enter();
    let bucket = bucket.map(|name| s3(name, &settings)).transpose();
    let bucket = bucket.map_err(|it| refused(it.to_string()))?.map(|it| (it, prefix.clone()));
    let objects: Arc<dyn object_store::ObjectStore> = match &bucket {
        Some((bucket, _)) => Arc::new(bucket.clone()),
        None => Arc::new(LocalFileSystem::new().with_fsync(true)),
    };
    let folder = bucket.is_none().then(|| path.into());
    Ok(Arc::new(Store {
        threads,
        objects: Arc::new(PrefixStore::new(objects, prefix)),
        folder,
        bucket,
        delete_turns: Arc::default(),
    }))
}

fn s3(bucket: &str, settings: &[(&str, &str)]) -> Result<AmazonS3, Error> {
    s3_over(AmazonS3Builder::from_env(), bucket, settings)
}

fn s3_over(
    environment: AmazonS3Builder,
    bucket: &str,
    settings: &[(&str, &str)],
) -> Result<AmazonS3, Error> {
    // The HTTP client takes its TLS from the process's default, which an earlier call may have set.
    super::crypto_provider().install_default().ok();
    // The caller retries, so that it knows of every failure.
    let once = RetryConfig { max_retries: 0, retry_timeout: Duration::ZERO, ..Default::default() };
    // An endpoint is plain HTTP only if the operator has spelled it so.
    let mut builder = environment.with_allow_http(true).with_retry(once);
    for (key, value) in settings {
        let key = key.parse()?;
        builder = builder.with_config(key, *value);
        // The library prefers this key, which `AWS_ENDPOINT_URL_S3` may have set.
        if key == AmazonS3ConfigKey::Endpoint {
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, *value);
        }
    }
    // A bucket with an Object Lock retention refuses a put that has no checksum.
    let builder = builder.with_checksum_algorithm(Checksum::SHA256);
    let builder = builder.with_http_connector(CheckedListings);
    builder.with_bucket_name(bucket).with_disable_bulk_delete(true).build()
}

impl Store {
    /// Runs a request on the store's own threads. Dropping the future ends the request.
    fn run<T: Send + 'static, F: Future<Output = ObjectResult<T>> + Send + 'static>(
        &self,
        request: impl FnOnce(Arc<dyn object_store::ObjectStore>) -> F,
    ) -> BoxFuture<'static, ObjectResult<T>> {
        let (request, outcome) = request(self.objects.clone()).remote_handle();
        let threads = self.threads;
        Box::pin(async move {
            threads.spawn(request);
            outcome.await
        })
    }
}

impl ObjectStore for Store {
    fn missing_mount(&self) -> BoxFuture<'_, Option<String>> {
        let folder = self.folder.clone();
        let look = self.threads.spawn_blocking(|| super::mounts::missing_above(&folder?));
        Box::pin(async { Some(look.await.ok()??.display().to_string()) })
    }

    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, ObjectResult<()>> {
        let (path, root) = (Path::from(name), self.folder.clone());
        let place = root.map(|root| (root.join(name), root));
        self.run(|objects| async move {
            if let Some((file, root)) = place {
                let put = spawn_blocking(move || put_file(&root, &file, &bytes)).await;
                return put.map_err(|it| ObjectError::Unavailable(it.to_string()))?;
            }
            match objects.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
                Ok(_) => Ok(()),
                // S3 also refuses a put that races with another, and neither need have made it.
                Err(Error::AlreadyExists { .. }) => Err(match objects.head(&path).await {
                    Ok(_) => ObjectError::Exists,
                    Err(error) => ObjectError::Unavailable(describe(&error)),
                }),
                Err(error) => Err(without_object(error)),
            }
        })
    }

    fn get<'a>(
        &'a self,
        name: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, ObjectResult<Bytes>> {
        let path = Path::from(name);
        self.run(|objects| async move {
            let options = GetOptions::new().with_range(range.clone());
            let error = match objects.get_opts(&path, options).await {
                Ok(found) => return found.bytes().await.map_err(sorted),
                Err(error) => sorted(error),
            };
            // A range that starts past the end fails as an outage does, and would be retried for ever.
            if let (ObjectError::Unavailable(_), Some(range)) = (&error, range)
                && objects.head(&path).await.is_ok_and(|object| object.size <= range.start)
            {
                return Ok(Bytes::new());
            }
            Err(error)
        })
    }

    fn list<'a>(
        &'a self,
        folder: &'a str,
        page: Option<&'a str>,
    ) -> BoxFuture<'a, ObjectResult<Listing>> {
        if let Some(root) = self.folder.clone() {
            let folder = folder.to_owned();
            return self.run(|_| async move {
                let listed = spawn_blocking(move || list_files(&root, &folder)).await;
                let objects = listed.map_err(|it| ObjectError::Unavailable(it.to_string()))??;
                Ok(Listing { objects, next: None })
            });
        }
        let (bucket, prefix) = self.bucket.clone().expect("a store is a folder or a bucket");
        let (folder, page_token) = (Path::from(folder), page.map(str::to_owned));
        self.run(|_| async move {
            let within = format!("{}/", Path::from_iter(prefix.parts().chain(folder.parts())));
            let options = PaginatedListOptions { page_token, ..Default::default() };
            let found = bucket.list_paginated(Some(&within), options).await;
            let found = found.map_err(without_object)?;
            let objects = found.result.objects.iter().filter_map(|it| {
                let name = Path::from_iter(it.location.prefix_match(&prefix)?).into();
                Some(Listed { name, bytes: it.size })
            });
            // Some stores end a listing with an empty token.
            let next = found.page_token.filter(|token| !token.is_empty());
            Ok(Listing { objects: objects.collect(), next })
        })
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, ObjectResult<()>> {
        let (path, is_file) = (Path::from(name), self.folder.is_some());
        let turns = self.delete_turns.clone();
        self.run(|objects| async move {
            if is_file
                && let Ok(file) = objects.head(&path).await
                && file.size >= LEAST_PACED_BYTES
            {
                let _turn = turns.lock().await;
                let pause = Duration::from_nanos(file.size.saturating_mul(NANOS_PER_DELETED_BYTE));
                tokio::time::sleep(pause.min(MAX_DELETE_PAUSE)).await;
            }
            match objects.delete(&path).await {
                Ok(()) | Err(Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(sorted(error)),
            }
        })
    }
}

fn put_file(root: &std::path::Path, file: &std::path::Path, bytes: &[u8]) -> ObjectResult<()> {
    make_root(root).map_err(|it| failure(root, &it))?;
    make_folder_of(file).map_err(|it| failure(file, &it))?;
    match object_file::create(file, bytes) {
        Ok(true) => Ok(()),
        Ok(false) => Err(ObjectError::Exists),
        Err(error) if error.kind() == std::io::ErrorKind::ReadOnlyFilesystem => {
            Err(ObjectError::Refused(format!("{}: {error}", file.display())))
        }
        Err(error) => Err(failure(file, &error)),
    }
}

/// Makes the folder if there is none, closed to all but its owner and group. One that exists is the operator's.
fn make_root(root: &std::path::Path) -> std::io::Result<()> {
    let missing = root.ancestors().take_while(|it| !it.exists()).count();
    std::fs::DirBuilder::new().recursive(true).mode(0o770).create(root)?;
    root.ancestors().skip(1).take(missing).try_for_each(|it| std::fs::File::open(it)?.sync_all())
}

/// Makes a file's folder, for the owner of the one above. Root may restore from an archive, and the nodes
/// must be able to read the folder of its hold.
fn make_folder_of(file: &std::path::Path) -> std::io::Result<()> {
    let Some(folder) = file.parent().filter(|it| !it.exists()) else { return Ok(()) };
    make_folder_of(folder)?;
    std::fs::create_dir_all(folder)?;
    let above = std::fs::File::open(folder.join(".."))?;
    let owner = above.metadata()?;
    // Only root may give a folder away.
    lchown(folder, Some(owner.uid()), Some(owner.gid())).ok();
    above.sync_all()
}

/// Sorts the error of a call that names no existing object, so that what is missing is the bucket.
fn without_object(error: Error) -> ObjectError {
    match error {
        Error::NotFound { .. } => ObjectError::Refused(describe(&error)),
        error => sorted(error),
    }
}

fn sorted(error: Error) -> ObjectError {
    // A failed listing has its status only in its text.
    const FINAL: [&str; 5] =
        ["401 Unauthorized", "403 Forbidden", "404 Not Found", "Permission denied", "Read-only"];
    let why = describe(&error);
    match error {
        Error::NotFound { .. } => ObjectError::Missing,
        Error::Generic { .. } | Error::JoinError { .. }
            if !FINAL.iter().any(|status| why.contains(status)) =>
        {
            ObjectError::Unavailable(why)
        }
        _ => ObjectError::Refused(why),
    }
}

/// Puts an error in one line. Of S3's reply it keeps only the code, since the rest may repeat the
/// request with its session token.
fn describe(error: &dyn std::error::Error) -> String {
    let text = error.to_string();
    let line = text.split(['<', '\n']).next().unwrap_or_default().trim_end_matches([' ', ':']);
    let code = text.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    let first_cause = std::iter::successors(error.source(), |it| it.source()).last();
    let first_cause = first_cause.map(ToString::to_string).filter(|it| !text.contains(it));
    match code.or(first_cause.as_deref()) {
        Some(cause) => format!("{line}: {cause}"),
        None => line.to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_request_to_s3_may_take_as_long_as_its_caller_allows() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let settings =
            [("endpoint", &*endpoint), ("access_key_id", "a"), ("secret_access_key", "b")];
        let (bucket, path) = (s3("bucket", &settings).unwrap(), Path::from("piece"));
        // The store never answers, and the library by itself would give up after 30 s.
        let outcome =
            tokio::time::timeout(Duration::from_secs(33), bucket.put(&path, "x".into())).await;
        assert!(outcome.is_err(), "{outcome:?}");
    }

    #[tokio::test]
    async fn the_urls_endpoint_wins_over_both_variables() {
        let bind = || tokio::net::TcpListener::bind("127.0.0.1:0");
        let (named, other) = (bind().await.unwrap(), bind().await.unwrap());
        let [endpoint, elsewhere] =
            [&named, &other].map(|it| format!("http://{}", it.local_addr().unwrap()));
        let environment = AmazonS3Builder::new()
            .with_config(AmazonS3ConfigKey::Endpoint, &elsewhere)
            .with_config(AmazonS3ConfigKey::S3Endpoint, &elsewhere);
        let settings =
            [("endpoint", &*endpoint), ("access_key_id", "a"), ("secret_access_key", "b")];
        let (bucket, path) = (s3_over(environment, "b", &settings).unwrap(), Path::from("piece"));
        tokio::select! {
            _ = named.accept() => {}
            _ = other.accept() => panic!("the put went to the environment's store"),
            outcome = bucket.put(&path, "x".into()) => panic!("{outcome:?}"),
        }
    }

    #[tokio::test]
    async fn a_put_to_s3_carries_a_checksum() {
        use tokio::io::{AsyncBufReadExt, BufReader};
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let settings =
            [("endpoint", &*endpoint), ("access_key_id", "a"), ("secret_access_key", "b")];
        let bucket = s3("bucket", &settings).unwrap();
        tokio::spawn(async move { bucket.put(&Path::from("piece"), "x".into()).await });
        let mut request = BufReader::new(listener.accept().await.unwrap().0);
        let mut head = String::new();
        while request.read_line(&mut head).await.unwrap() > "\r\n".len() {}
        assert!(head.contains("x-amz-checksum-sha256: "), "{head}");
    }

    #[tokio::test]
    async fn a_new_folder_is_closed_to_other_users_and_an_old_one_keeps_its_mode() {
        use std::os::unix::fs::PermissionsExt;
        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("archive");
        let store = object_store(&format!("file://{}", root.display())).unwrap();
        let for_others = || root.metadata().unwrap().permissions().mode() & 0o7;
        store.put("volumes/a", "x".into()).await.unwrap();
        assert_eq!(for_others(), 0);
        std::fs::set_permissions(&root, PermissionsExt::from_mode(0o755)).unwrap();
        store.put("volumes/b", "x".into()).await.unwrap();
        assert_eq!(for_others(), 0o5);
    }

    #[tokio::test]
    async fn a_folder_within_belongs_to_the_owner_of_the_one_above() {
        let root = tempfile::tempdir().unwrap();
        // Only root can make the owner another than the writer.
        lchown(root.path(), Some(65534), Some(65534)).ok();
        let store = object_store(&format!("file://{}", root.path().display())).unwrap();
        store.put("volume/holds/a", "x".into()).await.unwrap();
        let owner = |name| root.path().join(name).metadata().unwrap().uid();
        assert_eq!(owner("volume/holds"), owner(""));
    }

    #[tokio::test]
    async fn a_folders_large_files_are_deleted_in_turn() {
        let root = tempfile::tempdir().unwrap();
        let store = object_store(&format!("file://{}", root.path().display())).unwrap();
        let names = ["a", "b", "c", "d"];
        for name in names {
            std::fs::File::create(root.path().join(name)).unwrap().set_len(8 << 20).unwrap();
        }
        let began = crate::real::runtime::now();
        futures::future::try_join_all(names.map(|name| store.delete(name))).await.unwrap();
        assert!(crate::real::runtime::now().since(began) >= 4 * MAX_DELETE_PAUSE);
        assert_eq!(std::fs::read_dir(root.path()).unwrap().count(), 0);
    }
}
