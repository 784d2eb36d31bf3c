//! Closing the source to new clients without being a superuser.
//!
//! `CONNECTION LIMIT 0` would shut such a login out too, and it could never open the source again. So it revokes
//! `CONNECT` from all but the database's owner, whose rights it has.

use ledgerline_value::builtin::{quote_ident, quote_literal};
use serde::{Deserialize, Serialize};

use super::sides::Side;

/// The rows of `aclexplode` that let others than its owner connect to the database `d`.
pub const GRANTS: &str = "aclexplode(coalesce(d.datacl, acldefault('d', d.datdba)))
    WHERE privilege_type = 'CONNECT' AND grantee <> d.datdba";

/// Who could connect before the source was closed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Admission {
    /// Each role's name with whether it has the grant option. The name of `PUBLIC` is empty.
    grantees: Vec<(String, bool)>,
}

impl Admission {
    pub async fn read(source: &mut Side) -> anyhow::Result<Admission> {
        let sql = format!(
            "SELECT (SELECT rolname FROM pg_roles r WHERE r.oid = grantee), is_grantable
             FROM pg_database d, {GRANTS} AND datname = current_database()"
        );
        let rows = source.query(&sql).await?.into_iter();
        Ok(Admission { grantees: rows.map(|[name, option]| (name, option == "t")).collect() })
    }

    /// Whether the role had `CONNECT`. `name` may be `PUBLIC`.
    pub fn has(&self, name: &str) -> bool {
        self.grantees.iter().any(|(it, _)| it == name || it.is_empty() && name == "PUBLIC")
    }

    /// Leaves out what has been revoked on Ledgerline, which `ours` describes. The same `REVOKE` did nothing on
    /// the closed source, where the pause had already taken the right.
    pub fn keep_only(&mut self, ours: &Admission) {
        self.grantees.retain_mut(|(name, has_option)| {
            let mut there = ours.grantees.iter().filter(|(it, _)| it == name).peekable();
            if there.peek().is_none() {
                let name = if name.is_empty() { "PUBLIC".into() } else { quote_ident(name) };
                say!("{name} does not get CONNECT on the source again, since it lacks that on Ledgerline.");
                return false;
            }
            *has_option &= there.any(|(_, has_option)| *has_option);
            true
        });
    }

    pub fn revoke(&self) -> String {
        self.for_each_grantee(|_| "REVOKE CONNECT ON DATABASE %I FROM %s")
    }

    pub fn restore(&self) -> String {
        self.for_each_grantee(|has_option| match has_option {
            true => "GRANT CONNECT ON DATABASE %I TO %s WITH GRANT OPTION",
            false => "GRANT CONNECT ON DATABASE %I TO %s",
        })
    }

    /// Returns a statement that passes over the roles that have been dropped since.
    fn for_each_grantee(&self, template: impl Fn(bool) -> &'static str) -> String {
        let mut body = String::new();
        for (name, has_option) in &self.grantees {
            let (name, template) = (quote_literal(name), template(*has_option));
            body += &format!(
                "IF {name} = '' OR EXISTS (SELECT FROM pg_roles WHERE rolname = {name}) THEN
                     EXECUTE format('{template}', current_database(),
                         coalesce(quote_ident(nullif({name}, '')), 'PUBLIC'));
                 END IF;"
            );
        }
        // A login that holds the grant option itself would act in its own name, and miss the owner's grants.
        let as_owner = format!(
            "DECLARE login text := current_setting('role'); BEGIN
                 PERFORM set_config('role', pg_get_userbyid(datdba), true) FROM pg_database WHERE datname = current_database();
                 {body}
                 PERFORM set_config('role', login, true);
             END"
        );
        format!("DO {}", quote_literal(&as_owner))
    }
}
