# Stalled clients locked the others out of the API

- **Found by:** two models acting as testers, of the client and of the access guards.
- **Symptom:** stalled JSON bodies, or long polls with `read.token`, filled the connection limit, and every new connection was reset. Two refusals also had another status than the manual's.
- **Cause:** a connection with an authorized request was never evicted, and only the body of an update had a timeout.
- **Fix:** JSON bodies and each write of a download time out after 60 s. One token gets less than half of the connections, and then 429. Deep JSON gets 413, and a body that ends early gets 408 if the client still reads.
- **Cost:** a connection that its client has closed keeps its descriptor for up to 1 s.
- **Tests:** `tests/api/test_connections.py` and `tests/api/test_input.py`
