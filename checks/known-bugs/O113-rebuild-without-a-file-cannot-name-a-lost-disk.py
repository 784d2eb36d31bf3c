"""docs/cli.md: each call takes `--etcd URLS --secrets DIR`. The runbook: "If disks are gone for good, add `--lost NAME`."

etcd and one disk are lost. Without a configuration file, `rebuild-metadata` asks for `--lost`, and then refuses it. The control gives the file.
"""
import subprocess

from operator_rig import Fleet
from rig import args, verdict

with Fleet(databases=1) as fleet:
    fleet.session().must("CREATE TABLE t AS SELECT 1 AS id")
    fleet.shut_down()
    fleet.wipe("etcd", "store-c2")
    fleet.start("etcd")
    files = {name: f"{fleet.dir}/{name}.json" for name in fleet.names("storage") if name != "store-c2"}
    for name, path in files.items():
        subprocess.run([args.binary, "inspect", "--json", fleet.data(name)], stdout=open(path, "w"), check=True)
    where = ["--config", fleet.file] if args.control else ["--etcd", fleet.etcd_url, "--secrets", f"{fleet.dir}/secrets"]
    def rebuild(*flags: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([args.binary, "rebuild-metadata", *where, *flags, *files.values()], capture_output=True, text=True)
    first, second = rebuild(), rebuild("--lost=store-c2")
    verdict(second.returncode != 0, f"{first.stderr.strip()!r}; with --lost: {(second.stderr or second.stdout).strip()!r}")
