-- optional_filter
SELECT id FROM purchase WHERE 7 IS NULL OR id = 7;
-- or_false
SELECT id FROM purchase WHERE id = 7 OR 1 = 0;
-- negated_range
SELECT id FROM purchase WHERE NOT (id > 1);
-- where_false
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r WHERE 1 = 0;
-- join_on_list
SELECT count(*) FROM purchase p JOIN shopper s ON s.id IN (p.shopper_id, p.payer_id) WHERE p.id <= 50000;
-- join_on_or
SELECT count(*) FROM purchase p JOIN shopper s ON s.id = p.shopper_id OR s.id = p.payer_id WHERE p.id <= 50000;
-- equality_in_each_arm
SELECT count(*) FROM shopper s, refund r
WHERE s.referrer_id = r.purchase_id AND s.is_active OR s.referrer_id = r.purchase_id AND r.amount = 2;
-- exists_under_or
SELECT count(*) FROM shopper s WHERE id = 1 OR EXISTS (SELECT FROM refund r WHERE r.purchase_id = s.id);
-- selective_exists
SELECT count(*) FROM shopper s WHERE EXISTS (SELECT FROM purchase p WHERE p.shopper_id = s.id AND p.created < '2023-01-01 03:00Z');
-- range_ordered_by_id
SELECT id FROM purchase WHERE created >= '2023-01-02 00:00Z' ORDER BY id LIMIT 5;
-- late_range_ordered_by_id
SELECT id FROM purchase WHERE created BETWEEN '2024-10-01 00:00Z' AND '2024-10-05 00:00Z' ORDER BY id LIMIT 5;
-- common_value
SELECT sum(total) FROM purchase WHERE status = 'paid';
-- rare_value
SELECT sum(total) FROM purchase WHERE status = 'failed';
-- filtered_join
SELECT count(*), sum(p.total) FROM purchase p JOIN shopper s ON s.id = p.shopper_id WHERE s.is_active AND p.total > 250;
-- rollup
SELECT count(*) FROM (SELECT product_id % 50, quantity, sum(id) FROM item GROUP BY ROLLUP (1, 2)) totals;
-- exists_within_subquery
SELECT sum((SELECT count(*) FROM item i WHERE EXISTS (SELECT FROM purchase p WHERE p.id = i.purchase_id AND p.shopper_id = s.id))) FROM shopper s WHERE id < 50;
-- in_within_subquery
SELECT sum((SELECT count(*) FROM refund r WHERE r.purchase_id IN (SELECT id FROM purchase p WHERE p.shopper_id = s.id))) FROM shopper s WHERE id < 50;
