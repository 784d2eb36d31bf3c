-- The owners and grants that both sides must agree on, in words that depend on neither's version or object ids.
-- A row has an object, a role or '', and a fact about the two.
WITH schemas AS (
    SELECT oid, nspname, nspowner, nspacl FROM pg_namespace
    WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'ledgerline_way_back', 'ledgerline_closed')
), of_extensions AS (
    SELECT objid FROM pg_depend WHERE deptype = 'e'
), relations AS (
    SELECT c.oid, relkind, relowner, relacl,
        CASE relkind WHEN 'S' THEN 'sequence ' ELSE 'relation ' END || nspname || '.' || relname AS object
    FROM pg_class c JOIN schemas n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'v', 'm', 'S') AND c.oid NOT IN (TABLE of_extensions)
), routines AS (
    SELECT proowner, proacl,
        format('routine %s.%s(%s)', nspname, proname, (
            SELECT string_agg(typname::text, ', ' ORDER BY place)
            FROM unnest(proargtypes::oid[]) WITH ORDINALITY AS a (id, place) JOIN pg_type t ON t.oid = id
        )) AS object
    FROM pg_proc p JOIN schemas n ON n.oid = pronamespace WHERE p.oid NOT IN (TABLE of_extensions)
), attributes AS (
    SELECT object, attname, attacl FROM relations r JOIN pg_attribute ON attrelid = r.oid
    WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'S'
), owned (object, owner, acl) AS (
    SELECT 'the database', datdba, coalesce(datacl, acldefault('d', datdba))
        FROM pg_database WHERE datname = current_database()
    UNION ALL SELECT 'schema ' || nspname, nspowner, coalesce(nspacl, acldefault('n', nspowner)) FROM schemas
    UNION ALL SELECT object, relowner, coalesce(relacl,
        CASE relkind WHEN 'S' THEN acldefault('s', relowner) ELSE acldefault('r', relowner) END) FROM relations
    UNION ALL SELECT object, proowner, coalesce(proacl, acldefault('f', proowner)) FROM routines
    UNION ALL SELECT format('type %s.%s', nspname, typname), typowner, coalesce(typacl, acldefault('T', typowner))
        FROM pg_type t JOIN schemas n ON n.oid = typnamespace
        WHERE (typtype IN ('d', 'e') OR typrelid IN (SELECT oid FROM pg_class WHERE relkind = 'c'))
            AND t.oid NOT IN (TABLE of_extensions)
), lists (object, scope, acl) AS (
    SELECT object, '', acl FROM owned
    UNION ALL SELECT object, ' on column ' || attname, attacl FROM attributes WHERE attacl IS NOT NULL
    UNION ALL SELECT 'role ' || pg_get_userbyid(defaclrole),
            format(' on its new objects of kind %s in %s', defaclobjtype, coalesce(nspname, 'any schema')), defaclacl
        FROM pg_default_acl LEFT JOIN pg_namespace n ON n.oid = defaclnamespace
), grants AS (
    -- An item reads grantee=letters/grantor, and a name may be in quotes.
    SELECT object, scope, coalesce(replace(part[1], '""', '"'), part[2]) AS grantee, part[3] AS letters
    FROM (SELECT object, scope, regexp_match(item, '^(?:"((?:[^"]|"")*)"|([^"=]*))=([^/]*)') AS part
        FROM lists, unnest(acl::text[]) AS item OFFSET 0) AS items
), privileges (letter, word) AS (
    VALUES ('r', 'SELECT'), ('a', 'INSERT'), ('w', 'UPDATE'), ('d', 'DELETE'), ('D', 'TRUNCATE'),
        ('x', 'REFERENCES'), ('t', 'TRIGGER'), ('X', 'EXECUTE'), ('U', 'USAGE'), ('C', 'CREATE'),
        ('c', 'CONNECT'), ('T', 'TEMPORARY')
), facts (object, holder, fact) AS (
    SELECT object, NULL::oid, 'it' FROM owned
    UNION ALL SELECT object, owner, 'ownership' FROM owned
    UNION ALL SELECT object, coalesce(r.oid, 0::oid),
            word || scope || CASE mark WHEN '*' THEN ' with grant option' ELSE '' END
        FROM grants LEFT JOIN pg_roles r ON rolname::text = grantee, privileges, (VALUES (''), ('*')) AS m (mark)
        WHERE strpos(letters, letter || mark) > 0
    UNION ALL SELECT object, unnest(polroles), format('the %s policy %s on command %s',
            CASE WHEN polpermissive THEN 'permissive' ELSE 'restrictive' END, polname, polcmd)
        FROM relations r JOIN pg_policy ON polrelid = r.oid
), withheld (object, fact) AS (
    -- A role without a row of default privileges grants these to PUBLIC, which no list shows.
    SELECT 'role ' || pg_get_userbyid(defaclrole), format('nothing for PUBLIC on its new objects of kind %s', defaclobjtype)
        FROM pg_default_acl WHERE defaclnamespace = 0 AND defaclobjtype IN ('f', 'T')
            AND NOT EXISTS (SELECT FROM unnest(defaclacl::text[]) AS item WHERE item LIKE '=%')
)
-- A superuser has every right anyway. The last column says whether Ledgerline alone may have the fact.
SELECT object, CASE holder WHEN 0 THEN 'PUBLIC' ELSE rolname::text END, fact, false
    FROM facts LEFT JOIN pg_roles r ON r.oid = holder WHERE rolsuper IS NOT TRUE
UNION ALL SELECT object, '', fact, true FROM withheld
