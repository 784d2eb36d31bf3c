//! The files of a cluster that lost power, changed before it starts again: journals, layers,
//! manifests, orders, identities and the metadata store. It then recovers, reads and writes.
#![no_main]

use std::sync::{Arc, LazyLock};

use ledgerline_fuzz::cluster::Cluster;
use ledgerline_fuzz::edit::Edit;
use ledgerline_simhost::DiskImage;
use ledgerline_volume::FanOut;
use libfuzzer_sys::fuzz_target;

const KINDS: [&str; 8] =
    ["journal", "layers", "layers", "layers", "manifest", "orders", "identity", "metadata"];

static DISKS: LazyLock<Vec<DiskImage>> = LazyLock::new(|| {
    let cluster = cluster();
    cluster.start_all();
    cluster.run_for(4000);
    let machines = cluster.sim.machines();
    machines.iter().for_each(|machine| machine.power_off());
    machines.iter().map(|machine| machine.drive().image()).collect()
});

fn cluster() -> Cluster {
    Cluster::new(FanOut::Direct, Arc::new(|_, message| message))
}

fuzz_target!(|input: &[u8]| {
    let (cluster, edits) = (cluster(), Edit::list(input));
    for (index, (machine, image)) in cluster.sim.machines().iter().zip(&*DISKS).enumerate() {
        machine.drive().restore(image);
        let disk = machine.start().disk();
        cluster.sim.run(async {
            // An edit goes to one machine or to all, since readers would get round one bad copy.
            for edit in edits.iter().filter(|edit| [0, index].contains(&(edit.turns % 4).into())) {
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
    cluster.start_all();
    cluster.run_for(3000);
});
