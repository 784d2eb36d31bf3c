#!/usr/bin/env python3
"""Makes each target's first corpus, mostly from the repository's own SQL tests."""

import hashlib
import pathlib
import random
import re
import struct

HERE = pathlib.Path(__file__).resolve().parent
MAX_BYTES = 2000
STATEMENT = re.compile(r"(?:(\$\w*\$).*?\1|'[^']*'|--[^\n]*|[^;])+", re.S)
DEFINITION = re.compile(
    r"(?:CREATE(?: OR REPLACE)? \w+|INSERT INTO|PREPARE|DECLARE|CREATE TRIGGER .*? ON) (\w+)", re.I
)


def save(target, seed):
    folder = HERE / "corpus" / target
    folder.mkdir(parents=True, exist_ok=True)
    (folder / hashlib.sha1(seed).hexdigest()).write_bytes(seed)


def statements(path):
    text = path.read_text()
    if path.suffix == ".slt":
        return re.findall(r"^(?:statement|query).*\n((?:(?!----).+\n)+)", text, re.M)
    text = re.sub(r"^(\\|--).*\n", "", text, flags=re.M)
    return [found[0] for found in STATEMENT.finditer(text)]


def with_definitions(statement, earlier):
    """The statement, after the earlier ones that make and fill what it names."""
    kept = [statement]
    for candidate in reversed(earlier):
        names = set(DEFINITION.findall(candidate))
        wanted = names & set(re.findall(r"\w+", " ".join(kept)))
        if wanted and sum(map(len, [candidate, *kept])) < MAX_BYTES:
            kept.insert(0, candidate)
    return "\n\n".join(kept)


def sql():
    for path in [*HERE.parent.glob("crates/**/*.sql"), *HERE.parent.glob("crates/**/*.slt")]:
        if path.name != "large.slt":
            each = [re.sub(r"\n\s*", "\n", text.strip()) for text in statements(path)]
            for index, statement in enumerate(each):
                save("sql", with_definitions(statement, each[:index]).encode())


def long_sql():
    """The long lists that the server's tests try, each after the tables that it needs."""
    source = (HERE.parent / "crates/server/tests/server/long_lists.rs").read_text()
    schema = re.search(r'const SCHEMA: &str = "(.*?)";', source, re.S)[1].strip()
    for template in re.findall(r'"([^"\n]*«[^"\n]+»[^"\n]*)"', source):
        save("sql", f"{schema}\n\n{template}".encode())


def client():
    def conversation(mode, *messages):
        save("client", bytes([mode]) + b"\x1e".join(messages))

    def bind(values, binary):
        cells = b"".join(struct.pack(">i", len(value)) + value for value in values)
        return b"B\0s\0" + struct.pack(">hhh", 1, binary, len(values)) + cells + b"\0\1\0\1"

    startup = b"\0\3\0\0user\0fuzz\0database\0ledgerline\0options\0-c work_mem=64\0\0"
    first = b"n,,n=,r=abcdefgh"
    first = b"pSCRAM-SHA-256\0" + struct.pack(">i", len(first)) + first
    conversation(2, startup, first, b"pc=biws,r=abcdefgh,p=" + b"A" * 43 + b"=")
    conversation(2, struct.pack(">i", 80877103), struct.pack(">i", 80877104), startup)
    conversation(0, struct.pack(">iiii", 16, 80877102, 1, 1))
    conversation(1, b"Q\0\0\0\x0dSELECT 1\0X\0\0\0\4")

    one, long = struct.pack(">i", 1), struct.pack(">q", 1)
    array = struct.pack(">iiiiiii", 1, 0, 23, 1, 1, 4, 1)
    row = struct.pack(">iiiiiqiii", 3, 20, 8, 0, 1, 23 << 32 | 4, 1, 1043, -1)
    for name, binary, text in [
        ("int", one, "1"), ("int8", long, "1"), ("float8", long, "1e3"), ("bool", b"\1", "t"),
        ("numeric", struct.pack(">6h", 2, 0, 0, 2, 1, 5000), "1.50"), ("text", b"a", "é"),
        ("date", one, "2024-02-29"), ("time", long, "12:00"), ("uuid", long * 2, "0" * 32),
        ("timestamptz", long, "2024-02-29 12:00+01"), ("interval", long * 2, "1 day 2:00"),
        ("jsonb", b'\1{"a":[1]}', '{"a":[1]}'), ("bytea", b"a", "\\x61"), ("int[]", array, "{1}"),
        ("fz_mood", b"low", "low"), ("fz_child", row, "(1,1,)"), ("regclass", one, "fz"),
    ]:
        query = f"SELECT $1::{name}, $1::text, to_jsonb($1), $1 FROM fz ORDER BY 1"
        parse = b"Ps\0" + query.encode() + b"\0\0\0"
        for bound in bind([binary], 1), bind([text.encode()], 0):
            conversation(3, parse, b"DSs\0", bound, b"DP\0", b"E\0" + one, b"E\0" + one, b"S")
    insert = b"Ps\0INSERT INTO fz (a) VALUES ($1) RETURNING *\0\0\1\0\0\0\x17"
    conversation(3, b"QBEGIN\0", insert, bind([one], 1), b"E\0" + one, b"H", b"CSs\0", b"CP\0", b"S")
    signature = b"PGCOPY\n\xff\r\n\0" + bytes(8)
    for options, data in [
        (b"", b"1\t{1}\n\\N\t\\173}\n\\.\n"),
        (b"(FORMAT csv, HEADER)", b'a,f\r\n1,"{1,2}"\r\n'),
        (b"(FORMAT binary)", signature + struct.pack(">hiiih", 2, 4, 1, -1, -1)),
    ]:
        copy = b"QBEGIN; COPY fz (a, f) FROM STDIN " + options + b"\0"
        conversation(3, copy, b"d" + data[:5], b"d" + data[5:], b"c", b"fno\0")
        conversation(3, b"QCOPY fz TO STDOUT " + options + b"\0")


def edits():
    draw = random.Random(1)
    for target in "frames", "files", "pages", "trees":
        for length in range(100):
            save(target, draw.randbytes(8 + length % 50))
    for target in "expressions", "requests", "replies":
        for length in range(300):
            save(target, draw.randbytes(8 + length % 200))


sql()
long_sql()
client()
edits()
