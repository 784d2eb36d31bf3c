#!/usr/bin/env python3
"""Writes the tables of docs/reference that repeat the program's own definitions.

    scripts/generate_references.py BINARY [--check]

The command line comes from the binary's help. The configuration's keys are the fields of its structs, each explained by
the flag of the same name or else by its comment. The metrics come from the calls that register them, and a test of a
real cluster checks that none is missed. Only the text between a page's two markers is replaced.
"""

import argparse
import re
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BEGIN = "<!-- `make references` writes the text from here on. Change the program, and not this text. -->\n"
END = "<!-- The generated text ends here. -->\n"

OPTION = re.compile(r"^ {2,6}([-<\[]\S*(?: \S+)*)(.*(?:\n {10,}.*)*)", re.MULTILINE)
FIELD = re.compile(r"((?: +(?:///|#\[).*\n)*) +pub (\w+):")
METRIC = re.compile(r'\b(counter|gauge|histogram|sampled)(_counter|_histogram)?(?:_with)?\(\s*"(\w+)",\s*(?:"([^"]+)"|(\w+))')

# Fields that commands write for themselves, and the list of nodes, which has a table of its own.
NOT_SETTINGS = {"read_only", "origin", "gateway", "nodes"}
# The first prefix that fits a file says which processes serve the metrics that it registers.
SERVED_BY = {
    "crates/gateway/": "Gateways",
    "crates/storage/": "Storage nodes",
    "crates/archive/": "Storage nodes",
    "crates/host/src/stages.rs": "Database nodes",
    "crates/host/": "Every node",
    "crates/ledgerline/src/node/mod.rs": "Every node",
    "crates/ledgerline/src/node/upgrade.rs": "Every node",
    "crates/": "Database nodes",
}


def table(headings: list[str], rows: Iterable[Iterable[str]]) -> str:
    lines = [headings, ["---"] * len(headings), *rows]
    return "".join("| " + " | ".join(cell.replace("|", "\\|") for cell in line) + " |\n" for line in lines)


def help_text(binary: Path, command: list[str]) -> str:
    # Help shows the values of environment variables, so there must be none.
    return subprocess.run([binary, *command, "-h"], env={}, check=True, capture_output=True, text=True).stdout


def options(text: str) -> dict[str, str]:
    return {name: " ".join(meaning.split()) for name, meaning in OPTION.findall(text) if name not in ("-h, --help", "-V, --version")}


def commands(binary: Path, command: list[str]) -> Iterator[tuple[str, str]]:
    """Each command that has no subcommands, with its help."""
    text = help_text(binary, command)
    listing = re.search(r"^Commands:\n((?:  .*\n)+)", text, re.MULTILINE)
    if not listing:
        yield " ".join(command), text
        return
    for name in re.findall(r"^  (\S+)", listing[1], re.MULTILINE):
        if name != "help":
            yield from commands(binary, [*command, name])


def command_line(binary: Path) -> str:
    first_with: dict[tuple[str, str], str] = {}
    sections = []
    # A shared option is explained under the first command that has it, so these two lead.
    for name, text in sorted(commands(binary, []), key=lambda command: command[0] not in ("up", "status")):
        about, usage = text.split("\n\n")[:2]
        own = []
        shared: dict[str, list[str]] = {}
        for option, meaning in options(text).items():
            if not meaning and option in usage:
                continue
            first = first_with.setdefault((option, meaning), name)
            if first == name or not meaning:
                own.append((f"`{option}`", meaning))
            else:
                shared.setdefault(first, []).append(f"`{option.split(' <')[0].split(' [')[0]}`")
        parts = [f"## {name}\n{about}.\n", f"```text\n{usage.removeprefix('Usage: ')}\n```\n"]
        if own:
            parts.append(table(["Option", "Meaning"], own))
        parts += [f"As for [`{first}`](#{first.replace(' ', '-')}): {', '.join(flags)}.\n" for first, flags in shared.items()]
        sections.append("\n".join(parts))
    return "\n".join(sections)


def fields(struct: str) -> Iterator[tuple[str, str]]:
    source = (ROOT / "crates/ledgerline/src/config/mod.rs").read_text()
    body = source.split(f"pub struct {struct} {{\n")[1].split("\n}")[0]
    for above, name in FIELD.findall(body):
        if name not in NOT_SETTINGS and "serde(skip)" not in above:
            yield name, " ".join(re.findall(r"/// (.*)", above))


def configuration(binary: Path) -> str:
    flags = {option.split()[0]: meaning for option, meaning in options(help_text(binary, ["up"])).items()}
    cluster = []
    for key, comment in fields("Cluster"):
        # The flags of a local cluster that have no default mean something narrower than the keys do.
        flag = flags.get("--" + key.replace("_", "-"), "")
        cluster.append((f"`{key}`", re.sub(r" \[env: .*?\]", "", flag) if "[default: " in flag else comment))
    nodes = [(f"`{key}`", comment) for key, comment in fields("Node")]
    return f"## The cluster's keys\n{table(['Key', 'Meaning'], cluster)}\n## Each node's keys\n{table(['Key', 'Meaning'], nodes)}"


def metrics() -> str:
    served: dict[str, dict[str, tuple[str, str]]] = {}
    for path in sorted(ROOT.glob("crates/*/src/**/*.rs")):
        name = str(path.relative_to(ROOT))
        source = re.sub(r"\\\n\s*", "", path.read_text().split("\nmod tests {")[0])
        for call in METRIC.finditer(source):
            kind = (call[2] or call[1]).lstrip("_").replace("sampled", "gauge")
            # Help that is not in the call is in the last variable of that name before it.
            meaning = call[4] or re.findall(rf'\b{call[5]}(?:: &str)? =\s*"([^"]+)"', source[: call.start()])[-1]
            section = next(section for prefix, section in SERVED_BY.items() if name.startswith(prefix))
            served.setdefault(section, {})[f"`ledgerline_{call[3]}{'_total' * (kind == 'counter')}`"] = (kind, meaning.rstrip("."))
    tables = {section: table(["Name", "Type", "Meaning"], [(name, *rest) for name, rest in sorted(rows.items())]) for section, rows in served.items()}
    return "\n".join(f"## {section}\n{text}" for section, text in sorted(tables.items()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--check", action="store_true", help="change nothing, and fail if a page is stale")
    arguments = parser.parse_args()
    binary = arguments.binary.absolute()
    stale = 0
    for name, generated in {"cli": command_line(binary), "configuration": configuration(binary), "metrics": metrics()}.items():
        page = ROOT / "docs/reference" / f"{name}.md"
        old = page.read_text()
        new = old[: old.index(BEGIN)] + f"{BEGIN}\n{generated}\n" + old[old.index(END) :]
        if not arguments.check:
            page.write_text(new)
        elif new != old:
            print(f"{page.relative_to(ROOT)} is stale; run `make references`")
            stale += 1
    return 1 if stale else 0


if __name__ == "__main__":
    sys.exit(main())
