-- W653: an interval's default is fitted to the type that its column had when it was set.
CREATE TABLE terms (a interval(0) DEFAULT '1.5 sec', b interval year DEFAULT '14 mon', c interval hour DEFAULT '90', d numeric(4, 2) DEFAULT '1.005');
INSERT INTO terms DEFAULT VALUES RETURNING *;
ALTER TABLE terms ALTER a TYPE interval, ALTER b TYPE interval, ALTER c TYPE interval, ALTER d TYPE numeric;
INSERT INTO terms DEFAULT VALUES RETURNING *;
