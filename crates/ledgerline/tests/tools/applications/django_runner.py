"""Runs Django's test runner on two processes, each in a copy of a database that it makes. Takes a connection URL."""

import sys

import django
from django.conf import settings
from django.core.management import call_command
from psycopg.conninfo import conninfo_to_dict

options = conninfo_to_dict(sys.argv[1])
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": options.pop("dbname"), "OPTIONS": options}},
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes"],
    SECRET_KEY="for this test",
)
django.setup()
sys.stderr = sys.stdout
call_command("test", "django_cases", parallel=2, interactive=False)
