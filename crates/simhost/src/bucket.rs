//! An object store that is slow, fails, and loses requests and replies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use ledgerline_host::{Listed, Listing, ObjectError, ObjectResult, ObjectStore};
use parking_lot::Mutex;

use crate::Rng;
use crate::executor::Executor;

/// How long a client waits for a lost request or reply before it reports a failure.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
/// This is the most that S3 lists in one request.
const PAGE: usize = 1000;
const ODD_PAGE: usize = 7;

#[derive(Clone, Copy, Debug, Default)]
pub struct BucketConditions {
    /// The longest that a request takes to arrive, and its reply to come back.
    pub longest_delay: Duration,
    /// The chance that a request is answered with an error, before or after it has taken effect.
    pub fail_chance: f64,
    /// The chance that a request, or else its reply, is lost.
    pub loss_chance: f64,
    /// Every request fails, and has no effect.
    pub down: bool,
}

/// A handle on a store that is outside every machine. A request that has been sent takes effect
/// when it arrives, even if its sender has given up or died by then.
#[derive(Clone)]
pub struct Bucket {
    executor: Arc<Executor>,
    state: Arc<Mutex<State>>,
}

type Objects = BTreeMap<String, Bytes>;

struct State {
    rng: Rng,
    conditions: BucketConditions,
    refuses_listings: bool,
    lists_oddly: bool,
    refuses_missing: bool,
    requests: u64,
    objects: Objects,
}

impl Bucket {
    pub(crate) fn new(executor: Arc<Executor>, rng: Rng) -> Self {
        let (conditions, objects) = Default::default();
        let (refuses_listings, lists_oddly, refuses_missing, requests) = Default::default();
        let state = State {
            rng,
            conditions,
            refuses_listings,
            lists_oddly,
            refuses_missing,
            requests,
            objects,
        };
        Self { executor, state: Arc::new(Mutex::new(state)) }
    }

    pub fn set_conditions(&self, conditions: BucketConditions) {
        self.state.lock().conditions = conditions;
    }

    /// Makes listings fail while all else works, as a mistake in a bucket's policy does.
    pub fn refuse_listings(&self, refuses: bool) {
        self.state.lock().refuses_listings = refuses;
    }

    /// Makes listings come in short pages, and not in the order of their names.
    pub fn list_oddly(&self) {
        self.state.lock().lists_oddly = true;
    }

    /// Answers a read of a missing object with 403, as S3 does to a role that may list only a prefix.
    pub fn refuse_missing(&self) {
        self.state.lock().refuses_missing = true;
    }

    /// Returns how many requests have been made, of any kind.
    pub fn requests(&self) -> u64 {
        self.state.lock().requests
    }

    /// Lets a test read, damage or remove objects behind the clients' backs.
    pub fn with_objects<T>(&self, look: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        look(&mut self.state.lock().objects)
    }

    fn request<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut Objects) -> ObjectResult<T> + Send + 'static,
    ) -> BoxFuture<'_, ObjectResult<T>> {
        Box::pin(async move {
            let (there, back, lost, failed, arrives) = {
                let State { rng, conditions, requests, .. } = &mut *self.state.lock();
                *requests += 1;
                let lost = rng.chance(conditions.loss_chance);
                let failed = rng.chance(conditions.fail_chance) || conditions.down;
                let arrives = !conditions.down && (!(lost || failed) || rng.chance(0.5));
                let mut delay = || rng.any_scale(conditions.longest_delay);
                (delay(), delay(), lost, failed, arrives)
            };
            let (reply, outcome) = oneshot::channel();
            if arrives {
                let state = self.state.clone();
                let arrival = self.executor.now() + there.as_nanos() as u64;
                self.executor
                    .call_at(arrival, move || _ = reply.send(effect(&mut state.lock().objects)));
            }
            let unavailable = |why: &str| Err(ObjectError::Unavailable(why.to_owned()));
            if lost {
                self.executor.sleep(CLIENT_TIMEOUT).await;
                return unavailable("the request timed out");
            }
            self.executor.sleep(there + back).await;
            if failed {
                return unavailable("503 Service Unavailable");
            }
            outcome.await.unwrap_or_else(|_| unavailable("the world has ended"))
        })
    }
}

/// Returns what the names under a folder begin with.
fn prefix_of(folder: &str) -> String {
    match folder.trim_end_matches('/') {
        "" => String::new(),
        folder => format!("{folder}/"),
    }
}

fn under<'a>(
    objects: &'a Objects,
    prefix: &'a str,
) -> impl Iterator<Item = (&'a String, &'a Bytes)> {
    objects.range(prefix.to_owned()..).take_while(move |(name, _)| name.starts_with(prefix))
}

impl ObjectStore for Bucket {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, ObjectResult<()>> {
        let name = name.to_owned();
        self.request(move |objects| {
            if objects.contains_key(&name) {
                return Err(ObjectError::Exists);
            }
            objects.insert(name, bytes);
            Ok(())
        })
    }

    fn get<'a>(
        &'a self,
        name: &'a str,
        range: Option<Range<u64>>,
    ) -> BoxFuture<'a, ObjectResult<Bytes>> {
        let (name, range) = (name.to_owned(), range.unwrap_or(0..u64::MAX));
        assert!(!range.is_empty(), "S3 has no empty ranges");
        let missing = match self.state.lock().refuses_missing {
            true => ObjectError::Refused("403 Forbidden".to_owned()),
            false => ObjectError::Missing,
        };
        self.request(move |objects| {
            let object = objects.get(&name).ok_or(missing)?;
            let within = |offset: u64| offset.min(object.len() as u64) as usize;
            Ok(object.slice(within(range.start)..within(range.end)))
        })
    }

    fn list<'a>(
        &'a self,
        folder: &'a str,
        page: Option<&'a str>,
    ) -> BoxFuture<'a, ObjectResult<Listing>> {
        let (prefix, last) = (prefix_of(folder), page.map(str::to_owned));
        let State { refuses_listings, lists_oddly, .. } = *self.state.lock();
        self.request(move |objects| {
            if refuses_listings {
                return Err(ObjectError::Refused("403 Forbidden".to_owned()));
            }
            let mut all = Vec::from_iter(under(objects, &prefix));
            if lists_oddly {
                all.reverse();
            }
            let is_due = |name: &String| {
                last.as_ref().is_none_or(|last| if lists_oddly { name < last } else { name > last })
            };
            let mut due = all.into_iter().filter(|(name, _)| is_due(name));
            let page = due.by_ref().take(if lists_oddly { ODD_PAGE } else { PAGE });
            let objects: Vec<_> = page
                .map(|(name, object)| Listed { name: name.clone(), bytes: object.len() as u64 })
                .collect();
            let next = due.next().and(objects.last()).map(|last| last.name.clone());
            Ok(Listing { objects, next })
        })
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, ObjectResult<()>> {
        let name = name.to_owned();
        self.request(move |objects| {
            objects.remove(&name);
            Ok(())
        })
    }
}
