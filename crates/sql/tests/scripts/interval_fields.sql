-- The fields of an interval column say how a literal for it is read.
CREATE TABLE term (id serial, days interval day DEFAULT '7', lap interval minute to second, many interval day[]);
INSERT INTO term (days, lap) VALUES ('30', '2:30');
INSERT INTO term (days, lap) VALUES ('31', '2:31');
INSERT INTO term (days, lap) VALUES ('32', '2:32');
INSERT INTO term (days, lap) VALUES ('33', '2:33');
INSERT INTO term (days) VALUES ('34'), (DEFAULT);
INSERT INTO term (days) SELECT '35';
UPDATE term SET many[1] = '36' WHERE id = 1;
INSERT INTO term (many) VALUES ('{37}');
COPY term (days, lap, many) FROM STDIN;
38	2:38	{38}
\.
SELECT * FROM term ORDER BY id;
UPDATE term SET days = '40' WHERE id = 1 RETURNING days;
UPDATE term SET days = '41' WHERE id = 1 RETURNING days;
UPDATE term SET days = '42' WHERE id = 1 RETURNING days;
UPDATE term SET days = '43' WHERE id = 1 RETURNING days;
UPDATE term SET (days, lap) = ('44', '2:44') WHERE id = 1 RETURNING days, lap;
ALTER TABLE term ADD years interval year DEFAULT '2', ADD hours interval hour GENERATED ALWAYS AS ('3') STORED;
SELECT years, hours FROM term WHERE id = 1;
ALTER TABLE term ALTER lap TYPE interval month USING '4';
SELECT lap FROM term WHERE id = 1;
CREATE TABLE pair (id int, days interval day);
SELECT '(1,45)'::pair, ROW(1, '46')::pair;
CREATE FUNCTION assigned() RETURNS text LANGUAGE plpgsql AS $$ DECLARE days interval day; p pair; BEGIN
    days := '47';
    p.days := '48';
    RETURN concat_ws(', ', days, p.days);
END $$;
SELECT assigned();
DO $$ DECLARE days interval day := '49'; BEGIN INSERT INTO pair VALUES (1, days); END $$;
TABLE pair;
-- So are the items of an ARRAY that is cast, and the members of JSON.
SELECT ARRAY['3', NULL]::interval day[], ARRAY[['1:02']]::interval minute to second[];
SELECT * FROM json_to_record('{"days": "5", "list": ["4"], "text": "{3}"}')
    AS given (days interval day, list interval day[], text interval day[]);
SELECT * FROM jsonb_populate_record(NULL::pair, '{"days": 30}');
