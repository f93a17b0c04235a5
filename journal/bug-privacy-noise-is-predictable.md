# Other members could predict the privacy noise or the samples

- **Found by** models acting as testers (public interfaces, assumptions, results).
- **Symptom:** with a fixed global seed and `DistributedPerLayerOptimizer`, another member subtracted the noise and read one record's gradient. Adaptive ghost clipping took its count's noise from that seed. In Lightning, a reloaded loader repeated 50 of 60 samples in two processes, and workers had prefetched the first four. On the CPU, 32 bits determined all noise of a process. By reading, a resumed Hugging Face trainer on several devices restored the state that determined its noise.
- **Cause:** the callback seeded the generators that existed at `on_train_begin`, once, and assumed that Opacus used no other.
- **Fix:** no generator of PyTorch takes part. During `add_noise`, a `TorchFunctionMode` answers `torch.normal` from OpenSSL's generator. The classes of the two Poisson samplers are patched, and running iterators restart. The two classes that draw elsewhere are refused (bug-epsilon-is-too-small.md).
- **Rejected without a prototype:** filling the Mersenne Twister's whole state. Its outputs determine that state, a weight without a gradient exposes them, and a GPU's generator has only a 64-bit seed.
- **Cost:** 10 million values take 0.16 s instead of 0.08 s on one core. A GPU needs 8 random bytes per value from the host, which was not measured. A private training cannot be reproduced from a seed.
- **Tests:** `test_no_generator_of_pytorch_determines_the_noise`, `test_no_generator_of_pytorch_determines_the_samples`, `test_global_seed_does_not_determine_the_samples_in_lightning`. The tester's script for the 32 bits reads the seed of `optimizer.generator`, which is now None, so its setup fails. With the global generator's seed instead, its replay removes no noise. The first test is stricter, because it fixes the whole state of both generators.
