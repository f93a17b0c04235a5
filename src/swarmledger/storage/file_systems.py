"""Refuses a data directory on a network file system or a host's share. See journal/network-file-systems.md."""

from pathlib import Path

import psutil

from swarmledger.errors import SwarmLedgerError

# The names in the mount table, without the prefix "fuse.".
_NETWORK_TYPES = frozenset(
    {"nfs", "nfs4", "cifs", "smb3", "smbfs", "afpfs", "afs", "webdav", "davfs", "sshfs"}
    | {"ceph", "ceph-fuse", "glusterfs", "lustre", "gpfs", "beegfs", "wekafs", "panfs", "gfs2", "ocfs2", "juicefs"}
    | {"s3fs", "gcsfuse", "rclone", "blobfuse", "blobfuse2"}
)
# Directories that a virtual machine shares with its host, which has other locks and another page cache.
_HOST_SHARE_TYPES = frozenset(
    {
        "9p",
        "virtiofs",
        "vboxsf",
        "vmhgfs",
        "vmhgfs-fuse",
        "prl_fs",
        "prl_fsd",
        "drvfs",
        "grpcfuse",
        "osxfs",
        "fakeowner",
    }
)


def check_local_file_system(path: Path) -> None:
    """Raise SwarmLedgerError if `path`, which need not exist, resolves to a network file system."""
    resolved_path = path.resolve()
    # Of two mounts on one directory, the later one is visible.
    types = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    mount_path = next((parent for parent in (resolved_path, *resolved_path.parents) if parent in types), None)
    if mount_path is None:
        return
    type_name = types[mount_path].removeprefix("fuse.")
    # Sandboxes present their private root file system with the same types.
    if type_name in _NETWORK_TYPES or (type_name in _HOST_SHARE_TYPES and mount_path != Path("/")):
        raise SwarmLedgerError(
            f"{path} is on the network file system {mount_path} ({types[mount_path]}), where SQLite's locks and "
            "write-ahead log are unsafe; put the site directory on a local disk or a block volume, or make "
            f"{path.name} a symbolic link to a directory there"
        )
