-- check-recent.sql for a history whose keys lie among the later ones: `ledgerline bench --keys`.
-- It reads every row, but keeps only the later ones. For `servers`, pass -v modulus=1000000000000000000
-- -v span=1000000000000, and for `random`, -v modulus=4194301 -v span=1.
-- Prints the number of payments made since the history, then three zeros.
WITH history AS MATERIALIZED (
    SELECT last, last / riders AS rides
    FROM (SELECT (SELECT count(*) FROM payments WHERE id % :modulus < :span) AS last,
                 (SELECT count(*) FROM accounts WHERE kind = 'rider') AS riders) size
),
recent_payments AS MATERIALIZED (SELECT id, fare FROM payments WHERE id % :modulus >= :span),
recent_entries AS MATERIALIZED (SELECT * FROM entries WHERE payment % :modulus >= :span)
SELECT
    (SELECT count(*) FROM recent_payments) AS payments,
    (SELECT sum(balance) - 100000000 * count(*) FILTER (WHERE kind = 'rider') FROM accounts) AS money_made,
    (SELECT count(*)
     FROM recent_payments p
     FULL JOIN (SELECT payment, count(*) AS legs, sum(amount) AS total, min(amount) AS debit
                FROM recent_entries GROUP BY payment) e ON e.payment = p.id
     WHERE p.id IS NULL OR e.payment IS NULL OR e.legs <> 3 OR e.total <> 0 OR e.debit <> -p.fare
    ) AS broken_payments,
    (SELECT count(*)
     FROM history h, accounts a
     LEFT JOIN (SELECT account, sum(amount) AS total FROM recent_entries GROUP BY account) e ON e.account = a.id
     WHERE a.balance <> coalesce(e.total, 0) + CASE a.kind
         WHEN 'rider' THEN 100000000 - 3250 * h.rides WHEN 'driver' THEN 26000 * h.rides ELSE 13 * h.last END
    ) AS wrong_balances;
