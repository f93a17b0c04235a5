# Three minor faults in refusals

**Found by** models acting as testers of the manual's caveats and of the access guards.

| Symptom | Cause | Fix and test |
|---|---|---|
| A joiner that nobody had approved sent about one request for model chunks per second to each member. | Its catch-up started at once, and the scheduler's backoff ends at 1 s. | A site that its ledger does not name starts no download until a member's heartbeat arrives, which members send only to approved joiners. `test_unapproved_joiner_backs_off` counted 81 requests in 30 s without the fix. |
| A request whose `Expect` header is not UTF-8 got 500, and the log got a traceback. | aiohttp quotes the header in its 417 response, before any middleware, and cannot encode it. | The server refuses an unknown value first, with its usual JSON error. A route's `expect_handler` would miss unknown paths. `test_expect_header_that_is_not_utf_8_is_a_client_error` |
| `GET /` without a token restarts a connection's idle timeout. | The dashboard's page is public, so that request passes the token check. | The behavior is right, and the manual now states it. |

**Cost.** An approved joiner's download starts with the next heartbeat instead of its next retry.

The traceback of an aborted request, which was also a known bug, did not appear in a tester's 30 stops under load, or in 210 aborted requests.
