# The lease misstated whether a trainer runs

- **Found by:** three models acting as testers, of the client, of earlier leads and of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| Rounds waited for a trainer that had raised in its first task | Closing the generator there released the lease, for `next(client.iter_tasks())` | The task takes the lease over, and releases it when `submit` returns. |
| One process's release hid another's death | A release applied to all leases | The client names its lease in the header `X-Lease`. |
| A restart of the peer undid `end_training` | The client opened its lease again | It does not while the site has ended. |
| Behind a proxy, a running trainer counted as lost in every round | The lease carried no data, so the proxy closed it | The peer sends a byte every 2 s. `TCP_USER_TIMEOUT` covers the time in which data is unacknowledged. |

- **Failed attempt:** the timer that ends an abandoned task's lease first hung the exit of a failed DDP rank, because a generator can be closed while the interpreter finalizes.
- **Regression:** a model acting as tester of this fix found that a 0.3.0 trainer took those bytes for a closed lease, and was lost in every round. Only a lease with `X-Lease` gets them now.
- **Native forks:** a child that native code forked kept the lease, because no handler of Python runs in it. A `pthread_atfork` handler in C now replaces the descriptor. A process ID means nothing across containers, and heartbeats from a Python thread stop while native code holds the GIL. An installation without a C compiler lacks the handler.
- **`close()` in the first round** left the lease with the unsubmitted task, as a model acting as tester of the clients showed. The callback now closes it (`tests/client/test_torch_side_effects.py`).
- **Two leads:** the client read the peer's bytes only between tasks, so by reading, a task of many hours could fill the receive buffer. A proxy that buffers responses made each renewal wait for 30 s and fail. A thread now reads the lease, and a renewal waits at most 5 s, once.
- **Cost:** one byte and one wake-up of the peer every 2 s per lease. Not measured.
- **Test:** `tests/client/test_client_outages.py`
