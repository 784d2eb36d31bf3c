//! The verdicts of a storage node that is starting, on its name (R16) and on its disk (R9), as tables.

use ledgerline_log::{Epoch, Lsn};
use ledgerline_protocol::history::Cut;
use ledgerline_protocol::message::AssignmentId;
use ledgerline_protocol::metadata::{Mark, Registration, VolumeState};
use ledgerline_protocol::recovery::rebuild::{Account, Evidence};
use ledgerline_protocol::trust::disk::{self, Contents, Flaw, Found, Memory, REVOKED, first_mark};
use ledgerline_protocol::trust::doubt::{Continuity, LocalMark, Reach};
use ledgerline_protocol::trust::name::{
    self, Applicant, Folder, JournalBirth, MachineId, Namesake, Surroundings,
};
use ledgerline_protocol::trust::rollback::{LostCommits, Revision};
use ledgerline_protocol::{BootNumber, JournalPosition};
use ledgerline_protocol::{History, NodeId};

use crate::{lsn, registrations};

const DISK: NodeId = NodeId(0);

fn registration() -> Registration {
    registrations(1).remove("store-0").unwrap()
}

/// A zero is an id that the machine does not show.
fn machine([given, hardware, system]: [u64; 3]) -> MachineId {
    let shown = |id| (id != 0).then_some(id);
    MachineId { given: shown(given), hardware: shown(hardware), system: shown(system) }
}

#[test]
fn a_machine_is_the_same_only_on_evidence() {
    let table = [
        ("a name that is not yet bound", [0, 0, 0], [0, 1, 1], true),
        ("the same machine", [0, 1, 1], [0, 1, 1], true),
        ("a user who cannot read the firmware's id", [0, 1, 1], [0, 0, 1], true),
        ("a clone of the whole image", [0, 1, 1], [0, 2, 1], false),
        ("another container on the host", [0, 1, 1], [0, 1, 2], false),
        ("a container with its id on another host", [1, 1, 1], [1, 2, 2], true),
        ("a container with another id", [1, 1, 1], [2, 1, 1], false),
        ("a machine that is given an id later", [0, 1, 1], [1, 1, 1], true),
        ("no id in common", [0, 1, 0], [1, 0, 1], false),
        ("no id at all", [0, 1, 1], [0, 0, 0], false),
    ];
    for (case, bound, now, is_admitted) in table {
        assert_eq!(machine(bound).admits(machine(now)), is_admitted, "{case}");
    }
    assert_eq!(machine([0, 0, 2]).or(machine([3, 1, 1])), machine([3, 1, 2]));
}

/// All that a name is judged by. It starts as a node that has only restarted.
struct NameCase {
    machine: MachineId,
    registered: Option<Registration>,
    is_empty: bool,
    namesakes: Vec<Namesake>,
    has_moved: bool,
    is_on_new_host: bool,
    folder: Folder,
}

impl NameCase {
    fn new() -> Self {
        let journal = Some(JournalBirth { disk: DISK, fingerprint: Some(1), generation: Some(1) });
        let now = Surroundings { fingerprint: Some(1), journal, ..Surroundings::default() };
        Self {
            machine: machine([0, 1, 1]),
            registered: Some(Registration { machine: machine([0, 1, 1]), ..registration() }),
            is_empty: false,
            namesakes: Vec::new(),
            has_moved: false,
            is_on_new_host: false,
            folder: Folder { origin: Some(1), before: now.clone(), now },
        }
    }
}

#[test]
fn each_start_gets_its_verdict_on_the_name() {
    use name::Verdict::*;
    type Change = fn(&mut NameCase);
    let moved: Change = |it| it.has_moved = true;
    let empty: Change = |it| it.is_empty = true;
    let copied: Change = |it| it.folder.now.fingerprint = Some(2);
    let new_journal: Change = |it| it.folder.now.journal.as_mut().unwrap().generation = Some(2);
    let garbled: Change = |it| it.folder.now.journal.as_mut().unwrap().fingerprint = Some(2);
    let without_origin: Change = |it| it.folder.origin = None;
    let with_its_store: Change = |it| it.folder.now.own_store = Some("new".into());
    let cloned: Change = |it| it.machine = machine([0, 2, 1]);
    let new_host: Change = |it| (it.has_moved, it.is_on_new_host) = (true, true);
    let no_firmware: Change = |it| it.machine.hardware = None;
    let given: Change =
        |it| (it.machine.given, it.registered.as_mut().unwrap().machine.given) = (Some(1), Some(1));
    let unregistered: Change = |it| it.registered = None;
    let unbound: Change = |it| it.registered = Some(registration());
    let applied: Change = |it| {
        let applicant = Applicant { machine: it.machine, address: "new".into() };
        it.registered.as_mut().unwrap().applicant = Some(applicant);
    };
    let adopted: Change = |it| _ = it.registered.as_mut().unwrap().adopt();
    let old_machine: Change = |it| it.machine = machine([0, 1, 1]);
    let running: Change =
        |it| it.namesakes.push(Namesake { address: "a".into(), is_cut_off: false });
    let cut_off: Change =
        |it| it.namesakes.push(Namesake { address: "b".into(), is_cut_off: true });
    let table: [(&str, &[Change], _); _] = [
        ("a restart", &[], Own),
        ("a new address", &[moved], Own),
        ("a new host, with the same firmware", &[new_host], Own),
        ("a new host, with the same given id", &[new_host, no_firmware, given], Own),
        ("a new port, or a machine that remembers the disk", &[moved, no_firmware], Own),
        ("a new host, with only the same installation", &[new_host, no_firmware], Copied("old")),
        ("the same on an operator's word", &[new_host, no_firmware, without_origin], Own),
        ("a new folder", &[copied], Own),
        ("both", &[moved, copied], Copied("old")),
        ("files copied into the old folder", &[moved, new_journal], Copied("old")),
        ("a time of birth that a power cut garbled", &[moved, garbled], Own),
        ("a copy on an operator's word", &[moved, copied, without_origin], Own),
        ("a copy of a cluster with its store", &[moved, copied, with_its_store], Own),
        ("a clone", &[cloned], OtherMachine),
        ("an empty machine", &[cloned, empty], OtherMachine),
        ("a clone that claims a store of its own", &[cloned, with_its_store], OtherMachine),
        ("a clone that has only applied", &[cloned, applied], OtherMachine),
        ("an adopted copy", &[cloned, moved, copied, applied, adopted], Own),
        ("the machine that it replaces", &[cloned, applied, adopted, old_machine], OtherMachine),
        ("the owner beside an applicant", &[cloned, applied, old_machine], Own),
        ("a copy there", &[cloned, applied, old_machine, moved, copied], Copied("old")),
        ("a new name", &[cloned, unregistered], Own),
        ("a name without a machine", &[cloned, unbound], Own),
        ("a namesake, even if adopted", &[cloned, applied, adopted, running], Running("a")),
        ("a namesake that is cut off", &[cut_off], Running("b")),
        ("an empty disk in its place", &[cut_off, empty], Own),
        ("an empty disk beside one that is not", &[cut_off, running, empty], Running("a")),
    ];
    for (name, changes, verdict) in table {
        let mut case = NameCase::new();
        changes.iter().for_each(|change| change(&mut case));
        let facts = name::Facts {
            machine: case.machine,
            registered: case.registered.as_ref(),
            is_empty: case.is_empty,
            is_on_new_host: case.is_on_new_host,
            namesakes: &case.namesakes,
            moved: case.has_moved.then_some(("old", &case.folder)),
        };
        assert_eq!(name::judge(facts), verdict, "{name}");
    }
}

/// All that a disk is judged by. It starts as one that is just at its mark.
struct DiskCase {
    /// If the disk could not be loaded.
    found: Option<Found<'static>>,
    reach: Reach,
    history: History,
    told_durable: Lsn,
    last_slice: Lsn,
    revision: Revision,
    assignment: Option<AssignmentId>,
    registered: Registration,
    volume: Option<VolumeState>,
    is_accused: bool,
    suspected_loss: Option<LostCommits>,
}

fn second_cut() -> Cut {
    Cut {
        epoch: Epoch(2),
        at: lsn("1/5"),
        nonce: 0,
        digest: 0,
        is_torn: false,
        is_unproven: false,
        undoes_commits: false,
        number: 0,
    }
}

fn loss(durable: &str) -> LostCommits {
    LostCommits { disk: DISK, durable: lsn(durable), cut: second_cut(), acknowledged: false }
}

impl DiskCase {
    fn new() -> Self {
        let mut history = History::default();
        history.push(Cut {
            epoch: Epoch(1),
            at: Lsn::ZERO,
            nonce: 0,
            digest: 0,
            is_torn: false,
            is_unproven: false,
            undoes_commits: false,
            number: 0,
        });
        let mut volume = crate::lies::state();
        (volume.epoch, volume.history) = (Epoch(2), history.clone());
        volume.history.push(second_cut());
        volume.marks.insert(
            DISK,
            Mark {
                position: JournalPosition(10),
                boot: BootNumber(3),
                author: BootNumber(3),
                ..Mark::default()
            },
        );
        Self {
            found: None,
            reach: Reach { author: BootNumber(3), position: JournalPosition(10), orders: 1 },
            revision: Revision::new(Epoch(1), &history, 0),
            history,
            told_durable: lsn("1/5"),
            last_slice: lsn("1/5"),
            assignment: None,
            registered: registration(),
            volume: Some(volume),
            is_accused: false,
            suspected_loss: None,
        }
    }

    fn judge(&self) -> disk::Verdict {
        let Self { reach, told_durable, revision, assignment, is_accused, suspected_loss, .. } =
            *self;
        let contents = Contents {
            reach,
            history: &self.history,
            told_durable,
            last_slice: self.last_slice,
            revision,
            assignment,
        };
        disk::judge(disk::Facts {
            disk: DISK,
            found: self.found.unwrap_or(Found::Whole(contents)),
            registered: Some(&self.registered),
            volume: self.volume.as_ref(),
            is_accused,
            suspected_loss,
        })
    }
}

#[test]
fn each_disk_gets_its_verdict() {
    use disk::Verdict::*;
    type Change = fn(&mut DiskCase);
    let ahead: Change = |it| it.reach.position = JournalPosition(11);
    let behind: Change = |it| it.reach.position = JournalPosition(9);
    let earlier_author: Change = |it| it.reach.author = BootNumber(2);
    let no_volume: Change = |it| it.volume = None;
    let new: Change = |it| (it.history, it.revision) = Default::default();
    let fetched: Change = |it| {
        it.history.push(second_cut());
        it.revision = Revision::new(Epoch(2), &it.history, 1);
    };
    let damaged: Change = |it| it.found = Some(Found::Damaged("bad"));
    let unreadable: Change = |it| it.found = Some(Found::Unreadable);
    let nameless: Change = |it| it.found = Some(Found::NoIdentity);
    let accused: Change = |it| it.is_accused = true;
    let sentenced: Change = |it| it.registered.condemned.push(DISK);
    let past_the_cut: Change = |it| it.told_durable = lsn("1/6");
    let told_so_lately: Change = |it| it.suspected_loss = Some(loss("1/7"));
    let told_wrongly: Change = |it| it.suspected_loss = Some(loss("1/4"));
    let reported: Change = |it| it.registered.lost_commits = Some(loss("1/8"));
    let another_reported: Change =
        |it| it.registered.lost_commits = Some(LostCommits { disk: NodeId(9), ..loss("1/8") });
    let later_epoch: Change = |it| it.revision.epoch = Epoch(3);
    let rebuilt: Change = |it| {
        let (name, zone) = Default::default();
        let accounts =
            [(DISK, Account { name, zone, layout_version: None, position: JournalPosition(10) })]
                .into();
        let evidence = Evidence { epoch: Epoch(2), accounts, lost: Default::default() };
        it.volume.as_mut().unwrap().rebuilt_from = Some(evidence);
    };
    let old_metadata = {
        let case = DiskCase::new();
        let seen = Revision { epoch: Epoch(3), ..case.revision };
        let stored = Revision::of(&case.volume.unwrap());
        OldMetadata(ledgerline_protocol::trust::rollback::OldMetadata { stored, seen })
    };
    let from_before_the_volume = OldMetadata(ledgerline_protocol::trust::rollback::OldMetadata {
        stored: Revision::default(),
        seen: DiskCase::new().revision,
    });
    let table: [(&str, &[Change], _); _] = [
        ("at its mark", &[], Sound),
        ("past it", &[ahead], Sound),
        (
            "below it",
            &[behind],
            Condemned(Flaw::BelowMark {
                position: JournalPosition(9),
                marked: JournalPosition(10),
            }),
        ),
        (
            "past it on another copy",
            &[ahead, earlier_author],
            Condemned(Flaw::OtherCopy { author: BootNumber(2), marked_boot: BootNumber(3) }),
        ),
        ("before there is a volume", &[behind, no_volume, new], Sound),
        ("during a restore", &[behind, no_volume, new, fetched], Sound),
        ("metadata from before its volume", &[behind, no_volume], from_before_the_volume),
        ("damaged", &[damaged], Condemned(Flaw::Damaged("bad".into()))),
        ("without its identity", &[nameless, reported], Condemned(Flaw::NoIdentity)),
        ("a read fails", &[unreadable], Unreadable),
        ("accused by the writer", &[accused], Condemned(Flaw::Accused)),
        ("condemned for good", &[sentenced, unreadable], Condemned(Flaw::CondemnedBefore)),
        ("lost commits, though it is old", &[past_the_cut, behind], Contradicted(loss("1/6"))),
        ("lost commits that it had not journaled", &[told_so_lately], Contradicted(loss("1/7"))),
        ("a message that the metadata refutes", &[told_wrongly], Sound),
        ("a loss that it has reported", &[reported, damaged], Contradicted(loss("1/8"))),
        ("the loss of an earlier disk", &[another_reported], Sound),
        ("old metadata condemns nothing", &[later_epoch, behind], old_metadata),
        ("as a rebuild was told", &[rebuilt], Sound),
        ("changed since then", &[rebuilt, ahead], Misdescribed),
    ];
    for (name, changes, verdict) in table {
        let mut case = DiskCase::new();
        changes.iter().for_each(|change| change(&mut case));
        assert_eq!(case.judge(), verdict, "{name}");
    }
}

#[test]
fn a_superseded_cut_is_a_loss_only_on_a_disk_that_knows_of_a_batch_which_the_volume_lacks() {
    let table =
        [("1/5", "1/5", false), ("1/5", "2/1", true), ("2/1", "1/5", true), ("1/6", "1/6", true)];
    for (told_durable, last_slice, is_lost) in table {
        let mut case = DiskCase::new();
        let volume = case.volume.as_mut().unwrap();
        (volume.epoch, volume.history) = (Epoch(3), case.history.clone());
        volume.history.push(Cut { epoch: Epoch(3), ..second_cut() });
        case.history.push(second_cut());
        (case.told_durable, case.last_slice) = (lsn(told_durable), lsn(last_slice));
        match case.judge() {
            disk::Verdict::Contradicted(_) if is_lost => {}
            disk::Verdict::Condemned(Flaw::AbandonedCut) if !is_lost => {}
            verdict => panic!("{verdict:?}, when told {told_durable} and holding {last_slice}"),
        }
    }
}

#[test]
fn a_machine_speaks_for_a_disk_only_from_a_current_mark_of_the_boot_just_before() {
    let reach = |position| Reach { author: BootNumber(5), position, orders: 1 };
    let last = Some(LocalMark {
        boot: BootNumber(5),
        continuity: Continuity::default(),
        reach: reach(JournalPosition(10)),
    });
    let own = BootNumber(5);
    // The machine's latest boot, whether the mark is from a snapshot, the disk's position and the highest
    // known boot. Then the boots that the disk has come through whole, and whether it is old.
    let table = [
        ("a kill", Some(own), false, 10, 5, (1, false)),
        ("a kill between an fsync and its mark", Some(own), false, 11, 5, (1, false)),
        ("a reboot", None, false, 10, 5, (0, false)),
        ("a boot elsewhere in between", Some(own), false, 10, 6, (0, false)),
        ("an old disk", Some(own), false, 9, 5, (0, true)),
        ("another disk in between", Some(REVOKED), false, 10, 5, (0, false)),
        ("an old disk after that", Some(REVOKED), false, 9, 5, (0, true)),
        ("a copy in another folder in between", Some(BootNumber(9)), false, 10, 5, (0, false)),
        ("a snapshot", Some(own), true, 10, 5, (0, false)),
        ("a snapshot with a still older disk", Some(own), true, 9, 5, (0, true)),
    ];
    for (case, latest, is_from_snapshot, position, highest, (boots, began_old)) in table {
        let (last, latest_boot) = (latest.and(last), latest.unwrap_or(REVOKED));
        let memory = Memory { last, is_from_snapshot, latest_boot };
        let mark =
            first_mark(memory, reach(JournalPosition(position)), BootNumber(highest), Some(0));
        assert_eq!(mark.continuity, Continuity { boots, began_old }, "{case}");
        assert!(mark.boot > BootNumber(highest), "{case}");
    }
    assert_eq!(
        first_mark(Memory::default(), Reach::default(), BootNumber(5), None).boot,
        BootNumber(6)
    );
}
