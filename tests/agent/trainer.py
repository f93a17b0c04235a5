"""The training code of the agent's tests. The site's agent.toml supplies DATA_DIRECTORY, in which it records its runs.

It holds a lock per study, and so does a worker in a session of its own, like those of torchrun. Files in DATA_DIRECTORY
control it: `crash-NAME` makes it exit with code 3, `block` makes it wait before its next update, and
`crash-scoring` makes it exit with code 4 after the finish.
"""

import fcntl
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from swarmledger import Client

data_directory = Path(os.environ["DATA_DIRECTORY"])
study_name = Path(os.environ["SWARMLEDGER_STATE_DIRECTORY"]).parent.name
lock_file = (data_directory / f"{study_name}.lock").open("a")
try:
    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError:
    (data_directory / "doubled").touch()
worker = subprocess.Popen(["sleep", "600"], pass_fds=[lock_file.fileno()], start_new_session=True)
record = {"study": study_name, "pid": os.getpid(), "worker_pid": worker.pid, "arguments": sys.argv[1:]}
with (data_directory / "runs.jsonl").open("a") as file:
    file.write(json.dumps(record | {"environment": dict(os.environ)}) + "\n")
print("patient 4711")
if (data_directory / f"crash-{study_name}").exists():
    sys.exit(3)
client = Client()
for task in client.iter_tasks():
    while (data_directory / "block").exists():
        time.sleep(0.05)
    time.sleep(0.2)
    task.submit(task.weights | {"weight": task.weights["weight"] + 1}, sample_count=1)
    if "--end-early" in sys.argv:
        client.end_training()
        sys.exit()
if "--ignore-finish" in sys.argv:
    time.sleep(600)
if (data_directory / "crash-scoring").exists():
    sys.exit(4)
model = client.get_model()
client.submit_evaluation(model.round, {"final": 1})
