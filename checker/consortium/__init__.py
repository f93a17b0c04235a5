"""Checks a consortium: the promises of each study, how the studies follow the members, and their isolation.

An event of one study has the field `study`. The other events are those of the sites and of the consortium's ledger.
"""
