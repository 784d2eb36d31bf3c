#!/usr/bin/env python3
"""Writes the tables at the end of crates/catalog/src/parse/children.rs from pg_query's own types.

Run it after changing the version of pg_query.
"""

import json
import re
import subprocess
import textwrap
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TARGET = ROOT / "crates/catalog/src/parse/children.rs"
TABLE_START = "\nnode_children! {\n"


def library_source() -> Path:
    metadata = subprocess.check_output(["cargo", "metadata", "--format-version=1", "--offline", "--filter-platform=host-tuple"], cwd=ROOT)
    package = next(it for it in json.loads(metadata)["packages"] if it["name"] == "pg_query")
    return Path(package["manifest_path"]).parent / "src"


def macro_call(name: str, entries: list[str]) -> str:
    lines = [textwrap.fill(it, 100, initial_indent=" " * 4, subsequent_indent=" " * 8) for it in entries]
    return f"\n{name}! {{\n" + "\n".join(lines) + "\n}\n"


def main() -> None:
    source = library_source()
    messages = (source / "protobuf.rs").read_text()
    variants = re.findall(r"^    (\w+)\(&'a protobuf::(\w+)", (source / "node_ref.rs").read_text(), re.M)
    entries: list[str] = []
    field_types: set[str] = set()
    for variant, message in sorted(variants):
        body = re.findall(rf"^pub struct {message} \{{(\}}|.*?^\}})", messages, re.S | re.M)[0]
        fields = re.findall(r"#\[prost\(message.*\n\s*pub ([\w#]+):((?:[^#}]|\n)*)", body)
        entries.append(f"{variant}({', '.join(name for name, _ in fields)})")
        field_types.update(word for _, ty in fields for word in re.findall(r"\w+", ty))
    typed = [f"{message} => {variant}" for variant, message in sorted(variants) if message in field_types]
    head = TARGET.read_text().split(TABLE_START)[0]
    TARGET.write_text(head + macro_call("node_children", entries) + macro_call("typed_fields", typed))


if __name__ == "__main__":
    main()
