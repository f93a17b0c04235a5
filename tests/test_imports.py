"""The import direction between packages, as the table in docs/architecture.md states it."""

import ast
import graphlib
import re
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).parents[1] / "src" / "swarmledger"
ARCHITECTURE_PATH = Path(__file__).parents[1] / "docs" / "architecture.md"
SHARED_MODULES = {"channels", "documents", "errors", "files", "preprocessing", "processes", "text", "tuning"}
SHARED_MODULES |= {"code_hash", "packing", "plain_http", "versions"}
IO_MODULES = {"asyncio", "os", "pathlib", "random", "secrets", "socket", "sqlite3", "ssl", "threading", "time"}
IO_MODULES |= {"files", "processes"}


def read_package_table():
    """Return the job and the imports of each package, in the order of the rows."""
    section = ARCHITECTURE_PATH.read_text().partition("\n## Packages\n")[2].partition("\n## ")[0]
    rows = re.findall(r"^\| `(\w+)` \| (.*) \|(.*)\|$", section, re.MULTILINE)
    return {package: (job, set(re.findall(r"`(\w+)`", imports))) for package, job, imports in rows}


PACKAGE_TABLE = read_package_table()
PURE_PACKAGES = [package for package, (job, _) in PACKAGE_TABLE.items() if job.endswith("no I/O")]
ALLOWED_IMPORTS = (
    {module: set() for module in sorted(SHARED_MODULES)}
    | {package: imports for package, (_, imports) in PACKAGE_TABLE.items()}
    | {"__init__": {"client"}, "__main__": {"cli"}}
)


def get_package_name(path):
    return path.relative_to(SOURCE_DIRECTORY).parts[0].removesuffix(".py")


def iterate_imports(package):
    """Yield the file and the parts of each imported name, including imports inside functions."""
    for path in SOURCE_DIRECTORY.rglob("*.py"):
        if get_package_name(path) == package:
            for node in ast.walk(ast.parse(path.read_bytes())):
                if isinstance(node, ast.Import):
                    yield from ((path, alias.name.split(".")) for alias in node.names)
                elif isinstance(node, ast.ImportFrom):
                    assert node.level == 0, f"{path} has a relative import"
                    yield from ((path, [*node.module.split("."), alias.name]) for alias in node.names)


def test_table_lists_every_package_after_its_imports():
    assert {get_package_name(path) for path in SOURCE_DIRECTORY.rglob("*.py")} == ALLOWED_IMPORTS.keys()
    for index, imports in enumerate(ALLOWED_IMPORTS.values()):
        assert imports <= set(list(ALLOWED_IMPORTS)[:index])


@pytest.mark.parametrize("package", ALLOWED_IMPORTS)
def test_package_imports_only_lower_packages(package):
    allowed = ALLOWED_IMPORTS[package] | SHARED_MODULES | {package}
    imports = [(path, parts) for path, parts in iterate_imports(package) if parts[0] == "swarmledger"]
    assert [(path, parts) for path, parts in imports if allowed.isdisjoint(parts[1:2])] == []


@pytest.mark.parametrize(
    "package", sorted({"ledger", "consensus", "merge", "protocol", "planning", "replica", *PURE_PACKAGES})
)
def test_core_package_has_no_io_clock_or_randomness(package):
    assert [(path, parts) for path, parts in iterate_imports(package) if not IO_MODULES.isdisjoint(parts[:2])] == []


def test_no_modules_import_each_other():
    """Imports inside functions and under TYPE_CHECKING count too."""
    sorter = graphlib.TopologicalSorter()
    for package in ALLOWED_IMPORTS:
        for path, parts in iterate_imports(package):
            stems = [
                SOURCE_DIRECTORY.joinpath(*names) for names in (parts[1:], parts[1:-1]) if parts[0] == "swarmledger"
            ]
            candidates = [module for stem in stems for module in (stem.with_suffix(".py"), stem / "__init__.py")]
            sorter.add(path, *[module for module in candidates if module.exists()][:1])
    order = list(sorter.static_order())
    assert order.index(SOURCE_DIRECTORY / "replica/replica.py") < order.index(SOURCE_DIRECTORY / "peer/peer.py")


def test_peer_process_does_not_import_pytorch():
    code = "import sys, swarmledger.cli.peer, swarmledger.api.daemon; sys.exit('torch' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
