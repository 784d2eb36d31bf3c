//! Asking a node from outside, in SQL or over HTTP.

use tokio::process::Command;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

use crate::program::run;
use crate::status::Node;

pub async fn connect(dsn: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(dsn, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// A script's rows, as `psql -At` would print them.
pub async fn query(client: &Client, sql: &str) -> Result<String, tokio_postgres::Error> {
    let rows = client.simple_query(sql).await?.into_iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap_or("")).collect::<Vec<_>>().join("|"))
        }
        _ => None,
    });
    Ok(rows.collect::<Vec<_>>().join("\n"))
}

/// The status code and body of a GET, by curl with these extra arguments.
pub async fn http(url: &str, arguments: &[&str]) -> (u16, String) {
    let output = run(Command::new("curl")
        .args(["-s", "--noproxy", "*", "-w", "%{http_code}", url])
        .args(arguments))
    .await;
    let mut body = String::from_utf8_lossy(&output.stdout).into_owned();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

/// A node's metric, named without its prefix.
pub async fn metric(node: &Node, name: &str) -> f64 {
    let (_, text) = http(&format!("{}metrics", node.http), &[]).await;
    let value = text.lines().find_map(|line| line.strip_prefix(&format!("ledgerline_{name} ")));
    value.unwrap_or_else(|| panic!("no {name} in:\n{text}")).parse().unwrap()
}
