from datetime import time, timedelta

from django.contrib.postgres.fields import ArrayField
from django.db import models


class Project(models.Model):
    name = models.CharField(max_length=40, unique=True)
    task_count = models.PositiveIntegerField(default=0)
    options = models.JSONField(default=dict)
    labels = ArrayField(models.TextField(), default=list)
    created_at = models.DateTimeField(auto_now_add=True)


class Task(models.Model):
    project = models.ForeignKey(Project, models.CASCADE)
    number = models.IntegerField()
    title = models.TextField(db_index=True, db_default="untitled")
    estimate = models.DurationField(default=timedelta(hours=25))
    reminder = models.TimeField(default=time(9, 30))
    watchers = models.ManyToManyField("auth.User")

    class Meta:
        constraints = [models.UniqueConstraint(fields=["project", "number"], name="task_number")]


class Receipt(models.Model):
    project = models.ForeignKey(Project, models.DO_NOTHING)
    amount = models.DecimalField(max_digits=10, decimal_places=2, default=0)
