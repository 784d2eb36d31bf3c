//! A share of the generated schedules of concurrent sessions. `crates/schedules` runs any number.

use ledgerline_schedules::campaign::{Campaign, Lane};

use super::Servers;

const SCHEDULES: u64 = 1000;

async fn run_share(number: u64) {
    let servers = Servers::start().await;
    let lane = Lane { subject: servers.ours(), postgres: Some(servers.theirs()) };
    let campaign = Campaign::new(number * SCHEDULES..(number + 1) * SCHEDULES, 1, 2);
    campaign.work(&lane, |report| println!("{report}")).await.unwrap();
    let tally = campaign.tally.lock();
    assert!(tally.failures.is_empty(), "{tally}");
}

// A server runs one schedule at a time, so two tests get through twice as many.

#[tokio::test]
async fn the_first_generated_schedules_break_no_rule() {
    run_share(0).await;
}

#[tokio::test]
async fn the_next_generated_schedules_break_no_rule() {
    run_share(1).await;
}
