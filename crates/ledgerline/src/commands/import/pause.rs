//! Closing the source to its writers, and opening it again.

use anyhow::{Context, ensure};

use super::admission::Admission;
use super::login::{self, IS_SUPERUSER};
use super::record::{Pause, Record};
use super::sides::{Side, assertion};
use super::turn::OVERTAKEN;
use super::{Import, POLL, guard, new_tables};

/// Lists what would go on writing to the source once it is closed.
pub async fn unstoppable(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let sql = format!("WITH here AS (SELECT oid FROM pg_database WHERE datname = current_database())
        SELECT format('subscription %I: it would go on writing to the source; disable it', subname)
            FROM pg_subscription WHERE subenabled AND subdbid = (TABLE here)
        UNION SELECT format('role %I: it would go on writing to the source; '
                'reset its default_transaction_read_only', rolname)
            FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole, pg_options_to_table(setconfig)
            WHERE rolcanlogin AND setdatabase IN (0, (TABLE here)) AND CASE WHEN {IS_SUPERUSER} THEN rolsuper
                    ELSE NOT rolsuper AND pg_has_role(r.oid, (SELECT datdba FROM pg_database WHERE oid = (TABLE here)), 'USAGE') END
                AND CASE option_name WHEN 'default_transaction_read_only' THEN NOT option_value::bool END
        UNION SELECT format('%s: the login cannot end this, and the pause would wait for it; try again later', query)
            FROM pg_stat_activity WHERE NOT {IS_SUPERUSER} AND datid = (TABLE here)
                AND backend_type = 'autovacuum worker' AND query LIKE '%(to prevent wraparound)'");
    source.column(&sql).await
}

pub async fn alter_database(side: &mut Side) -> anyhow::Result<String> {
    side.value("SELECT 'ALTER DATABASE ' || quote_ident(current_database())").await
}

impl Pause {
    /// Notes how the source is now.
    pub async fn plan(source: &mut Side) -> anyhow::Result<Pause> {
        let mut pause = Pause::of_settings(source).await?;
        pause.looked_closed = source.value(&format!("SELECT {}", guard::is_closed())).await? == "t";
        pause.had_moved = pause.looked_closed && !guard::note(source).await?.is_empty();
        if !login::is_superuser(source).await? {
            pause.admission = Some(Admission::read(source).await?);
        }
        Ok(pause)
    }

    async fn of_settings(source: &mut Side) -> anyhow::Result<Pause> {
        let sql = "SELECT datconnlimit, (
                SELECT option_value::bool FROM pg_db_role_setting, pg_options_to_table(setconfig)
                WHERE setdatabase = d.oid AND setrole = 0 AND option_name = 'default_transaction_read_only')
            FROM pg_database d WHERE datname = current_database()";
        let [limit, read_only] =
            source.query(sql).await?.pop().context("the source has no database")?;
        let (id, limit) = (rand::random(), limit.parse()?);
        Ok(Pause { id, limit, was_read_only: read_only == "t", ..Pause::default() })
    }

    /// Returns what the guard of a closed source has noted.
    pub async fn stored_note(source: &mut Side) -> anyhow::Result<Option<Pause>> {
        let is_closed = source.value(&format!("SELECT {}", guard::is_closed())).await? == "t";
        Ok(serde_json::from_str(&guard::note(source).await?).ok().filter(|_| is_closed))
    }

    /// Returns how a source that has moved was before that. The note of it may have been dropped with the guard, and an
    /// earlier release made none. But Ledgerline's database was given the same limit, setting and grants.
    pub async fn stored(source: &mut Side, mut target: Option<&mut Side>) -> anyhow::Result<Pause> {
        if let Some(pause) = Pause::stored_note(source).await? {
            return Ok(pause);
        }
        let is_closed_by_grants = Pause::of_settings(source).await?.limit != 0;
        let mut pause = Pause { limit: -1, has_moved: true, ..Pause::default() };
        if let Some(target) = target.as_deref_mut() {
            pause = Pause::of_settings(target).await?;
            pause.admission = Some(Admission::read(target).await?).filter(|_| is_closed_by_grants);
        } else if is_closed_by_grants {
            say!(
                "The source's note of who could connect is gone, so grant CONNECT again yourself."
            );
        }
        if is_closed_by_grants {
            pause.barred_creators = new_tables::barred(source, target).await?;
        }
        Ok(pause)
    }

    /// The statements that open the source. `alter` is from [`alter_database`].
    pub fn undo(&self, alter: &str) -> String {
        let setting = match self.was_read_only {
            true => "SET default_transaction_read_only = on",
            false => "RESET default_transaction_read_only",
        };
        let let_in = match &self.admission {
            Some(admission) => admission.restore(),
            None => format!("{alter} CONNECTION LIMIT {}", self.limit),
        };
        let unmark = if self.had_moved { String::new() } else { guard::unmark() };
        let is_open = format!("{} OR NOT {}", self.was_closed(), guard::is_closed());
        let effect = assertion(&is_open, "the source has not opened");
        format!("{alter} {setting}; {let_in}; {unmark}; {effect}")
    }

    /// Drops the triggers once the source has been opened.
    async fn remove_guard(&self, source: &mut Side) {
        if !self.had_moved {
            guard::remove(source, self.was_closed()).await;
        }
    }

    fn was_closed(&self) -> bool {
        self.looked_closed || self.limit == 0 && self.was_read_only
    }

    /// Returns once the source has no session that could write, and Ledgerline has all its commits.
    pub async fn begin(&self, import: &mut Import) -> anyhow::Result<()> {
        let alter = alter_database(&mut import.source).await?;
        let close = |record: &mut Record| {
            ensure!(record.pause.get_or_insert_with(|| self.clone()).id == self.id, OVERTAKEN);
            // A client can override the setting, and a superuser the limit, so both are used.
            let shut_out = match &self.admission {
                Some(admission) => admission.revoke(),
                None => format!("{alter} CONNECTION LIMIT 0"),
            };
            let effect = assertion(
                &guard::is_closed(),
                "the login cannot take CONNECT from the source's clients",
            );
            Ok(format!("{alter} SET default_transaction_read_only = on; {shut_out}; {effect}"))
        };
        Record::change(import, close).await?;
        drain(import, self).await?;
        // A source that has moved before keeps the note of how it was while it was open, for its return.
        let mut note = guard::note(&mut import.source).await?;
        if !self.had_moved {
            note = serde_json::to_string(self)?;
        }
        // Superusers' clients may have connected again, and written, before the guard had its locks.
        guard::install(import, self, &note).await?;
        drain(import, self).await
    }

    /// From here on, no later call opens the source.
    /// With `watches`, an event trigger guards its later tables.
    pub async fn make_final(&self, import: &mut Import, watches: bool) -> anyhow::Result<()> {
        let later =
            if watches { new_tables::watch() } else { new_tables::bar(&self.barred_creators) };
        let mark = |record: &mut Record| {
            let pause = record.pause.as_mut().filter(|it| it.id == self.id).context(OVERTAKEN)?;
            Ok(match std::mem::replace(&mut pause.has_moved, true) {
                true => String::new(),
                false => format!("{}; {later}", guard::require_whole()),
            })
        };
        Record::change(import, mark).await
    }

    /// Opens the source, for the call that has closed it. Returns false if a later call has taken it over.
    pub async fn end(&self, import: &mut Import) -> anyhow::Result<bool> {
        let undo = self.undo(&alter_database(&mut import.source).await?);
        let open = |record: &mut Record| {
            // The reply to `make_final` may have been lost, so what it did is undone too.
            Ok(match record.pause.take_if(|it| it.id == self.id) {
                Some(pause) if pause.has_moved => {
                    format!("{}; {undo}", new_tables::unbar(&self.barred_creators))
                }
                Some(_) => undo.clone(),
                None => String::new(),
            })
        };
        // A later call that has moved the database has dropped the record with the publication.
        let is_overtaken = |record: Record| record.pause.is_some_and(|pause| pause.id != self.id);
        if Record::read(import).await?.is_none_or(is_overtaken) {
            return Ok(false);
        }
        Record::change(import, open).await?;
        self.remove_guard(&mut import.source).await;
        Ok(true)
    }
}

/// Opens the source if a `--finish` has left it closed without moving. Says whether one has moved.
pub async fn settle(import: &mut Import) -> anyhow::Result<bool> {
    let Some(pause) = Record::read(import).await?.and_then(|it| it.pause) else { return Ok(false) };
    if !pause.has_moved {
        let alter = alter_database(&mut import.source).await?;
        let open = |record: &mut Record| {
            let Some(pause) = record.pause.take() else { return Ok(String::new()) };
            ensure!(!pause.has_moved, OVERTAKEN);
            Ok(pause.undo(&alter))
        };
        Record::change(import, open).await?;
        guard::remove_sequence_triggers(&mut import.source).await?;
        say!("An unfinished --finish had closed the source. It takes writes again.");
        pause.remove_guard(&mut import.source).await;
    }
    Ok(pause.has_moved)
}

async fn drain(import: &mut Import, pause: &Pause) -> anyhow::Result<()> {
    let closed = import.source.value("SELECT clock_timestamp()").await?;
    // Background workers keep their settings as clients do. A sender is left to the guard, as its consumer needs the last commits.
    // A role that may not see a session's start may not end it either, and so fails here.
    let end_sessions = format!(
        "{}; SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
         WHERE datname = current_database() AND pid <> pg_backend_pid() AND usesysid IS NOT NULL AND {}
             AND coalesce(backend_type <> 'walsender' AND backend_start <= '{closed}', true)",
        // A call that was overtaken must leave the clients of an open source alone.
        assertion(&pause.stands(&import.slot), OVERTAKEN),
        guard::may_end()
    );
    // Its commit flushes the log, which may hold asynchronous commits.
    let mark = "SET LOCAL synchronous_commit = local; SELECT pg_logical_emit_message(true, 'ledgerline', '')";
    // A session that was just starting may show only later, so they are looked for again at the end.
    let mut has_all = false;
    loop {
        if import.source.value(&end_sessions).await? != "0" {
            has_all = false;
            tokio::time::sleep(POLL).await;
        } else if has_all {
            return Ok(());
        } else {
            // This comes before the mark, which is then after the commit of any that has gone.
            let prepared = "pg_prepared_xacts WHERE database = current_database()";
            ensure!(!import.source.exists(prepared).await?, "the source has prepared transactions");
            let end = import.source.value(mark).await?;
            import.reach(&end).await?;
            has_all = true;
        }
    }
}
