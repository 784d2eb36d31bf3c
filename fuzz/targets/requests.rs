//! Any series of requests to one storage node, with power cuts between them, so that it must also
//! read back whatever it was talked into storing.
#![no_main]

use ledgerline_fuzz::lone::{self, Lone, SOUND};
use ledgerline_fuzz::plausible::Plausible;
use ledgerline_protocol::message::{Assign, RequestBody};
use libfuzzer_sys::fuzz_target;

fuzz_target!(|input: &[u8]| {
    let peers = SOUND.assignment.iter().flat_map(|it| &it.addresses).map(|(peer, _)| *peer);
    let nodes = std::iter::once(SOUND.id).chain(peers).collect();
    let source = &mut Plausible::new(input, nodes, lone::head());
    let node = Lone::start(lone::restored(2));
    while !source.draw.is_empty() {
        match source.draw.byte() {
            ..96 => {
                source.make().into_iter().for_each(|append| node.ask(RequestBody::Append(append)))
            }
            96..192 => source.make().into_iter().for_each(|ask| node.ask(ask)),
            192..204 => source.make().into_iter().for_each(|request| node.send(&request)),
            204..220 => {
                let admitted = |assign| RequestBody::Assign(Assign { boot: node.boot(), ..assign });
                source.make().into_iter().for_each(|assign| node.ask(admitted(assign)));
            }
            220..252 => node.cluster.run_for(source.draw.among(&[1, 10, 100, 1000])),
            _ => {
                node.cluster.machine(lone::NAME).power_off();
                node.restart();
            }
        }
    }
    node.cluster.run_for(100);
    node.read_everything();
});
