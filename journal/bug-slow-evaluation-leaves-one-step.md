# A slow `evaluate_model` left one step per round

**Found by** a model acting as tester of the clients.

**Symptoms.** A site whose evaluation took 40% of the interval submitted 1 of 50 steps at its full weight, without a warning. The model's accuracy there was 0.47 instead of 0.80.

**Cause.** The pacer always reserved 1.5 times the evaluation of the local weights, which is optional, and that reserve exceeded the time that the merged model's evaluation had left.

**Fix.** The pacer measures that evaluation separately, and reserves it only up to half of the training time. Beyond that it runs only if it fits after the steps. The trainer logs a skipped evaluation, and a round with less than a tenth of the step limit.

**Cost.** Such a site's updates may lack `metrics`. If the merged model's own evaluation takes the whole round, the site still takes one step, and only its trainer's log says so.

**Test.** `test_slow_evaluation_of_the_local_weights_displaces_no_step`
