# Three minor faults in refusals (open)

**Found by** models acting as testers of the manual's caveats and of the access guards. No fix was tried, so there is no cost.

| Symptom | Cause | Test |
|---|---|---|
| A joiner that nobody has approved sends about three requests for model chunks per second to a study of three. | Its catch-up repeats a refused request at the normal retry delay. | `test_unapproved_joiner_backs_off` counts 81 in 30 s, and is expected to fail. |
| A request whose `Expect` header is not UTF-8 gets 500, and the log gets a traceback. | aiohttp quotes the header in its 417 response, before the token check, and cannot encode it. | `test_expect_header_that_is_not_utf_8_is_a_client_error` is expected to fail. |
| `GET /` without a token restarts a connection's idle timeout. | The dashboard's page is public, so that request passes the token check. | None, because the manual now states it. |

The traceback of an aborted request, which was also a known bug, did not appear in a tester's 30 stops under load.
