# Trainers inherited the agent's Slurm job

- **Found by** a model acting as tester of the agent.
- **Symptom.** Lightning read `SLURM_NTASKS` of the agent's job, and failed.
- **Cause.** Both launchers passed on the agent's whole environment.
- **Fix.** Inside a job, they omit the variables of Slurm and PMI, except four that configure Slurm's commands. A local command that begins with `srun` keeps them, because it would otherwise request a new allocation.
- **Tests.** `test_local_trainer_inherits_no_slurm_job_of_the_agent` and its sibling for `sbatch` in `tests/agent/test_site_conditions.py`.
