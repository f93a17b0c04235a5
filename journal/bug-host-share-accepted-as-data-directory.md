# A directory that a virtual machine shares with its host was accepted

A known limit of the manual.

**Symptom.** `init` and `run` accepted a `data/` on `9p` or `virtiofs`.

**Cause.** `9p` and `virtiofs` were left off the list of network file systems, because sandboxes present private disks that way. But the host of a share has other locks and another page cache, so two peers can vote with one incarnation.

**Fix.** Those types and the shares of VirtualBox, VMware, Parallels, WSL and Docker Desktop are refused, unless they are the root file system.

**Cost.** A sandbox's volume of these types is refused too, because the mount table does not say whether the host uses it. No such mount was available, so the test replaces the mount table.

**Test.** `test_init_refuses_a_network_file_system`.
