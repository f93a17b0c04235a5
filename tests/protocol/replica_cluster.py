"""Replicas without an event loop, a socket or a disk. A test chooses which actions complete, and when."""

import random

from swarmledger.consensus.acceptor import VoterState
from swarmledger.ledger.entry import Entry
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import validate_records
from swarmledger.ledger.validation import validate_decision, validate_entry
from swarmledger.protocol.proposals import PendingProposals
from swarmledger.protocol.reports import DataProgress, DataStatus
from swarmledger.protocol.requests import AcceptedValue, AcceptedValueRequest
from swarmledger.replica.actions import Call, Environment, Send, ValidateRecords, ValidateValue, Write
from swarmledger.replica.replica import Replica
from swarmledger.storage.models import create_layout
from tests.ledger.builders import Study

PROGRESS = DataProgress(0.0, 0.0, 0.0, 0, None, None, b"", None)


class ReplicaCluster:
    """The members `rebooted_indices` start with a new incarnation. Rounds take 600 s, so only decisions commit."""

    def __init__(self, member_count, rebooted_indices=()):
        self.study, self.now = Study(member_count, round_interval_seconds=600.0), 1.0
        self.keys = self.study.keys[:member_count]
        self.status = DataStatus(False, None, None, None, 0, (self.study.state.model_hash,), True, False, False)
        self.replicas = [self._create_replica(index, index in rebooted_indices) for index in range(member_count)]
        self.stopped_indices, self.sent_messages, self.held_actions = set(), [], []
        self.is_held = lambda index, action: False

    def __getitem__(self, index):
        return self.replicas[index]

    def run_for(self, seconds):
        for _ in range(round(seconds / 0.05)):
            self.now += 0.05
            for index, replica in enumerate(self.replicas):
                if index not in self.stopped_indices:
                    replica.detector.update_timeouts(replica.history.state, 0.0, 0.0, self.now)
                    replica.handle_tick({}, self.now)
                    replica.advance(self.now)
                    replica.publish_status(self.status, lambda: PROGRESS, self.now)
                    self._perform_actions([(index, action) for action in replica.take_actions()])

    def release_actions(self):
        actions, self.held_actions, self.is_held = self.held_actions, [], lambda index, action: False
        self._perform_actions(actions)

    def _perform_actions(self, actions):
        for index, action in actions:
            replica = self.replicas[index]
            if self.is_held(index, action):
                self.held_actions.append((index, action))
            elif isinstance(action, Send):
                self.sent_messages.append((index, action.message))
                for destination in set(map(self.keys.index, action.destinations)) - self.stopped_indices - {index}:
                    self.replicas[destination].handle_message(replica.key, action.message, self.now)
            else:
                replica.handle_result(action, self._compute_result(action), self.now)
                for record, state in action.records if isinstance(action, Write) else ():
                    replica.commit_record(record, state, self.now)

    def _compute_result(self, action):
        match action:
            case Write():
                return True
            case ValidateValue(state, value):
                return (validate_entry if isinstance(value, Entry) else validate_decision)(state, value)
            case ValidateRecords(state, records):
                return validate_records(state, records)
            case Call(key, AcceptedValueRequest()):
                voter = self.replicas[self.keys.index(key)].voter.state
                return AcceptedValue(voter.accepted_entry, voter.accepted_decision)

    def _create_replica(self, index, is_rebooted):
        history, generator = History(self.study.genesis), random.Random(index)
        pending = PendingProposals(history)
        environment = Environment(
            get_pending=lambda: pending,
            get_linked_keys=lambda: self.keys,
            has_route=lambda key: self.keys.index(key) not in self.stopped_indices,
            is_receiving_from=lambda key: False,
            has_tried_every_address=lambda: True,
            has_model_file=lambda model_hash: True,
            holds_model=lambda model: True,
            may_claim_incarnation=lambda incarnation: True,
            get_layout=lambda: create_layout(self.study.genesis),
            get_update_bytes=lambda: 1000,
            get_wall_time=lambda: self.now,
            create_token=generator.randbytes,
            choose_random_key=generator.choice,
        )
        voter = VoterState(generator.randbytes(16) if is_rebooted else self.study.records[index].incarnation)
        return Replica(self.study.signers[index], history, voter, {}, (), None, environment, self.now)
