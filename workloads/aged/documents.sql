-- Wide rows under a random key. One in twenty is too large for a leaf.
CREATE TABLE documents (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), owner bigint NOT NULL, body text NOT NULL);
CREATE INDEX ON documents (owner);
INSERT INTO documents
SELECT md5(g::text)::uuid AS id, g % 10000, repeat(md5(g::text), CASE g % 20 WHEN 0 THEN 150 ELSE 20 END)
FROM generate_series(1, :rows / 20) g ORDER BY id;
CREATE VIEW documents_done AS SELECT count(*) FROM documents;
