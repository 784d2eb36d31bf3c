"""The parts of a cluster that is set up by hand: its nodes' tables in cluster.toml, and its members of etcd."""

import json
from collections.abc import Mapping
from pathlib import Path


def node_table(**keys: str | bool | None) -> str:
    """Returns one `[[node]]` of cluster.toml, without the keys that are None."""
    return "[[node]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items() if value is not None)


def etcd_command(name: str, data: Path | str, url: str, peers: Mapping[str, str], secrets: Path | str | None = None, listen: str | None = None) -> list[str]:
    """Returns the command of the member `name`, which serves clients at `url`. `peers` has every member's peer URL, by name.

    With `secrets` it speaks TLS and asks clients for certificates. `listen` is the address to bind, if the URLs' host is not.
    """

    def bound(url: str) -> str:
        return f"{url.split(':')[0]}://{listen}:{url.rsplit(':', 1)[1]}" if listen else url

    command = ["etcd", f"--name={name}", f"--data-dir={data}", "--initial-cluster=" + ",".join(f"{member}={peer}" for member, peer in peers.items())]
    command += [f"--listen-client-urls={bound(url)}", f"--advertise-client-urls={url}"]
    command += [f"--listen-peer-urls={bound(peers[name])}", f"--initial-advertise-peer-urls={peers[name]}"]
    if secrets:
        command.append("--client-cert-auth")
        for side in ("", "peer-"):
            command += [f"--{side}trusted-ca-file={secrets}/ca.pem", f"--{side}cert-file={secrets}/node.pem", f"--{side}key-file={secrets}/node.key"]
    return command
