//! Every short history of starts with and without the mount, before and after an upgrade or a rebuild of the metadata (R22).

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_archive::{Archive, Error, Owner};
use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::{ArchiveProgress, ManifestId};

use self::Folder::{Bare, Mounted};
use crate::model::{GEOMETRY, Model, run};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Folder {
    Mounted,
    Bare,
}

#[derive(Debug)]
struct Case {
    /// What each writer saw before the upgrade, or before the metadata was rebuilt.
    before: Vec<Folder>,
    /// Those writers were of a release with terms.
    had_terms: bool,
    /// What each saw from then on, after a restart or a failover.
    after: Vec<Folder>,
    /// Each of those was preceded by one that saw the same, and died in its first round.
    crash: Option<Crash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Crash {
    BeforeManifest,
    AfterManifest,
}

fn sequences(longest: u32) -> Vec<Vec<Folder>> {
    let nth =
        |length, n: u32| (0..length).map(|at| [Mounted, Bare][(n >> at & 1) as usize]).collect();
    (0..=longest).flat_map(|length| (0..1 << length).map(move |n| nth(length, n))).collect()
}

/// Plays each case that is chosen, and then checks it.
fn for_each(is_chosen: impl Fn(&Case) -> bool, check: impl AsyncFn(&Case, &mut Site<'_>)) {
    let mut played = 0;
    for before in sequences(3) {
        for after in sequences(3).into_iter().filter(|it| !it.is_empty()) {
            let crashes = [None, Some(Crash::BeforeManifest), Some(Crash::AfterManifest)];
            for (had_terms, crash) in crashes.into_iter().flat_map(|it| [(false, it), (true, it)]) {
                let case = Case { before: before.clone(), had_terms, after: after.clone(), crash };
                if is_chosen(&case) {
                    run(0, None, async |model| {
                        check(&case, &mut Site::after(&case, model).await).await
                    });
                    played += 1;
                }
            }
        }
    }
    assert!(played > 0);
}

struct Site<'a> {
    model: &'a mut Model,
    shown: Folder,
    hidden: BTreeMap<String, Bytes>,
    progress: Option<ArchiveProgress>,
    /// The folders that have been written to since the record began, in order.
    written: Vec<Folder>,
    /// The last manifest of the real archive.
    end: Option<ManifestId>,
}

impl<'a> Site<'a> {
    async fn after(case: &Case, model: &'a mut Model) -> Self {
        model.use_directory().await;
        let (hidden, progress, written, end) = Default::default();
        let mut site = Self { model, shown: Mounted, hidden, progress, written, end };
        for &folder in &case.before {
            // An earlier release wrote to whatever directory it saw.
            site.show(folder);
            site.model.use_directory().await;
            assert!(site.write(folder).await);
            (site.progress, site.written) = (None, Vec::new());
            let is_kept = |name: &String| {
                !name.starts_with("identities/") && (case.had_terms || !name.contains("/terms/"))
            };
            site.model.bucket.with_objects(|all| all.retain(|name, _| is_kept(name)));
        }
        for folder in [Bare, Mounted] {
            site.show(folder);
            site.model
                .bucket
                .with_objects(|all| all.retain(|name, _| !name.starts_with("identities/")));
            assert!(!site.write(folder).await, "an archive is written to unasked: {case:?}");
            assert_eq!(site.end_in(folder).await, None, "{case:?}");
        }
        site.model.use_directory().await;
        for &folder in &case.after {
            if case.crash.is_some() {
                site.write_until(folder, case.crash).await;
            }
            site.write(folder).await;
        }
        site
    }

    fn show(&mut self, folder: Folder) -> Owner {
        if std::mem::replace(&mut self.shown, folder) != folder {
            self.model.bucket.with_objects(|all| std::mem::swap(all, &mut self.hidden));
        }
        let (timeline, progress) = (self.progress.map(|it| it.timeline), self.progress);
        Owner { timeline, progress, ..self.model.owner() }
    }

    async fn write(&mut self, folder: Folder) -> bool {
        self.write_until(folder, None).await
    }

    /// Has a new writer make two rounds, and says whether it took the folder.
    async fn write_until(&mut self, folder: Folder, crash: Option<Crash>) -> bool {
        let (owner, history) = (self.show(folder), &History::default());
        let model = &mut *self.model;
        let location = &model.settings.location;
        let (archive, newest) =
            match Archive::resume(&model.host, location, (owner, GEOMETRY), history).await {
                Err(Error::Absent(..) | Error::Uninitialized(_)) => return false,
                resumed => resumed.unwrap(),
            };
        model.previous = newest.map(|it| it.id);
        for round in 0..2 {
            let manifest = model.pack(1).await;
            model.batch += 1;
            if crash == Some(Crash::BeforeManifest) {
                break;
            }
            archive.publish(&manifest).await.unwrap();
            model.previous = Some(manifest.id);
            if crash == Some(Crash::AfterManifest) {
                break;
            }
            if round == 0 {
                self.progress = Some(ArchiveProgress::with(self.progress, 1, manifest.id));
            }
        }
        if folder == Mounted {
            self.end = model.previous;
        }
        self.written.push(folder);
        true
    }

    /// Returns where recovery takes the archive to end, unless it refuses the folder.
    async fn end_in(&mut self, folder: Folder) -> Option<ManifestId> {
        let owner = self.show(folder);
        match Archive::find_end(&self.model.host, &self.model.settings.location, owner).await {
            Err(Error::Absent(..) | Error::Uninitialized(_)) => None,
            found => Some(found.unwrap().unwrap().1.id),
        }
    }

    /// Demands that only the real archive counts, for a site that is put back to this moment and for later writers.
    async fn demand_only_the_mount(&mut self, case: &Case) {
        let copy = self.progress;
        assert!(!self.write(Bare).await, "the mount point is written to: {case:?}");
        assert!(self.write(Mounted).await, "the archive is disowned: {case:?}");
        self.progress = copy;
        assert_eq!(self.end_in(Bare).await, None, "{case:?}");
        assert_eq!(self.end_in(Mounted).await, self.end, "{case:?}");
    }
}

#[test]
fn only_the_initialized_directory_counts_whatever_was_left_in_the_mount_point() {
    for_each(
        |_| true,
        async |case, site| {
            assert!(!site.written.contains(&Bare), "the mount point is written to: {case:?}");
            assert_eq!(site.end_in(Bare).await, None, "{case:?}");
            if case.before.contains(&Mounted) || case.after.contains(&Mounted) {
                assert_eq!(site.end_in(Mounted).await, site.end, "{case:?}");
            }
            site.demand_only_the_mount(case).await;
            // The metadata is rebuilt.
            site.progress = None;
            site.demand_only_the_mount(case).await;
        },
    );
}

#[test]
fn a_copy_from_before_the_metadata_was_rebuilt_is_continued() {
    for_each(
        |case| case.before.is_empty() && case.after == [Mounted],
        async |case, site| {
            let copy = site.model.bucket.with_objects(|all| all.clone());
            assert!(site.write(Mounted).await);
            site.progress = None;
            assert!(site.write(Mounted).await);
            site.model.bucket.with_objects(|all| *all = copy);
            assert_eq!(site.end_in(Mounted).await, None, "{case:?}");
            assert!(site.write(Mounted).await, "{case:?}");
            assert_eq!(site.end_in(Mounted).await, site.end, "{case:?}");
        },
    );
}

#[test]
fn the_archive_answers_recovery_after_a_crash_in_the_first_round() {
    for_each(
        |case| case.before.contains(&Mounted) && case.after == [Bare] && case.crash.is_some(),
        async |case, site| {
            assert!(site.write_until(Mounted, case.crash).await);
            assert_eq!(site.end_in(Mounted).await, site.end, "{case:?}");
            site.demand_only_the_mount(case).await;
        },
    );
}

#[test]
fn a_folder_that_is_put_back_is_continued_and_answers_recovery_only_then() {
    let is_chosen = |case: &Case| case.after.iter().all(|it| *it == Mounted);
    for_each(is_chosen, async |case, site| {
        let copy = site.model.bucket.with_objects(|all| all.clone());
        assert!(site.write(Mounted).await);
        site.model.bucket.with_objects(|all| *all = copy);
        assert_eq!(site.end_in(Mounted).await, None, "{case:?}");
        assert!(site.write(Mounted).await, "{case:?}");
        assert_eq!(site.end_in(Mounted).await, site.end, "{case:?}");
    });
}

#[test]
fn the_directory_that_an_earlier_release_recorded_is_adopted_and_no_other_is() {
    for earlier in sequences(3) {
        for is_recovery_first in [false, true] {
            run(0, None, async |model| {
                let case = Case { before: vec![], had_terms: true, after: vec![], crash: None };
                let mut site = Site::after(&case, model).await;
                // The earlier release recorded nothing of what it left in the mount point.
                for &folder in earlier.iter().chain([&Mounted]) {
                    site.progress = None;
                    site.show(folder);
                    site.model.use_directory().await;
                    assert!(site.write(folder).await);
                    site.model.delete("identities/");
                }
                let recorded = site.progress.unwrap();

                // It died before it had published what it recorded, so the record proves nothing.
                let reached = ManifestId { lsn: Lsn::ZERO, epoch: Epoch::default(), round: 0 };
                let first = Some(recorded.reached);
                site.progress = Some(ArchiveProgress { first, reached, ..recorded });
                for folder in [Bare, Mounted] {
                    assert_eq!(site.end_in(folder).await, None, "{earlier:?}");
                    assert!(!site.write(folder).await, "{earlier:?}");
                }

                site.progress = Some(ArchiveProgress { first, ..recorded });
                assert_eq!(site.end_in(Bare).await, None, "{earlier:?}");
                if is_recovery_first {
                    assert_eq!(site.end_in(Mounted).await, site.end, "{earlier:?}");
                }
                site.demand_only_the_mount(&case).await;
                // The identity outlives a rebuild of the metadata.
                site.progress = None;
                site.demand_only_the_mount(&case).await;
            });
        }
    }
}
