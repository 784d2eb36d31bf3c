"""Judges the record of a chain: tables whose contents follow from the order of their transactions' random tokens. Pure functions."""
from bisect import bisect_left
from collections.abc import Iterator
from itertools import accumulate
from math import inf
from typing import Any

from checks import describe

CELLS, BUCKETS, PRIME = 20_000, 100, 1_000_003

Op = dict[str, Any]
Problem = tuple[str, str]


def cells_of(token: int) -> range:
    """The cells that a transaction changes. It also adds as many rows to the trail."""
    first = token // 1000 % CELLS
    return range(first, min(CELLS, first + (2000 if token % 100 == 0 else 1 + token % 7)))


def digests(tokens: list[int]) -> list[dict[str, list[int]]]:
    """What the two tables add up to before the first transaction, and after each."""
    values = list(range(CELLS))
    mix, buckets, rows, marks = sum(cell * cell for cell in values), sum(cell % BUCKETS for cell in values), 0, 0
    states = [{"cells": [CELLS, mix, buckets], "trail": [0, 0]}]
    for step, token in enumerate(tokens, 1):
        for cell in cells_of(token):
            old, new = values[cell], (values[cell] * 31 + token) % PRIME
            values[cell], mix, buckets = new, mix + cell * (new - old), buckets + new % BUCKETS - old % BUCKETS
            rows, marks = rows + 1, marks + step * cell
        states.append({"cells": [CELLS, mix, buckets], "trail": [rows, marks]})
    return states


def check_writes(writes: dict[int, Op], tokens: list[int]) -> Iterator[Problem]:
    steps = {token: step for step, token in enumerate(tokens, 1)}
    if len(steps) != len(tokens) or steps.keys() - writes.keys():
        yield "phantom", "the chain has a token twice, or one that nobody sent"
    for token, op in writes.items():
        if op["outcome"] == "ok" and steps.get(token) != op["step"]:
            yield "lost", f"{describe(op)} was acknowledged as step {op['step']}, and is step {steps.get(token)}"
        if op["outcome"] == "failed" and token in steps:
            yield "failed-landed", f"{describe(op)} failed ({op.get('error')}) and is present"


def violations(ops: list[Op], tokens: list[int]) -> Iterator[Problem]:
    """`ops` are one chain's attempts, and `tokens` its final history where it is written."""
    writes, states = {op["token"]: op for op in ops if "token" in op}, digests(tokens)
    yield from check_writes(writes, tokens)
    yield from (("verify", f"{describe(op)} found {op['findings']}") for op in ops if op.get("findings"))
    yield from (("constraint", f"{describe(op)} was allowed to {op['allowed']}") for op in ops if "allowed" in op)
    acks = sorted((op["end"], op["step"]) for op in writes.values() if op["outcome"] == "ok")
    acked_steps = list(accumulate((step for _, step in acks), max, initial=0))
    latest: dict[tuple[str, int], int] = {}
    for op in sorted((op for op in ops if op.get("heads")), key=lambda op: op["start"]):
        (step, token), who, session = op["heads"][0], describe(op), (op["client"], op["session"])
        if any(head != op["heads"][0] for head in op["heads"]):
            yield "snapshot-moved", f"{who} showed {op['heads']} in one snapshot"
        if step < latest.get(session, 0):
            yield "backwards", f"{who} shows step {step} after {latest[session]}"
        latest[session] = step
        if not op["follows"] and step < (wanted := acked_steps[bisect_left(acks, (op["start"], 0))]):
            yield "stale-read", f"{who} shows step {step}, though {wanted} had been acknowledged"
        if op.get("last") and step < len(tokens):
            yield "stream-lacks", f"{who} has stopped at step {step} of {len(tokens)}"
        if step and (tokens[step - 1:step] != [token] or writes.get(token, {}).get("commit_sent", inf) > op["seen"]):
            yield "dirty-read", f"{who} shows a step {step} that is not in the final history, or whose COMMIT had not been sent"
            continue
        for table, way, got in op["sums"]:
            if got != states[step][table]:
                yield "stream-torn" if op["follows"] else "wrong-rows", f"{who}: {table}, {way}, is {got} at step {step}, not {states[step][table]}"
