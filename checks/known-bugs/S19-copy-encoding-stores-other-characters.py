"""Promised (docs/sql.md): PostgreSQL's answers, or 0A000. COPY's ENCODING uses the web's tables, which take EUC_CN for GBK,
KOI8U for KOI8-RU and LATIN5 for WIN1254. So valid bytes are stored as other characters. The control sends common letters."""
from collections.abc import Callable

from features_rig import compare, copy_in
from rig import Server, args


def case(name: str, data: bytes, common: bytes) -> Callable[[Server], object]:
    def steps(server: Server) -> object:
        s = server.session()
        s.must("create temp table t(a text)")
        done = copy_in(s, f"copy t from stdin (encoding '{name}')", (common if args.control else data) + b"\n")
        return ascii(s("select a from t")) if done == "ok" else done
    steps.__name__ = name
    return steps


compare(case("EUC_CN", b"\xa1\xa4\xa1\xaa", b"\xd6\xd0"), case("KOI8U", b"\xae\xbe", b"\xc1"),
        case("LATIN5", b"\x80", b"\xfd"), case("BIG5", b"\xa1\x45", b"\xa4\xa4"), case("WIN1252", b"\x81", b"\x80"))
