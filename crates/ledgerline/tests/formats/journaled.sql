-- These changes are only in the journals when the volume is packed.

CREATE TABLE recent (id integer PRIMARY KEY);
INSERT INTO recent VALUES (1), (2), (3);
INSERT INTO audit_log VALUES ('first');
UPDATE many SET word = upper(word) WHERE id % 100 = 4;
UPDATE many SET word = word || ' grown' WHERE id % 100 = 5;
DELETE FROM many WHERE id % 100 = 6;
