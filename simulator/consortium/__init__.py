"""Simulates a consortium: the product's supervisor creates the studies and follows the members, under faults.

The files outside each `data/` are real ones in a temporary directory, and every write of them is durable. Each ledger
has its own simulated network, so the dispatch of connections and the HTTP API are left to `checker/consortium/`.
"""
