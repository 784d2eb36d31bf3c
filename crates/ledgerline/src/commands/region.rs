//! `promote` and `rejoin`. Each repeats one order to whichever node leads, so it can be killed and run again.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use ledgerline_region::{Answer, Manner, Order};
use ledgerline_server::PROMOTION_MARGIN;
use tokio::time::sleep;

use crate::config::archive::{absolute, checked_url};
use crate::config::{Address, Locate};
use crate::status::control::{ControlReply, ControlRequest};
use crate::status::{Observer, region};

const POLL: Duration = Duration::from_millis(50);
/// A promotion's call lasts while the standby catches up.
const CALL_LIMIT: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_secs(1);
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct PromoteArgs {
    /// Wait for the source to stop, even if it does not seem to be running now
    #[arg(long)]
    planned: bool,
    /// Take over from a source that does not stop. Its commits that have not reached its archive are lost,
    /// and it goes on taking commits for as long as it cannot reach that archive
    #[arg(long, conflicts_with = "planned")]
    accept_loss: bool,
    /// As --accept-loss, and even if the source's archive has more or cannot be read, or another region
    /// has taken over. That region then stops, and its commits are lost. If it is known and cannot be told
    /// to stop, the command refuses unless --accept-loss is given too
    #[arg(long, conflicts_with = "planned")]
    force: bool,
    /// Give up waiting after this long. A request to the source to stop still stands, and the standby then takes over only if the command is run again
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    cluster: Locate,
}

#[derive(clap::Args)]
pub struct RejoinArgs {
    /// The new region's archive: s3://BUCKET/PREFIX or file:///FOLDER
    #[arg(long, value_name = "URL", value_parser = checked_url)]
    from: String,
    /// The key of that archive, at this path on every database node [default: the cluster's archive key]
    #[arg(long, value_name = "FILE", value_parser = absolute)]
    key: Option<PathBuf>,
    /// That archive is not encrypted, although the cluster has an archive key
    #[arg(long, conflicts_with = "key")]
    no_key: bool,
    /// Give up waiting after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    cluster: Locate,
}

pub async fn promote(args: PromoteArgs) -> anyhow::Result<()> {
    let manner = match args {
        PromoteArgs { planned: true, .. } => Manner::Planned,
        PromoteArgs { force: true, accept_loss: true, .. } => Manner::Unfenced,
        PromoteArgs { force: true, .. } => Manner::Forced,
        PromoteArgs { accept_loss: true, .. } => Manner::Disaster,
        _ => Manner::Cautious,
    };
    let observer = super::observe(args.cluster).await?;
    let Answer::Writes(Some(promotion)) =
        insist(&observer, Order::Promote(manner), args.wait).await?
    else {
        println!(
            "This region takes commits again, and its sequences have skipped ahead. The region that it had stopped for stops only once it reads that in this one's archive, so keep clients away from it."
        );
        return Ok(());
    };
    println!("This region takes commits, {}.", region::extent(&promotion));
    if !promotion.is_lossless {
        println!(
            "Any later commit of the source is not here. Each sequence has skipped at least {PROMOTION_MARGIN} \
             values, or a tenth of those that it had left.\nThe source stops writing only once it \
             reads the claim in its archive, so keep clients away from it."
        );
    }
    if observer.cluster.archive.is_none() {
        println!("This cluster is not being backed up, since it was given no archive.");
    }
    Ok(())
}

pub async fn rejoin(args: RejoinArgs) -> anyhow::Result<()> {
    let observer = super::observe(args.cluster).await?;
    let key = args.key.or(observer.cluster.archive_key.clone()).filter(|_| !args.no_key);
    let key_file = key.map(|path| path.into_os_string().into_string().ok());
    let key_file = key_file.map(|path| path.context("the key's path is not UTF-8")).transpose()?;
    insist(&observer, Order::Rejoin { url: args.from.clone(), key_file }, args.wait).await?;
    println!("This region follows {}.", args.from);
    Ok(())
}

/// Repeats an order until the leader has carried it out or refuses it.
async fn insist(observer: &Observer, order: Order, seconds: u32) -> anyhow::Result<Answer> {
    let (request, began) = (ControlRequest::Region(order), Instant::now());
    let (mut explained, mut leader) = (began, None);
    loop {
        if leader.is_none() {
            leader = find_leader(observer).await;
        }
        let reply = match &leader {
            Some(address) => tokio::select! {
                reply = observer.caller.call(address, &request, CALL_LIMIT) => reply,
                () = until_replaced(observer, address) => None,
            },
            None => None,
        };
        let why = match reply {
            Some(ControlReply::Region(Answer::Wait(why))) => why,
            Some(ControlReply::Region(Answer::Refused(why))) => bail!(why),
            Some(ControlReply::Region(answer)) => return Ok(answer),
            _ => {
                leader = None;
                let why = "no leader answers; see `ledgerline status`";
                match request {
                    ControlRequest::Region(Order::Promote(Manner::Cautious)) => {
                        format!("{why}. One of release 0.3.0 needs --planned or --accept-loss")
                    }
                    _ => why.to_owned(),
                }
            }
        };
        if began.elapsed() > Duration::from_secs(seconds.into()) {
            bail!("still waiting: {why}. Run the command again to go on waiting");
        }
        if explained.elapsed() > EXPLAIN_EVERY {
            eprintln!("waiting: {why}");
            explained = Instant::now();
        }
        sleep(POLL).await;
    }
}

async fn find_leader(observer: &Observer) -> Option<Address> {
    observer.observe(false).await.writer().map(|node| node.address.clone())
}

/// Returns once another node leads. A leader that hangs does not end the call that it has taken.
async fn until_replaced(observer: &Observer, leader: &Address) {
    loop {
        sleep(LOOK_EVERY).await;
        if find_leader(observer).await.is_some_and(|now| now != *leader) {
            return;
        }
    }
}
