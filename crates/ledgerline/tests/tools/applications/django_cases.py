"""Each case makes the same user, so each fails if another's rows reach it."""

from django.contrib.auth.models import User
from django.test import TestCase, TransactionTestCase


def count_after_adding_a_user() -> int:
    User.objects.create(username="ann")
    return User.objects.count()


class RolledBack(TestCase):
    def test_first(self) -> None:
        self.assertEqual(count_after_adding_a_user(), 1)

    def test_second(self) -> None:
        self.assertEqual(count_after_adding_a_user(), 1)


class Truncated(TransactionTestCase):
    def test_first(self) -> None:
        self.assertEqual(count_after_adding_a_user(), 1)

    def test_second(self) -> None:
        self.assertEqual(count_after_adding_a_user(), 1)
