"""docs/partitions.md: "Tables are partitioned as in PostgreSQL 15", and a user's function in a partition key is "Refused with 0A000".

A key casts a column to a domain whose check calls a function. The table is created, and then every insert gets the internal error XX000.
In the control the check calls no function.
"""

from ledger_rig import SMALL
from rig import Cluster, args, verdict

with Cluster(**SMALL) as cluster:
    sql = cluster.session()
    sql.must(f"""
        CREATE FUNCTION is_month(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 <= 12; END';
        CREATE DOMAIN month_number AS int CHECK ({"VALUE <= 12" if args.control else "is_month(VALUE)"})""")
    answer = sql("""
        CREATE TABLE bills (month int) PARTITION BY LIST ((month::month_number));
        CREATE TABLE others PARTITION OF bills DEFAULT;
        INSERT INTO bills VALUES (1)""")
verdict(answer not in ("ok", "0A000"), f"the insert got {answer}")
