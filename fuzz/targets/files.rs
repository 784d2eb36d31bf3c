//! The files of a cluster that lost power, changed before it starts again: journals, layers,
//! manifests, hard state, identities and the metadata store. Mostly one storage node then starts
//! alone, and is asked for every page. Now and then the whole cluster recovers, reads and writes.
#![no_main]

use ledgerline_fuzz::edit::Edit;
use ledgerline_fuzz::lone::{self, DISKS, Lone};
use libfuzzer_sys::fuzz_target;

const KINDS: [&str; 8] =
    ["journal", "layers", "layers", "layers", "manifest", "orders", "identity", "metadata"];

fuzz_target!(|input: &[u8]| {
    let (edits, alone) = (Edit::list(input), input.len() % 32 != 1);
    let machines = if alone { 2 } else { DISKS.len() };
    let cluster = lone::restored(machines);
    for (index, (machine, image)) in
        cluster.sim.machines().iter().zip(&DISKS[..machines]).enumerate()
    {
        let disk = machine.start().disk();
        cluster.sim.run(async {
            // An edit goes to one machine or to all, since readers would get round one bad copy.
            for edit in
                edits.iter().filter(|edit| alone || [0, index].contains(&(edit.turns % 4).into()))
            {
                let kind = KINDS[usize::from(edit.subject) % KINDS.len()];
                let names: Vec<_> = image.names().filter(|name| name.contains(kind)).collect();
                let Some(name) = names.iter().cycle().nth(edit.turn.into()) else { continue };
                let file = disk.open(name).await.unwrap();
                let mut bytes = vec![0; file.size().await.unwrap() as usize];
                file.read_at(0, &mut bytes).await.unwrap();
                let length = bytes.len();
                edit.apply(&mut bytes);
                if kind == "journal" || kind == "layers" {
                    bytes.resize(length, 0);
                }
                disk.create(name).await.unwrap().write_at(0, &bytes).await.unwrap();
            }
            if index == 1 {
                _ = ledgerline_storage::inspect(&*disk, true).await;
            }
        });
    }
    if alone {
        return Lone::start(cluster).read_everything();
    }
    cluster.start_all();
    cluster.run_for(3000);
});
