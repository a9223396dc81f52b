"""These tests need `tessera` and `tessera-statuses` on PATH, and libtessera.so.0 on the loader's."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import tessera


@contextlib.contextmanager
def _cluster_in(folder: Path, *flags: str) -> Iterator[Path]:
    subprocess.run(["tessera", "up", "--dir", str(folder), "--memory", "256MiB", *flags], check=True)
    try:
        yield folder
    finally:
        subprocess.run(["tessera", "down", "--dir", str(folder)], check=True)


@pytest.fixture(scope="session")
def config(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with _cluster_in(tmp_path_factory.mktemp("cluster")) as folder:
        yield folder / "cluster.toml"


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[Path]:
    """The folder of a cluster that the test may harm."""
    with _cluster_in(tmp_path) as folder:
        yield folder


@pytest.fixture
def archived_cluster(tmp_path: Path) -> Iterator[Path]:
    with _cluster_in(tmp_path, "--archive") as folder:
        yield folder


@pytest.fixture
def client(config: Path) -> Iterator[tessera.Client]:
    with tessera.Client(config) as opened:
        yield opened
