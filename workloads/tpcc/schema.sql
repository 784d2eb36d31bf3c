-- The tables of TPC-C, and the data that warehouse.sql does not load. Give psql the number of warehouses: -v warehouses=N.
CREATE FUNCTION letters(shortest int, longest int) RETURNS text LANGUAGE sql AS $$
    SELECT left(repeat(md5(random()::text), 16), shortest + floor(random() * (longest - shortest + 1))::int)
$$;
CREATE FUNCTION last_name(number int) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT syllables[number / 100 + 1] || syllables[number / 10 % 10 + 1] || syllables[number % 10 + 1]
    FROM (SELECT '{BAR,OUGHT,ABLE,PRI,PRES,ESE,ANTI,CALLY,ATION,EING}'::text[] AS syllables) list
$$;

CREATE TABLE item (i_id int PRIMARY KEY, i_im_id int, i_name varchar(24), i_price numeric(5, 2), i_data varchar(50));
CREATE TABLE warehouse (
    w_id int PRIMARY KEY, w_name varchar(10), w_address varchar(71), w_tax numeric(4, 4), w_ytd numeric(12, 2)
);
CREATE TABLE district (
    d_w_id int, d_id int, d_name varchar(10), d_address varchar(71), d_tax numeric(4, 4), d_ytd numeric(12, 2),
    d_next_o_id int,
    PRIMARY KEY (d_w_id, d_id)
);
CREATE TABLE customer (
    c_w_id int, c_d_id int, c_id int, c_first varchar(16), c_last varchar(16), c_address varchar(71), c_phone char(16),
    c_since timestamp, c_credit char(2), c_credit_lim numeric(12, 2), c_discount numeric(4, 4), c_balance numeric(12, 2),
    c_ytd_payment numeric(12, 2), c_payment_cnt int, c_delivery_cnt int, c_data varchar(500),
    PRIMARY KEY (c_w_id, c_d_id, c_id)
);
CREATE TABLE history (
    h_c_id int, h_c_d_id int, h_c_w_id int, h_d_id int, h_w_id int, h_date timestamp, h_amount numeric(6, 2), h_data varchar(24)
);
CREATE TABLE orders (
    o_w_id int, o_d_id int, o_id int, o_c_id int, o_entry_d timestamp, o_carrier_id int, o_ol_cnt int, o_all_local int,
    PRIMARY KEY (o_w_id, o_d_id, o_id)
);
CREATE TABLE new_order (no_w_id int, no_d_id int, no_o_id int, PRIMARY KEY (no_w_id, no_d_id, no_o_id));
CREATE TABLE order_line (
    ol_w_id int, ol_d_id int, ol_o_id int, ol_number int, ol_i_id int, ol_supply_w_id int, ol_delivery_d timestamp,
    ol_quantity int, ol_amount numeric(6, 2), ol_dist_info char(24),
    PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number)
);
CREATE TABLE stock (
    s_w_id int, s_i_id int, s_quantity int, s_dist char(240), s_ytd int, s_order_cnt int, s_remote_cnt int, s_data varchar(50),
    PRIMARY KEY (s_w_id, s_i_id)
);

INSERT INTO item SELECT i, 1 + random() * 9999, letters(14, 24), 1 + random() * 99, letters(26, 50) FROM generate_series(1, 100000) i;
INSERT INTO warehouse SELECT w, letters(6, 10), letters(41, 71), random() * 0.2, 300000 FROM generate_series(1, :warehouses) w;
INSERT INTO district
SELECT w_id, d, letters(6, 10), letters(41, 71), random() * 0.2, 30000, 3001 FROM warehouse, generate_series(1, 10) d;
