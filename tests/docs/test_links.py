"""Relative links in the Markdown files, and paths of Markdown files in the other sources."""

import os
import re
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
IGNORED_DIRECTORY_PATTERN = re.compile(r"\..*|build(-.*)?|node_modules|shared")
# What cmake/packaging.cmake installs in the documentation directory.
INSTALLED_ENTRY_NAMES = ("README.md", "CHANGELOG.md", "LICENSE", "docs", "examples")
SOURCE_SUFFIXES = (".h", ".cc", ".py", ".sh", ".proto", ".pml")
CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)


def list_files(*suffixes: str) -> list[Path]:
    paths: list[Path] = []
    for directory, directory_names, file_names in os.walk(REPOSITORY_DIRECTORY):
        directory_names[:] = [name for name in directory_names
                              if not IGNORED_DIRECTORY_PATTERN.fullmatch(name)]
        paths += [Path(directory, name) for name in file_names if name.endswith(suffixes)]
    return paths


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


def is_installed(path: Path) -> bool:
    return path.resolve().relative_to(REPOSITORY_DIRECTORY).parts[0] in INSTALLED_ENTRY_NAMES


def list_anchors(path: Path) -> list[str]:
    """The anchors that GitHub derives from the headings of `path`."""
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)]


def list_relative_links(path: Path) -> list[str]:
    links = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path)))
    return [link for link in links if "://" not in link]


def find_broken_links(path: Path) -> list[str]:
    broken_links = []
    for link in list_relative_links(path):
        relative_path, _, anchor = link.partition("#")
        target = path.parent / relative_path if relative_path else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_find_broken_links_reports_missing_files_and_anchors(tmp_path: Path) -> None:
    (tmp_path / "b.md").write_text("# The `b` page's title\n```sh\n# Comment\n```\n")
    (tmp_path / "a.md").write_text("# A\n[1](#a) [2](b.md#the-b-pages-title) [3](https://x.test)\n"
                                   "[4](c.md) [5](b.md#comment) [6](#b) `[7](d.md)`\n")
    assert find_broken_links(tmp_path / "a.md") == ["c.md", "b.md#comment", "#b"]


def test_relative_links_resolve() -> None:
    paths = list_files(".md")
    assert REPOSITORY_DIRECTORY / "README.md" in paths
    assert [f"{path}: {link}" for path in paths for link in find_broken_links(path)] == []


def test_installed_pages_link_only_installed_files_and_notes() -> None:
    """The journal and the notes beside the sources are the only targets that the package lacks."""
    targets = [page.parent / link.partition("#")[0] for page in list_files(".md")
               if is_installed(page) for link in list_relative_links(page)
               if not link.startswith("#")]
    assert targets
    assert [path for path in targets if not is_installed(path) and path.suffix != ".md"] == []


def test_sources_name_existing_manual_pages() -> None:
    assert [f"{path}: {page}" for path in list_files(*SOURCE_SUFFIXES)
            for page in re.findall(r"\b(?:docs|src|tools)/[\w/-]+\.md\b", path.read_text())
            if not (REPOSITORY_DIRECTORY / page).exists()] == []


def test_index_links_every_page() -> None:
    docs_directory = REPOSITORY_DIRECTORY / "docs"
    index_text = (docs_directory / "README.md").read_text()
    pages = [str(path.relative_to(docs_directory)) for path in docs_directory.rglob("*.md")]
    assert [page for page in pages if page != "README.md" and f"]({page})" not in index_text] == []
