-- A change of type is refused if an index could not have been made on the new type.
CREATE TYPE state AS ENUM ('open', 'done');
CREATE TABLE payment (id int PRIMARY KEY, code varchar(10), created timestamp, state varchar(10));
CREATE UNIQUE INDEX ON payment (id) WHERE created >= '2024-01-01';
CREATE UNIQUE INDEX ON payment (id) WHERE state = 'open';
CREATE INDEX ON payment (code varchar_pattern_ops);
ALTER TABLE payment ALTER created TYPE timestamptz;
ALTER TABLE payment ALTER state TYPE state USING state::state;
ALTER TABLE payment ALTER code TYPE int USING code::int;
ALTER TABLE payment ALTER created TYPE date, ALTER state TYPE text, ALTER code TYPE text;
