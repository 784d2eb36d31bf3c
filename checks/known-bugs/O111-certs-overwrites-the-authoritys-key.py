"""docs/security.md: to renew, "Run `ledgerline certs --out secrets` where `ca.key` is." The brief: never lose data that cannot be replaced.

The set-up copies everything to the machines but ca.key, so that is the one file to put away. A renewal in a folder that has just that file
overwrites it with a new key, and reports success. In the control ca.pem is beside it.
"""
import os
import shutil
import subprocess
import tempfile

from rig import args, verdict

with tempfile.TemporaryDirectory() as folder:
    def certs(out: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([args.binary, "certs", "--out", out], capture_output=True, text=True, cwd=folder)
    args.binary = os.path.abspath(args.binary)
    assert certs("secrets").returncode == 0
    os.mkdir(f"{folder}/safe")
    os.rename(f"{folder}/secrets/ca.key", f"{folder}/safe/ca.key")
    if args.control:
        shutil.copy(f"{folder}/secrets/ca.pem", f"{folder}/safe")
    key = open(f"{folder}/safe/ca.key").read()
    done = certs("safe")
    kept = any(open(f"{folder}/safe/{name}").read() == key for name in os.listdir(f"{folder}/safe"))
    verdict(not kept, f"certs exits with {done.returncode}: {(done.stdout + done.stderr).splitlines()[0]!r}; the authority's key still exists: {kept}")
