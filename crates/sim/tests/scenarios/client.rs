//! Single requests to an engine, for scripts.

use std::sync::Arc;

use ledgerline_engine::{Engine, Error, Isolation, TreeId};
use ledgerline_sim::cluster::{Above, Node};
use ledgerline_sim::plan::{Load, Plan};

pub fn idle_engines(plan: &mut Plan) {
    plan.load = Load::Transactions { connections: 0 };
}

pub fn engine(node: &Node) -> Arc<Engine> {
    let Above::Engine(engine) = node.database().unwrap().above else { panic!("not an engine") };
    engine
}

pub async fn put(node: &Node, key: &str, value: &str) -> Result<(), Error> {
    let mut transaction = engine(node).connect(0).begin(Isolation::ReadCommitted);
    transaction.put(TreeId::CATALOG, key.as_bytes(), value.as_bytes()).await?;
    transaction.commit().await?.wait().await
}

pub async fn get(node: &Node, key: &str) -> Result<String, Error> {
    let client = engine(node).connect(0);
    client.admit_requests().await;
    let mut transaction = client.begin(Isolation::ReadCommitted);
    let snapshot = transaction.statement()?;
    let value = transaction.get(&snapshot, TreeId::CATALOG, key.as_bytes()).await?;
    transaction.ticket().wait().await?;
    Ok(String::from_utf8(value.unwrap_or_default().to_vec()).unwrap())
}
