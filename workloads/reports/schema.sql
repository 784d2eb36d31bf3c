-- A shop's tables, for scripts/compare_queries.py. The same statements give the same rows on any server.
CREATE TABLE city (id int PRIMARY KEY, name text NOT NULL, country text NOT NULL);
CREATE TABLE shopper (id int PRIMARY KEY, email text NOT NULL UNIQUE, city_id int NOT NULL, referrer_id int,
  is_active boolean NOT NULL, joined timestamptz NOT NULL);
CREATE TABLE product (id int PRIMARY KEY, name text NOT NULL, category int NOT NULL, price numeric(10, 2) NOT NULL);
CREATE TABLE purchase (id int PRIMARY KEY, shopper_id int NOT NULL, payer_id int NOT NULL, status text NOT NULL,
  total numeric(12, 2) NOT NULL, created timestamptz NOT NULL, note text, details jsonb);
CREATE TABLE item (id int PRIMARY KEY, purchase_id int NOT NULL, product_id int NOT NULL, quantity int NOT NULL);
CREATE TABLE refund (id int PRIMARY KEY, purchase_id int NOT NULL, reason text NOT NULL, amount numeric(12, 2) NOT NULL);

INSERT INTO city SELECT g, 'city ' || g, 'country ' || g % 20 FROM generate_series(1, 200) g;
INSERT INTO shopper SELECT g, 'user' || g || '@example.com', 1 + g * 7 % 200, nullif(g / 10, 0), g % 10 <> 0,
  timestamptz '2022-01-01 00:00Z' + g * interval '5 min' FROM generate_series(1, 100000) g;
INSERT INTO product SELECT g, md5(g::text), g % 50, 1 + g % 997 / 10.0 FROM generate_series(1, 10000) g;
INSERT INTO purchase SELECT g, 1 + g * 7919::bigint % 90001, 1 + g * 104729::bigint % 99991,
  CASE WHEN g % 1000 = 0 THEN 'failed' ELSE 'paid' END, g * 31::bigint % 50021 / 100.0,
  timestamptz '2023-01-01 00:00Z' + g * interval '1 min', 'note ' || md5(g::text),
  jsonb_build_object('channel', (ARRAY['web', 'app', 'shop'])[1 + g % 3], 'coupon', g % 100, 'gift', g % 7 = 0,
    'card', jsonb_build_object('brand', 'visa', 'last4', (1000 + g % 9000)::text), 'tags', jsonb_build_array('a', 'b'))
  FROM generate_series(1, 1000000) g;
INSERT INTO item SELECT g, (g + 1) / 2, 1 + g * 613::bigint % 9973, 1 + g % 5 FROM generate_series(1, 2000000) g;
INSERT INTO refund SELECT g, g * 50, CASE WHEN g % 500 = 0 THEN 'fraud' ELSE 'returned' END, g % 100 FROM generate_series(1, 20000) g;

CREATE INDEX ON shopper (city_id);
CREATE INDEX ON purchase (shopper_id);
CREATE INDEX ON purchase (status);
CREATE INDEX ON purchase (created);
CREATE INDEX ON item (purchase_id);
CREATE INDEX ON item (product_id);
