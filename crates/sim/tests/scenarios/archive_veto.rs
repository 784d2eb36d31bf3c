//! A reachable archive vetoes a cut that lacks what it holds, and an absent one stops no failover (R22).

use std::time::Duration;

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::History;
use ledgerline_protocol::archiving::veto::ArchiveEnd;
use ledgerline_protocol::metadata::WIRE_VERSION_KEY;
use ledgerline_protocol::status::Reason;
use ledgerline_sim::archive::FAIR_WEATHER;
use ledgerline_sim::cluster::Kind;
use ledgerline_simhost::{BucketConditions, DiskImage};
use ledgerline_volume::admin;

use crate::archive::{DOWN, archived};
use crate::stage::{MILLISECOND, SECOND, Stage, play, play_times};

const FROZEN: BucketConditions = BucketConditions { loss_chance: 1.0, ..FAIR_WEATHER };
const SLOW: BucketConditions = BucketConditions { longest_delay: SECOND, ..FAIR_WEATHER };

pub struct SiteCopy {
    /// Every node's disk, the metadata store's too.
    disks: Vec<DiskImage>,
    history: History,
    last: Lsn,
}

impl Stage {
    fn veto(&self) -> Option<ArchiveEnd> {
        match self.blockage()?.reason {
            Reason::ArchiveAhead(end) => Some(end),
            _ => None,
        }
    }

    pub async fn await_veto(&self) -> ArchiveEnd {
        self.until("the archive vetoes the cut", || self.veto().is_some()).await;
        self.veto().unwrap()
    }

    fn claimed_epoch(&self) -> Epoch {
        let databases = self.of_kind(Kind::Database);
        databases.iter().filter_map(|node| Some(node.status()?.epoch)).max().unwrap()
    }

    /// Returns the word that would let recovery go on, once it asks for one.
    pub async fn await_unknown_end(&self) -> ArchiveEnd {
        let word = || match self.blockage()?.reason {
            Reason::ArchiveUnknown(cut) => Some(ArchiveEnd::unknown(self.claimed_epoch(), cut)),
            _ => None,
        };
        self.until("recovery waits for the archive or an operator", || word().is_some()).await;
        word().unwrap()
    }

    /// Commits, cuts the power of the whole site, and copies every disk.
    pub async fn copy_site(&self) -> SiteCopy {
        let last = self.commit().await;
        if !self.site().plan.begins_late {
            self.until_archived(last).await;
        }
        self.power_off(&self.all());
        let disks = self.all().iter().map(|node| node.drive().image()).collect();
        SiteCopy { disks, history: self.recorded().unwrap().history.clone(), last }
    }

    pub fn start_site_on(&self, copy: &SiteCopy) {
        self.power_off(&self.all());
        self.all().iter().zip(&copy.disks).for_each(|(node, image)| node.drive().restore(image));
        let mut referee = self.referee();
        referee.log.forget_cuts_after(&copy.history);
        referee.lose_commits_after(copy.last);
        referee.log.forget_batches_after(copy.last);
        referee.forget_epochs();
        drop(referee);
        self.restart(&self.all());
    }

    /// Copies the site, commits more until that is archived, and cuts the power. Returns the copy, and
    /// the archive's last batch.
    pub async fn outrun_a_copy(&self, failovers: usize) -> (SiteCopy, Lsn) {
        let copy = self.copy_site().await;
        self.heal_and_audit().await;
        for _ in 0..failovers {
            self.restart(&[self.writer().unwrap()]);
            self.commit().await;
        }
        let last = self.commit().await;
        self.until_archived(last).await;
        self.power_off(&self.all());
        (copy, last)
    }
}

#[test]
fn a_site_that_is_put_back_waits_until_an_operator_overrules_its_archive() {
    for (failovers, store) in [(0, FAIR_WEATHER), (2, FAIR_WEATHER), (0, SLOW)] {
        play(archived, async |stage| {
            let (copy, last) = stage.outrun_a_copy(failovers).await;
            stage.site().bucket.set_conditions(store);
            stage.start_site_on(&copy);
            let end = stage.await_veto().await;
            assert_eq!(end, ArchiveEnd { timeline: 1, lsn: last });
            assert!(stage.blockage().unwrap().to_string().contains(&format!("up to {last}")));

            // What the archive has said stands when it goes away, and a word for another end is none.
            stage.site().bucket.set_conditions(DOWN);
            let other = ArchiveEnd { lsn: copy.last, ..end };
            admin::overrule_archive(&*stage.bystander, other).await.unwrap();
            stage.always("recovery waits", 30 * SECOND, || stage.veto() == Some(end)).await;
            stage.site().bucket.set_conditions(FAIR_WEATHER);

            // The word outlasts a restart, and holds no later recovery up.
            stage.power_off(&stage.of_kind(Kind::Storage));
            admin::overrule_archive(&*stage.bystander, end).await.unwrap();
            stage.heal_and_audit().await;
            assert_eq!(stage.last_cut(), copy.last);
            stage.restart(&[stage.writer().unwrap()]);
            stage.until_archived(stage.commit().await).await;
        });
    }
}

#[test]
fn a_cut_says_that_it_has_undone_commits_even_on_metadata_from_before_the_upgrade() {
    play(archived, async |stage| {
        let (copy, _) = stage.outrun_a_copy(0).await;
        stage.start_site_on(&copy);
        let end = stage.await_veto().await;
        stage.power_off(&stage.of_kind(Kind::Database));
        let older = |_: Option<u16>| Some(12_u16);
        ledgerline_meta::update(&*stage.bystander, WIRE_VERSION_KEY, older).await.unwrap();
        admin::overrule_archive(&*stage.bystander, end).await.unwrap();
        stage.heal_and_audit().await;
        assert!(stage.recorded().unwrap().history.cuts().iter().any(|cut| cut.undoes_commits));
    });
}

#[test]
fn an_archive_that_is_away_for_a_moment_after_a_power_cut_still_has_its_say() {
    play(archived, async |stage| {
        let (copy, last) = stage.outrun_a_copy(0).await;
        stage.site().bucket.set_conditions(DOWN);
        stage.start_site_on(&copy);
        let is_awaited = || stage.blockage().is_some_and(|it| it.reason == Reason::ArchiveSilent);
        stage.until("recovery waits for the archive", is_awaited).await;
        stage.wait(4 * SECOND).await;
        stage.site().bucket.set_conditions(FAIR_WEATHER);
        assert_eq!(stage.await_veto().await.lsn, last);
    });
}

#[test]
fn an_archive_that_is_long_away_after_a_power_cut_still_has_its_say() {
    for store in [DOWN, FROZEN] {
        play_times(2, archived, async |stage| {
            let (copy, last) = stage.outrun_a_copy(0).await;
            stage.site().bucket.set_conditions(store);
            stage.start_site_on(&copy);
            assert_eq!(stage.await_unknown_end().await.lsn, copy.last);
            admin::overrule_archive(
                &*stage.bystander,
                ArchiveEnd::unknown(stage.claimed_epoch(), last),
            )
            .await
            .unwrap();
            stage.always("recovery waits", 60 * SECOND, || stage.writer().is_none()).await;
            stage.site().bucket.set_conditions(FAIR_WEATHER);
            assert_eq!(stage.await_veto().await.lsn, last);
        });
    }
}

#[test]
fn processes_that_restart_on_running_machines_go_on_without_an_absent_archive() {
    play_times(2, archived, async |stage| {
        stage.until_archived(stage.commit().await).await;
        stage.wait(2 * SECOND).await;
        stage.site().bucket.set_conditions(DOWN);
        let began = stage.sim.now();
        stage.restart(&stage.all());
        stage.commit().await;
        assert!(stage.sim.now() - began < 20 * SECOND);
    });
}

#[test]
fn a_site_that_is_put_back_to_a_copy_with_every_commit_opens_by_itself() {
    play(archived, async |stage| {
        let copy = stage.copy_site().await;
        // An epoch opens, and writes nothing. The archive knows of it, and the copy does not.
        stage.restart(&stage.all());
        stage.await_writer().await;
        stage.wait(5 * SECOND).await;
        stage.start_site_on(&copy);
        stage.commit().await;
        assert_eq!(stage.last_cut(), copy.last);
    });
}

#[test]
fn a_store_that_is_down_frozen_or_slow_delays_a_failover_briefly_and_an_attended_power_cut_by_ten_seconds()
 {
    play_times(4, archived, async |stage| {
        let time_after = async |fault: &dyn Fn(), is_attended: bool| -> Duration {
            stage.heal_and_audit().await;
            stage.wait(5 * SECOND).await;
            let began = stage.sim.now();
            fault();
            let operator = async {
                let word = stage.await_unknown_end().await;
                if is_attended {
                    admin::overrule_archive(&*stage.bystander, word).await.unwrap();
                }
                std::future::pending::<()>().await;
            };
            futures::future::select(Box::pin(stage.commit()), Box::pin(operator)).await;
            stage.sim.now() - began
        };
        let lose_writer_and_zone =
            || stage.power_off(&[stage.storage_in(0), vec![stage.writer().unwrap()]].concat());
        let cut_power = || {
            stage.power_off(&stage.all());
            stage.restart(&stage.all());
        };
        let failover = time_after(&lose_writer_and_zone, false).await;
        let power_cut = time_after(&cut_power, false).await;
        for store in [DOWN, FROZEN, SLOW] {
            stage.site().bucket.set_conditions(store);
            let took = time_after(&lose_writer_and_zone, false).await;
            // R22 allows 0.4 s, and the leader notices their end at its next tick.
            assert!(took < failover + 500 * MILLISECOND, "{took:?} against {failover:?}");
            let took = time_after(&cut_power, true).await;
            assert!(took < power_cut + 12 * SECOND, "{took:?} against {power_cut:?}");
        }
    });
}

#[test]
fn a_word_to_open_without_the_archive_is_not_good_for_a_later_recovery() {
    play_times(2, archived, async |stage| {
        let last = stage.commit().await;
        stage.until_archived(last).await;
        stage.site().bucket.set_conditions(DOWN);
        stage.power_off(&stage.all());
        stage.restart(&stage.all());
        admin::overrule_archive(&*stage.bystander, stage.await_unknown_end().await).await.unwrap();
        stage.await_writer().await;
        stage.power_off(&stage.all());
        let disks = stage.all().iter().map(|node| node.drive().image()).collect();
        let copy = SiteCopy { disks, history: stage.recorded().unwrap().history.clone(), last };

        stage.site().bucket.set_conditions(FAIR_WEATHER);
        stage.heal_and_audit().await;
        stage.until_archived(stage.commit().await).await;
        stage.site().bucket.set_conditions(DOWN);
        stage.start_site_on(&copy);
        stage.always("recovery waits", 60 * SECOND, || stage.writer().is_none()).await;
        assert_eq!(stage.await_unknown_end().await.lsn, last);
    });
}
