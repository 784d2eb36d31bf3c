//! A ticket is good only in its own cluster, and only for as long as its session lasts.

use std::future::poll_fn;
use std::sync::Arc;

use ledgerline_link::{Link, Opening, Position, Purpose};
use ledgerline_testbed::{Cluster, Node, ledgerline, query, succeed, until};
use tokio_postgres::Config;

use super::access::{converse, exchange, identity, link, log_in, resumes};
use crate::backups::{archived, until_archived};

const SHAPE: &str = "--storage-nodes 6 --groups 4";

fn as_teller(node: &Node) -> Config {
    let mut config: Config = node.dsn.as_ref().unwrap().parse().unwrap();
    config.user("teller").password("secret").clone()
}

fn opening(session: u128) -> Opening {
    let (client, purpose) = ("192.0.2.7:51234".parse().unwrap(), Purpose::Reads);
    Opening { session, client, is_secure: false, purpose, resumes: false, attempt: 0 }
}

/// Links to `node` as the gateway "one" of `cluster`, and waits until a ticket from there is good there.
async fn link_to(node: &Node, cluster: &Cluster) -> Arc<Link> {
    let secrets = cluster.dir.join("secrets");
    let tls = identity(&secrets, &secrets.join("gateways/one/gateway"));
    let link =
        until("the node takes the link", async || link(as_teller(node).get_ports()[0], &tls).await)
            .await;
    until("the node has its keys", async || {
        let (_, state) = log_in(&link, &opening(0), as_teller(node)).await;
        resumes(&link, &opening(0), &state).await.then_some(())
    })
    .await;
    link
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ticket_outlives_its_channel_and_dies_with_its_session_on_every_node() {
    let cluster = Cluster::up(&format!("{SHAPE} --replicas 1")).await;
    query(&cluster.writer().await, "CREATE ROLE teller LOGIN PASSWORD 'secret'").await.unwrap();
    succeed(ledgerline("certs --gateway one --out").arg(cluster.dir.join("secrets"))).await;
    let status = cluster.until_healthy().await;
    let nodes = [status.writer(), status.with_role("replica")[0]];
    let links = [link_to(nodes[0], &cluster).await, link_to(nodes[1], &cluster).await];
    let mut openings = (1..).map(opening);
    for (node, link) in nodes.iter().zip(&links) {
        let admin = cluster.session(node).await;
        let good_on = async |opening: &Opening, state: &[u8]| {
            [resumes(&links[0], opening, state).await, resumes(&links[1], opening, state).await]
        };

        // The node has not noticed that the first channel is of no more use.
        let opening = openings.next().unwrap();
        let (_channel, state) = log_in(link, &opening, as_teller(node)).await;
        assert_eq!(good_on(&opening, &state).await, [true; 2]);

        // The gateway reads neither the notice of a termination nor that of a timeout.
        let opening = openings.next().unwrap();
        let (_channel, state) = log_in(link, &opening, as_teller(node)).await;
        let terminate =
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'teller'";
        query(&admin, terminate).await.unwrap();
        assert_eq!(good_on(&opening, &state).await, [false; 2]);

        for (options, last_bytes) in
            [("-c idle_session_timeout=500", &b""[..]), ("", b"X\0\0\0\x04")]
        {
            let opening = openings.next().unwrap();
            let (channel, state) =
                log_in(link, &opening, as_teller(node).options(options).clone()).await;
            if !last_bytes.is_empty() {
                poll_fn(|task| channel.poll_send(task, last_bytes)).await.unwrap();
            }
            while poll_fn(|task| channel.poll_receive(task, &mut Vec::new())).await.unwrap() > 0 {}
            assert!(!resumes(link, &opening, &state).await);
            let is_void = async || (good_on(&opening, &state).await == [false; 2]).then_some(());
            until("the other node knows of the end", is_void).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_ends_what_a_session_has_left_behind_does_not_end_the_session() {
    let cluster = Cluster::up(&format!("{SHAPE} --replicas 1")).await;
    query(&cluster.writer().await, "CREATE ROLE teller LOGIN PASSWORD 'secret'").await.unwrap();
    succeed(ledgerline("certs --gateway one --out").arg(cluster.dir.join("secrets"))).await;
    let status = cluster.until_healthy().await;
    let nodes = [status.writer(), status.with_role("replica")[0]];
    let links = [link_to(nodes[0], &cluster).await, link_to(nodes[1], &cluster).await];
    let (left, mut conversation) = converse(&links[0], &opening(1), as_teller(nodes[0])).await;
    conversation.resume();
    let first_state = conversation.sendable().to_vec();
    let channel = links[1].open(&Opening { resumes: true, attempt: 1, ..opening(1) });
    let mut until_answered = async |request: &[u8]| {
        conversation.requests.extend(request);
        while conversation.position() != Position::Free || !conversation.requests.is_empty() {
            exchange(&channel, &mut conversation).await;
        }
    };
    until_answered(b"S\0\0\0\x04").await;

    // A message of no known type is as fatal as a timeout.
    poll_fn(|task| left.poll_send(task, b"?\0\0\0\x04")).await.unwrap();
    while poll_fn(|task| left.poll_receive(task, &mut Vec::new())).await.unwrap() > 0 {}
    assert!(!resumes(&links[0], &opening(1), &first_state).await);
    until_answered(b"S\0\0\0\x04").await;
    conversation.resume();
    assert!(resumes(&links[0], &opening(1), conversation.sendable()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ticket_is_useless_between_a_cluster_and_a_copy_that_trusts_the_same_gateway() {
    let (original, url, _) = archived(&format!("{SHAPE} --replicas 0")).await;
    let admin = original.writer().await;
    query(&admin, "CREATE ROLE teller LOGIN PASSWORD 'secret'").await.unwrap();
    until_archived(&admin, &format!("--from {url}")).await;
    let copy = original.annex(1).restore_from(&format!("--from {url} {SHAPE} --replicas 0")).await;
    succeed(ledgerline("certs --gateway one --out").arg(original.dir.join("secrets"))).await;
    let authorities = [&original, &copy].map(|cluster| cluster.dir.join("secrets/ca.pem"));
    let both = authorities.each_ref().map(|path| std::fs::read_to_string(path).unwrap()).join("\n");
    authorities.iter().for_each(|path| std::fs::write(path, &both).unwrap());

    let statuses = [original.until_healthy().await, copy.until_healthy().await];
    let nodes = statuses.each_ref().map(|status| status.writer());
    let links = [link_to(nodes[0], &original).await, link_to(nodes[1], &original).await];
    for (from, to) in [(0, 1), (1, 0)] {
        let (_, state) = log_in(&links[from], &opening(1), as_teller(nodes[from])).await;
        assert!(!resumes(&links[to], &opening(1), &state).await);
        assert!(resumes(&links[from], &opening(1), &state).await);
    }
}
