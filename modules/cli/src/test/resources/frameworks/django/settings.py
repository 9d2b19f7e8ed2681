"""The project's settings. DATABASE_URLS holds the URLs of three servers, separated by spaces."""

import os
from urllib.parse import urlparse

URLS = [urlparse(url) for url in os.environ["DATABASE_URLS"].split()]
DATABASES = {
    alias: {
        "ENGINE": "django.db.backends.postgresql",
        "HOST": url.hostname,
        "PORT": url.port,
        "USER": url.username,
        "NAME": url.path[1:],
        "TEST": {} if alias == "default" else {"MIRROR": "default"},
    }
    for alias, url in zip(["default", "second", "third"], URLS)
}
INSTALLED_APPS = [
    "django.contrib.auth",
    "django.contrib.contenttypes",
    "django.contrib.postgres",
    "django.contrib.sessions",
    "tracker",
]
SECRET_KEY = "test"
