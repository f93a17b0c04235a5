# After an exception, the callback sent the previous round's weights or score

**Found by** a model acting as tester of the clients.

**Symptoms.** After Ctrl-C during a load or an evaluation, `on_train_end` submitted the previous round's weights or score for the new round. After one during a wait, the callback took the study for finished. After SIGTERM, the rest of the epoch stayed in the module.

**Cause.** The session had the new task before the module had its model, an exception ended the generator of tasks, and only the first `close` restored the model.

**Fix.** Until a model's load, evaluation and hooks have completed, nothing is sent, and the next hook repeats them. `on_train_end` restores the model after SIGTERM.

**Failed attempt.** The first retry asked `iter_tasks` for another task, and waited forever for the update of the one that it had. The new test hung, so a retry now keeps that task. A model acting as tester then found that a round which is trained again repeated `on_merged_model`; it runs once per round.

**Cost.** After such an exception, the load and the evaluation run again, and `on_train_end` sends no last update or score. Not measured.

**Tests.** `test_interrupted_synchronization_sends_nothing_of_the_previous_round` and `test_steps_after_sigterm_are_undone_at_the_end` in `tests/client/test_torch_side_effects.py`.
