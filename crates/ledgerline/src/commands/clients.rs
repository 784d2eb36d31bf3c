//! `psql` and `bench`, pointed at a cluster without its password passing through any arguments.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use ledgerline_audit::bench;
use ledgerline_audit::client::Target;
use ledgerline_host::real::NODE_NAME;
use ledgerline_source::ConnInfo;

use crate::config::Cluster;
use crate::config::certificates::AUTHORITY;
use crate::config::secrets::{DATABASE, SUPERUSER};
use crate::status::{Observer, Status};

/// The cluster's database nodes, and nobody who pretends to be one: this is the superuser's password.
pub fn own_target(cluster: &Cluster, status: &Status) -> anyhow::Result<Target> {
    cluster.password()?;
    let dsn = status.dsn.as_ref().context("no database node answers; see `ledgerline status`")?;
    Ok(Target::parse(dsn, authority(cluster).as_deref())?.only_nodes_named(NODE_NAME))
}

/// The same as [`own_target`], for the client that can read a `COPY`.
pub fn own_conninfo(cluster: &Cluster, status: &Status) -> anyhow::Result<ConnInfo> {
    let password = cluster.password()?;
    let dsn = status.dsn.as_ref().context("no database node answers; see `ledgerline status`")?;
    let info = ConnInfo::parse(dsn)?
        .or_default("password", &password)
        .or_default("require_auth", "scram-sha-256");
    Ok(match authority(cluster) {
        Some(path) => info.only_servers_named(NODE_NAME, &path.to_string_lossy()),
        None => info,
    })
}

fn authority(cluster: &Cluster) -> Option<PathBuf> {
    cluster.secrets.as_ref().filter(|_| cluster.uses_tls()).map(|folder| folder.join(AUTHORITY))
}

pub async fn psql(observer: &Observer, arguments: &[String]) -> anyhow::Result<()> {
    let status = observer.observe(false).await;
    let answering = status.nodes.iter().filter(|node| node.up).filter_map(|node| node.sql.as_ref());
    let (hosts, ports): (Vec<_>, Vec<_>) =
        answering.map(|it| (it.host.trim_matches(['[', ']']), it.port.to_string())).unzip();
    ensure!(!hosts.is_empty(), "no database node answers; see `ledgerline status`");
    let mut psql = std::process::Command::new("psql");
    // These outrank the variables below, and would lead to another server.
    psql.env_remove("PGSERVICE").env_remove("PGHOSTADDR");
    psql.args(arguments).envs([
        ("PGHOST", &*hosts.join(",")),
        ("PGPORT", &ports.join(",")),
        ("PGUSER", SUPERUSER),
        ("PGDATABASE", DATABASE),
        ("PGPASSWORD", &observer.cluster.password()?),
        ("PGTARGETSESSIONATTRS", if status.read_only { "any" } else { "read-write" }),
        ("PGREQUIREAUTH", "scram-sha-256"),
    ]);
    if let Some(authority) = authority(&observer.cluster) {
        // The authority signs gateways' certificates too, so the name matters.
        psql.env("PGSSLMODE", "verify-full").env("PGSSLROOTCERT", authority);
        if !arguments.iter().any(|argument| names_host(argument)) {
            // libpq dials the address, and looks for the host's name in the certificate.
            let mut addresses = Vec::new();
            for (host, port) in hosts.iter().zip(&ports) {
                let resolved = tokio::net::lookup_host((*host, 0)).await.into_iter().flatten();
                addresses.extend(resolved.map(|address| (address.ip().to_string(), port.as_str())));
            }
            ensure!(!addresses.is_empty(), "cannot resolve {}", hosts.join(" or "));
            let (addresses, ports): (Vec<_>, Vec<_>) = addresses.into_iter().unzip();
            psql.envs([
                ("PGHOST", vec![NODE_NAME; addresses.len()].join(",")),
                ("PGHOSTADDR", addresses.join(",")),
                ("PGPORT", ports.join(",")),
            ]);
        }
    }
    Err(psql.exec()).context("cannot run psql; Debian has it in postgresql-client")
}

/// Says whether an argument of psql's chooses the server, whose certificate must then have that name.
fn names_host(argument: &str) -> bool {
    let starts = ["-h", "--host", "host=", "postgres://", "postgresql://"];
    starts.iter().any(|start| argument.starts_with(start))
}

pub async fn bench(mut args: bench::Args, cluster: Option<Observer>) -> anyhow::Result<()> {
    if let Some(observer) = cluster {
        args.target = Some(own_target(&observer.cluster, &observer.observe(false).await)?);
    }
    let live = bench::Live::default();
    let report = tokio::select! {
        report = bench::run(&args, &live) => report?,
        _ = stop_when_interrupted(&live) => std::process::exit(130),
    };
    let Some(report) = report else { return Ok(()) };
    match &args.json {
        Some(path) if path.as_os_str() == "-" => {
            eprint!("{report}");
            println!("{}", serde_json::to_string(&report)?);
        }
        Some(path) => {
            print!("{report}");
            std::fs::write(path, serde_json::to_vec(&report)?)
                .context(path.display().to_string())?;
        }
        None => print!("{report}"),
    }
    ensure!(report.passed(), "the database did not keep its word");
    Ok(())
}

/// Once the run has begun, lets Ctrl-C end it early, with its figures and its check. Returns on the
/// second Ctrl-C.
async fn stop_when_interrupted(live: &bench::Live) -> std::io::Result<()> {
    live.next_second().await;
    tokio::signal::ctrl_c().await?;
    live.stop();
    tokio::signal::ctrl_c().await
}
