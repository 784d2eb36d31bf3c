"""Reflects shop.sql with SQLAlchemy, uses what it found, and prints both. Takes a connection URL."""

import sys

import psycopg
import sqlalchemy as sa
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session

engine = sa.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(sys.argv[1]))
inspector = sa.inspect(engine)

print(inspector.get_schema_names(), inspector.get_enums())
print(sorted(inspector.get_view_names()), sorted(inspector.get_sequence_names()))
for schema in (None, "audit"):
    for table in sorted(inspector.get_table_names(schema)):
        print(table, inspector.get_table_comment(table, schema))
        print(inspector.get_pk_constraint(table, schema))
        for reflect in (
            inspector.get_columns,
            inspector.get_foreign_keys,
            inspector.get_indexes,
            inspector.get_unique_constraints,
            inspector.get_check_constraints,
        ):
            for item in reflect(table, schema):
                print(" ", item)

Base = automap_base()
Base.prepare(autoload_with=engine)
Customer, Invoice = Base.classes.customers, Base.classes.invoices
with Session(engine) as session:
    customer = Customer(email="new@example.com", tags=["x"], profile={"vip": True})
    customer.invoices_collection = [Invoice(items=n, total=n * 5) for n in (1, 2, 7)]
    session.add(customer)
    session.commit()
    totals = (
        sa.select(Customer.email, sa.func.count(), sa.func.sum(Invoice.total), sa.func.max(Invoice.pairs))
        .join(Invoice)
        .where(Customer.profile["vip"].as_boolean())
        .group_by(Customer.email)
    )
    print(session.execute(totals).all())

# What was reflected is enough to create a table again.
with engine.begin() as connection:
    lines = Base.metadata.tables["Invoice Lines"]
    connection.execute(sa.schema.DropTable(lines))
    print(sa.inspect(connection).has_table(lines.name))
    connection.execute(sa.schema.CreateTable(lines))
    print(sa.inspect(connection).get_foreign_keys(lines.name))
