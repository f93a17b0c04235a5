# An interrupted link probe excluded a slow site

**Found by** a model acting as tester of the [fix for refused probes](bug-refused-probe-throttles-a-link.md), which caused it.

**Symptom.** One of two neighbors restarted while a site with 8 Mbit/s probed its link. Its trainer got 31 of the round's 33 s instead of 4, and the round excluded it with `upload_too_slow`. Release 0.5.0 merged it. With 4 Mbit/s and 1% loss, one of five starts had no upload time either.

**Cause.** The probe discards its sample after a gap in the replies, or once half of its streams have failed. It was never repeated, so the first `seconds_left` had no upload time.

**Fix.** A probe without a result is repeated after 0.25 s with the neighbors of that time, up to three attempts. A submission ends the attempts. Three runs of the first case merged all updates, and ten starts on the lossy link all had an upload time.

**Cost.** A peer whose probes all fail stays `recovering` for up to 9.5 s instead of 3. If only slower neighbors remain, the first `seconds_left` is too short, as after a start beside them.

**Test.** `test_interrupted_probe_is_repeated` in `tests/peer/test_link_probe.py`.
