from concurrent.futures import ThreadPoolExecutor
from datetime import time, timedelta

from django.contrib.auth.models import User
from django.db import IntegrityError, connection, connections, models, transaction
from django.db.models.functions import TruncDate
from django.test import TestCase, TransactionTestCase
from django.utils import timezone

from tracker.models import Project, Receipt, Task


class QueryTest(TestCase):
    @classmethod
    def setUpTestData(cls):
        cls.project = Project.objects.create(name="api", options={"color": "blue"}, labels=["a"])
        Task.objects.bulk_create(Task(project=cls.project, number=n, title=f"t{n}") for n in (1, 2, 3))

    def test_reads_and_updates(self):
        project = Project.objects.get(options__color="blue", labels__contains=["a"], name__istartswith="A")
        tasks = list(project.task_set.order_by("number").iterator())
        tasks[0].title = "first"
        Task.objects.bulk_update(tasks, ["title"])
        tasks[1].watchers.add(User.objects.create(username="watcher"))
        tasks[2].delete()
        self.assertEqual(
            list(Task.objects.annotate(count=models.Count("watchers")).order_by("number").values_list("title", "count")),
            [("first", 0), ("t2", 1)],
        )
        self.assertEqual(Task.objects.create(project=project, number=4).title, "untitled")
        self.assertEqual(
            Project.objects.values_list(TruncDate("created_at"), flat=True).get(),
            timezone.localdate(project.created_at),
        )

    def test_stores_times_and_durations(self):
        self.assertEqual(
            Task.objects.filter(reminder__hour=9).aggregate(total=models.Sum("estimate"), last=models.Max("reminder")),
            {"total": timedelta(hours=75), "last": time(9, 30)},
        )

    def test_cascades(self):
        self.project.delete()
        self.assertEqual(Task.objects.count(), 0)


class TransactionTest(TransactionTestCase):
    databases = "__all__"

    def test_refuses_delete_of_referenced_project(self):
        project = Project.objects.create(name="billed")
        Receipt.objects.create(project=project)
        self.assertRaises(IntegrityError, project.delete)
        self.assertEqual(Project.objects.count(), 1)

    def test_alters_foreign_key(self):
        required = Receipt._meta.get_field("project")
        optional = models.ForeignKey(Project, models.DO_NOTHING, null=True)
        optional.set_attributes_from_name("project")
        optional.model = Receipt
        with connection.schema_editor() as editor:
            editor.alter_field(Receipt, required, optional)
        self.assertIsNone(Receipt.objects.create(project=None).project_id)

    def test_numbers_tasks_under_row_lock(self):
        Project.objects.create(name="contended")
        with ThreadPoolExecutor() as executor:
            list(executor.map(create_tasks, connections))
        self.assertEqual(list(Task.objects.order_by("number").values_list("number", flat=True)), [*range(1, 31)])


def create_tasks(alias):
    try:
        for _ in range(10):
            with transaction.atomic(using=alias):
                project = Project.objects.using(alias).select_for_update().get()
                project.task_count += 1
                project.save()
                project.task_set.create(number=project.task_count)
    finally:
        connections[alias].close()
