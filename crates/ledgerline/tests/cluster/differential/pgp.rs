//! Each server must decrypt what the other's `pgcrypto` has encrypted, and neither may accept a damaged message.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Servers;
use super::client::connect;

const OPTIONS: [&str; 8] = [
    "",
    "compress-algo=1, cipher-algo=aes256",
    "compress-algo=2,compress-level=9",
    "cipher-algo = AES192",
    "s2k-count=1024, unicode-mode=1",
    // Only PostgreSQL writes these.
    "sess-key=1, cipher-algo=aes256, s2k-cipher-algo=aes128",
    "s2k-mode=1, s2k-digest-algo=md5, cipher-algo=aes256",
    "s2k-mode=0",
];

#[tokio::test]
async fn random_messages_pass_between_the_servers() {
    let servers = Servers::start().await;
    let (ours, theirs) = (connect(&servers.ours()).await, connect(&servers.theirs()).await);
    for client in [&ours, &theirs] {
        client.batch_execute("CREATE EXTENSION pgcrypto").await.unwrap();
        let error = client.batch_execute("SELECT pgp_sym_encrypt('4111', '')").await.unwrap_err();
        assert_eq!(error.code().unwrap().code(), "39000", "{error:?}");
    }
    let rng = &mut SmallRng::seed_from_u64(1);
    for _ in 0..150 {
        let length =
            [0, 1, 15, 150, 185, 186, 9000, 70_000].choose(rng).unwrap() + rng.random_range(0..2);
        let text: String =
            (0..length).map(|_| ['4', '1', 'é', '\n'].choose(rng).unwrap()).collect();
        let password = "pé".repeat(rng.random_range(1..20));
        let (writer, reader, options) = if rng.random() {
            (&ours, &theirs, &OPTIONS[..5])
        } else {
            (&theirs, &ours, &OPTIONS[..])
        };
        let options = options.choose(rng).unwrap();
        let sql =
            "SELECT pgp_sym_encrypt($1, $2, $3), pgp_sym_encrypt_bytea(convert_to($1, 'UTF8'), $2)";
        let row = writer.query_one(sql, &[&text, &password, options]).await.unwrap();
        let (message, of_bytes): (Vec<u8>, Vec<u8>) = (row.get(0), row.get(1));
        let sql = "SELECT pgp_sym_decrypt($1, $3, $4), pgp_sym_decrypt_bytea($2, $3)";
        let row =
            reader.query_one(sql, &[&message, &of_bytes, &password, options]).await.expect(options);
        assert_eq!(
            (row.get::<_, &str>(0), row.get::<_, &[u8]>(1)),
            (&*text, text.as_bytes()),
            "{options}"
        );

        let mut damaged = message.clone();
        let at = damaged.len() - rng.random_range(1..40);
        damaged[at] ^= 1 << rng.random_range(0..8);
        let short = message[..rng.random_range(1..message.len())].to_vec();
        for (message, password) in [
            (&damaged, &*password),
            (&short, &password),
            (&message, "other"),
            (&of_bytes, &password),
        ] {
            let error = ours
                .query_one("SELECT pgp_sym_decrypt($1, $2)", &[message, &password])
                .await
                .unwrap_err();
            assert_eq!(error.code().unwrap().code(), "39000", "{error:?}");
        }
    }
}
