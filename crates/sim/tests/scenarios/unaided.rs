//! Scenarios of ordinary faults that should need no operator, played again without that help. Each is
//! expected to fail, by waiting. When one passes, take it off this list, and the help out of its script.

use crate::stage::{Help, without};

macro_rules! expect_failures {
    ($help:expr; $($file:ident::$test:ident => $failure:literal,)*) => {$(
        #[test]
        #[should_panic(expected = $failure)]
        fn $test() {
            without($help, crate::$file::$test);
        }
    )*};
}

// After a zone and a node, three voters are left in every group, and repair waits for `declare-lost` (N115).
expect_failures! {
    Help::DeclareLost;
    disks::a_damaged_disk_that_was_replaced_is_given_up_when_recovery_has_no_other_spare
        => "never happened: there is a writer",
    failover::a_writer_that_is_making_a_fourth_copy_is_not_replaced_for_a_spare_that_it_cannot_reach
        => "never happened: the batch is durable",
    failover::a_holder_that_cannot_reach_the_spare_is_not_replaced_by_one_that_would_need_an_operator
        => "never happened: there is a writer",
    failover::a_writer_that_reaches_two_of_the_last_three_copies_is_replaced_by_a_replica_that_reaches_all
        => "nobody repairs",
    failover::nodes_that_each_reach_a_third_copy_of_their_own_do_not_oust_each_other_for_ever
        => "never happened: the fourth copy is made",
    handover::a_writer_with_three_copies_that_cannot_reach_the_metadata_store_hands_over
        => "never happened: another node writes",
    handover::a_writer_with_three_copies_that_hears_neither_the_store_nor_a_replica_is_replaced
        => "nobody repairs",
    handover::a_writer_with_three_copies_stays_if_it_alone_has_checked_one_of_them
        => "never happened: the batch is durable",
    handover::a_writer_with_three_copies_stays_until_there_is_a_disk_for_the_fourth
        => "never happened: another node writes",
    hypervisors::a_running_node_from_a_snapshot_is_not_one_of_only_three_that_make_a_cut
        => "never happened: there is a writer",
    hypervisors::a_counter_that_stands_still_or_cannot_be_read_causes_no_doubt
        => "opens_after_a_machine_wakes",
    membership::an_unrecorded_learner_does_not_help_confirm_a_deposed_writer
        => "never happened: a successor opens",
    membership::an_operator_can_vouch_for_a_disk_that_restarted_during_recovery
        => "never happened: there is a writer",
    stewardship::the_writer_puts_an_emptied_store_back_and_the_volume_then_survives_a_zone_and_a_node
        => "never happened: there is a writer",
}

// After a power cut, recovery waits for a machine that stays off (V6).
expect_failures! {
    Help::ReplaceDisk;
    doubt::a_power_cut_and_a_dead_disk_need_only_declare_lost_whatever_the_files_show_of_their_births
        => "never happened: there is a writer",
    doubt::a_power_cut_that_garbles_the_journals_times_of_birth_stops_no_node
        => "never happened: there is a writer",
    doubt::a_cluster_opens_from_a_cold_copy_and_then_survives_a_power_cut_and_a_dead_disk
        => "never happened: there is a writer",
    new_stores::a_power_cut_just_after_the_first_commit_needs_only_declare_lost_with_one_dead_disk
        => "never happened: there is a writer",
    new_stores::a_rebuilt_store_may_restart_before_the_cluster_starts_with_one_dead_disk
        => "never happened: there is a writer",
}

// A live writer that is short of voters waits for `vouch` before it counts one that has rebooted (N114).
expect_failures! {
    Help::Vouch;
    doubt::metadata_copied_during_a_stall_does_not_clear_an_old_disk_when_the_rest_are_lost
        => "never happened: the batch is durable",
    doubt::metadata_copied_during_a_stall_does_not_clear_a_disk_that_a_clone_has_stood_in_for
        => "never happened: the batch is durable",
    lapses::a_reboot_on_three_copies_needs_an_operator_and_so_does_a_restart_after_a_lapse
        => "never happened: the batch is durable",
}
