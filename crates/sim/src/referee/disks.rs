//! Holds a storage node to its word: at the instant that it acknowledges, what a power cut would
//! leave of its disk is opened on another machine, and must have everything that it claims.

use ledgerline_log::Lsn;
use ledgerline_protocol::SegmentId;
use ledgerline_protocol::message::Reply;
use ledgerline_simhost::{DiskImage, Sim};

pub fn check_synced(image: &DiskImage, reply: &Reply, position: u64, points: &[(SegmentId, Lsn)]) {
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
    for &(id, claimed) in points {
        let held =
            disk.segments.iter().find(|it| it.segment == id).map_or(Lsn::ZERO, |it| it.complete);
        ensure!(
            held >= claimed,
            AcknowledgedIsSynced,
            "{name} acknowledges {claimed} of {id:?}, and has synced {held}"
        );
    }
}
