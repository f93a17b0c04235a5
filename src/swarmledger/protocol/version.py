"""The release that this peer reports in its status and its metrics."""

import importlib.metadata

SOFTWARE_VERSION = importlib.metadata.version("swarmledger")
