"""The runbook's NodeDown: "On a new machine it stays down until `ledgerline adopt NAME`."

A storage node of six is started on a new machine, and nobody adopts it. It answers /metrics while it waits, so NodeDown clears. Every group
stays at five copies, and no metric that deploy/alerts.yml reads has moved. In the control the node is not started. It needs $CHECKOUT.
"""

import os
import re
import time

from operator_rig import Fleet
from rig import args, verdict

rules = open(f"{os.environ['CHECKOUT']}/deploy/alerts.yml").read()


def is_read(series: str) -> bool:
    if series.startswith("groups{"):
        return any(re.fullmatch(pattern, series.split('"')[1]) for pattern in re.findall(r'ledgerline_groups\{copies=~?"([^"]*)"', rules))
    return re.search(rf"ledgerline_{series.split('{')[0]}\b", rules) is not None


with Fleet(databases=1) as fleet:

    def raised() -> set[str]:
        return {series for name in fleet.names() for series, value in fleet.metrics(name).items() if value and is_read(series)}

    usual = raised() | {"connections"}
    fleet.stop("store-a1")
    fleet.wipe("store-a1")
    fleet.nodes["store-a1"]["machine"] = "a-new-machine"
    if not args.control:
        fleet.start("store-a1")
    time.sleep(40)
    down, news = [name for name in fleet.names() if not fleet.metrics(name)], raised() - usual
    verdict(
        not down and not news,
        f"groups by copies {fleet.status()['groups']['by_copies']}; scrapes that fail: {down}; alerts' metrics that have left zero: {sorted(news)}",
    )
