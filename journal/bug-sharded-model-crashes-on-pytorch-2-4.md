# Sharded models crashed on PyTorch 2.4

- **Found by** a model acting as tester of the assumptions.
- **Cause:** a shard's position comes from `DTensor.__create_chunk_list__`, which that release lacks.
- **Fix:** an error names the oldest release that the sharded tests accept, 2.6. Sharded models still do not train on 2.4.
- **Test:** `test_sharded_model_raises_no_attribute_error_with_the_dtensor_of_pytorch_2_4`
