//! Listings that are whole, or fail.
//!
//! The `object_store` crate leaves out a file that it cannot examine, and takes any XML document for
//! the last page of a bucket. An archive would then seem to end sooner than it does.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use serde::Deserialize;

use crate::{Listed, ObjectError, ObjectResult};

/// Lists the files at any depth under a folder of `root`.
pub fn list_files(root: &Path, folder: &str) -> ObjectResult<Vec<Listed>> {
    list_examining(root, folder, |path| fs::metadata(path))
}

fn list_examining(
    root: &Path,
    folder: &str,
    examine: impl Fn(&Path) -> io::Result<fs::Metadata>,
) -> ObjectResult<Vec<Listed>> {
    let (mut files, mut folders) = (Vec::new(), vec![root.join(folder)]);
    while let Some(folder) = folders.pop() {
        let mut vanished = Vec::new();
        for path in entries(&folder)? {
            // A file that is still being put has `#` and a number after its name.
            let name = path.strip_prefix(root).ok().and_then(Path::to_str);
            let Some(name) = name.filter(|name| !name.contains('#')) else { continue };
            match unless_absent(&path, examine(&path))? {
                Some(found) if found.is_dir() => folders.push(path),
                Some(found) => files.push(Listed { name: name.to_owned(), bytes: found.len() }),
                None => vanished.push(path),
            }
        }
        // A file that was deleted is not listed again. An NFS client may call one absent that it lists.
        if !vanished.is_empty() {
            let again = BTreeSet::from_iter(entries(&folder)?);
            if let Some(path) = vanished.iter().find(|path| again.contains(*path)) {
                return Err(failure(path, &io::Error::other("it is listed, but cannot be found")));
            }
        }
    }
    Ok(files)
}

fn entries(folder: &Path) -> ObjectResult<Vec<PathBuf>> {
    let entries = unless_absent(folder, fs::read_dir(folder))?.into_iter().flatten();
    entries.map(|entry| Ok(entry.map_err(|error| failure(folder, &error))?.path())).collect()
}

/// Gives `None` for a path that was never made, or has just been deleted. A link that leads nowhere is neither.
fn unless_absent<T>(path: &Path, outcome: io::Result<T>) -> ObjectResult<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        outcome => outcome.map(Some).map_err(|error| failure(path, &error)),
    }
}

pub fn failure(path: &Path, error: &io::Error) -> ObjectError {
    let why = format!("{}: {error}", path.display());
    match error.kind() {
        io::ErrorKind::PermissionDenied => ObjectError::Refused(why),
        _ => ObjectError::Unavailable(why),
    }
}

/// Makes HTTP clients that fail a request for a listing unless the answer is one.
#[derive(Debug)]
pub struct CheckedListings;

impl HttpConnector for CheckedListings {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // The caller limits each request by its size. The library's fixed limit would cut a large one off.
        let options = options.clone().with_timeout_disabled();
        Ok(HttpClient::new(CheckingClient(ReqwestConnector::default().connect(&options)?)))
    }
}

#[derive(Debug)]
struct CheckingClient(HttpClient);

#[async_trait::async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let query = request.uri().query().unwrap_or_default();
        let is_listing = query.split('&').any(|pair| pair == "list-type=2");
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        check_page(&body).map_err(|why| HttpError::new(HttpErrorKind::Decode, why))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// The variant is the document's root element.
#[derive(Deserialize)]
enum Page {
    #[serde(rename_all = "PascalCase", alias = "ListBucketV2Result", alias = "ListObjectsV2Output")]
    ListBucketResult { is_truncated: bool, next_continuation_token: Option<String> },
}

fn check_page(body: &[u8]) -> io::Result<()> {
    let Ok(Page::ListBucketResult { is_truncated, next_continuation_token }) =
        quick_xml::de::from_reader(body)
    else {
        return Err(io::Error::other("the answer is not a listing"));
    };
    match is_truncated == next_continuation_token.is_some_and(|token| !token.is_empty()) {
        true => Ok(()),
        false => Err(io::Error::other("the listing's IsTruncated contradicts its token")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_found_is_left_out_only_if_it_is_gone() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("manifest"), "").unwrap();
        let absent = |_: &Path| Err(io::ErrorKind::NotFound.into());
        assert!(list_examining(root.path(), "", absent).is_err());
        let deleted = |path: &Path| fs::remove_file(path).and_then(|()| fs::metadata(path));
        assert!(list_examining(root.path(), "", deleted).unwrap().is_empty());
    }

    #[test]
    fn a_page_must_say_that_it_is_the_last_or_name_the_next() {
        let page = |truncated: &str, rest: &str| {
            format!(
                "<?xml version=\"1.0\"?><ListBucketResult xmlns=\"urn:s3\">\
                 <Contents><Key>a</Key></Contents><IsTruncated>{truncated}</IsTruncated>\
                 <Contents><Key>b</Key></Contents>{rest}</ListBucketResult>"
            )
        };
        let token = |text: &str| format!("<NextContinuationToken>{text}</NextContinuationToken>");
        for sound in [page("false", ""), page("false", &token("")), page("true", &token("b"))] {
            check_page(sound.as_bytes()).unwrap();
            assert!((0..sound.len()).all(|end| check_page(&sound.as_bytes()[..end]).is_err()));
        }
        for bad in [
            &page("true", ""),
            &page("true", &token("")),
            &page("false", &token("b")),
            "<ListBucketResult></ListBucketResult>",
            "<Error><Code>InternalError</Code></Error>",
            "<html><IsTruncated>false</IsTruncated></html>",
        ] {
            assert!(check_page(bad.as_bytes()).is_err(), "{bad}");
        }
    }
}
