//! `CREATE`, `ALTER` and `DROP SUBSCRIPTION`. The workers are in `session/subscriber`.

use std::collections::BTreeMap;

use ledgerline_catalog::{Database, Oid, Secret, SubscribedTable, Subscription};
use ledgerline_source::{ConnInfo, Connection, Mode};
use ledgerline_value::{PgLsn, Result, SqlError, bail, error, state};
use pg_query::NodeEnum;
use pg_query::protobuf::AlterSubscriptionType::*;
use pg_query::protobuf::{
    AlterSubscriptionStmt, CreateSubscriptionStmt, DropSubscriptionStmt, Node,
};

use crate::Context;
use crate::ddl::attempt;
use crate::ddl::syntax::{options, refuse, required, strings, text_option};
use crate::replication::subscriber::progress::Progress;
use crate::replication::subscriber::publisher;
use crate::replication::subscriber::site;
use crate::settings::table::parse_bool;

const HOW_TO_LEAVE_SLOT: &str =
    "To leave the slot, use ALTER SUBSCRIPTION ... DISABLE and then SET (slot_name = NONE).";

/// A statement's options that have not been used yet. One that has no value is true.
struct Options(BTreeMap<String, String>);

impl Options {
    fn of(list: &[Node]) -> Result<Options> {
        let pair = |it: &pg_query::protobuf::DefElem| {
            (it.defname.clone(), text_option(it).unwrap_or("true".into()))
        };
        Ok(Options(options(list)?.into_iter().map(pair).collect()))
    }

    fn flag(&mut self, name: &str, default: bool) -> Result<bool> {
        let flag = self.0.remove(name).map_or(Some(default), |text| parse_bool(&text));
        flag.ok_or_else(|| error!(SYNTAX_ERROR, "{name} requires a Boolean value"))
    }

    fn position(&mut self, name: &str, position: &mut Option<u64>) -> Result<()> {
        match self.0.remove(name).as_deref() {
            None => {}
            Some("none") => *position = None,
            Some(text) => *position = Some(PgLsn::parse(text)?.0),
        }
        Ok(())
    }

    /// Uses those that both `CREATE` and `ALTER … SET` take.
    fn set(&mut self, subscription: &mut Subscription) -> Result<()> {
        if let Some(name) = self.0.remove("slot_name") {
            subscription.slot = Some(name).filter(|name| name != "none");
        }
        self.position("stop_lsn", &mut subscription.stop)?;
        subscription.disables_on_error =
            self.flag("disable_on_error", subscription.disables_on_error)?;
        refuse(self.0.get("streaming").is_some_and(|it| it == "parallel"), "parallel streaming")?;
        for name in ["binary", "streaming", "two_phase", "failover", "run_as_owner"] {
            refuse(self.flag(name, false)?, &format!("the subscription parameter \"{name}\""))?;
        }
        refuse(self.0.remove("origin").is_some_and(|it| it != "any"), "filtering by origin")?;
        // The source is told only of durable commits, which is all that any value asks for.
        let levels = ["local", "remote_write", "remote_apply"];
        if self.0.get("synchronous_commit").is_some_and(|it| levels.contains(&it.as_str())) {
            self.0.remove("synchronous_commit");
        }
        self.flag("synchronous_commit", true).map(|_| ())
    }

    fn finish(self) -> Result<()> {
        match self.0.into_keys().next() {
            Some(name) => bail!(SYNTAX_ERROR, "unrecognized subscription parameter: \"{name}\""),
            None => Ok(()),
        }
    }
}

/// No rollback undoes what is done to the source's slot.
pub(in crate::ddl) fn needs_own_transaction(
    cx: &Context,
    statement: &NodeEnum,
) -> Option<&'static str> {
    match statement {
        NodeEnum::CreateSubscriptionStmt(create) => {
            let mut options = Options::of(&create.options).ok()?;
            let connects = options.flag("connect", true).ok()?;
            let creates_slot = options.flag("create_slot", connects).ok()?;
            creates_slot.then_some("CREATE SUBSCRIPTION ... WITH (create_slot = true)")
        }
        NodeEnum::DropSubscriptionStmt(drop) => {
            let subscription = cx.catalog.find_subscription(&drop.subname).ok()?;
            subscription.slot.as_ref().map(|_| "DROP SUBSCRIPTION")
        }
        _ => None,
    }
}

pub(in crate::ddl) async fn create(
    cx: &mut Context,
    statement: &CreateSubscriptionStmt,
) -> Result<()> {
    require_superuser(cx, "create")?;
    cx.look_up(|cx| check_new_name(cx, &statement.subname))?;
    if !cx.catalog.database().has_subscribed {
        cx.save(Database { has_subscribed: true, ..Database::clone(cx.catalog.database()) })
            .await?;
    }
    let mut options = Options::of(&statement.options)?;
    let connects = options.flag("connect", true)?;
    let mut connected_flag = |name| match options.flag(name, connects)? {
        true if !connects => {
            bail!(SYNTAX_ERROR, "connect = false and {name} = true are mutually exclusive options")
        }
        flag => Ok(flag),
    };
    let (creates_slot, wants_copy) = (connected_flag("create_slot")?, connected_flag("copy_data")?);
    let mut subscription = Subscription {
        // Its progress and its workers are known by this in all databases.
        oid: cx.draw_shared_oid().await?.oid(),
        name: statement.subname.clone(),
        owner: cx.path.role,
        acl: None,
        comment: None,
        revision: 0,
        cluster: cx.txn.cluster(),
        connection: connection(&statement.conninfo)?,
        publications: Vec::new(),
        slot: Some(statement.subname.clone()),
        is_enabled: connected_flag("enabled")?,
        disables_on_error: false,
        skipped: None,
        stop: None,
        tables: BTreeMap::new(),
    };
    options.set(&mut subscription)?;
    options.finish()?;
    add_publications(&mut subscription, &statement.publication)?;
    site::claim(cx, &subscription).await?;
    if creates_slot && subscription.slot.is_none() {
        bail!(SYNTAX_ERROR, "subscription with slot_name = NONE must also set create_slot = false");
    } else if !connects {
        cx.warn("tables were not subscribed, you will have to run ALTER SUBSCRIPTION ... REFRESH PUBLICATION to subscribe the tables");
        return save(cx, subscription).await;
    }
    let mut source = refresh(cx, &mut subscription, wants_copy).await?;
    let slot = subscription.slot.clone().filter(|_| creates_slot);
    // Saving may make the statement run again, so it comes before the slot.
    save(cx, subscription).await?;
    if let Some(slot) = slot {
        let command =
            format!("CREATE_REPLICATION_SLOT \"{slot}\" LOGICAL pgoutput NOEXPORT_SNAPSHOT");
        cx.session.backend.interruptible(source.query::<4>(&command)).await??;
        cx.tell(format!("created replication slot \"{slot}\" on publisher"));
    }
    Ok(())
}

pub(in crate::ddl) async fn alter(
    cx: &mut Context,
    statement: &AlterSubscriptionStmt,
) -> Result<()> {
    let mut subscription = find(cx, &statement.subname)?;
    let mut options = Options::of(&statement.options)?;
    let mut refreshes = false;
    match statement.kind() {
        AlterSubscriptionOptions => options.set(&mut subscription)?,
        AlterSubscriptionConnection => subscription.connection = connection(&statement.conninfo)?,
        AlterSubscriptionEnabled => {
            subscription.is_enabled = options.flag("enabled", true)?;
            // A restored copy that only disables it gains no right to drop the original's slot.
            if subscription.is_enabled {
                subscription.cluster = cx.txn.cluster();
                site::claim(cx, &subscription).await?;
                Progress { subscription: subscription.oid, table: None }
                    .erase_error(&mut cx.txn)
                    .await?;
            }
        }
        AlterSubscriptionSkip => options.position("lsn", &mut subscription.skipped)?,
        AlterSubscriptionRefresh => refreshes = true,
        kind => {
            if kind == AlterSubscriptionSetPublication {
                subscription.publications.clear();
            }
            match kind {
                AlterSubscriptionDropPublication => {
                    drop_publications(&mut subscription, &statement.publication)?
                }
                _ => add_publications(&mut subscription, &statement.publication)?,
            }
            refreshes = options.flag("refresh", true)?;
        }
    }
    let takes_copy_data = refreshes || !statement.publication.is_empty();
    let wants_copy = takes_copy_data && options.flag("copy_data", true)?;
    options.finish()?;
    if refreshes {
        refresh(cx, &mut subscription, wants_copy).await?;
    }
    // A new revision would make the copies that are under way start again.
    if subscription == draft(cx, subscription.oid)? {
        return cx.save(subscription).await;
    }
    save(cx, subscription).await
}

pub(in crate::ddl) async fn drop(cx: &mut Context, statement: &DropSubscriptionStmt) -> Result<()> {
    let found = find(cx, &statement.subname);
    let Some(subscription) = cx.or_skip(statement.missing_ok, found)? else { return Ok(()) };
    let is_restored = site::is_restored(cx, &subscription).await?;
    remove(cx, &subscription).await?;
    let Some(slot) = &subscription.slot else { return Ok(()) };
    if is_restored {
        return Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "slot \"{slot}\" belongs to the cluster that this one was restored from"
        )
        .with_hint(HOW_TO_LEAVE_SLOT));
    }
    // The slot is in use until the workers end, and the claim keeps new ones from starting.
    cx.session.node.subscribers.stop(subscription.oid);
    let dropped = async {
        let mut source = publisher::connect(&subscription, Mode::Replication).await?;
        source.execute(&format!("DROP_REPLICATION_SLOT \"{slot}\" WAIT")).await
    };
    match cx.session.backend.interruptible(dropped).await? {
        Ok(()) => cx.tell(format!("dropped replication slot \"{slot}\" on publisher")),
        Err(error) if error.state == state::UNDEFINED_OBJECT => cx.tell(error.message.clone()),
        Err(error) => return Err(error.with_hint(HOW_TO_LEAVE_SLOT)),
    }
    Ok(())
}

/// For `DROP OWNED`. A slot that was left behind would fill the source's disk.
pub(in crate::ddl) async fn remove_if_slotless(cx: &mut Context, oid: Oid) -> Result<()> {
    let subscription = draft(cx, oid)?;
    if subscription.slot.is_some() {
        let what = format!("dropping subscription \"{}\" with other objects", subscription.name);
        return Err(SqlError::unsupported(what).with_hint("Use DROP SUBSCRIPTION first."));
    }
    remove(cx, &subscription).await
}

async fn remove(cx: &mut Context, subscription: &Subscription) -> Result<()> {
    cx.erase(subscription.oid).await?;
    for table in subscription.tables.keys().copied().map(Some).chain([None]) {
        Progress { subscription: subscription.oid, table }.erase(&mut cx.txn).await?;
    }
    Ok(())
}

/// Takes a table that is being dropped out of its subscriptions.
pub(in crate::ddl) async fn forget_table(cx: &mut Context, table: Oid) -> Result<()> {
    let listing = cx.catalog.subscriptions().filter(|it| it.tables.contains_key(&table));
    for mut subscription in listing.map(|it| Subscription::clone(it)).collect::<Vec<_>>() {
        subscription.tables.remove(&table);
        save(cx, subscription).await?;
    }
    Ok(())
}

/// Carries out `disable_on_error` in a transaction of its own, unless `failed` has been altered since.
pub(crate) async fn disable(cx: &mut Context, failed: &Subscription, error: &str) -> Result<()> {
    cx.begin();
    attempt::run(cx, &(failed, error), |cx, (failed, error)| {
        Box::pin(async move {
            match cx.catalog.subscription(failed.oid).filter(|it| it.revision == failed.revision) {
                Some(it) => {
                    save(cx, Subscription { is_enabled: false, ..Subscription::clone(it) }).await?;
                    Progress { subscription: failed.oid, table: None }
                        .store_error(&mut cx.txn, error)
                        .await
                }
                None => Ok(()),
            }
        })
    })
    .await?;
    cx.commit().await
}

pub(in crate::ddl) fn draft(cx: &Context, oid: Oid) -> Result<Subscription> {
    Ok(Subscription::clone(required(&cx.catalog.subscription(oid))?))
}

pub(in crate::ddl) fn check_new_name(cx: &Context, name: &str) -> Result<()> {
    if cx.catalog.find_subscription(name).is_ok() {
        bail!(DUPLICATE_OBJECT, "subscription \"{name}\" already exists");
    }
    Ok(())
}

/// A subscription makes the node connect to any address, and writes to any table.
fn require_superuser(cx: &Context, verb: &str) -> Result<()> {
    if !cx.catalog.is_superuser(cx.path.role) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to {verb} subscriptions");
    }
    Ok(())
}

fn find(cx: &mut Context, name: &str) -> Result<Subscription> {
    let oid = cx.look_up(|cx| Ok(cx.catalog.find_subscription(name)?.oid))?;
    require_superuser(cx, "alter or drop")?;
    draft(cx, oid)
}

fn connection(text: &str) -> Result<Secret> {
    ConnInfo::parse(text).map(|_| Secret(text.into()))
}

/// Saves a change after which the workers must start again.
async fn save(cx: &mut Context, subscription: Subscription) -> Result<()> {
    match &subscription.slot {
        Some(slot) => crate::replication::check_name(slot)?,
        None if subscription.is_enabled => {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "an enabled subscription must have a slot name")
        }
        None => {}
    }
    let oid = subscription.oid;
    let had = cx.catalog.subscription(oid).into_iter().flat_map(|old| old.tables.keys().copied());
    let gone: Vec<_> = had.filter(|table| !subscription.tables.contains_key(table)).collect();
    cx.save(Subscription { revision: rand::random(), ..subscription }).await?;
    for table in gone {
        Progress { subscription: oid, table: Some(table) }.erase(&mut cx.txn).await?;
    }
    Ok(())
}

/// Makes its tables those that the source now publishes, and returns the connection that asked.
async fn refresh(
    cx: &mut Context,
    subscription: &mut Subscription,
    wants_copy: bool,
) -> Result<Connection> {
    let backend = cx.session.backend.clone();
    let mut source =
        backend.interruptible(publisher::connect(subscription, Mode::Replication)).await??;
    let names =
        backend.interruptible(publisher::tables(&mut source, &subscription.publications)).await??;
    let known = std::mem::take(&mut subscription.tables);
    for [schema, name] in names {
        let oid = publisher::counterpart(&cx.catalog, &schema, &name)?.oid;
        subscription
            .tables
            .insert(oid, known.get(&oid).copied().unwrap_or(SubscribedTable { wants_copy }));
    }
    Ok(source)
}

fn add_publications(subscription: &mut Subscription, names: &[Node]) -> Result<()> {
    for name in strings(names) {
        if subscription.publications.iter().any(|it| it == name) {
            bail!(
                DUPLICATE_OBJECT,
                "publication \"{name}\" is already in subscription \"{}\"",
                subscription.name
            );
        }
        subscription.publications.push(name.into());
    }
    Ok(())
}

fn drop_publications(subscription: &mut Subscription, names: &[Node]) -> Result<()> {
    for name in strings(names) {
        let Some(at) = subscription.publications.iter().position(|it| it == name) else {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "publication \"{name}\" is not in subscription \"{}\"",
                subscription.name
            );
        };
        subscription.publications.remove(at);
    }
    if subscription.publications.is_empty() {
        bail!(INVALID_OBJECT_DEFINITION, "cannot drop all the publications from a subscription");
    }
    Ok(())
}
