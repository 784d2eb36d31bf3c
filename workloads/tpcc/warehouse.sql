-- The initial data of one warehouse, after schema.sql. Give psql its number: -v w=N. Several can load at once.
INSERT INTO stock SELECT :w, i, 10 + random() * 90, letters(240, 240), 0, 0, 0, letters(26, 50) FROM generate_series(1, 100000) i;
INSERT INTO customer
SELECT :w, d, c, letters(8, 16), last_name(c % 1000), letters(41, 71), letters(16, 16), now(),
       CASE WHEN random() < 0.1 THEN 'BC' ELSE 'GC' END, 50000, random() * 0.5, -10, 10, 1, 0, letters(300, 500)
FROM generate_series(1, 10) d, generate_series(1, 3000) c;
INSERT INTO history SELECT c_id, c_d_id, c_w_id, c_d_id, c_w_id, now(), 10, letters(12, 24) FROM customer WHERE c_w_id = :w;
INSERT INTO orders
SELECT :w, d, o, o * 1013 % 3000 + 1, now(), CASE WHEN o <= 2100 THEN 1 + o % 10 END, 5 + floor(random() * 11), 1
FROM generate_series(1, 10) d, generate_series(1, 3000) o;
INSERT INTO new_order SELECT o_w_id, o_d_id, o_id FROM orders WHERE o_w_id = :w AND o_id > 2100;
INSERT INTO order_line
SELECT o_w_id, o_d_id, o_id, n, 1 + random() * 99999, o_w_id, CASE WHEN o_id <= 2100 THEN o_entry_d END, 5,
       CASE WHEN o_id <= 2100 THEN 0 ELSE 0.01 + random() * 9999 END, letters(24, 24)
FROM orders, generate_series(1, o_ol_cnt) n WHERE o_w_id = :w;
