"""Promised (docs/search.md): text search differs from PostgreSQL only as listed, and letters are "as under the locale C.UTF-8".
The Russian stemmer keeps the letter yo, so a search for "invoice" in its usual spelling misses a document that has the other; some French
and Finnish words get other stems; and digits other than 0-9 are dropped, so an invoice's number in Arabic or full-width digits cannot be found.
The control uses the same words without those characters."""

from rig import Answer, Cluster, Postgres, Session, args, verdict

TEXTS: list[tuple[str, ...]] = [
    ("russian", "счёт", "счет"),
    ("french", "aiguë", "aigu"),
    ("finnish", "Fidži", "Fidži"),
    ("arabic", "فاتورة ١٢٣", "١٢٣"),
    ("simple", "INV １２３", "１２３"),
]
if args.control:
    TEXTS = [tuple(it.translate(str.maketrans("ёëž١٢٣１２３", "еez123123")) for it in row) for row in TEXTS]


def answers(s: Session) -> list[Answer]:
    s.must("create table t(config regconfig, body text, words tsvector generated always as (to_tsvector(config, body)) stored)")
    return [s("insert into t values (%s::regconfig, %s) returning words::text, words @@ plainto_tsquery(config, %s)", row) for row in TEXTS]


with Cluster() as ours, Postgres() as reference:
    reference.session().must("create database unicode template template0 locale 'C.UTF-8'")
    pairs = list(zip(TEXTS, answers(reference.session(dbname="unicode")), answers(ours.session()), strict=False))
wrong = [f"{row}: PostgreSQL {want}, Ledgerline {got}" for row, want, got in pairs if got not in (want, "0A000")]
verdict(bool(wrong), "; ".join(wrong) or str([got for _, _, got in pairs]))
