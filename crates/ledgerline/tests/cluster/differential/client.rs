//! Running one statement, and recording all that a client can see of the result.

use std::error::Error;
use std::path::Path;

use bytes::Bytes;
use futures::SinkExt;
use tokio::process::Command;
use tokio_postgres::types::{FromSql, Kind, Type};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

pub async fn connect(address: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(address, NoTls).await.expect("a connection");
    tokio::spawn(connection);
    client
}

/// A connection whose names resolve in a schema of its own.
pub async fn connect_in(address: &str, schema: &str) -> Client {
    let client = connect(address).await;
    let set_up = format!("CREATE SCHEMA IF NOT EXISTS {schema}; SET search_path = {schema}");
    client.batch_execute(&set_up).await.expect("a schema");
    client
}

#[derive(Clone, Copy)]
pub enum Format {
    /// By the simple protocol.
    Text,
    /// By the extended protocol.
    Binary,
}

#[derive(Debug, Default, PartialEq)]
pub struct Answer {
    /// Names and types.
    pub columns: Vec<(String, String)>,
    pub rows: Vec<Vec<Option<String>>>,
    /// From the command's tag; only with [`Format::Text`].
    pub count: u64,
}

#[derive(Debug)]
pub struct Failure {
    pub state: String,
    pub message: String,
}

/// Messages may differ.
impl PartialEq for Failure {
    fn eq(&self, other: &Failure) -> bool {
        self.state == other.state
    }
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Failure {
        let error =
            error.as_db_error().unwrap_or_else(|| panic!("the connection failed: {error:?}"));
        Failure { state: error.code().code().into(), message: error.message().into() }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.state, self.message)
    }
}

impl Error for Failure {}

pub async fn run(client: &Client, sql: &str, format: Format) -> Result<Answer, Failure> {
    let statement = client.prepare(sql).await?;
    let columns = statement
        .columns()
        .iter()
        .map(|column| (column.name().into(), column.type_().name().into()))
        .collect();
    let Format::Binary = format else {
        return Ok(Answer { columns, ..run_simply(client, sql).await? });
    };
    let rows = client.query(&statement, &[]).await?;
    let cells = |row: &tokio_postgres::Row| {
        (0..row.len()).map(|index| row.get::<_, Option<Hex>>(index).map(|hex| hex.0)).collect()
    };
    Ok(Answer { columns, rows: rows.iter().map(cells).collect(), count: 0 })
}

/// Leaves the columns undescribed.
pub async fn run_simply(client: &Client, sql: &str) -> Result<Answer, Failure> {
    let mut answer = Answer::default();
    for message in client.simple_query(sql).await? {
        match message {
            SimpleQueryMessage::Row(row) => answer
                .rows
                .push((0..row.len()).map(|index| row.get(index).map(String::from)).collect()),
            SimpleQueryMessage::CommandComplete(count) => answer.count = count,
            _ => {}
        }
    }
    Ok(answer)
}

/// Sorts the rows. A `COPY` has its rows in the lines after the first.
pub async fn run_unordered(client: &Client, sql: &str) -> Result<Answer, Failure> {
    if let Some((copy, rows)) = sql.split_once('\n').filter(|_| sql.starts_with("COPY")) {
        let mut sink = std::pin::pin!(client.copy_in(copy).await?);
        sink.send(Bytes::from(rows.to_owned())).await?;
        return Ok(Answer { count: sink.finish().await?, ..Answer::default() });
    }
    let mut answer = run_simply(client, sql).await?;
    answer.rows.sort();
    Ok(answer)
}

pub async fn restore(dsn: &str, dump: &Path) -> Result<(), String> {
    let mut psql = Command::new("psql");
    psql.args(["-Xq1", "-v", "ON_ERROR_STOP=1", dsn, "-f"]).arg(dump);
    let output = psql.output().await.expect("psql");
    if output.status.success() {
        Ok(())
    } else {
        Err(String::from_utf8_lossy(&output.stderr).into())
    }
}

/// A binary value, less the bits that mean nothing: a NaN's sign, and an array's hint of nulls.
struct Hex(String);

impl FromSql<'_> for Hex {
    fn from_sql(ty: &Type, raw: &[u8]) -> Result<Hex, Box<dyn Error + Sync + Send>> {
        let is_nan = (*ty == Type::FLOAT4 && f32::from_sql(ty, raw)?.is_nan())
            || (*ty == Type::FLOAT8 && f64::from_sql(ty, raw)?.is_nan());
        let mut bytes = if is_nan { Vec::new() } else { raw.to_vec() };
        if matches!(ty.kind(), Kind::Array(_)) {
            bytes[4..8].fill(0);
        }
        Ok(Hex(bytes.iter().map(|byte| format!("{byte:02x}")).collect()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}
