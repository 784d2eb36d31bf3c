//! `ledgerline import`: moves a PostgreSQL database in while it stays in use.
//!
//! A subscription does the copying. The command keeps its state in the two databases, so it can be stopped and run again.

/// As `println!`, which would panic once the terminal has gone, perhaps with the source closed.
macro_rules! say {
    ($($text:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stdout(), $($text)*).ok();
    }};
}

mod admission;
mod closing;
mod compare;
mod database;
mod definitions;
mod dialect;
mod fail_back;
mod finish;
mod follower;
mod guard;
mod interruptions;
mod inventory;
mod locale;
mod login;
mod new_tables;
mod pause;
mod record;
mod roles;
mod schema;
mod sequences;
mod settings;
mod sides;
mod turn;
mod views;
mod way_back;

use std::collections::BTreeSet;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use indicatif::HumanBytes;
use ledgerline_source::ConnInfo;
use ledgerline_value::builtin::quote_literal;

use self::definitions::Shared;
use self::inventory::Inventory;
use self::record::Record;
use self::schema::RELATIONS;
use self::sides::{Side, explain};
use self::turn::Turn;
use super::clients::own_conninfo;
use crate::config::Locate;
use crate::config::secrets::DATABASE;

const SUBSCRIPTION: &str = "ledgerline_import";
/// These keep the subscription from applying anything more, and let it go on.
const HALT: &str = "SET (stop_lsn = '0/0')";
const RESUME: &str = "SET (stop_lsn = NONE)";
const POLL: Duration = Duration::from_millis(20);
/// How often progress is printed.
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// The copy has caught up once it takes no longer than this to reach a position of the source's.
const CAUGHT_UP: Duration = Duration::from_secs(1);
/// An error that has stood for this long is no failover's.
const ERROR_PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// The source, as both this machine and the database nodes reach it. PGPASSWORD may give its password
    #[arg(long, value_name = "DSN")]
    from: String,
    /// The database that takes the rows. It must exist
    #[arg(long, value_name = "NAME", default_value = DATABASE)]
    database: String,
    /// Only list what would be refused, and change nothing
    #[arg(long, group = "step")]
    check: bool,
    /// Compare every row, stop the source's writes for good, set the sequences, and end the import
    #[arg(long, group = "step")]
    finish: bool,
    /// With --finish: keep all later changes in a slot, for PostgreSQL to subscribe to
    #[arg(long, requires = "finish", conflicts_with_all = ["check", "fails_back", "abort", "skip_comparison", "accept_loss"])]
    way_back: bool,
    /// Move although text will sort and match otherwise than under this locale or collation. May be repeated
    #[arg(long, value_name = "NAME")]
    accept_locale_change: Vec<String>,
    /// Move although this object or setting, as a refusal names it, is not the same in Ledgerline. May be repeated
    #[arg(long, value_name = "NAME", conflicts_with_all = ["fails_back", "abort", "skip_comparison", "accept_loss"])]
    accept_difference: Vec<String>,
    /// Fail back: stop Ledgerline's writes, wait until the source has every commit, set its sequences, and open it
    #[arg(long = "return", group = "step")]
    fails_back: bool,
    /// With --return: shorten the pause by trusting the source's subscription, and comparing no rows
    #[arg(long, requires = "fails_back", conflicts_with_all = ["accept_loss", "check", "finish", "abort"])]
    skip_comparison: bool,
    /// With --return, if Ledgerline or its way back is gone: open the source without the commits that it lacks
    #[arg(long, requires = "fails_back", conflicts_with_all = ["check", "finish", "abort"])]
    accept_loss: bool,
    /// End an import or an unfinished --return without moving. What has been copied stays
    #[arg(long, group = "step")]
    abort: bool,
    #[command(flatten)]
    cluster: Locate,
}

struct Import {
    source: Side,
    target: Side,
    /// The name of both the slot and the publication on the source. Each import has its own.
    slot: String,
    turn: Turn,
    /// The locales and collations whose change the operator has accepted, in this call or an earlier one.
    accepted_locales: BTreeSet<String>,
    /// The same for objects and settings.
    accepted_differences: BTreeSet<String>,
    /// What this call has found out about the two sides' definitions.
    shared: Shared,
    settings: settings::LastRead,
}

async fn open_target(cluster: Locate, database: &str) -> anyhow::Result<Side> {
    let observer = super::observe(cluster).await?;
    let to = own_conninfo(&observer.cluster, &observer.observe(false).await)?;
    let mut target =
        Side::open("Ledgerline", to.without("dbname").or_default("dbname", database)).await?;
    // Later connections are retried, and each may have to pass a frozen node during the pause.
    target.info = target.info.or_default("connect_timeout", "3");
    target.cluster = observer.caller.cluster();
    Ok(target)
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut from = ConnInfo::parse(&args.from).map_err(explain)?;
    if let Ok(password) = std::env::var("PGPASSWORD") {
        from = from.or_default("password", &password);
    }
    let mut source = Side::open("the source", from).await?;
    let target = open_target(args.cluster, &args.database).await;
    if args.accept_loss {
        let mut target =
            target.inspect_err(|error| say!("Going on without Ledgerline: {error:#}")).ok();
        return fail_back::without_ledgerline(&mut source, target.as_mut()).await;
    }
    let mut target = target?;
    if args.fails_back {
        return fail_back::run(&mut source, &mut target, !args.skip_comparison).await;
    }

    let find =
        format!("SELECT subpublications[1] FROM pg_subscription WHERE subname = '{SUBSCRIPTION}'");
    let begun = target.query(&find).await?.pop().map(|[slot]| slot);
    let is_new = begun.is_none();
    if is_new && args.abort {
        return fail_back::abort(&mut source, &mut target).await;
    }
    ensure!(
        closing::read(&mut target).await?.is_none(),
        "--return has closed this database of Ledgerline's; import into a new one"
    );
    ensure!(!is_new || !args.finish, "no import is under way");
    ensure!(is_new || !args.check, "an import is already under way");
    let slot = begun.unwrap_or_else(|| format!("{SUBSCRIPTION}_{:08x}", rand::random::<u32>()));
    let mut import = Import {
        source,
        target,
        slot,
        turn: Turn::draw(),
        accepted_locales: args.accept_locale_change.into_iter().collect(),
        accepted_differences: args.accept_difference.into_iter().collect(),
        shared: Shared::default(),
        settings: settings::LastRead::default(),
    };
    import.require_own_slot().await?;
    if !is_new {
        import.turn.take(&mut import.target).await?;
    }
    if pause::settle(&mut import).await? {
        let closed = format!(
            "pg_database d WHERE datname = current_database() AND ({} OR {})",
            guard::admits_nobody(),
            guard::is_closed()
        );
        if import.source.exists(&closed).await? {
            say!("An earlier --finish has moved the database. Send the clients to Ledgerline.");
        } else {
            ensure!(args.abort, "the source has been opened since the move; only --abort is left");
        }
        return import.clean_up().await;
    } else if args.abort {
        way_back::discard(&mut import).await?;
        // A client may have kept a failed `--finish` from dropping its triggers.
        guard::remove(&mut import.source, false).await;
        return import.clean_up().await;
    }
    import.require_same_source().await?;
    if let Some(record) = Record::read(&mut import).await? {
        import.accepted_locales.extend(record.accepted_locales);
        import.accepted_differences.extend(record.accepted_differences);
    }
    if args.finish {
        return finish::run(&mut import, args.way_back).await;
    }
    let copied = if is_new { Some(schema::copy(&mut import, args.check).await?) } else { None };
    if !args.check {
        import.subscribe(copied).await?;
        import.catch_up().await?;
        Inventory::take(&mut import).await?;
        println!("Ledgerline has every table, and follows the source. To move, add --finish.");
    }
    Ok(())
}

impl Import {
    /// It is created in the schema's transaction, so it tells whether the schema has been copied.
    fn create_subscription(&self) -> String {
        let (connection, slot) = (quote_literal(&self.source.info.reveal()), &self.slot);
        format!(
            "CREATE SUBSCRIPTION {SUBSCRIPTION} CONNECTION {connection} PUBLICATION {slot}
             WITH (connect = false, slot_name = {slot}); {}",
            self.turn.note_way_back("")
        )
    }

    /// Runs a script on Ledgerline in one transaction, unless a later call has begun.
    async fn change_target(&mut self, sql: &str) -> anyhow::Result<()> {
        self.target.column(&self.turn.guard(sql)).await.map(drop)
    }

    async fn alter_subscription(&mut self, change: &str) -> anyhow::Result<()> {
        self.change_target(&format!("ALTER SUBSCRIPTION {SUBSCRIPTION} {change}")).await
    }

    /// Every step alters the source's slot or publication, which a restored volume shares with its original.
    async fn require_own_slot(&mut self) -> anyhow::Result<()> {
        // During an upgrade, the writer may lack the column.
        let restored = format!(
            "pg_stat_subscription_stats s
             WHERE subname = '{SUBSCRIPTION}' AND to_jsonb(s) ->> 'restored' = 'true'"
        );
        ensure!(
            !self.target.exists(&restored).await?,
            "the import belongs to the cluster that this one was restored from; \
             if that is gone for good, take it over with ALTER SUBSCRIPTION {SUBSCRIPTION} ENABLE"
        );
        Ok(())
    }

    /// A subscription has tables only once its source has the publication.
    async fn require_same_source(&mut self) -> anyhow::Result<()> {
        let tables = format!(
            "pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid WHERE subname = '{SUBSCRIPTION}'"
        );
        ensure!(
            !self.target.exists(&tables).await? || self.is_published().await?,
            "an import from another source is under way: this one lacks the publication {}",
            self.slot
        );
        Ok(())
    }

    async fn is_published(&mut self) -> anyhow::Result<bool> {
        self.source.exists(&format!("pg_publication WHERE pubname = '{}'", self.slot)).await
    }

    /// Does whatever an earlier run has not, and takes in the tables that have been made since.
    /// `copied` has the definitions that this run has copied, if it has.
    async fn subscribe(&mut self, copied: Option<Shared>) -> anyhow::Result<()> {
        schema::report(&login::problems(&mut self.source).await?)?;
        schema::report(&schema::unpublishable(&mut self.source).await?)?;
        let sql = format!("SELECT 'ONLY ' || name FROM {RELATIONS} WHERE relkind = 'r'");
        let list = self.source.column(&sql).await?;
        if !self.is_published().await? {
            self.source.execute(&format!("CREATE PUBLICATION {}", self.slot)).await?;
        }
        let roles = roles::names(&mut self.source).await?;
        let shared = match copied {
            Some(copied) => copied,
            None => definitions::shared(self).await?,
        };
        let accepted_locales = self.accepted_locales.clone();
        let accepted_differences = self.accepted_differences.clone();
        let note = |record: &mut Record| {
            record.accepted_locales.extend(accepted_locales.iter().cloned());
            record.roles.extend(roles.iter().cloned());
            record.accepted_differences.extend(accepted_differences.iter().cloned());
            record.shared.extend(&shared);
            Ok(String::new())
        };
        Record::change(self, note).await?;
        let (source, slot) = (&mut self.source, &self.slot);
        if !list.is_empty() {
            let publish = format!(
                "ALTER PUBLICATION {slot} SET TABLE {};
                 ALTER PUBLICATION {slot} SET (publish = 'insert, update, delete, truncate')",
                list.join(", ")
            );
            source.execute(&publish).await?;
        }
        if !source.exists(&format!("pg_replication_slots WHERE slot_name = '{slot}'")).await? {
            let position = format!(
                "pg_replication_origin_status JOIN pg_subscription s ON s.oid = local_id
                 WHERE subname = '{SUBSCRIPTION}'"
            );
            ensure!(
                !self.target.exists(&position).await?,
                "the source has lost the slot {slot} with the changes that it kept; \
                 use --abort, and import into an empty database"
            );
            source
                .execute(&format!(
                    "SELECT FROM pg_create_logical_replication_slot('{slot}', 'pgoutput')"
                ))
                .await?;
        }
        let connection = format!("CONNECTION {}", quote_literal(&source.info.reveal()));
        for change in [&connection, "REFRESH PUBLICATION", RESUME, "ENABLE"] {
            self.alter_subscription(change).await?;
        }
        Ok(())
    }

    /// Empty while the subscription works.
    async fn last_error(&mut self) -> anyhow::Result<String> {
        let sql = format!(
            "SELECT last_error FROM pg_stat_subscription_stats WHERE subname = '{SUBSCRIPTION}'"
        );
        self.target.value(&sql).await.context("the subscription's state cannot be read")
    }

    /// Returns once every table is copied, and the subscription is only just behind.
    async fn catch_up(&mut self) -> anyhow::Result<()> {
        loop {
            let (asked, position) =
                (Instant::now(), self.source.value("SELECT pg_current_wal_flush_lsn()").await?);
            self.reach(&position).await?;
            if asked.elapsed() <= CAUGHT_UP {
                return Ok(());
            }
        }
    }

    /// Returns once Ledgerline durably has all that the source committed before `position`.
    async fn reach(&mut self, position: &str) -> anyhow::Result<()> {
        let (mut reported, mut worked) = (Instant::now(), Instant::now());
        while let Some(progress) = self.way_to(position).await? {
            let enabled =
                format!("pg_subscription WHERE subname = '{SUBSCRIPTION}' AND subenabled");
            ensure!(
                self.target.exists(&enabled).await?,
                "the subscription is disabled; run the import again without --finish"
            );
            let error = self.last_error().await?;
            if error.is_empty() {
                worked = Instant::now();
            } else if worked.elapsed() > ERROR_PATIENCE {
                bail!(
                    "the subscription has stopped, and keeps trying until you use --abort: {error}"
                );
            }
            if reported.elapsed() >= REPORT_EVERY {
                writeln!(std::io::stderr(), "{}", error.lines().next().unwrap_or(&progress)).ok();
                reported = Instant::now();
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(())
    }

    /// Says what is left to do, if anything is. A table that was copied after a failover is ahead of
    /// the others, until the stream has reached its snapshot too.
    async fn way_to(&mut self, position: &str) -> anyhow::Result<Option<String>> {
        let sql = format!(
            "SELECT count(srrelid) FILTER (WHERE srsubstate = 'r'), count(srrelid),
                 string_agg(srrelid::regclass::text, ', ') FILTER (WHERE srsubstate = 'd'),
                 (SELECT sum(copied_rows) FROM pg_stat_subscription WHERE subid = s.oid),
                 greatest('{position}', max(srsublsn)) - (SELECT remote_lsn
                     FROM pg_replication_origin_status WHERE external_id = 'pg_' || s.oid)
             FROM pg_subscription s LEFT JOIN pg_subscription_rel ON srsubid = s.oid
             WHERE subname = '{SUBSCRIPTION}' GROUP BY s.oid"
        );
        let row = self.target.query(&sql).await?.pop();
        let [ready, all, copying, rows, behind] =
            row.context("the subscription has been dropped")?;
        Ok(match behind.parse::<i64>() {
            Ok(..=0) if ready == all => None,
            Ok(bytes) if ready == all => {
                Some(format!("{} of the source's log are left", HumanBytes(bytes as u64)))
            }
            _ if copying.is_empty() => {
                Some("Waiting for the source's open transactions to end".into())
            }
            _ => Some(format!("Copied {ready} of {all} tables, and {rows} rows of {copying}")),
        })
    }

    async fn clean_up(&mut self) -> anyhow::Result<()> {
        self.target.execute(&format!("DROP SUBSCRIPTION IF EXISTS {SUBSCRIPTION}")).await?;
        // The record goes with it, and only that could open a source which a later call has closed meanwhile.
        Record::erase_unless_paused(self).await
    }
}
