"""Fixtures of the container image."""

from contextlib import ExitStack, closing
from pathlib import Path
from typing import Callable, Iterator

import pytest

from support.container import Container, build_image


@pytest.fixture(scope="session")
def image(build_directory: Path, tmp_path_factory: pytest.TempPathFactory) -> str:
    """The result of `make image`, as LAYOUT_DIRECTORY:TAG."""
    layout_directory = tmp_path_factory.mktemp("image") / "image layout"
    return f"{layout_directory}:{build_image(build_directory, layout_directory)}"


@pytest.fixture
def create_container(image: str,
                     tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[[], Container]]:
    with ExitStack() as stack:
        yield lambda: stack.enter_context(
            closing(Container(image, tmp_path_factory.mktemp("container") / "bundle")))
