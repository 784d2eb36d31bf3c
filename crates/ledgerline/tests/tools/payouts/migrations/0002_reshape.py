"""The changes that projects make to a table that has rows: renames, new types, new keys."""

import uuid

from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("payouts", "0001_initial")]
    operations = [
        migrations.RenameModel("Label", "Tag"),
        migrations.RenameField("Payout", "memo", "note"),
        migrations.RemoveField("Payout", "obsolete"),
        migrations.AlterField("Tag", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Payout", "id", models.BigAutoField(primary_key=True)),
        migrations.AlterField("Payout", "amount", models.DecimalField(max_digits=12, decimal_places=2)),
        migrations.AlterField("Payout", "note", models.CharField(max_length=200, db_index=True, default="")),
        migrations.AddField("Payout", "reference", models.UUIDField(default=uuid.uuid4, unique=True)),
        migrations.AddField("Payout", "details", models.JSONField(default=dict)),
        migrations.AddField("Payout", "sent", models.DateTimeField(null=True)),
        migrations.AddConstraint(
            "Payout", models.CheckConstraint(condition=models.Q(amount__gt=0), name="positive")
        ),
        migrations.AddConstraint(
            "Payout",
            models.UniqueConstraint(fields=["user"], condition=models.Q(sent=None), name="one_pending"),
        ),
        migrations.AddIndex("Payout", models.Index(fields=["user", "-sent"], name="latest")),
    ]
