//! Certificates that expire, and that are replaced while the cluster runs.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use ledgerline_testbed::{
    Cluster, Etcd, Site, Status, complaint, http, ledgerline, metric, succeed, until,
};
use tokio::process::Command;

const SMALL: &str = "--storage-nodes 6 --replicas 1 --groups 8";
const DAY: f64 = 24.0 * 3600.0;

fn copy(from: &Path, to: &Path, names: &[&str]) {
    for name in names {
        fs::copy(from.join(name), to.join(name)).unwrap();
    }
}

async fn until_reloaded(cluster: &Cluster, status: &Status, times: usize) {
    let count = |name| cluster.log(name).matches("reloaded certificates").count();
    let all_have = async || status.nodes.iter().all(|it| count(&it.name) >= times).then_some(());
    until("every node has reloaded", all_have).await;
}

/// Fails unless the server's certificate is from `authority`, and SCRAM is bound to that one.
async fn log_in(dsn: &str, authority: &Path) {
    let mut psql = Command::new("psql");
    psql.args(["-XAtw", "-c", "", dsn]).env("PGSSLMODE", "verify-full");
    succeed(psql.env("PGSSLROOTCERT", authority).env("PGCHANNELBINDING", "require")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_certificate_and_then_its_authority_are_replaced_under_load_without_a_restart() {
    let site = Site::reserve().await;
    let (secrets, new, both) = (site.path("cluster/secrets"), site.path("new"), site.path("both"));
    succeed(ledgerline("certs --valid-for forever --out").arg(&secrets)).await;
    succeed(ledgerline("certs --out").arg(&new)).await;
    let authorities = [&secrets, &new].map(|it| fs::read_to_string(it.join("ca.pem")).unwrap());
    fs::write(&both, authorities.concat()).unwrap();
    let mut etcd = Etcd::start(&site, Some(&secrets));
    let cluster = Cluster::up_at(site, &format!("{SMALL} --etcd {}", etcd.urls)).await;

    // HTTPS is served only beyond loopback, which this short form of its address passes for.
    let [port, https] = [6, 7].map(|place| cluster.site.spare_port(place));
    let mut web = ledgerline(&format!("meta --listen 127.0.0.1:{port} --http 127.1:{https}"));
    web.arg("--data").arg(cluster.site.path("web")).arg("--secrets").arg(&secrets);
    let web_log = fs::File::create(cluster.dir.join("logs/web.log")).unwrap();
    let _web = web.stdout(Stdio::null()).stderr(web_log).kill_on_drop(true).spawn().unwrap();
    let scrape = async |authority: &Path| {
        let url = format!("https://127.0.0.1:{https}/metrics");
        (http(&url, &["--cacert", authority.to_str().unwrap()]).await.0 == 200).then_some(())
    };
    until("HTTPS is served", async || scrape(&both).await).await;
    assert_eq!(scrape(&new.join("ca.pem")).await, None);

    let load = cluster.pay("").await;
    let before = cluster.until_healthy().await;
    let mut watched = before.clone();
    watched.nodes.push(ledgerline_testbed::Node { name: "web".into(), ..before.writer().clone() });
    let rotate = async {
        succeed(ledgerline("certs --valid-for 90d --out").arg(&secrets)).await;
        until_reloaded(&cluster, &watched, 1).await;
        fs::write(secrets.join("ca.pem"), authorities.concat()).unwrap();
        until_reloaded(&cluster, &watched, 2).await;
        copy(&new, &secrets, &["node.pem", "node.key"]);
        until_reloaded(&cluster, &watched, 3).await;
        copy(&new, &secrets, &["ca.pem"]);
        until_reloaded(&cluster, &watched, 4).await;
    };
    let keep_logging_in = async {
        loop {
            log_in(before.writer().dsn.as_ref().unwrap(), &both).await;
            load.until_more(10).await;
        }
    };
    tokio::select! {
        () = rotate => {}
        () = keep_logging_in => {}
    }

    // Nobody trusts the old authority now, so only new certificates can open each kind of connection.
    log_in(before.writer().dsn.as_ref().unwrap(), &new.join("ca.pem")).await;
    until("HTTPS has the new certificate", async || scrape(&new.join("ca.pem")).await).await;
    for member in 0..3 {
        etcd.kill(member).await;
        etcd.revive(member);
    }
    cluster.kill(&["store-a1"]).await;
    cluster.start(&["store-a1"]).await;
    let after = cluster.until_healthy().await;
    for node in before.nodes.iter().filter(|node| node.name != "store-a1") {
        assert_eq!(after.node(&node.name).pid, node.pid);
    }
    cluster.kill(&[&after.writer().name]).await;
    load.until_more(500).await;
    load.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_near_end_and_a_half_copied_renewal_are_reported_until_they_are_mended() {
    let cluster = Cluster::up(SMALL).await;
    let (secrets, office) = (cluster.dir.join("secrets"), cluster.site.path("office"));
    let status = cluster.until_healthy().await;
    let node = status.writer();
    let days_left = async || metric(node, "certificate_remaining_seconds").await / DAY;
    assert!(days_left().await > 365_000.0);

    succeed(ledgerline("certs --valid-for 10d --out").arg(&secrets)).await;
    until_reloaded(&cluster, &status, 1).await;
    assert!(cluster.until_healthy().await.complaints().contains("expires in 9 days"));
    assert_eq!(days_left().await.round(), 10.0);

    fs::create_dir(&office).unwrap();
    copy(&secrets, &office, &["ca.pem", "ca.key", "node.pem"]);
    succeed(ledgerline("certs --out").arg(&office)).await;
    copy(&office, &secrets, &["node.pem"]);
    let mut from_office = ledgerline(&format!("status --meta {}", status.node("meta").address));
    from_office.arg("--secrets").arg(&office);
    let why = "node.key is not the key of node.pem";
    let is_reported = async || {
        (succeed(&mut from_office).await.contains(why) && cluster.log(&node.name).contains(why))
            .then_some(())
    };
    until("the refusal is reported", is_reported).await;
    assert_eq!(metric(node, "certificate_refused").await, 1.0);
    assert!(complaint(&mut cluster.command("status")).await.contains(why));
    log_in(node.dsn.as_ref().unwrap(), &secrets.join("ca.pem")).await;

    copy(&office, &secrets, &["node.key"]);
    cluster.until_status("all is well", |it| !it.complaints().contains("ertificate")).await;
    until_reloaded(&cluster, &status, 2).await;
    assert_eq!(days_left().await.round(), 365.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_cluster_whose_certificate_has_expired_is_mended_by_up() {
    let cluster = Cluster::up(SMALL).await;
    let (secrets, authority) = (cluster.dir.join("secrets"), cluster.secret("ca.pem"));
    cluster.run("down").await;
    let (key, mut params) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
    params.not_after = rcgen::date_time_ymd(2020, 1, 1);
    fs::write(secrets.join("node.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(secrets.join("node.key"), key.serialize_pem()).unwrap();
    let refusal = complaint(&mut cluster.command("status")).await;
    assert!(refusal.contains("node.pem expired at 2020-01-01"), "{refusal}");

    cluster.run("up --detach").await;
    let status = cluster.until_healthy().await;
    assert!(metric(status.writer(), "certificate_remaining_seconds").await > 365_000.0 * DAY);
    assert_eq!(cluster.secret("ca.pem"), authority);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_keeps_the_last_life_and_a_failed_one_changes_nothing() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let certs = |flags: &str| {
        let mut command = ledgerline(&format!("certs {flags} --out"));
        command.arg(ours.path());
        command
    };
    let days = async |flags| {
        let text = succeed(&mut certs(flags)).await;
        let end: jiff::Timestamp = text.split_once("expires at ")?.1[..20].parse().unwrap();
        Some((end.duration_since(jiff::Timestamp::now()).as_secs_f64() / DAY).round())
    };
    assert_eq!(days("").await, None);
    assert_eq!([days("--valid-for 90d").await, days("").await], [Some(90.0); 2]);
    assert_eq!([days("--valid-for forever").await, days("").await], [None; 2]);
    // Release 0.1.0 wrote no such file, and certificates without an end.
    fs::remove_file(ours.path().join("valid-for")).unwrap();
    assert_eq!(days("").await, None);

    let certificate = || fs::read(ours.path().join("node.pem")).unwrap();
    let before = certificate();
    assert!(complaint(&mut certs("--valid-for 90")).await.contains("not a length of time"));
    succeed(ledgerline("certs --out").arg(theirs.path())).await;
    copy(theirs.path(), ours.path(), &["ca.key"]);
    assert!(complaint(&mut certs("")).await.contains("nothing was changed"));
    assert_eq!(certificate(), before);
}

#[tokio::test]
async fn a_renewal_in_a_partial_copy_keeps_the_authority_and_the_hosts() {
    let (original, office) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (original, office) = (original.path(), office.path());
    succeed(ledgerline("certs --hosts db.example,127.0.0.9,::1 --out").arg(original)).await;

    copy(original, office, &["ca.key"]);
    assert!(complaint(ledgerline("certs --out").arg(office)).await.contains("no ca.pem"));
    let [kept, first] = [office, original].map(|it| fs::read(it.join("ca.key")).unwrap());
    assert_eq!(kept, first);

    copy(original, office, &["ca.pem"]);
    assert!(complaint(ledgerline("certs --out").arg(office)).await.contains("--hosts"));

    copy(original, office, &["node.pem", "node.key"]);
    succeed(ledgerline("certs --out").arg(office)).await;
    let mut show = tokio::process::Command::new("openssl");
    show.args(["x509", "-noout", "-ext", "subjectAltName", "-in"]).arg(office.join("node.pem"));
    let names = succeed(&mut show).await;
    for name in ["DNS:db.example", "Address:127.0.0.9", "Address:0:0:0:0:0:0:0:1"] {
        assert!(names.contains(name), "{names}");
    }
}
