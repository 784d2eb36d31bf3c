from django.conf import settings
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [migrations.swappable_dependency(settings.AUTH_USER_MODEL)]
    operations = [
        migrations.CreateModel(
            "Label",
            [("id", models.AutoField(primary_key=True)), ("name", models.SlugField(unique=True))],
        ),
        migrations.CreateModel(
            "Payout",
            [
                ("id", models.AutoField(primary_key=True)),
                ("user", models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE, related_name="payouts")),
                ("amount", models.IntegerField()),
                ("memo", models.CharField(max_length=20, db_index=True, null=True)),
                ("obsolete", models.BooleanField(default=False)),
                ("tags", models.ManyToManyField("payouts.Label")),
            ],
        ),
    ]
