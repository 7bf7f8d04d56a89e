"""A Django site on the extension. Each request creates a user and a session."""

import os
import sqlite3

from django.conf import settings
from django.contrib.auth import get_user_model
from django.core.management import call_command
from django.core.wsgi import get_wsgi_application
from django.db import transaction
from django.http import HttpRequest, HttpResponse
from django.urls import path


def create_user(request: HttpRequest, name: str) -> HttpResponse:
    user, _ = get_user_model().objects.get_or_create(username=name)
    with transaction.atomic():
        user.email = f"{name}@example.com"
        user.save()
    request.session["name"] = name
    return HttpResponse(str(os.getpid()))


loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.environ["EXTENSION_PATH"])
settings.configure(
    ALLOWED_HOSTS=["127.0.0.1"], DEBUG_PROPAGATE_EXCEPTIONS=True, ROOT_URLCONF=__name__,
    SECRET_KEY="test",
    DATABASES={"default": {"ENGINE": "django.db.backends.sqlite3",
                           "NAME": "file:site?vfs=coldpage"}},
    INSTALLED_APPS=[f"django.contrib.{name}" for name in ("auth", "contenttypes", "sessions")],
    MIDDLEWARE=["django.contrib.sessions.middleware.SessionMiddleware"])
urlpatterns = [path("<name>", create_user)]
application = get_wsgi_application()
if __name__ == "__main__":
    call_command("migrate")
get_user_model().objects.count()  # With --preload, the workers inherit this connection.
