"""Runs Django's stock migrations and an app's own, then uses the ORM. Takes a connection URL."""

import datetime
import sys
from decimal import Decimal

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Avg, Count, Exists, F, OuterRef, Q, Subquery, Sum, Window
from django.db.models.functions import Coalesce, Rank, TruncMonth
from psycopg.conninfo import conninfo_to_dict

options = conninfo_to_dict(sys.argv[1])
stock = ["admin", "auth", "contenttypes", "flatpages", "redirects", "sessions", "sites"]
settings.configure(
    DATABASES={
        "default": {"ENGINE": "django.db.backends.postgresql", "NAME": options.pop("dbname"), "OPTIONS": options}
    },
    INSTALLED_APPS=[f"django.contrib.{app}" for app in stock] + ["payouts"],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    SECRET_KEY="for this test",
    SITE_ID=1,
    TIME_ZONE="Europe/Berlin",
)
django.setup()

from django.contrib.auth import authenticate
from django.contrib.auth.models import Group, Permission, User
from django.contrib.sessions.backends.db import SessionStore
from payouts.models import Payout, Tag

call_command("migrate", "auth", skip_checks=True)
call_command("migrate", "payouts", "0001", skip_checks=True)
ann = User.objects.create_user("ann", "Ann@example.com", "correct horse")
with connection.cursor() as cursor:
    cursor.execute("INSERT INTO payouts_payout (user_id, amount, obsolete) VALUES (%s, 7, true)", [ann.id])
call_command("migrate", skip_checks=True)

staff = Group.objects.create(name="staff")
staff.permissions.set(Permission.objects.filter(codename__endswith="_payout"))
ann.groups.add(staff)
print(sorted(authenticate(username="ann", password="correct horse").get_all_permissions()))
session = SessionStore()
session["cart"] = [1, 2]
session.create()
print(SessionStore(session.session_key)["cart"])

users = User.objects.bulk_create(User(username=f"driver{n}") for n in range(5))
start = datetime.datetime(2026, 1, 31, 23, 30, tzinfo=datetime.UTC)
payouts = Payout.objects.bulk_create(
    Payout(
        user=users[n % 4],
        amount=Decimal(n + 1) / 4,
        note=f"Week {n}",
        details={"bank": {"code": n % 3}, "fast": n % 2 == 0},
        sent=start + datetime.timedelta(days=7 * n),
    )
    for n in range(20)
)
print(Tag.objects.get_or_create(name="late")[1], Tag.objects.get_or_create(name="late")[1])
Tag.objects.get().payout_set.add(*payouts[:3])
for wrong in (dict(amount=0, sent=start), dict(amount=1)):
    try:
        with transaction.atomic():
            Payout.objects.create(user=ann, **wrong)
    except IntegrityError as error:
        print(error.__cause__.diag.constraint_name)
with transaction.atomic():
    locked = Payout.objects.select_for_update(skip_locked=True).select_related("user").earliest("id")
    Payout.objects.filter(id=locked.id).update(amount=F("amount") * 2)
    Payout.objects.update_or_create(note="Week 3", defaults={"amount": 99})
payouts[0].note = payouts[1].note = "twice"
Payout.objects.bulk_update(payouts[:2], ["note"])
Tag.objects.bulk_create([Tag(name="late"), Tag(name="held")], ignore_conflicts=True)

own = Payout.objects.filter(user=OuterRef("pk"))
for query in (
    Payout.objects.filter(Q(note__icontains="EK 1") | Q(tags__name="late")).distinct().values_list("id", "note"),
    Payout.objects.filter(details__bank__code=1, details__contains={"fast": True}).values_list("id"),
    Payout.objects.filter(sent__year=2026, sent__week_day=1, note__startswith="Week 1").values_list("sent"),
    Payout.objects.annotate(month=TruncMonth("sent")).values_list("month").annotate(Count("id"), Avg("amount")),
    Payout.objects.annotate(rank=Window(Rank(), "user", "-amount")).filter(rank=1).values_list("id", "amount"),
    User.objects.annotate(paid=Coalesce(Sum("payouts__amount"), Decimal(0))).values_list("username", "paid"),
    User.objects.filter(~Exists(own)).values_list("username"),
    User.objects.annotate(last=Subquery(own.order_by("-sent").values("note")[:1])).values_list("id", "last"),
    Tag.objects.values_list("name").union(Group.objects.values_list("name")),
):
    print(sorted(query, key=repr))
print([len(user.payouts.all()) for user in User.objects.order_by("id").prefetch_related("payouts")])
print(sum(payout.amount for payout in Payout.objects.iterator(chunk_size=4)))
print(users[0].delete())

call_command("inspectdb", "payouts_payout", "auth_user_groups")
call_command("flush", interactive=False, skip_checks=True)
print(User.objects.create(username="first").id)
call_command("migrate", "payouts", "zero", skip_checks=True)
print(connection.introspection.table_names())
