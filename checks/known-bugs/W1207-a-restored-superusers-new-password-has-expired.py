"""Promised (docs/backups.md): in a restored volume `ledgerline` is given the new cluster's password, and `restore` returns once a commit
would succeed. That role's password is rotated with VALID UNTIL, and the volume is restored to a moment before the last rotation.
`restore` succeeds, but the new password inherits the old one's end, so the DSN that it prints cannot log in. Nor can that of `--read-only`.
In the control the old password has not yet expired."""

from backups_rig import Scratch, until
from rig import args, verdict

with Scratch() as scratch:
    url = f"file://{scratch.archive}"
    original = scratch.site("original")
    original.create(f"--archive={url}")
    session = original.session()
    end = session.must(f"SELECT (now() + interval '{'1 day' if args.control else '3 s'}')::text")[0][0]
    session.must(f"CREATE ROLE vault SUPERUSER LOGIN PASSWORD 'sealed'; ALTER ROLE ledgerline VALID UNTIL '{end}'")
    moment = session.must("SHOW ledgerline.lsn")[0][0]
    session.must("ALTER ROLE ledgerline VALID UNTIL '2999-01-01'")
    assert original.archived(session)
    assert args.control or until(lambda: session.must(f"SELECT now() > '{end}'")[0][0], 10)
    refused = []
    for name in "whole", "read-only":
        copy = scratch.site(name)
        assert copy.restore(url, "--to-lsn", moment, read_only=name == "read-only").returncode == 0
        try:
            copy.session()
        except Exception as error:
            refused.append(f"{name}: {str(error).split('FATAL:')[-1].strip()}")
verdict(refused, f"both restores exit with 0; logins refused: {refused}")
