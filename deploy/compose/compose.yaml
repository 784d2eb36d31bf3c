# Three zones on one machine, to try Ledgerline out: in each, an etcd member, a database node and
# three storage nodes, with mutual TLS. docs/operate/deploy.md says how to use it.

# A container has no lasting id of its own, so each storage node is given one to bind its name to.
x-node: &node
  # The service `certs` builds it.
  image: ledgerline
  pull_policy: never
  depends_on:
    certs: { condition: service_completed_successfully }
  restart: on-failure
  # On SIGTERM a writer hands over first.
  stop_grace_period: 15s
  ulimits: { nofile: 65536 }
  volumes:
    - &config ./cluster.toml:/etc/ledgerline/cluster.toml:ro
    - &secrets secrets:/etc/ledgerline/secrets:ro

x-etcd: &etcd
  image: quay.io/coreos/etcd:v3.5.17
  depends_on:
    certs: { condition: service_completed_successfully }
  restart: on-failure

x-etcd-settings: &etcd-settings
  ETCD_DATA_DIR: /var/lib/etcd
  ETCD_ELECTION_TIMEOUT: "500"
  ETCD_HEARTBEAT_INTERVAL: "50"
  ETCD_PRE_VOTE: "true"
  ETCD_SNAPSHOT_COUNT: "1000"
  ETCD_AUTO_COMPACTION_MODE: revision
  ETCD_AUTO_COMPACTION_RETENTION: "100"
  ETCD_INITIAL_CLUSTER: a=https://etcd-a:2380,b=https://etcd-b:2380,c=https://etcd-c:2380
  ETCD_LISTEN_CLIENT_URLS: https://0.0.0.0:2379
  ETCD_LISTEN_PEER_URLS: https://0.0.0.0:2380
  ETCD_CLIENT_CERT_AUTH: "true"
  ETCD_TRUSTED_CA_FILE: /etc/ledgerline/secrets/ca.pem
  ETCD_CERT_FILE: /etc/ledgerline/secrets/node.pem
  ETCD_KEY_FILE: /etc/ledgerline/secrets/node.key
  ETCD_PEER_CLIENT_CERT_AUTH: "true"
  ETCD_PEER_TRUSTED_CA_FILE: /etc/ledgerline/secrets/ca.pem
  ETCD_PEER_CERT_FILE: /etc/ledgerline/secrets/node.pem
  ETCD_PEER_KEY_FILE: /etc/ledgerline/secrets/node.key

services:
  # Makes the secrets once, and exits. Every container can read the authority's key, which a real
  # cluster keeps off its nodes, so an end to the certificate would protect nothing.
  certs:
    build: ../..
    image: ledgerline
    entrypoint: [sh, -c]
    command:
      - >-
        test -e /etc/ledgerline/secrets/node.key ||
        ledgerline certs --valid-for forever --out /etc/ledgerline/secrets --hosts etcd-a,etcd-b,etcd-c,db-1,db-2,db-3
    volumes: ["secrets:/etc/ledgerline/secrets"]

  # Zone a
  etcd-a:
    <<: *etcd
    environment:
      <<: *etcd-settings
      ETCD_NAME: a
      ETCD_ADVERTISE_CLIENT_URLS: https://etcd-a:2379
      ETCD_INITIAL_ADVERTISE_PEER_URLS: https://etcd-a:2380
    volumes: [*secrets, "etcd-a:/var/lib/etcd"]
  db-1:
    <<: *node
    command: node db-1 --config /etc/ledgerline/cluster.toml
    ports: ["127.0.0.1:5441:5432", "127.0.0.1:7441:7401"]
  store-a1:
    <<: *node
    command: node store-a1 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-a1 }
    volumes: [*config, *secrets, "store-a1:/var/lib/ledgerline"]
  store-a2:
    <<: *node
    command: node store-a2 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-a2 }
    volumes: [*config, *secrets, "store-a2:/var/lib/ledgerline"]
  store-a3:
    <<: *node
    command: node store-a3 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-a3 }
    volumes: [*config, *secrets, "store-a3:/var/lib/ledgerline"]

  # Zone b
  etcd-b:
    <<: *etcd
    environment:
      <<: *etcd-settings
      ETCD_NAME: b
      ETCD_ADVERTISE_CLIENT_URLS: https://etcd-b:2379
      ETCD_INITIAL_ADVERTISE_PEER_URLS: https://etcd-b:2380
    volumes: [*secrets, "etcd-b:/var/lib/etcd"]
  db-2:
    <<: *node
    command: node db-2 --config /etc/ledgerline/cluster.toml
    ports: ["127.0.0.1:5442:5432", "127.0.0.1:7442:7401"]
  store-b1:
    <<: *node
    command: node store-b1 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-b1 }
    volumes: [*config, *secrets, "store-b1:/var/lib/ledgerline"]
  store-b2:
    <<: *node
    command: node store-b2 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-b2 }
    volumes: [*config, *secrets, "store-b2:/var/lib/ledgerline"]
  store-b3:
    <<: *node
    command: node store-b3 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-b3 }
    volumes: [*config, *secrets, "store-b3:/var/lib/ledgerline"]

  # Zone c
  etcd-c:
    <<: *etcd
    environment:
      <<: *etcd-settings
      ETCD_NAME: c
      ETCD_ADVERTISE_CLIENT_URLS: https://etcd-c:2379
      ETCD_INITIAL_ADVERTISE_PEER_URLS: https://etcd-c:2380
    volumes: [*secrets, "etcd-c:/var/lib/etcd"]
  db-3:
    <<: *node
    command: node db-3 --config /etc/ledgerline/cluster.toml
    ports: ["127.0.0.1:5443:5432", "127.0.0.1:7443:7401"]
  store-c1:
    <<: *node
    command: node store-c1 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-c1 }
    volumes: [*config, *secrets, "store-c1:/var/lib/ledgerline"]
  store-c2:
    <<: *node
    command: node store-c2 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-c2 }
    volumes: [*config, *secrets, "store-c2:/var/lib/ledgerline"]
  store-c3:
    <<: *node
    command: node store-c3 --config /etc/ledgerline/cluster.toml
    environment: { LEDGERLINE_MACHINE_ID: store-c3 }
    volumes: [*config, *secrets, "store-c3:/var/lib/ledgerline"]

volumes:
  secrets:
  etcd-a:
  store-a1:
  store-a2:
  store-a3:
  etcd-b:
  store-b1:
  store-b2:
  store-b3:
  etcd-c:
  store-c1:
  store-c2:
  store-c3:
