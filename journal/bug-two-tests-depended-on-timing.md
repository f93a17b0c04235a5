# Two tests that failed now and then

Both were noticed by models acting as developers. Neither showed a wrong result.

**The bytes of a catch-up.** `test_peer_two_rounds_behind_fetches_the_merged_differences` limited the bytes that a real peer receives, and failed once under load. With both holders paused for 0.1 to 0.6 s at a time, five runs with `int4` received 0.27, 0.27, 0.27, 0.40 and 2.66 models, and the newest model was right in each. A reply that is late by 0.2 s is requested from another holder too, and a download that receives nothing for a heartbeat interval turns to the newest model. Both rules serve promise 5, so the limit was a timed assertion. It moved to the simulator with the same figures and model size, and fails there if the catch-up skips the intermediate difference. The real peers still check the models.

**Six members lose power at the seal.** `test_failed_members_cost_one_new_list` and the test after it exceed their 1.5 heartbeats with some seeds. A trace of seed 2 showed the cause: the victims had also relayed the sealed directive, so some members did not know that the round was closing, and sent no pings. With three of eight members gone, a group's majority needs every other report, so the failure was found by the slower silence of two heartbeats. Of 30 seeds of each test, 55 committed with one new list within 2.5 heartbeats. Five sealed a second list, and the slowest committed after 6.4 s, half of the failure timeout. No code was changed, and the manual now names this case.

A later attempt let a member start its pings when another reports a silence. On a schedule that took 4.8 s, the failed leader's round then committed after 3.85 s, still above the test's 3.75 s, so it was not kept. That schedule appeared when the scrub drew its order from the peer's shared generator. The scrub now has its own, which leaves the tests' schedules as they were; the limit of 1.5 heartbeats still does not hold for every seed.
