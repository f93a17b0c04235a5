# The API's shutdown raced with a handler

`test_sigterm_is_clean_at_any_point_of_a_round` sometimes found an `InvalidStateError` in a stopped peer's log.

aiohttp's `shutdown_timeout` cancels a future that the handler resolves when it ends, and clears that future only one iteration of the event loop later. A handler that ends in between resolves a cancelled future. The timeout was 0.1 s, and long polls always reach it, so a commit at that moment was enough.

Another timeout only moves the race, and a log filter would hide real errors. The server now closes its connections itself after 0.1 s. `handler_cancellation` then ends the handlers, long before aiohttp's default timeout of 60 s.
