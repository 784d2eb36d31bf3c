"""Safe defaults: whoever reads a backup's bucket should not read the rows.

An archive is encrypted only if it is given a key. The control gives one.
"""
import secrets
from pathlib import Path

from backups_rig import Scratch
from rig import args, verdict

with Scratch() as scratch:
    key = Path(scratch.dir, "key")
    key.touch(0o600)
    key.write_text(secrets.token_hex(32))
    site = scratch.site("live").create(f"--archive={scratch.url}", *[f"--archive-key={key}"] * args.control)
    sql = site.session()
    sql.must("CREATE TABLE cards AS SELECT 'Qz7kW2pX9vB4mN8r'")
    assert site.archived(sql)
    site.down()
    telling = [it for it in Path(scratch.archive).rglob("*") if it.is_file() and b"Qz7kW2pX9vB4mN8r" in it.read_bytes()]
verdict(telling, f"{len(telling)} objects have a row's text")
