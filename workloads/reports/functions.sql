-- to_char
SELECT max(to_char(created, 'YYYY-MM-DD HH24:MI:SS')) FROM purchase;
-- json_field
SELECT count(*) FROM purchase WHERE details ->> 'channel' = 'web';
-- json_nested
SELECT count(*) FROM purchase WHERE details -> 'card' ->> 'last4' = '1234';
-- json_contains
SELECT count(*) FROM purchase WHERE details @> '{"coupon": 7}';
-- like
SELECT count(*) FROM purchase WHERE note LIKE '%abc%';
-- ilike
SELECT count(*) FROM purchase WHERE note ILIKE '%ABC%';
-- sum_numeric
SELECT sum(total) FROM purchase;
-- numeric_arithmetic
SELECT sum(total * (1 - 0.07) + 0.3) FROM purchase;
-- loop
DO $$ DECLARE total bigint := 0; BEGIN FOR i IN 1..2000000 LOOP IF i % 3 = 0 THEN total := total + i; END IF; END LOOP; END $$;
