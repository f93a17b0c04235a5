"""A peer and its trainer in separate mount, PID, IPC and network namespaces, as packaging/compose.yaml runs them."""

import hashlib
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness.namespaces import PrivateNetwork
from harness.processes import COMMAND
from swarmledger.client.http import ApiConnection

pytestmark = pytest.mark.skipif(os.geteuid() != 0 or not shutil.which("ip"), reason="needs root and iproute2")

TRAINER_SCRIPT = """
import os
from swarmledger import Client
client = Client()
for task in client.iter_tasks():
    task.submit({name: array + 1 for name, array in task.weights.items()}, 1)
model = client.get_model()
with open("/proc/self/maps") as file:
    print(model.model_hash, "swarmledger-ring" in file.read(), os.getpid(), os.path.exists("/mnt/identity.key"))
"""


def create_container_prefix(setup_command):
    isolation = "--mount", "--pid", "--ipc", "--fork", "--kill-child", "--mount-proc"
    return "unshare", *isolation, "sh", "-ec", f'mount -t tmpfs none /dev/shm; {setup_command}; exec "$@"', "sh"


@pytest.mark.parametrize("shares_volume", [True, False])
def test_trainer_uses_shared_memory_if_it_shares_a_volume(create_cluster, tmp_path, shares_volume):
    peer = create_cluster(1, start=False, min_updates=1, max_rounds=2, close_early=True, round_interval_seconds=60)[0]
    port = ApiConnection.from_site(peer.path).port
    config_path = peer.path / "peer.toml"
    config_path.write_text(config_path.read_text().replace(f"127.0.0.1:{port}", f"0.0.0.0:{port}"))
    token_path = shutil.copy(peer.path / "api.token", tmp_path)
    volume_path = tmp_path / "volume"
    for path in (volume_path, peer.path / "handover"):
        path.mkdir()
    mount_volume = f"mount --bind {volume_path} /mnt/handover"
    peer_prefix = create_container_prefix(f"mount --bind {peer.path} /mnt; {mount_volume}")
    trainer_setup = f"mount -t tmpfs none {peer.path}; mount -t tmpfs none /mnt; mkdir /mnt/handover"
    trainer_prefix = create_container_prefix(
        f"{trainer_setup}; {mount_volume} -o ro" if shares_volume else trainer_setup
    )
    with PrivateNetwork() as network:
        peer_host, trainer_host = network.add_host(), network.add_host()
        variables = {"SWARMLEDGER_URL": f"http://{peer_host.address}:{port}", "SWARMLEDGER_TOKEN_FILE": str(token_path)}
        environment = os.environ | {"SWARMLEDGER_ALLOW_PLAIN_HTTP": "1"}
        with subprocess.Popen([*peer_host.prefix, *peer_prefix, *COMMAND, "run", "/mnt"], env=environment) as process:
            try:
                trainer_command = [*trainer_host.prefix, *trainer_prefix, sys.executable, "-c", TRAINER_SCRIPT]
                output = subprocess.check_output(trainer_command, env=environment | variables, text=True, timeout=120)
            finally:
                process.kill()
    model_hash, *facts = output.split()
    assert facts == [str(shares_volume), "1", "False"]
    assert (
        hashlib.sha256((peer.data_path / "models" / f"{model_hash}.safetensors").read_bytes()).hexdigest() == model_hash
    )


def test_trainer_of_the_compose_file_has_a_user_name():
    """The image has no account for its user ID, and PyTorch before 2.13 calls `getpass.getuser` in `torch.compile`."""
    service = (Path(__file__).parents[2] / "packaging/compose.yaml").read_text().partition("\n  trainer:")[2]
    variables = dict(re.findall(r"^ {6}([A-Z_]+): (\S+)$", service, re.MULTILINE))
    option = "--map-user=" + re.search(r'user: "(\d+)', service)[1]
    command = [shutil.which("unshare"), option, sys.executable, "-B", "-c", "import getpass; getpass.getuser()"]
    subprocess.run(command, env=variables, check=True)
