//! Which read points the writer has storage keep, and what they cost (R6).

use ledgerline_host::Instant;
use ledgerline_protocol::reads::retention::Held;
use ledgerline_protocol::status::OldestSnapshot;

use super::LeaderDriver;

impl LeaderDriver<'_> {
    /// Gathers the points of every node's readers and of the archive, less those that cost too much.
    pub(super) fn review_snapshots(&mut self, now: Instant) {
        let Some(publisher) = &self.publisher else { return };
        let mut readers = publisher.subscribers.lock().needed.clone();
        if let Some(own) = self.node.points.held() {
            readers = readers.union(&own);
        }
        let has_room = self.leader.room_taken_unarchived() < self.node.config.archive_share_of_room;
        let retention = &mut self.replica.retention;
        retention.handle_archive(has_room && self.leader.is_archive_late(now));
        retention.handle_readers(now, &readers);
        self.node.points.end_below(retention.ended_below());
        let mut unarchived = self.leader.archive_floor();
        if !has_room {
            unarchived = unarchived.max(retention.log_start());
        }
        let readers = readers.at_or_above(retention.ended_below());
        self.leader.set_needed(&readers.and_all_from(unarchived));
    }

    pub(super) fn oldest_snapshot(&self, now: Instant) -> Option<OldestSnapshot> {
        let on_replica = self.publisher.as_ref()?.subscribers.lock().oldest_reader.clone();
        let own = self.node.points.held().map(|held| (held.floor(), self.node.config.name.clone()));
        let (floor, node) = own.into_iter().chain(on_replica).min()?;
        let Held { log_bytes, bytes: held_bytes, age } = self.replica.retention.held_by(now, floor);
        let limit_bytes = self.replica.retention.limit_bytes();
        Some(OldestSnapshot { node, age, log_bytes, held_bytes, limit_bytes })
    }
}
