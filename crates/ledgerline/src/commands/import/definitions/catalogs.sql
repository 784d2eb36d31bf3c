-- Every property of the users' objects, in words that depend on neither side's version or object ids.
--
-- Each branch takes a catalog's whole row, so a column that nobody has thought of is compared too. It then takes away
-- two lists of columns: those that are replaced, since they hold ids or trees, and those that cannot change an answer.
-- Owners and grants are left to rights.sql.
--
-- A row has an object, some of its properties, and their frames. A property has a frame if it is SQL that the two sides
-- may spell differently. The frame is the text before and after it in a statement that makes the source spell it anew,
-- and the object's owner. An index's also has the statement that makes its table.
WITH schemas AS (
    SELECT oid, nspname FROM pg_namespace
    WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'ledgerline_way_back', 'ledgerline_closed')
), of_extensions AS (
    SELECT objid FROM pg_depend WHERE deptype = 'e'
), relations AS (
    SELECT c.oid, relkind, nspname || '.' || relname AS name,
        relispartition AND current_setting('server_version_num')::int >= 170000 AS shares_identities,
        CASE WHEN relkind = 'S' THEN 'sequence ' WHEN relkind = 'c' THEN 'type '
            WHEN relkind IN ('v', 'm') THEN 'view ' ELSE 'table ' END || nspname || '.' || relname AS object,
        jsonb_build_array('CREATE TEMP VIEW probe (it) AS SELECT (', format(') FROM %I.%I', nspname, relname),
            relowner::text) AS frame
    FROM pg_class c JOIN schemas n ON n.oid = relnamespace WHERE c.oid NOT IN (TABLE of_extensions)
), types AS (
    SELECT t.oid, format('type %s.%s', nspname, typname) AS object, jsonb_build_array(
            'CREATE TEMP VIEW probe (it) AS SELECT (',
            format(') FROM (SELECT NULL::%s AS value) v', format_type(typbasetype, typtypmod)), typowner::text) AS frame
    FROM pg_type t JOIN schemas n ON n.oid = typnamespace
    -- An array follows from its element, and a row type from its relation.
    WHERE typrelid = 0 AND t.oid NOT IN (SELECT typarray FROM pg_type) AND t.oid NOT IN (TABLE of_extensions)
), routines AS (
    SELECT p.oid, format('routine %s.%s(%s)', nspname, proname, (
            SELECT string_agg(format_type(id, NULL), ', ' ORDER BY place)
            FROM unnest(proargtypes::oid[]) WITH ORDINALITY AS a (id, place))) AS object,
        format('CREATE %s pg_temp.%I(', CASE prokind WHEN 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END, proname) AS head,
        ') ' || CASE prokind WHEN 'p' THEN '' ELSE 'RETURNS ' || pg_get_function_result(p.oid) END AS tail
    FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    -- No dump has what a superuser has put among the built-in routines. On a managed server that is the provider's.
    WHERE (n.oid IN (SELECT oid FROM schemas)
            OR nspname = 'pg_catalog' AND p.oid >= 16384 AND current_setting('is_superuser')::bool)
        AND p.oid NOT IN (TABLE of_extensions)
), constraints AS (
    SELECT k.*, to_jsonb(k) AS whole FROM pg_constraint k
    -- The copies for partitions follow from their parent. A valid NOT NULL is its column's, and a trigger is listed as one.
    WHERE conparentid = 0 AND contype <> 't' AND NOT (contype = 'n' AND convalidated)
)
SELECT 'schema ' || nspname, to_jsonb(x) - '{oid,nspname,nspowner,nspacl}'::text[], NULL::jsonb
    FROM pg_namespace x WHERE oid IN (SELECT oid FROM schemas)

UNION ALL SELECT 'extension ' || extname,
    to_jsonb(x) - '{oid,extnamespace}'::text[] - '{extowner,extrelocatable,extversion,extconfig,extcondition}'::text[]
        || jsonb_build_object('schema', nspname), NULL
    FROM pg_extension x JOIN pg_namespace n ON n.oid = extnamespace

UNION ALL SELECT object,
    to_jsonb(x) - '{oid,relname,relnamespace,reltype,reloftype,relowner,relacl,reloptions,relpartbound}'::text[]
        -- These are storage, statistics, or summaries of other catalogs. Being published and populated is checked apart.
        - '{relam,relfilenode,reltablespace,relpages,reltuples,relallvisible,relallfrozen,reltoastrelid,relrewrite,
            relfrozenxid,relminmxid,relhasindex,relnatts,relchecks,relhasrules,relhastriggers,relhassubclass,
            relpersistence,relreplident,relispopulated}'::text[]
        || jsonb_build_object(
            'row type', format_type(nullif(reloftype, 0), NULL),
            'bound', pg_get_expr(relpartbound, x.oid),
            'partition key', CASE r.relkind WHEN 'p' THEN pg_get_partkeydef(x.oid) END,
            'options', CASE r.relkind WHEN 'v' THEN (SELECT string_agg(it, ', ' ORDER BY it COLLATE "C") FROM unnest(reloptions) it) END,
            'query', CASE WHEN r.relkind IN ('v', 'm') THEN pg_get_viewdef(x.oid) END),
    jsonb_build_object('partition key', NULL, 'query', CASE WHEN r.relkind IN ('v', 'm') THEN jsonb_build_array(
        'CREATE TEMP VIEW probe ' || coalesce((SELECT '(' || string_agg('c' || n, ', ') || ')'
            FROM generate_series(1, relnatts) n), '') || ' AS ', '', relowner::text) END)
    FROM relations r JOIN pg_class x USING (oid) WHERE r.relkind NOT IN ('i', 'I')

UNION ALL SELECT object,
    to_jsonb(x) - '{inhrelid,inhparent,inhseqno}'::text[] || jsonb_build_object('parent ' || inhseqno, inhparent::regclass::text), NULL
    FROM relations r JOIN pg_inherits x ON inhrelid = r.oid WHERE relkind NOT IN ('i', 'I')

UNION ALL SELECT object,
    to_jsonb(x) - '{seqrelid,seqtypid}'::text[] - 'seqcache' || jsonb_build_object('type', format_type(seqtypid, NULL)), NULL
    FROM relations r JOIN pg_sequence x ON seqrelid = r.oid

UNION ALL SELECT object, jsonb_build_object('owning column', attrelid::regclass::text || '.' || attname), NULL
    FROM relations r JOIN pg_depend ON objid = r.oid JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
    WHERE relkind = 'S' AND classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i')

UNION ALL SELECT format('column %s of %s', attname, name),
    -- A view's types follow from its query.
    CASE WHEN relkind IN ('v', 'm') THEN '{}' ELSE
        to_jsonb(x) - '{attrelid,attname,attnum,atttypid,atttypmod,attcollation,atthasdef,attacl}'::text[]
            - '{attlen,attndims,attbyval,attalign,attstorage,attcompression,attcacheoff,atthasmissing,attmissingval,
                attstattarget,attoptions,attislocal,attinhcount}'::text[]
            || jsonb_build_object(
                'type', format_type(atttypid, atttypmod),
                'collation', nullif(collname::text, 'default'),
                'collation from', nullif(collnamespace::regnamespace::text, 'pg_catalog'),
                -- The import rewords these three, and says so.
                'attgenerated', attgenerated <> '',
                'attidentity', CASE WHEN NOT shares_identities THEN nullif(attidentity::text, '') END,
                'attnotnull', attnotnull AND (attrelid, attnum) NOT IN (
                    SELECT conrelid, conkey[1] FROM constraints WHERE contype = 'n'))
    END || jsonb_build_object(
        'position', row_number() OVER (PARTITION BY attrelid ORDER BY attnum),
        'default', CASE WHEN shares_identities AND attidentity <> '' THEN format('nextval(%L::regclass)',
                pg_get_serial_sequence(pg_partition_root(attrelid)::text, attname))
            -- PostgreSQL stores DEFAULT NULL if the type has a length. It means something only over a domain's default.
            WHEN pg_get_expr(adbin, adrelid) !~ '^NULL(::|$)' OR atttypid IN (SELECT oid FROM pg_type WHERE typtype = 'd')
                THEN pg_get_expr(adbin, adrelid) END),
    jsonb_build_object('default', CASE WHEN attgenerated <> '' THEN frame
        ELSE jsonb_build_array(frame ->> 0, format(')::%s', format_type(atttypid, NULL)), frame ->> 2) END)
    FROM relations r JOIN pg_attribute x ON attrelid = r.oid
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum LEFT JOIN pg_collation l ON l.oid = attcollation
    WHERE relkind NOT IN ('i', 'I', 'S') AND attnum > 0 AND NOT attisdropped

UNION ALL SELECT format('constraint %s on %s', conname, coalesce(r.name, t.object)),
    whole - '{oid,conname,connamespace,conrelid,contypid,conindid,conparentid,confrelid,conkey,confkey,confdelsetcols,
            conpfeqop,conppeqop,conffeqop,conexclop,conbin,conenforced}'::text[]
        -- These tell how a partition came by it.
        - '{conislocal,coninhcount,connoinherit}'::text[]
        || jsonb_build_object(
            'contype', CASE contype WHEN 'n' THEN 'c' ELSE contype::text END,
            'not enforced', whole ->> 'conenforced' = 'false',
            'check', CASE contype WHEN 'c' THEN pg_get_expr(conbin, conrelid) WHEN 'n' THEN (
                SELECT format('(%I IS DISTINCT FROM NULL)', attname) FROM pg_attribute WHERE attrelid = conrelid AND attnum = conkey[1]) END,
            'definition', CASE WHEN contype NOT IN ('c', 'n') THEN pg_get_constraintdef(x.oid) END),
    jsonb_build_object('check', coalesce(r.frame, t.frame), 'definition', NULL)
    FROM constraints x LEFT JOIN relations r ON r.oid = conrelid LEFT JOIN types t ON t.oid = contypid
    WHERE coalesce(r.oid, t.oid) IS NOT NULL

-- Any other index changes no answer, or is a constraint's.
UNION ALL SELECT 'index ' || r.name,
    to_jsonb(x) - '{indexrelid,indrelid,indkey,indcollation,indclass,indoption,indexprs,indpred}'::text[]
        - '{indisclustered,indcheckxmin,indisready,indislive,indisreplident}'::text[]
        || jsonb_build_object('predicate', pg_get_expr(indpred, indrelid), 'table', t.name,
            'definition', substring(regexp_replace(
                replace(pg_get_indexdef(indexrelid), coalesce(' WHERE ' || pg_get_expr(indpred, indrelid), ''), ''),
                ' WITH \([^()]*\)$', '') FROM ' USING (.*)')),
    jsonb_build_object('predicate', t.frame, 'definition', jsonb_build_array('CREATE UNIQUE INDEX ON pg_temp.probe USING ', '',
        t.frame ->> 2, format('CREATE TEMP TABLE probe (LIKE %s);', indrelid::regclass)))
    FROM relations r JOIN pg_index x ON indexrelid = r.oid JOIN relations t ON t.oid = indrelid
    WHERE indisunique AND indisvalid AND indexrelid NOT IN (SELECT conindid FROM pg_constraint WHERE contype IN ('p', 'u'))

UNION ALL SELECT format('trigger %s on %s', tgname, name),
    to_jsonb(x) - '{oid,tgname,tgrelid,tgparentid,tgfoid,tgconstrrelid,tgconstrindid,tgconstraint,tgattr,tgargs,tgqual}'::text[]
        || jsonb_build_object(
            'definition', regexp_replace(pg_get_triggerdef(x.oid), ' WHEN \(.*\) EXECUTE ', ' EXECUTE '),
            'condition', substring(pg_get_triggerdef(x.oid) FROM ' WHEN \((.*)\) EXECUTE ')),
    jsonb_build_object('definition', NULL, 'condition',
        jsonb_build_array(frame ->> 0, format(') FROM %1$s AS old, %1$s AS new', tgrelid::regclass), frame ->> 2))
    FROM relations r JOIN pg_trigger x ON tgrelid = r.oid
    WHERE NOT tgisinternal AND tgfoid NOT IN (SELECT p.oid FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
        WHERE nspname IN ('ledgerline_closed', 'ledgerline_way_back'))

-- A key's own triggers can be switched off, and the key then checks nothing.
UNION ALL SELECT object, jsonb_build_object('disabled triggers of keys', true), NULL
    FROM relations r WHERE oid IN (SELECT tgrelid FROM pg_trigger WHERE tgisinternal AND tgenabled NOT IN ('O', 'A'))

UNION ALL SELECT format('rule %s on %s', rulename, name),
    to_jsonb(x) - '{oid,rulename,ev_class,ev_qual,ev_action}'::text[]
        || jsonb_build_object('definition', pg_get_ruledef(x.oid)),
    jsonb_build_object('definition', NULL)
    FROM relations r JOIN pg_rewrite x ON ev_class = r.oid WHERE ev_type <> '1'

UNION ALL SELECT format('policy %s on %s', polname, name),
    to_jsonb(x) - '{oid,polname,polrelid,polroles,polqual,polwithcheck}'::text[]
        || jsonb_build_object('USING', pg_get_expr(polqual, polrelid), 'WITH CHECK', pg_get_expr(polwithcheck, polrelid)),
    jsonb_build_object('USING', frame, 'WITH CHECK', frame)
    FROM relations r JOIN pg_policy x ON polrelid = r.oid

UNION ALL SELECT object,
    to_jsonb(x) - '{oid,typname,typnamespace,typowner,typacl,typbasetype,typtypmod,typcollation,typdefaultbin,typdefault}'::text[]
        -- These follow from its kind and its base.
        - '{typlen,typbyval,typcategory,typdelim,typrelid,typsubscript,typelem,typarray,typinput,typoutput,typreceive,typsend,
            typmodin,typmodout,typanalyze,typalign,typstorage,typndims}'::text[]
        || jsonb_build_object(
            'base', format_type(nullif(typbasetype, 0), typtypmod),
            'collation', nullif(collname::text, 'default'),
            'collation from', nullif(collnamespace::regnamespace::text, 'pg_catalog'),
            'default', pg_get_expr(typdefaultbin, 0),
            'labels', (SELECT jsonb_agg(enumlabel::text ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = x.oid)),
    jsonb_build_object('default', jsonb_build_array(frame ->> 0, format(')::%s', format_type(typbasetype, NULL)), frame ->> 2))
    FROM types t JOIN pg_type x USING (oid) LEFT JOIN pg_collation l ON l.oid = typcollation

UNION ALL SELECT object,
    to_jsonb(x) - '{oid,proname,pronamespace,proowner,proacl,prolang,provariadic,prorettype,proargtypes,proallargtypes,
            proargmodes,proargnames,proargdefaults,prosqlbody,prosrc}'::text[]
        -- These only guide the planner.
        - '{procost,prorows,prosupport,proparallel}'::text[]
        || jsonb_build_object(
            'language', CASE WHEN prokind <> 'a' THEN lanname END,
            'arguments', pg_get_function_arguments(x.oid),
            'result', pg_get_function_result(x.oid),
            'prosrc', CASE WHEN prokind <> 'a' THEN prosrc END,
            'body', CASE WHEN prosrc = '' AND prokind <> 'a'
                THEN substring(pg_get_functiondef(x.oid) FROM '\n((?:RETURN |BEGIN ATOMIC).*)') END),
    jsonb_build_object(
        'arguments', jsonb_build_array(head, tail || ' LANGUAGE plpgsql AS ''''', proowner::text),
        'body', jsonb_build_array(head || pg_get_function_arguments(x.oid) || tail || ' LANGUAGE sql ', '', proowner::text))
    FROM routines JOIN pg_proc x USING (oid) LEFT JOIN pg_language l ON l.oid = prolang

-- Its functions are shown by their names.
UNION ALL SELECT object,
    to_jsonb(x) - '{aggfnoid,aggsortop,aggtranstype,aggmtranstype}'::text[] - '{aggtransspace,aggmtransspace}'::text[]
        || jsonb_build_object('state', format_type(aggtranstype, NULL), 'moving state', format_type(nullif(aggmtranstype, 0), NULL)), NULL
    FROM routines r JOIN pg_aggregate x ON aggfnoid::oid = r.oid
