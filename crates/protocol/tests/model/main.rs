//! An exhaustive check of fencing, the cut and membership change, with the real quorums.
//!
//! The model supplies the world: six storage nodes and a learner, rival leaders, a metadata store,
//! and every order in which their messages can arrive, or never arrive. A dead node or leader is
//! one that takes no more steps. Every *decision* is made by the shipped code; see `decisions`.

mod decisions;
mod empty_directories;
#[path = "../rules/fleet.rs"]
mod fleet;
mod generations;
mod padding;
mod restarts;
mod rivals;
mod storage_node;
mod world;

use stateright::{Checker, Model};
use world::Scope;

fn check(scope: Scope) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = scope.checker().threads(threads).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_batch_is_kept_whole_or_not_at_all() {
    check(Scope {
        groups: 2,
        first_batches: &[0b11],
        recoveries: 1,
        tells: true,
        ..Scope::default()
    });
}

#[test]
fn a_wholly_lost_batch_hides_those_after_it() {
    check(Scope { groups: 2, first_batches: &[0b01, 0b10], recoveries: 1, ..Scope::default() });
}

#[test]
fn two_old_disks_lose_no_commit() {
    check(Scope {
        groups: 1,
        first_batches: &[1],
        recoveries: 1,
        old_disks: 2,
        ..Scope::default()
    });
}

#[test]
fn three_old_disks_lose_no_commit() {
    check(Scope {
        groups: 1,
        first_batches: &[1],
        recoveries: 1,
        old_disks: 3,
        ..Scope::default()
    });
}

#[test]
fn a_machine_that_is_put_back_below_its_mark_loses_no_commit() {
    check(Scope {
        groups: 1,
        first_batches: &[1],
        recoveries: 1,
        old_disks: 1,
        with_memory: true,
        ..Scope::default()
    });
}

#[test]
fn even_four_old_disks_leave_no_batch_in_part() {
    check(Scope {
        groups: 1,
        first_batches: &[1],
        recoveries: 1,
        tells: true,
        old_disks: 4,
        may_lose: true,
        ..Scope::default()
    });
}

#[test]
fn rival_recoveries_agree() {
    check(Scope { groups: 1, first_batches: &[1], recoveries: 2, ..Scope::default() });
}

#[test]
#[ignore = "takes minutes on few cores"]
fn rival_recoveries_agree_while_each_writes() {
    check(Scope {
        groups: 1,
        first_batches: &[1],
        recoveries: 2,
        successors_write: true,
        ..Scope::default()
    });
}

#[test]
fn a_replacement_survives_a_failover_at_any_step() {
    check(Scope {
        groups: 1,
        first_batches: &[1],
        recoveries: 1,
        replacement: true,
        ..Scope::default()
    });
}

#[test]
#[ignore = "takes minutes on many cores"]
fn one_cut_holds_across_groups_with_gaps() {
    check(Scope { groups: 2, first_batches: &[0b11, 0b01], recoveries: 1, ..Scope::default() });
}

#[test]
#[ignore = "takes minutes on many cores"]
fn a_replacement_between_two_batches_survives_a_failover() {
    check(Scope {
        groups: 1,
        first_batches: &[1, 1],
        recoveries: 1,
        replacement: true,
        ..Scope::default()
    });
}

#[test]
#[ignore = "takes minutes on many cores"]
fn a_replacement_survives_rival_recoveries() {
    check(Scope {
        groups: 1,
        first_batches: &[1],
        recoveries: 2,
        replacement: true,
        ..Scope::default()
    });
}
