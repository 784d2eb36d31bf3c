\set VERBOSITY terse
CREATE TABLE p (id int, day date DEFAULT '01/02/2024', note varchar(3), twice int GENERATED ALWAYS AS (id * 2) STORED);
CREATE VIEW before AS SELECT '03/04/2024'::date;
PREPARE before AS SELECT '03/04/2024'::date;
SELECT '13/01/2024'::date;
SELECT '45123'::date;
SET datestyle = 'dmy';
SET datestyle = iso;
SHOW datestyle;
CREATE VIEW after AS SELECT '03/04/2024'::date;
PREPARE after AS SELECT '03/04/2024'::date;
SELECT '13/01/2024'::date, '2.3.24 10:00'::timestamp, '2024-02-03'::date, '240203'::date, '{03/04/2024}'::date[], * FROM before;
EXECUTE before;
COPY p (id, day) FROM STDIN (FORMAT csv) WHERE day < '01/06/2024' AND id > 1;
1,01/01/2024
2,31/05/2024
3,02/06/2024
4,
\.
COPY p (id) FROM STDIN WHERE day IS NOT NULL;
5
\.
RESET datestyle;
TABLE after;
EXECUTE after;
SELECT * FROM p ORDER BY id;
COPY p (note) FROM STDIN (ENCODING 'WIN1252');
€
\.
SELECT note FROM p WHERE id IS NULL;
COPY (SELECT note FROM p WHERE id IS NULL) TO STDOUT (ENCODING 'WIN1252');
\set VERBOSITY default
COPY p (id, day) FROM STDIN (FORMAT csv);
1,01/01/2024
2,31/05/2024
\.
COPY p (note, id) FROM STDIN (FORMAT csv);
long,1
\.
\set VERBOSITY sqlstate
SET datestyle = 'dmy, us';
COPY (SELECT '€') TO STDOUT (ENCODING 'LATIN1');
