//! What every [`Store`] promises.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bytes::Bytes;
use futures::future::join_all;
use ledgerline_meta::{Delete, Error, Put, Store, Version, Versioned, read, read_all, write_if};

/// Makes a test of each part of the contract. `$with_store` runs an async closure on a new store.
macro_rules! contract_tests {
    ($with_store:path) => {
        crate::contract::contract_tests! {
            $with_store:
            a_write_needs_the_current_version,
            a_version_does_not_return_after_a_deletion,
            a_list_has_just_the_live_keys_under_its_prefix_in_order,
            one_of_many_rivals_wins,
            an_update_is_never_lost_to_a_rival,
            a_value_of_another_format_is_an_error
        }
    };
    ($with_store:path: $($name:ident),*) => {$(
        #[test]
        fn $name() {
            $with_store(crate::contract::$name);
        }
    )*};
}
pub(crate) use contract_tests;

pub async fn put(store: &dyn Store, key: &str, expected: Option<Version>, value: &str) -> Version {
    match store.put_if(key, expected, Bytes::from(value.to_owned())).await.unwrap() {
        Put::Written(version) => version,
        Put::Conflict => panic!("a conflict on {key}"),
    }
}

pub async fn a_write_needs_the_current_version(store: &dyn Store) {
    assert_eq!(store.get("key").await, Ok(None));
    assert_eq!(store.put_if("key", Some(Version(1)), "x".into()).await, Ok(Put::Conflict));
    let first = put(store, "key", None, "first").await;
    assert_eq!(store.put_if("key", None, "x".into()).await, Ok(Put::Conflict));
    let mut version = first;
    for _ in 0..40 {
        let next = put(store, "key", Some(version), "later").await;
        assert!(next > version);
        version = next;
    }
    assert_eq!(store.put_if("key", Some(first), "x".into()).await, Ok(Put::Conflict));
    assert_eq!(store.delete_if("key", first).await, Ok(Delete::Conflict));
    assert_eq!(store.get("key").await, Ok(Some(Versioned { value: "later".into(), version })));
}

pub async fn a_version_does_not_return_after_a_deletion(store: &dyn Store) {
    let first = put(store, "key", None, "").await;
    assert_eq!(store.delete_if("key", first).await, Ok(Delete::Deleted));
    assert_eq!(store.get("key").await, Ok(None));
    assert_eq!(store.delete_if("key", first).await, Ok(Delete::Conflict));
    assert!(put(store, "key", None, "").await > first);
    assert_eq!(store.put_if("key", Some(first), "x".into()).await, Ok(Put::Conflict));
}

/// `emptied` is a new store that has taken the place of `lost`.
pub async fn a_version_of_a_lost_store_never_matches(lost: &dyn Store, emptied: &dyn Store) {
    let first = put(lost, "key", None, "old").await;
    let stale = put(lost, "key", Some(first), "old, changed").await;
    let mut version = None;
    for _ in 0..4 {
        version = Some(put(emptied, "key", version, "new").await);
        assert_eq!(emptied.put_if("key", Some(stale), "stale".into()).await, Ok(Put::Conflict));
    }
}

pub async fn a_list_has_just_the_live_keys_under_its_prefix_in_order(store: &dyn Store) {
    for key in ["node/b", "node", "node/a", "node0", "other/a"] {
        put(store, key, None, key).await;
    }
    let gone = put(store, "node/gone", None, "").await;
    assert_eq!(store.delete_if("node/gone", gone).await, Ok(Delete::Deleted));
    let listed = store.list("node/").await.unwrap();
    assert_eq!(listed.iter().map(|(key, _)| key).collect::<Vec<_>>(), ["node/a", "node/b"]);
    assert!(listed.iter().all(|(key, stored)| stored.value == key));
    assert_eq!(store.list("").await.unwrap().len(), 5);
}

pub async fn one_of_many_rivals_wins(store: &dyn Store) {
    let claim = async |rival: u32| write_if(store, "epoch", None, &rival).await.unwrap();
    let outcomes = join_all((0..20).map(claim)).await;
    let winner = read::<usize>(store, "epoch").await.unwrap().unwrap();
    for (rival, outcome) in outcomes.into_iter().enumerate() {
        assert_eq!(outcome == Put::Written(winner.version), rival == winner.value);
        assert_eq!(outcome == Put::Conflict, rival != winner.value);
    }
}

pub async fn an_update_is_never_lost_to_a_rival(store: &dyn Store) {
    let add_one = |count: Option<u32>| Some(count.unwrap_or(0) + 1);
    let updates = (0..10).map(|_| ledgerline_meta::update(store, "count", add_one));
    assert!(join_all(updates).await.iter().all(Result::is_ok));
    assert_eq!(read::<u32>(store, "count").await.unwrap().unwrap().value, 10);
}

pub async fn a_value_of_another_format_is_an_error(store: &dyn Store) {
    put(store, "node/a", None, "not ours").await;
    assert!(matches!(read_all::<u32>(store, "node/").await, Err(Error::Malformed { .. })));
}

/// Clients append unique numbers to one list while faults go on, and check each reply against all
/// replies that came before the call: that is linearizability, for a list that only grows.
#[derive(Default)]
pub struct AppendCheck {
    next_number: Cell<u32>,
    /// The longest list that any reply has shown or acknowledged.
    known: RefCell<Vec<u32>>,
    /// Numbers whose write was answered with a conflict.
    refused: RefCell<BTreeSet<u32>>,
}

impl AppendCheck {
    pub fn known_length(&self) -> usize {
        self.known.borrow().len()
    }

    /// One read and one write. False if the store was unavailable.
    pub async fn step(&self, store: &dyn Store) -> bool {
        let known_before = self.known_length();
        let (mut list, version) = match read::<Vec<u32>>(store, "list").await {
            Ok(Some(stored)) => (stored.value, Some(stored.version)),
            Ok(None) => (Vec::new(), None),
            Err(Error::Unavailable(_)) => return false,
            Err(error) => panic!("{error}"),
        };
        assert!(list.len() >= known_before, "a stale read, or a lost write");
        self.learn(&list);
        let number = self.next_number.replace(self.next_number.get() + 1);
        list.push(number);
        match write_if(store, "list", version, &list).await {
            Ok(Put::Written(_)) => self.learn(&list),
            Ok(Put::Conflict) => {
                assert!(!self.known.borrow().contains(&number), "a refused write had landed");
                self.refused.borrow_mut().insert(number);
            }
            Err(_) => return false,
        }
        true
    }

    fn learn(&self, list: &[u32]) {
        let mut known = self.known.borrow_mut();
        assert!(known.iter().zip(list).all(|(old, new)| old == new), "the history forked");
        for &number in &list[known.len().min(list.len())..] {
            assert!(!self.refused.borrow().contains(&number), "a refused write landed");
            known.push(number);
        }
    }
}
