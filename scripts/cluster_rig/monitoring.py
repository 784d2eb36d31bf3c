"""Reading a node's metrics. Their names lose the prefix `ledgerline_`."""

import re
import ssl
import urllib.request
from collections import Counter
from typing import Any

# Beyond loopback a node speaks HTTPS, under the authority that this run has just made for its cluster. No secret is sent to it.
_WEB = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl._create_unverified_context()))


def series(url: str, timeout: float | None = None) -> dict[str, float]:
    """Returns the series of the node whose `http` is `url`, under keys such as `storage_probes_total{by="filter"}`."""
    with _WEB.open(url + "metrics", timeout=timeout) as page:
        return {name: float(value) for name, value in re.findall(r"^ledgerline_(\w+(?:\{.*\})?) (\S+)", page.read().decode(), re.MULTILINE)}


def metrics(node: dict[str, Any]) -> Counter[str]:
    """Returns the series of an entry of `status`, and also each metric summed over its labels. One that the node lacks reads as 0."""
    found: Counter[str] = Counter()
    for name, value in series(node["http"], timeout=10).items():
        found.update(dict.fromkeys([name.split("{")[0], name], value))
    return found
