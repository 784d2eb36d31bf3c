"""By default every machine, an operator's laptop too, has one key that never expires. It cannot be revoked for one machine alone.

The control gives the laptop a certificate of its own.
"""
import subprocess
import tempfile
from pathlib import Path

from rig import args, verdict

with tempfile.TemporaryDirectory() as directory:
    def certs(*words: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([args.binary, "certs", "--out", directory, *words], capture_output=True, text=True)

    certs("--hosts", "db.example").check_returncode()
    laptop = Path(directory)
    if args.control:
        certs("--machine", "laptop").check_returncode()
        laptop /= "machines/laptop"
    done = certs("--revoke", laptop / "node.pem")
    verdict(done.returncode, f"revoking the laptop's certificate gives: {(done.stdout + done.stderr).splitlines()[0]}")
