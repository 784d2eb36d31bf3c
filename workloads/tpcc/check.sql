-- TPC-C's consistency conditions 1 to 5 and 7 to 10. Each row counts the violations of one.
SELECT count(*) FROM warehouse WHERE w_ytd <> (SELECT sum(d_ytd) FROM district WHERE d_w_id = w_id);
SELECT count(*) FROM district
WHERE d_next_o_id - 1 <> (SELECT max(o_id) FROM orders WHERE o_w_id = d_w_id AND o_d_id = d_id)
   OR d_next_o_id - 1 <> (SELECT max(no_o_id) FROM new_order WHERE no_w_id = d_w_id AND no_d_id = d_id);
SELECT count(*) FROM (
    SELECT FROM new_order GROUP BY no_w_id, no_d_id HAVING max(no_o_id) - min(no_o_id) + 1 <> count(*)
) gaps;
SELECT count(*) FROM district
WHERE (SELECT sum(o_ol_cnt) FROM orders WHERE o_w_id = d_w_id AND o_d_id = d_id)
   <> (SELECT count(*) FROM order_line WHERE ol_w_id = d_w_id AND ol_d_id = d_id);
SELECT count(*) FROM orders LEFT JOIN new_order ON (no_w_id, no_d_id, no_o_id) = (o_w_id, o_d_id, o_id)
WHERE (o_carrier_id IS NULL) <> (no_o_id IS NOT NULL);
SELECT count(*) FROM order_line JOIN orders ON (ol_w_id, ol_d_id, ol_o_id) = (o_w_id, o_d_id, o_id)
WHERE (ol_delivery_d IS NULL) <> (o_carrier_id IS NULL);
SELECT count(*) FROM warehouse JOIN (SELECT h_w_id, sum(h_amount) FROM history GROUP BY 1) paid ON h_w_id = w_id
WHERE w_ytd <> sum;
SELECT count(*) FROM district
JOIN (SELECT h_w_id, h_d_id, sum(h_amount) FROM history GROUP BY 1, 2) paid ON (h_w_id, h_d_id) = (d_w_id, d_id)
WHERE d_ytd <> sum;
SELECT count(*) FROM customer LEFT JOIN (
    SELECT o_w_id, o_d_id, o_c_id, sum(ol_amount) FROM order_line
    JOIN orders ON (ol_w_id, ol_d_id, ol_o_id) = (o_w_id, o_d_id, o_id) WHERE ol_delivery_d IS NOT NULL GROUP BY 1, 2, 3
) delivered ON (o_w_id, o_d_id, o_c_id) = (c_w_id, c_d_id, c_id)
WHERE c_balance + c_ytd_payment <> coalesce(sum, 0);
