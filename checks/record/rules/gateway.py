"""What a gateway promises beyond a node: sessions that move with their state, and a switchover that nobody notices."""

from dataclasses import dataclass

from events import Event
from rules.findings import Findings

# The errors that tell a client of a change of writer.
NOTICED = {"lost", "08007", "57P01", "57P03", "25006"}
# The seconds for which a fault's effects may outlast the volume's being writable again.
SETTLING = 1.0


@dataclass
class Trouble:
    name: str
    start: float
    end: float

    def meets(self, start: float, end: float) -> bool:
        return start <= self.end and self.start <= end


def troubles(found: Findings) -> list[Trouble]:
    """Each strike, until it was healed. A killed writer is trouble only for the requests that it had, since the gateway holds later ones."""
    spans = []
    for begin in found.of["begin"]:
        after = [e for e in found.of["healed"] + found.of["fault"] if e["end"] > begin["end"]]
        last = "fault" if begin["name"] == "kill-writer" else "healed"
        end = min((e["end"] for e in after if e["type"] == last), default=float("inf"))
        spans.append(Trouble(begin["name"], begin["end"], end + SETTLING))
    return spans


def sessions(found: Findings) -> None:
    need, spans = found.need, troubles(found)
    harmful = [span for span in spans if span.name != "switchover"]
    previous: dict[str, Event] = {}
    for e in found.of["keeper"]:
        need(not e["wrong"], "session-changed", e)
        before = previous.get(e["conn"])
        if before and "process" in e and e["process"] != before["process"]:
            found.counts["moves"] += 1
            need(not before["tie"], "tie-moved", before, e)
        previous[e["conn"]] = e
        is_calm = not any(span.meets(e["start"], e["end"]) for span in harmful)
        lost_gateway = any(span.name.endswith("-gateway") and span.name != "cut-gateway" and span.meets(e["since"], e["end"]) for span in spans)
        if e.get("has_ended") and not lost_gateway and is_calm:
            need(e["tie"] and e["code"] != "08007", "idle-lost", e)
        if "cancelled" in e and not any(span.meets(e["start"], e["end"]) for span in spans):
            need(e["cancelled"], "cancel", e)
    if any(span.name in ("switchover", "kill-writer") for span in spans) and found.of["keeper"]:
        need(found.counts["moves"], "vacuous", "no session was seen to move")


def switchovers(found: Findings) -> None:
    """Only the clients named `steady` are judged, since the others are cancelled, hold their transactions open, or cannot move."""
    spans = troubles(found)
    for e in found.of["transfer"] + found.of["look"]:
        met = {span.name for span in spans if span.meets(e["start"], e["end"])}
        if e["conn"].startswith("steady") and met == {"switchover"}:
            found.counts["switchover-requests"] += 1
            found.counts["switchover-longest-ms"] = max(found.counts["switchover-longest-ms"], round(1000 * (e["end"] - e["start"])))
            found.need(e["outcome"] != "unknown" and e.get("code") not in NOTICED, "noticed", e)
