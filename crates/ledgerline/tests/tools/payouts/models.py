import uuid

from django.conf import settings
from django.db import models


class Tag(models.Model):
    name = models.SlugField(unique=True)


class Payout(models.Model):
    user = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE, related_name="payouts")
    reference = models.UUIDField(default=uuid.uuid4, unique=True)
    amount = models.DecimalField(max_digits=12, decimal_places=2)
    note = models.CharField(max_length=200, db_index=True, default="")
    details = models.JSONField(default=dict)
    sent = models.DateTimeField(null=True)
    tags = models.ManyToManyField(Tag)

    class Meta:
        constraints = [
            models.CheckConstraint(condition=models.Q(amount__gt=0), name="positive"),
            models.UniqueConstraint(fields=["user"], condition=models.Q(sent=None), name="one_pending"),
        ]
        indexes = [models.Index(fields=["user", "-sent"], name="latest")]
