//! Holds a storage node to its word: at the instant that it acknowledges, what a power cut would
//! leave of its disk is opened on another machine, and must have everything that it claims.

use ledgerline_log::Lsn;
use ledgerline_protocol::message::{Reply, ReplyBody};
use ledgerline_protocol::{JournalPosition, SegmentId};
use ledgerline_simhost::{DiskImage, Sim};

use super::log::LogModel;

pub fn check_synced(
    log: &LogModel,
    image: &DiskImage,
    reply: &Reply,
    position: JournalPosition,
    points: &[(SegmentId, Lsn)],
) {
    let elsewhere = Sim::new(0);
    let machine = elsewhere.machine("inspector");
    machine.drive().restore(image);
    let disk = match elsewhere.run(ledgerline_storage::inspect(&*machine.start().disk(), false)) {
        Ok(disk) => disk,
        Err(error) => violation!(
            AcknowledgedIsSynced,
            "a power cut would leave {:?} unreadable: {error}",
            reply.from
        ),
    };
    let name = &disk.name;
    ensure!(
        disk.id == reply.from,
        AcknowledgedIsSynced,
        "{name} speaks for a disk that it has not synced"
    );
    let synced = disk.journal_position;
    ensure!(
        synced >= position,
        AcknowledgedIsSynced,
        "{name} acknowledges position {position}, and has synced {synced}"
    );
    // A relay's own acknowledgment is seen only as it is passed on. By then the node may have been
    // given a later assignment, and rightly deleted a segment that is not in it.
    let later = disk.assignment.as_ref().filter(|stored| match &reply.body {
        ReplyBody::Ack(ack) => ack.assignment.is_some_and(|then| then < stored.id),
        _ => false,
    });
    let released = |id| later.is_some_and(|it| it.segments.iter().all(|kept| kept.segment != id));
    // Or it may have learnt of a later cut. It then owes the group's last slice that the cut kept.
    let new_cuts = disk.history.since(reply.view.history_len);
    for &(id, claimed) in points.iter().filter(|(id, _)| !released(*id)) {
        let segment = disk.segments.iter().find(|it| it.segment == id);
        let cut =
            new_cuts.iter().find(|cut| cut.epoch > claimed.epoch()).filter(|cut| claimed > cut.at);
        let claimed = segment.zip(cut).map_or(claimed, |(it, cut)| log.tail_of(it.group, cut.at));
        let held = segment.map_or(Lsn::ZERO, |it| it.complete);
        ensure!(
            held >= claimed,
            AcknowledgedIsSynced,
            "{name} acknowledges {claimed} of {id:?}, and has synced {held}"
        );
    }
}
