"""Rules that one event breaks by itself: an unexpected error, a wrong answer, a crash or a hang."""

from events import Event
from rules.findings import Findings

EXPECTED = {"lost", "08007", "40001", "40P01", "53000", "57P01", "57P03", "58030", "25006", "57014"}


def own_errors(e: Event) -> set[str]:
    """The errors that this kind of request provokes."""
    if e["type"] == "transfer":
        return {"23514", "23505"} if e.get("style") == "retry" else {"23514"}
    if e["type"] == "error":
        text = e.get("error", "")
        return {"22023"} if "snapshot" in text else {"55006"} if "slot" in text else set()
    return {"ddl": {"55P03"}, "crowd": {"23505"}, "family": {"23503"}}.get(e["type"], set())


def errors(found: Findings) -> None:
    of, need = found.of, found.need
    expected = set(EXPECTED)
    if any(e["what"] == "fill-disk" for e in of["fault"]):
        expected.add("53100")
    if of["settings"][0]["settings"]["client_memory_mb"] < 100:
        expected.add("53200")
    if of["begin"]:  # only a fault may cost a snapshot its pages
        expected.add("72000")
    for e in found.record:
        if isinstance(e.get("code"), str):
            request = e.get("sql") or e.get("style") or e.get("ops", [])[-1:]
            need(e["code"] in expected | own_errors(e), "error", e["conn"], e["end"], e["code"], e.get("error"), request)


def reports(found: Findings) -> None:
    of, need = found.of, found.need
    for e in of["keys"]:
        need(not e["breaches"], "keys", e)
    for e in of["kept"]:
        need(e["before"] == e["after"], "deposed", e)
    for e in of["answer"]:
        need(False, "answer", {k: v for k, v in e.items() if k != "ops"})
    for e in of["panic"] + [e for e in of["fault"] if e["what"] in ("exited", "term-ignored")]:
        need(False, "crash", e)
    for e in of["stuck"] + of["unhealthy"] + of["hung"]:
        need(False, "stuck", e)
    for e in of["restore-refused"]:
        need(False, "restore", e)
    for e in of["verify"] + of["audit"] + of["restore"] + of["cloned"] + of["tool"]:
        need(not e.get("problems") and not e.get("code"), "verify", e.get("node"), e["end"], e.get("problems") or e.get("output"))
