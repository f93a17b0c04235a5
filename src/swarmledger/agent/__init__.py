"""`swarmledger agent`: runs the trainers whose code this site has approved. No peer imports this package."""
