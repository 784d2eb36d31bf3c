CREATE TABLE t (id int PRIMARY KEY, n int);

-- W612: the row that a statement's trigger returns is not checked.
CREATE FUNCTION misfit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN (new.id, 1.5); END';
CREATE TRIGGER misfit AFTER INSERT ON t EXECUTE FUNCTION misfit();
CREATE TRIGGER misfit_row AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION misfit();
INSERT INTO t VALUES (1, 0);
UPDATE t SET n = 1;
DROP TRIGGER misfit ON t;

-- W613: 00000 is no code, and some names stand for two codes.
DO $$ BEGIN RAISE SQLSTATE '00000'; END $$;
DO $$ BEGIN RAISE 'no' USING ERRCODE = '00000'; END $$;
DO $$ BEGIN RAISE WARNING 'no' USING ERRCODE = '00000'; END $$;
DO $$ BEGIN PERFORM 1 / 0; EXCEPTION WHEN SQLSTATE '00000' THEN NULL; END $$;
DO $$ BEGIN RAISE SQLSTATE '39004'; EXCEPTION WHEN null_value_not_allowed THEN NULL; END $$;
DO $$ BEGIN RAISE SQLSTATE '38002'; EXCEPTION WHEN modifying_sql_data_not_permitted THEN NULL; END $$;
DO $$ BEGIN RAISE SQLSTATE '39004'; EXCEPTION WHEN SQLSTATE '22004' THEN NULL; END $$;
DO $$ BEGIN RAISE null_value_not_allowed; END $$;

-- W614: a column in ON CONFLICT is ambiguous if a variable has its name.
DO $$ DECLARE id int := 1; BEGIN INSERT INTO t VALUES (id) ON CONFLICT (id) DO NOTHING; END $$;
DO $$ DECLARE id int := 1; BEGIN INSERT INTO t VALUES (id) ON CONFLICT ON CONSTRAINT t_pkey DO NOTHING; END $$;
DO $$ #variable_conflict use_column
DECLARE id int := 1; BEGIN INSERT INTO t VALUES (id) ON CONFLICT (id) DO NOTHING; END $$;
CREATE FUNCTION put(id int) RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (id) ON CONFLICT (id) DO NOTHING';
SELECT put(1);

-- W615: the INTO of a set operation.
DO $$ BEGIN EXECUTE 'SELECT 1 AS a INTO n UNION SELECT 2'; END $$;

-- W630: a row's trigger stays one, whatever it assigns to TG_LEVEL.
CREATE FUNCTION relabel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN tg_level := 'STATEMENT'; RETURN new; END $$;
CREATE TRIGGER relabel BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION relabel();
INSERT INTO t VALUES (2, 0);
