# A backbone with other values was accepted

**Found by** models acting as testers of the connectors and of the clients.

**Symptom.** A site with another revision trained without a message, if the backbone was in buffers, ran under `no_grad`, or the founder had read it with `load_model`. A trainer could not resume once a buffer that started at infinity was finite.

**Cause.** Flags and current values decided what was hashed, compared and omitted.

**Fix.** The catalog also hashes buffers outside trainable layers, and is omitted only from an exact copy of the loaded file. Before the first update, a tensor that lacks the founder's values must have changed, or have got a gradient in an optimizer. The file then records that, so a restart compares at once. Buffers that the catalog lists stay local.

**Cost.** A local head that gets no gradient in the first round needs `~`. A study of an earlier release has no hashes of such buffers.

**Tests.** The backbone and buffer tests in `tests/client/test_torch_side_effects.py`.
