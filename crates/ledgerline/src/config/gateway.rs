//! A gateway's description: its flags, and the section that `up --gateway` adds to a cluster's file.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::value_parser;
use serde::{Deserialize, Serialize};

use super::{Address, Cluster, Role};

/// The name of a local cluster's gateway, as a process and in its certificate's directory.
pub const LOCAL_NAME: &str = "gateway";
const DEFAULT_GATHER_US: u32 = 500;

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Gateway {
    /// For clients of the writer
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6432")]
    pub listen: Address,
    /// For clients of the replicas [default: the port after --listen]
    #[arg(long, value_name = "HOST:PORT")]
    replicas: Option<Address>,
    /// For metrics [default: the second port after --listen]
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<Address>,
    /// Each has one link to every node, which one core of that node serves [default: half the cores,
    /// from 2 to 8]
    #[arg(long, value_parser = value_parser!(u16).range(1..=64))]
    threads: Option<u16>,
    /// The longest that a busy thread lets requests gather for one packet [default: 500]
    #[arg(long, value_name = "MICROSECONDS", value_parser = value_parser!(u32).range(..=5000))]
    gather_us: Option<u32>,
}

#[derive(clap::Args)]
pub struct GatewayFlags {
    /// The SQL addresses of all database nodes
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    pub nodes: Vec<Address>,
    #[command(flatten)]
    pub gateway: Gateway,
    /// The directory made by `ledgerline certs --gateway`. Turns on TLS
    #[arg(long, value_name = "DIR")]
    pub secrets: Option<PathBuf>,
    /// Allow traffic without TLS beyond loopback
    #[arg(long)]
    pub insecure: bool,
}

impl Gateway {
    pub fn at(listen: Address) -> Self {
        Self { listen, replicas: None, http: None, threads: None, gather_us: None }
    }

    /// Returns the addresses for the writer's clients, for the replicas' and for metrics.
    pub fn addresses(&self) -> [Address; 3] {
        let after = |offset| self.listen.with_port(self.listen.port.wrapping_add(offset));
        let replicas = self.replicas.clone().unwrap_or_else(|| after(1));
        [self.listen.clone(), replicas, self.http.clone().unwrap_or_else(|| after(2))]
    }

    pub fn threads(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.threads.map_or((cores / 2).clamp(2, 8), |threads| threads.max(1).into())
    }

    pub fn gather(&self) -> std::time::Duration {
        std::time::Duration::from_micros(self.gather_us.unwrap_or(DEFAULT_GATHER_US).into())
    }
}

impl GatewayFlags {
    pub fn check_exposure(&self) -> anyhow::Result<()> {
        for address in self.gateway.addresses().iter().chain(&self.nodes) {
            ensure!(
                address.is_loopback() || self.secrets.is_some() || self.insecure,
                "{address} is not loopback, and there is no TLS; give --secrets a directory made by \
                 `ledgerline certs --gateway`, or accept the risk with --insecure"
            );
        }
        Ok(())
    }
}

impl Cluster {
    /// Returns where the certificate of the gateway in this file is, if the cluster uses TLS.
    pub fn gateway_secrets(&self) -> Option<PathBuf> {
        let secrets = self.secrets.as_ref().filter(|_| self.uses_tls())?;
        Some(super::secrets::gateway_directory(secrets, LOCAL_NAME))
    }

    /// Returns the flags with which the gateway in this file runs.
    pub fn gateway_flags(&self) -> anyhow::Result<GatewayFlags> {
        let nodes = self.with_role(Role::Db).map(|node| node.public(&node.sql_listen()));
        Ok(GatewayFlags {
            nodes: nodes.collect(),
            gateway: self
                .gateway
                .clone()
                .context("this cluster has no gateway; run `up --gateway`")?,
            secrets: self.gateway_secrets(),
            insecure: self.insecure,
        })
    }

    /// Says whether `name` means the gateway in this file, and no node.
    pub fn is_gateway(&self, name: &str) -> bool {
        name == LOCAL_NAME && self.gateway.is_some() && self.node(name).is_err()
    }
}
