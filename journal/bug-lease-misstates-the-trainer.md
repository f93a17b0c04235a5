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
- **Open:** a child that native code forks keeps the lease. No handler of Python runs in it, and a process ID means nothing across containers.
- **Cost:** one byte and one wake-up of the peer every 2 s per lease. Not measured.
- **Test:** `tests/client/test_client_outages.py`
