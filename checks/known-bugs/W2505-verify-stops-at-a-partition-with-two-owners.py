"""Promised (docs/verify.md): a superuser's `verify` checks every table. The changelog's step 3 relies on it to find the indexes to rebuild.

Happens: a partition and its parent have different owners and each a check, whose function both may run and PUBLIC may not. Their rules now run as
PUBLIC, so `verify` ends with 42501, and never names the broken index of a later table. 0.2.0 names it. In the control both tables have one owner.
"""

from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster:
    cluster.session().must(f"""
        CREATE ROLE ann; CREATE ROLE bob;
        CREATE FUNCTION is_sound(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 > 0; END';
        REVOKE ALL ON FUNCTION is_sound FROM PUBLIC; GRANT EXECUTE ON FUNCTION is_sound TO ann, bob;
        CREATE TABLE fares (id int CHECK (is_sound(id)), amount int) PARTITION BY LIST (id);
        CREATE TABLE fares_1 PARTITION OF fares (CHECK (is_sound(amount))) DEFAULT; INSERT INTO fares VALUES (1, 1);
        ALTER TABLE fares OWNER TO ann; ALTER TABLE fares_1 OWNER TO {"ann" if args.control else "bob"};
        CREATE FUNCTION k(int) RETURNS int IMMUTABLE RETURN $1;
        CREATE TABLE tips (id int PRIMARY KEY); CREATE INDEX stale ON tips (k(id)); INSERT INTO tips VALUES (1)""")
    cluster.session().must("CREATE OR REPLACE FUNCTION k(int) RETURNS int IMMUTABLE RETURN -$1")
    done = cluster.call("verify")
verdict("missing_entry" not in done.stdout or "42501" in done.stderr, " ".join((done.stdout + done.stderr).split()))
