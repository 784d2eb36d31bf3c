//! `deploy/pgbouncer.ini`, with nothing changed but its ports and its folder.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use ledgerline_testbed::{Cluster, until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;

const CONFIGURATION: &str = include_str!("../../../../deploy/pgbouncer.ini");

#[tokio::test(flavor = "multi_thread")]
async fn the_settings_that_jdbc_sends_at_login_are_accepted() {
    let cluster = Cluster::up("--replicas 0 --storage-nodes 6 --groups 1").await;
    // PgBouncer refuses to run as root, so its files must be open to all.
    let folder =
        tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o755)).tempdir().unwrap();
    let (folder, port) = (folder.path(), cluster.site.spare_port(7));
    let server = cluster.dsn.parse::<tokio_postgres::Config>().unwrap().get_ports()[0];
    let text = CONFIGURATION
        .replace("/etc/pgbouncer", folder.to_str().unwrap())
        .replace("port=5432", &format!("port={server}"))
        .replace("= 6432", &format!("= {port}"));
    std::fs::write(folder.join("pgbouncer.ini"), text).unwrap();
    std::fs::write(folder.join("userlist.txt"), "\"app\" \"secret\"\n").unwrap();
    let authority = std::fs::read(cluster.dir.join("secrets/ca.pem")).unwrap();
    std::fs::write(folder.join("ca.pem"), authority).unwrap();
    let program =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/pgbouncer/usr/sbin/pgbouncer");
    let mut pooler = Command::new(program);
    if rustix::process::geteuid().is_root() {
        pooler.args(["--user", "nobody"]);
    }
    pooler.arg("--quiet").arg(folder.join("pgbouncer.ini")).kill_on_drop(true);
    let _pooler = pooler.spawn().expect("PgBouncer is not there; run scripts/setup.sh pooler");

    let connect = async || TcpStream::connect(("127.0.0.1", port)).await.ok();
    let mut stream = until("PgBouncer listens", connect).await;
    let login = "\0\x03\0\0user\0app\0database\0ledgerline\0client_encoding\0UTF8\0\
        DateStyle\0ISO\0TimeZone\0UTC\0extra_float_digits\x002\0\0";
    stream.write_u32(4 + login.len() as u32).await.unwrap();
    stream.write_all(login.as_bytes()).await.unwrap();
    assert_eq!(char::from(stream.read_u8().await.unwrap()), 'R', "it asks for no password");
}
