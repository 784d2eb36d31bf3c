"""Alembic: a migration, then what its comparison of the models with the database finds."""

import sys

import psycopg
import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy.dialects import postgresql as pg

models = sa.MetaData()
sa.Table(
    "charges",
    models,
    sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
    sa.Column("state", pg.ENUM("new", "paid", name="state"), server_default="new"),
    sa.Column("cents", sa.BigInteger, nullable=False, comment="Of the currency"),
    sa.Column("request", sa.String(64), unique=True),
    sa.Column("at", sa.DateTime(timezone=True), server_default=sa.func.now()),
    sa.Index("by_request", sa.func.lower(sa.column("request")), postgresql_where=sa.text("cents > 0")),
)

engine = sa.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(sys.argv[1]))
with engine.connect() as connection:
    options = {"compare_type": True, "compare_server_default": True}
    context = MigrationContext.configure(connection, opts=options)
    op = Operations(context)
    with context.begin_transaction():
        op.create_table(
            "charge",
            sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
            sa.Column("state", sa.String(8), nullable=True),
            sa.Column("amount", sa.Numeric(12, 2), sa.CheckConstraint("amount > 0", name="positive")),
        )
        op.execute("INSERT INTO charge (state, amount) VALUES ('paid', 1.25)")
        op.rename_table("charge", "charges")
        print([str(change)[:40] for change in compare_metadata(context, models) if change[0] == "add_column"])
        state = pg.ENUM("new", "paid", name="state")
        state.create(connection, checkfirst=True)
        op.alter_column("charges", "state", type_=state, postgresql_using="state::state")
        op.alter_column("charges", "state", server_default="new")
        op.alter_column("charges", "amount", type_=sa.BigInteger, postgresql_using="amount * 100")
        op.alter_column("charges", "amount", new_column_name="cents", nullable=False, comment="Of the currency")
        op.add_column("charges", sa.Column("request", sa.String(64)))
        op.add_column("charges", sa.Column("at", sa.DateTime(timezone=True), server_default=sa.func.now()))
        op.create_unique_constraint(None, "charges", ["request"])
        with context.autocommit_block():
            key, where = [sa.text("lower(request)")], sa.text("cents > 0")
            op.create_index("by_request", "charges", key, postgresql_where=where, postgresql_concurrently=True)
    print(compare_metadata(context, models))
    print(sa.inspect(connection).get_check_constraints("charges"))
    print(connection.execute(sa.text("SELECT state, cents FROM charges")).all())
