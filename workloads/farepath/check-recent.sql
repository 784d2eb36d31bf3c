-- check.sql for a ledger that history.sql has aged. It reads only the payments made since, and the end
-- of each account's entries, and takes the history's effect on the balances from its formula.
-- Prints the number of payments made since, then three zeros.
WITH history AS MATERIALIZED (
    -- Every later payment has an id of at least 10^12.
    SELECT last, riders, last / riders AS rides
    FROM (SELECT coalesce((SELECT id FROM payments WHERE id < 1000000000000 ORDER BY id DESC LIMIT 1), 0) AS last,
                 (SELECT count(*) FROM accounts WHERE kind = 'rider') AS riders) size
),
recent_payments AS MATERIALIZED (SELECT id, fare FROM payments WHERE id >= 1000000000000),
recent_entries AS MATERIALIZED (
    -- OFFSET 0 keeps PostgreSQL from turning the look-ups into a scan of all entries.
    SELECT e.* FROM accounts a,
    LATERAL (SELECT * FROM entries WHERE account = a.id AND payment >= 1000000000000 OFFSET 0) e
)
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
