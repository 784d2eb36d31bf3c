\set VERBOSITY terse
CREATE TABLE t (id int PRIMARY KEY, word varchar(5));
INSERT INTO t VALUES (1, 'one'), (2, 'two'), (3, NULL);
DO $$
<<outer_block>>
DECLARE
    n int := 1;
    half numeric(4, 1) = 10 / 4.0;
    word t.word%TYPE DEFAULT 'abc';
    whole t%ROWTYPE;
    list int[] := '{}';
    r record;
BEGIN
    DECLARE n text := n + 1 || '!'; BEGIN RAISE NOTICE '% % % 100%%', n, outer_block.n, half; END;
    n := '41'; n := n + 0.6;
    whole.id := n; list[2] := 5; list[1] := n;
    RAISE NOTICE '% % % %', whole, whole.word, list, word;
    FOR i IN REVERSE 10..1 BY 4 LOOP RAISE NOTICE 'i %', i; END LOOP;
    <<rows>> FOR r IN SELECT * FROM t ORDER BY id LOOP
        FOREACH n IN ARRAY ARRAY[1, 2, 3] LOOP
            CONTINUE rows WHEN n > r.id;
            EXIT rows WHEN r.word IS NULL;
            RAISE NOTICE '% %', r.word, n;
        END LOOP;
    END LOOP rows;
    RAISE NOTICE 'found % with %', found, r;
    WHILE n < 4 LOOP
        n := n + 1;
        CASE n WHEN 1, 2 THEN RAISE NOTICE 'low'; WHEN 3 THEN RAISE NOTICE 'three'; ELSE RAISE NOTICE 'high'; END CASE;
        IF (CASE WHEN n = 2 THEN true END) THEN RAISE NOTICE 'if'; ELSIF n = 3 THEN RAISE NOTICE 'elsif'; ELSE NULL; END IF;
    END LOOP;
    FOR i IN 1..2 LOOP
        IF i = 1 THEN SELECT 1 AS x INTO r; ELSE SELECT 'text' AS y, 5 AS x INTO r; END IF;
        RAISE NOTICE 'x %', r.x * 2;
    END LOOP;
    SELECT id, t.word INTO n, word FROM t WHERE id = 9;
    RAISE NOTICE '% % %', found, n, word;
    UPDATE t SET word = 'new' WHERE id > 1;
    GET DIAGNOSTICS n = ROW_COUNT;
    INSERT INTO t VALUES (4, 'four') RETURNING * INTO whole;
    RAISE NOTICE '% % %', n, whole, (SELECT count(*) FROM t);
    EXECUTE format('SELECT %I FROM t WHERE id = $1', 'word') INTO STRICT word USING 4;
    EXECUTE 'CREATE TABLE made (x int); INSERT INTO made VALUES (8)';
    FOR n IN EXECUTE 'SELECT x + $1 FROM made' USING 1 LOOP RAISE NOTICE '% %', word, n; END LOOP;
    EXIT outer_block;
    RAISE 'unreached';
END $$;
DO $$
DECLARE
    bound CURSOR (least_id int) FOR SELECT id FROM t WHERE id >= least_id ORDER BY id;
    unbound refcursor;
    n int;
BEGIN
    FOR r IN bound(3) LOOP RAISE NOTICE 'bound %', r.id; END LOOP;
    OPEN unbound FOR SELECT 7;
    FETCH unbound INTO n; RAISE NOTICE '% %', n, found;
    FETCH NEXT FROM unbound INTO n; RAISE NOTICE '% %', n, found;
    CLOSE unbound;
END $$;
-- A handler undoes its block's writes, and keeps its variables.
DO $$
DECLARE n int := 0; detail text; name text;
BEGIN
    FOR i IN 5..8 LOOP
        BEGIN
            n := n + 1;
            INSERT INTO t VALUES (i);
            CONTINUE WHEN i = 5;
            IF i = 6 THEN INSERT INTO t VALUES (1); END IF;
            IF i = 7 THEN RAISE 'mine %', i USING ERRCODE = '22999', DETAIL = 'why'; END IF;
            BEGIN PERFORM 1 / 0; EXCEPTION WHEN no_data_found THEN NULL; WHEN OTHERS THEN RAISE; END;
        EXCEPTION
            WHEN unique_violation OR check_violation THEN
                GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME;
                RAISE NOTICE '% %', SQLSTATE, name;
            WHEN data_exception THEN
                GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
                RAISE WARNING '% % [%]', SQLSTATE, SQLERRM, detail;
        END;
    END LOOP;
    RAISE INFO '% %', n, ARRAY(SELECT id FROM t ORDER BY id);
END $$;
\set VERBOSITY sqlstate
DO $$ BEGIN RAISE 'plain'; END $$;
DO $$ BEGIN RAISE unique_violation; END $$;
DO $$ BEGIN RAISE SQLSTATE 'ZZ123'; END $$;
DO $$ BEGIN RAISE '% %', 1; END $$;
DO $$ BEGIN RAISE; END $$;
DO $$ BEGIN ASSERT 1 > 2, 'no'; EXCEPTION WHEN OTHERS THEN NULL; END $$;
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$;
DO $$ BEGIN SELECT 1; END $$;
DO $$ BEGIN x := 1; END $$;
DO $$ BEGIN EXIT; END $$;
DO $$ BEGIN IF true THEN END; END $$;
DO $$ BEGIN NULL; EXCEPTION WHEN unheard_of THEN END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM t WHERE false; END $$;
DO $$ DECLARE n int; BEGIN DELETE FROM t RETURNING id INTO n; END $$;
DO $$ DECLARE n int; BEGIN n := id FROM t; END $$;
DO $$ DECLARE n int; BEGIN n := 3000000000; END $$;
DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$;
DO $$ DECLARE n CONSTANT int := 1; BEGIN n := 2; END $$;
DO $$ DECLARE w varchar(2); BEGIN w := 'long'; END $$;
DO $$ DECLARE id int; BEGIN PERFORM id FROM t; END $$;
DO $$ #variable_conflict use_column
DECLARE id int; BEGIN PERFORM 1 / (id - 1) FROM t; END $$;
DO $$ DECLARE r record; BEGIN r.x := 1; END $$;
DO $$ DECLARE r t; BEGIN r.x := 1; END $$;
DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$;
