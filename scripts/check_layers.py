#!/usr/bin/env python3
"""Reports each include in src/ that names a header of a later layer. Unit tests are exempt."""

import re
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"

# A directory may include only itself and the directories before it. A subdirectory that is not
# listed belongs to its parent's layer. docs/internals/architecture.md describes each layer.
LAYERS = """
    version util sql net store btree format keys sqlite_file sqlite_compat execution join_index
    cache fetch snapshot fleet pack
    db/base db/manifest db/lease db/commit db/engine db/lifecycle db/transfer db/history
    prefetch vfs/files vfs/checks vfs vfs/application vfs/extension sqlite_guard cluster
    server/admission server/api server/auth server/monitoring server/http server/audit server/usage
    server/sessions server/streams server/query server/hrana server/changes
    server/migration server/jobs server/admin server explain cli
""".split()

# (including file, included header). Do not add entries: move the shared code to an earlier layer.
ALLOWED_UPWARD_INCLUDES = {
    ("db/commit/queued_transaction.cc", "db/engine/settings.h"),
    ("db/commit/routing_state.cc", "db/engine/exclusive_write.h"),
    ("db/engine/engine.cc", "db/lifecycle/cleanup.h"),
    ("db/engine/engine.cc", "db/lifecycle/deletion.h"),
    ("db/lifecycle/cleanup.cc", "db/transfer/backup_history.h"),
    ("db/lifecycle/purge.cc", "db/transfer/recovery.h"),
    ("db/manifest/version_history.cc", "db/transfer/backup_history.h"),
}


def get_layer_index(path: str) -> int:
    for directory in Path(path).parents:
        if str(directory) in LAYERS:
            return LAYERS.index(str(directory))
    sys.exit(f"src/{path} is in no layer. Add its directory to LAYERS in {__file__}.")


def list_upward_includes() -> set[tuple[str, str]]:
    upward_includes = set()
    for file in SOURCE_DIRECTORY.rglob("*"):
        if file.suffix not in (".h", ".cc") or file.name.endswith("_test.cc"):
            continue
        path = str(file.relative_to(SOURCE_DIRECTORY))
        layer_index = get_layer_index(path)
        for header in re.findall(r'^#include "([^"]+)"', file.read_text(), re.MULTILINE):
            if (SOURCE_DIRECTORY / header).exists() and get_layer_index(header) > layer_index:
                upward_includes.add((path, header))
    return upward_includes


def main() -> int:
    upward_includes = list_upward_includes()
    for path, header in sorted(upward_includes - ALLOWED_UPWARD_INCLUDES):
        print(f"src/{path} includes {header}, which is in a later layer")
    for path, header in sorted(ALLOWED_UPWARD_INCLUDES - upward_includes):
        print(f"src/{path} no longer includes {header}. Remove it from ALLOWED_UPWARD_INCLUDES.")
    return int(upward_includes != ALLOWED_UPWARD_INCLUDES)


if __name__ == "__main__":
    sys.exit(main())
