"""The memory limit of a process follows its cgroup."""

import pytest

from swarmledger.processes import read_memory_limit_bytes

LIMIT_BYTES = 2**28
UNIT_PATH = "system.slice/swarmledger.service"


@pytest.mark.parametrize(
    ("listing", "files"),
    [
        ("0::/", {"memory.max": LIMIT_BYTES}),
        (f"0::/{UNIT_PATH}", {f"{UNIT_PATH}/memory.max": LIMIT_BYTES, "system.slice/memory.max": "max"}),
        (f"0::/{UNIT_PATH}", {f"{UNIT_PATH}/memory.max": 2 * LIMIT_BYTES, "system.slice/memory.max": LIMIT_BYTES}),
        ("4:memory:/docker/a:b\n1:cpu:/\n0::/", {"memory/memory.limit_in_bytes": LIMIT_BYTES}),
        (f"4:memory:/{UNIT_PATH}", {f"memory/{UNIT_PATH}/memory.limit_in_bytes": LIMIT_BYTES}),
    ],
    ids=["container_v2", "unit_v2", "slice_v2", "container_v1", "unit_v1"],
)
def test_lowest_limit_of_the_cgroup_and_its_ancestors_applies(tmp_path, listing, files):
    assert read_memory_limit_bytes(tmp_path) > LIMIT_BYTES
    contents = {"proc/self/cgroup": listing} | {f"sys/fs/cgroup/{name}": value for name, value in files.items()}
    for name, content in contents.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    assert read_memory_limit_bytes(tmp_path) == LIMIT_BYTES
