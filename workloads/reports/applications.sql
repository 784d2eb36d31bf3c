-- page_with_parents
SELECT p.id, p.total, s.email, c.name FROM purchase p JOIN shopper s ON s.id = p.shopper_id LEFT JOIN city c ON c.id = s.city_id
ORDER BY p.created DESC LIMIT 25;
-- page_by_parent_filter
SELECT p.id FROM purchase p JOIN shopper s ON s.id = p.shopper_id JOIN city c ON c.id = s.city_id WHERE c.name = 'city 7'
ORDER BY p.id DESC LIMIT 25;
-- deep_offset
SELECT id, total FROM purchase ORDER BY created LIMIT 25 OFFSET 200000;
-- count_over_unused_join
SELECT count(*) FROM purchase p LEFT JOIN shopper s ON s.id = p.shopper_id LEFT JOIN city c ON c.id = s.city_id;
-- distinct_parents
SELECT DISTINCT s.id, s.email FROM shopper s JOIN purchase p ON p.shopper_id = s.id JOIN item i ON i.purchase_id = p.id
WHERE i.product_id = 77 ORDER BY s.id LIMIT 20;
-- distinct_page
SELECT DISTINCT s.id, s.email FROM shopper s JOIN purchase p ON p.shopper_id = s.id ORDER BY s.id LIMIT 20;
-- annotated_page
SELECT s.id, s.email, count(p.id) FROM shopper s LEFT JOIN purchase p ON p.shopper_id = s.id GROUP BY s.id ORDER BY s.id LIMIT 20;
-- few_rows_in_large_subquery
SELECT id FROM purchase WHERE shopper_id = 42 AND id IN (SELECT purchase_id FROM item WHERE quantity > 1);
-- nested_in
SELECT count(*) FROM purchase WHERE shopper_id IN (SELECT id FROM shopper WHERE city_id IN (SELECT id FROM city WHERE name = 'city 9'));
-- not_in
SELECT count(*) FROM purchase WHERE id NOT IN (SELECT purchase_id FROM refund);
-- missing_children
SELECT count(*) FROM shopper s LEFT JOIN purchase p ON p.shopper_id = s.id WHERE p.id IS NULL;
-- pairs_in_subquery
SELECT id FROM purchase WHERE (shopper_id, created) IN (SELECT shopper_id, max(created) FROM purchase WHERE shopper_id < 100 GROUP BY 1);
-- pairs_in_list
SELECT id FROM item WHERE (purchase_id, product_id) IN ((1, 614), (2, 1840), (9, 9));
-- count_without_index
SELECT id, (SELECT count(*) FROM shopper r WHERE r.referrer_id = s.id) FROM shopper s WHERE city_id = 3 AND id < 20000;
-- latest_child
SELECT s.id, l.total FROM shopper s, LATERAL (SELECT total FROM purchase WHERE shopper_id = s.id ORDER BY created DESC LIMIT 1) l
WHERE s.city_id = 5;
-- distinct_on
SELECT count(*) FROM (SELECT DISTINCT ON (shopper_id) id FROM purchase ORDER BY shopper_id, created DESC) latest;
-- top_of_each_group
SELECT count(*) FROM (SELECT row_number() OVER (PARTITION BY shopper_id ORDER BY total DESC) AS place FROM purchase) ranked WHERE place <= 2;
-- grouped_subquery
SELECT s.email, t.spent FROM shopper s JOIN (SELECT shopper_id, sum(total) AS spent FROM purchase GROUP BY 1) t ON t.shopper_id = s.id
WHERE s.city_id = 11;
-- monthly_totals
SELECT date_trunc('month', created), count(*), sum(total), count(*) FILTER (WHERE status = 'failed') FROM purchase GROUP BY 1 ORDER BY 1;
-- monthly_shoppers
SELECT date_trunc('month', created), count(DISTINCT shopper_id) FROM purchase WHERE created >= '2024-06-01 00:00Z' GROUP BY 1;
-- top_spenders
SELECT s.email, sum(p.total) FROM shopper s JOIN purchase p ON p.shopper_id = s.id GROUP BY s.id ORDER BY 2 DESC, 1 LIMIT 10;
-- category_revenue
SELECT d.category, sum(i.quantity * d.price) FROM item i JOIN product d ON d.id = i.product_id JOIN purchase p ON p.id = i.purchase_id
WHERE p.created >= '2024-10-01 00:00Z' GROUP BY 1;
-- calendar
SELECT day, count(p.id) FROM generate_series(timestamptz '2024-01-01 00:00Z', '2024-01-30 00:00Z', '1 day') day
LEFT JOIN purchase p ON p.created >= day AND p.created < day + interval '1 day' GROUP BY 1;
-- filter_after_left_join
SELECT p.id, r.amount FROM purchase p LEFT JOIN refund r ON r.purchase_id = p.id JOIN shopper s ON s.id = p.shopper_id
WHERE s.city_id = 17;
-- or_across_tables
SELECT count(*) FROM purchase p JOIN shopper s ON s.id = p.shopper_id WHERE s.email = 'user5@example.com' OR p.id = 99;
-- two_indexes
SELECT id FROM purchase WHERE status = 'paid' AND created BETWEEN '2024-03-01 00:00Z' AND '2024-03-01 02:00Z';
-- referral_tree
WITH RECURSIVE tree AS (SELECT id FROM shopper WHERE id = 12 UNION ALL SELECT s.id FROM shopper s JOIN tree ON s.referrer_id = tree.id)
SELECT count(*) FROM tree;
-- union_page
SELECT id FROM purchase WHERE shopper_id = 9 UNION SELECT purchase_id FROM refund WHERE reason = 'fraud' ORDER BY 1 LIMIT 10;
-- median
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY total) FROM purchase;
-- running_total
SELECT max(sum) FROM (SELECT sum(total) OVER (ORDER BY id) FROM purchase) running;
