-- The password is `fuzz`, hashed once rather than 4,096 times.
ALTER ROLE fuzz PASSWORD 'SCRAM-SHA-256$1:ZnV6eg==$JVlPbzLDgjkG2misDy07seqd6ITn0r3XHX5Ae6xkko4=:9+iWJ0cMc7Gns/WrojXpelsiuUdztsrLO3aEjoKYkKI=';
CREATE TYPE fz_mood AS ENUM ('low', 'high');
CREATE TABLE fz (
    id serial PRIMARY KEY, a int, b text UNIQUE, c numeric(10, 2) CHECK (c >= 0),
    d timestamptz, e jsonb, f int[], g fz_mood DEFAULT 'low'
);
CREATE INDEX ON fz (a, c DESC);
CREATE TABLE fz_child (id bigint PRIMARY KEY, a int REFERENCES fz ON DELETE CASCADE, b varchar(5));
CREATE VIEW fz_view AS SELECT a, count(*) AS b FROM fz GROUP BY a;
INSERT INTO fz (a, b, c, d, e, f) VALUES
    (1, 'one', 1.5, '2024-02-29', '{"a": [1]}', '{1,NULL}'),
    (1, '日本', 0, 'infinity', '[]', '{{1},{2}}'),
    (NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO fz_child VALUES (1, 1, 'x'), (2, 1, ''), (3, NULL, NULL);
