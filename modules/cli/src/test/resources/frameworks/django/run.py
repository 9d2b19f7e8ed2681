"""Arguments: the URLs of three servers. Prints the models that inspectdb reads back."""

import os
import sys

import django
from django.core.management import call_command

os.environ.update(DJANGO_SETTINGS_MODULE="settings", DATABASE_URLS=" ".join(sys.argv[1:]))
django.setup()
call_command("makemigrations", "tracker", verbosity=0)
call_command("migrate", verbosity=0)
call_command("inspectdb")
call_command("test", "tracker", interactive=False, verbosity=0)
