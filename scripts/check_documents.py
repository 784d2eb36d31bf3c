#!/usr/bin/env python3
"""Fails if a document points at something that is not in the repository.

In every Markdown file, each relative link must lead to a file, and to a heading if it names one.
Outside the journal and the changelog, which keep the names of their day, a path in backquotes must
exist too. In the tour, so must each function that is named beside a file. The page of known issues must
name each bug that has a script in checks/known-bugs.

Code and configuration cite the manual too, as in `see "A torn volume" in docs/operate/disaster-recovery.md` or
`see DiskFull in the runbook`. Each such page and section must exist, and each alert must be a section of the runbook.
"""

import functools
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HISTORY = ("journal/", "CHANGELOG.md")

FENCED_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE = re.compile(r"`([^`\n]+)`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
SOURCE_FILE = re.compile(r"[\w@.-]+(/[\w@.-]+)*\.(rs|md|py|sh|c|slt|patch|pgbench|service|yml)")
PATH = re.compile(r"[\w@.-]+(/[\w@.-]+)*/[\w@.-]*")
FILE_AND_FUNCTIONS = re.compile(r"\]\(([^)\s]+\.rs)\)((?:, `[\w:]+`)+) \|")
PAGE = re.compile(r"(?<![\w.-])docs/[\w/.-]+\.md")
CITATION = re.compile(r"""(?:\\?"([^"\\\n]+)\\?"|(--[a-z-]+)|\b([A-Z]\w+))\s+in\s+(the runbook|the \w+ guide|docs/[\w/.-]+\.md)""")
CONTINUED_STRING = re.compile(r"\\\n\s*")
CITING_FILES = (".rs", ".py", ".sh", ".sql", ".yml", ".yaml", ".toml", ".cfg", ".ini", "Makefile", "debian/control")
RUNBOOK = "docs/operate/runbook.md"

# Folders that a running cluster makes, which the operators' documents name.
MADE_AT_RUN_TIME = {"secrets/"}


def repository_files() -> list[str]:
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    listed = subprocess.run(command, cwd=ROOT, check=True, capture_output=True, text=True)
    return [name for name in listed.stdout.splitlines() if (ROOT / name).exists()]


def path_endings(files: list[str]) -> set[str]:
    """Every way to abbreviate a file or folder: `commit/writer.rs` for `crates/engine/src/commit/writer.rs`."""
    endings = set()
    for name in files:
        parts = name.split("/")
        for first in range(len(parts)):
            for last in range(first + 1, len(parts) + 1):
                endings.add("/".join(parts[first:last]))
    return endings


def prose(path: Path) -> str:
    """The file's text, with fenced blocks blanked so that line numbers stay true."""
    return FENCED_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), path.read_text())


def headings(path: Path) -> list[str]:
    return re.findall(r"^#+ (.*)", prose(path), re.MULTILINE)


@functools.cache
def anchors(path: Path) -> set[str]:
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings(path)}


def broken_links(document: Path, line: str) -> Iterator[str]:
    for link in LINK.findall(CODE.sub("", line)):
        if re.match(r"[a-z]+:", link):
            continue
        name, _, anchor = link.partition("#")
        target = (document.parent / name).resolve() if name else document
        if not target.exists():
            yield f"the link to {link} leads nowhere"
        elif anchor and target.suffix == ".md" and anchor not in anchors(target):
            yield f"{target.name} has no heading #{anchor}"


def missing_paths(document: Path, line: str, endings: set[str]) -> Iterator[str]:
    for code in CODE.findall(line):
        # Not everything with a slash is a path, so one without an extension must start at the root or end in a slash.
        is_folder = PATH.fullmatch(code) and (code.endswith("/") or code.split("/")[0] in ("crates", "docs", "deploy", "scripts"))
        if not (SOURCE_FILE.fullmatch(code) or is_folder) or code in MADE_AT_RUN_TIME or re.search(r"\bNAME\b", code):
            continue
        if os.path.normpath(code) not in endings and not (document.parent / code).exists():
            yield f"there is no {code}"


def missing_functions(document: Path, line: str) -> Iterator[str]:
    for link, names in FILE_AND_FUNCTIONS.findall(line):
        source = document.parent / link
        for name in CODE.findall(names) if source.exists() else []:
            if not re.search(rf"\bfn {name.split('::')[-1]}\b", source.read_text()):
                yield f"{source.name} has no function {name}"


def broken_citations(source: Path) -> Iterator[str]:
    text = CONTINUED_STRING.sub("", source.read_text(errors="replace"))
    for page in PAGE.findall(text):
        if not (ROOT / page).exists():
            yield f"there is no {page}"
    for title, flag, word, place in CITATION.findall(text):
        page = ROOT / (RUNBOOK if place == "the runbook" else place)
        if not page.exists():
            yield f"{place} is no page of the manual"
        elif flag and flag not in page.read_text():
            yield f"{place} does not mention {flag}"
        elif not flag and (title or word) not in headings(page):
            yield f"{place} has no section {title or word}"


def unexplained_alerts() -> list[str]:
    alerts = re.findall(r"- alert: (\w+)", (ROOT / "deploy/alerts.yml").read_text())
    return [alert for alert in alerts if alert not in headings(ROOT / RUNBOOK)]


def unlisted_bugs() -> list[str]:
    listed = re.findall(r"\w+", (ROOT / "docs/reference/known-issues.md").read_text())
    return sorted(script.name for script in (ROOT / "checks/known-bugs").glob("[A-Z]*.py") if script.name.split("-")[0] not in listed)


def main() -> int:
    files = repository_files()
    endings = path_endings(files)
    documents = [name for name in files if name.endswith(".md")]
    problems = 0
    for name in documents:
        document = ROOT / name
        for number, line in enumerate(prose(document).splitlines(), 1):
            found = list(broken_links(document, line))
            if not name.startswith(HISTORY):
                found += missing_paths(document, line, endings)
                found += missing_functions(document, line)
            for problem in found:
                print(f"{name}:{number}: {problem}")
            problems += len(found)
    for name in files:
        if name.endswith(CITING_FILES) and not name.startswith(HISTORY):
            for problem in broken_citations(ROOT / name):
                print(f"{name}: {problem}")
                problems += 1
    for alert in unexplained_alerts():
        print(f"{RUNBOOK} has no section {alert}")
        problems += 1
    for script in unlisted_bugs():
        print(f"docs/reference/known-issues.md lacks {script}")
        problems += 1
    print(f"{len(documents)} documents checked; problems: {problems}")
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
