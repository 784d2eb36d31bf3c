#!/usr/bin/env python3
"""Measures how late a timeout takes effect in statements that compute for long.

Usage: scripts/cancel_latency.py CONNINFO [TEXT]

Each statement runs once to find how long it takes, and then with `statement_timeout` set to several
fractions of that. The figure is the longest time from a timeout to its error. With TEXT, only the
statements that contain it are run.
"""

import re
import subprocess
import sys

TARGET_MS = 100
LONGEST_RUN_MS = 2000
FRACTIONS = [0.15, 0.35, 0.55, 0.75, 0.9]

TEXT = "repeat('abcdefg,é', 20000000)"
BYTES = f"convert_to({TEXT}, 'UTF8')"
HALF_BYTES = "convert_to(repeat('abcdefg,é', 10000000), 'UTF8')"
ARRAY = "array_fill(7, ARRAY[8000000])"
JSON = """('[' || repeat('{"a": [1, "b"]},', 1500000) || '1]')"""
DIGITS = "repeat('9', 60000)::numeric"
SERIES = "generate_series(1, 5000000) i"

EXPRESSIONS = [
    TEXT,
    "lpad('', 200000000, 'xy')",
    f"md5({TEXT})",
    f"sha512({BYTES})",
    f"hashtext({TEXT})",
    f"encode({HALF_BYTES}, 'hex')",
    f"encode({HALF_BYTES}, 'escape')",
    "decode(repeat('YWJj', 50000000), 'base64')",
    f"{HALF_BYTES}::text",
    f"replace({TEXT}, 'c', 'x')",
    "replace(repeat('a', 900000), 'a', repeat('b', 250))",
    f"translate({TEXT}, 'abc', 'xy')",
    f"split_part({TEXT}, ',', -2)",
    "string_to_array(repeat('abc,', 8000000), ',')",
    f"reverse({TEXT})",
    f"initcap({TEXT})",
    f"quote_literal({TEXT})",
    f"format('%I', {TEXT})",
    "format('%200000000s', 'a')",
    f"btrim({TEXT}, 'abcdefg,é')",
    f"substr({TEXT}, 170000000)",
    f"{TEXT}::varchar(10000000)",
    "position((repeat('a', 400000) || 'b')::bytea IN repeat('a', 900000)::bytea)",
    f"{TEXT} LIKE '%abcdefg,a%'",
    rf"{TEXT} ~ '(\w+,)+\d'",
    f"regexp_replace({TEXT}, '[c-e]', 'x', 'g')",
    ARRAY,
    f"{ARRAY}::text",
    f"{ARRAY}::numeric[]",
    f"{ARRAY} @> {ARRAY}",
    f"8 = ANY ({ARRAY})",
    f"to_jsonb({ARRAY})",
    f"{JSON}::json",
    f"{JSON}::jsonb",
    f"{JSON}::jsonb::text",
    f"jsonb_set({JSON}::jsonb, '{{0}}', '1')",
    f"to_json({TEXT})",
    f"{DIGITS} * {DIGITS} / ({DIGITS} - 1)",
    f"power(1.{'1' * 900}, 1000.{'7' * 900})",
    f"gcd({DIGITS}, repeat('1234567', 8000)::numeric)",
    "factorial(32000)",
]
STATEMENTS = [f"SELECT ({it}) IS NULL" for it in EXPRESSIONS] + [
    f"SELECT {HALF_BYTES}",
    f"SELECT {ARRAY}",
    "SELECT array_fill(1e131000, ARRAY[4000])",
    f"SELECT count(*) FROM unnest({ARRAY})",
    f"SELECT count(*) FROM jsonb_array_elements({JSON}::jsonb)",
    f"SELECT md5(i::text) FROM {SERIES} ORDER BY 1 OFFSET 5000000",
    f"SET work_mem = '512MB'; SELECT md5(i::text) FROM {SERIES} ORDER BY 1 OFFSET 5000000",
    f"SET work_mem = '512MB'; SELECT count(*) FROM (SELECT i FROM {SERIES} GROUP BY i) s",
    f"SELECT count(DISTINCT i) FROM {SERIES}",
    f"SELECT jsonb_object_agg(i, i) IS NULL FROM {SERIES} WHERE i < 2000000",
    f"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY -i) FROM {SERIES}",
    f"SELECT max(r) FROM (SELECT rank() OVER (ORDER BY -i) r FROM {SERIES}) s",
    f"BEGIN; CREATE TEMP TABLE t AS SELECT md5(i::text) FROM {SERIES} LIMIT 500000",
    f"BEGIN; CREATE TEMP TABLE t AS SELECT {HALF_BYTES}",
    "SELECT 1 WHERE 0 IN (" + ", ".join(f"{i} + 1" for i in range(100000)) + ")",
    "SELECT FROM " + ", ".join(f"(SELECT 1) t{i}" for i in range(300)),
    "SELECT pg_sleep(10)",
]


def run(conninfo: str, statement: str, timeout_ms: int) -> tuple[float, str]:
    """Returns how long the statement took, in ms, and its error, if any."""
    script = f"SET statement_timeout = {timeout_ms};\n\\timing on\n{statement};\n"
    command = ["psql", conninfo, "-Xq", "-At", "-o", "/dev/null"]
    done = subprocess.run(command, input=script, capture_output=True, text=True, check=True)
    return float(re.findall(r"Time: ([\d.]+) ms", done.stdout)[-1]), done.stderr.strip()


def main() -> None:
    conninfo, wanted = sys.argv[1], "".join(sys.argv[2:3])
    print("  late ms  whole ms  statement")
    for statement in (it for it in STATEMENTS if wanted in it):
        whole, error = run(conninfo, statement, LONGEST_RUN_MS)
        if error and "timeout" not in error:
            print(f"{'':21}{statement[:70]}: {error[:60]}")
            continue
        delays = [whole - LONGEST_RUN_MS]
        for fraction in FRACTIONS:
            timeout = max(1, int(min(whole, LONGEST_RUN_MS) * fraction))
            delays.append(run(conninfo, statement, timeout)[0] - timeout)
        mark = "!" if max(delays) > TARGET_MS else " "
        print(f"{mark} {max(delays):7.0f}  {whole:8.0f}  {statement[:90]}", flush=True)


if __name__ == "__main__":
    main()
