CREATE TABLE t (id serial PRIMARY KEY, word varchar(12), n numeric(5, 1) DEFAULT 1, twice int GENERATED ALWAYS AS (id * 2) STORED);
COPY t FROM STDIN;
101	tab\there	1.25
102	\N	\N
103	\101\x42\\N\n	3
104		4
\.
COPY t (word) FROM STDIN WITH (FORMAT csv, HEADER match);
\.
COPY t (word) FROM STDIN WITH (FORMAT csv, HEADER match);
word
"a,""b"""

""
"two
lines"
\.
COPY t (n, word) FROM STDIN CSV DELIMITER ';' QUOTE '''' ESCAPE '\' NULL 'nil' FORCE NOT NULL word;
nil;nil
7;'it\'s;'
\.
COPY (SELECT * FROM t ORDER BY id) TO STDOUT;
COPY (SELECT * FROM t ORDER BY id) TO STDOUT WITH (FORMAT csv, HEADER, FORCE_QUOTE (n));
COPY (DELETE FROM t WHERE id < 104 AND id <> 1 RETURNING 1) TO STDOUT;
DELETE FROM t WHERE id = 1;
COPY t (n, id) TO STDOUT DELIMITER '|';
COPY t FROM STDIN;
1	x
\.
COPY t FROM STDIN;
1	x	1	1
\.
COPY t FROM STDIN;
1	far too long a word	1
\.
COPY t FROM STDIN;
1	x	1
104	x	1
\.
COPY t (word) FROM STDIN;
\xff
\.
SELECT count(*) FROM t;
COPY t (absent) TO STDOUT;
COPY t (id, id) TO STDOUT;
COPY t (twice) TO STDOUT;
COPY absent TO STDOUT;
COPY t TO STDOUT (FORMAT xml);
COPY t TO STDOUT (DELIMITER 'ab');
COPY t TO STDOUT (QUOTE '"');
COPY (DELETE FROM t) TO STDOUT;
CREATE ROLE guest;
SET ROLE guest;
COPY t TO STDOUT;
