"""A site's decisions about code, in SITE/code-approvals/. They never leave the site, and no token can change them.

A decision names a code hash, so it holds in all of the site's studies. An approval keeps a copy of the archive, which
the next review compares with.
"""

import datetime
from pathlib import Path
from typing import Literal

import msgspec

from swarmledger.code.archive import hash_archive
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import PUBLIC_MODE, SECRET_MODE, sync_directory, write_file
from swarmledger.ledger.code import compute_code_hash, find_author
from swarmledger.ledger.settings import StudyCode
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.site.directory import CODE_APPROVALS_NAME, Site

Approval = Literal["approved", "trusted", "revoked", "none"]


class CodeDecision(msgspec.Struct, frozen=True):
    code: StudyCode
    is_approved: bool
    study_name: str
    decided_at: datetime.datetime
    revoked_at: datetime.datetime | None = None
    """The last revocation, which a later approval keeps."""


class ApprovalStore:
    def __init__(self, site: Site) -> None:
        """`site` may be a study of a consortium's site."""
        self._root_path = site.root_path
        self._directory = site.root_path / CODE_APPROVALS_NAME

    def read_approval(self, code: StudyCode, scope: bytes, study_name: str) -> Approval:
        """A decision overrides the trust in the author. This reads peer.toml, so a change there needs no restart."""
        if (decision := self._read_decision(self._get_decision_path(code))) is not None:
            return "approved" if decision.is_approved else "revoked"
        author, trusted = find_author(code, scope, study_name), Site(self._root_path).config.trusted_code_authors
        return "trusted" if author and format_fingerprint(author) in (trusted or ()) else "none"

    def approve_code(self, code: StudyCode, archive: bytes | None, study_name: str) -> None:
        """A study that is not founded yet has no `archive` at this site."""
        if archive is not None:
            self._write_file(self._get_archive_path(code), archive)
        self._write_decision(code, study_name, is_approved=True)
        self.record_review(code, study_name)

    def revoke_code(self, code: StudyCode, study_name: str) -> None:
        self._write_decision(code, study_name, is_approved=False)

    def read_revocation_time(self, code: StudyCode) -> datetime.datetime | None:
        decision = self._read_decision(self._get_decision_path(code))
        return decision.revoked_at if decision else None

    def list_decisions(self) -> list[CodeDecision]:
        """The oldest is first."""
        decisions = filter(None, map(self._read_decision, self._directory.glob("*.json")))
        return sorted(decisions, key=lambda decision: decision.decided_at)

    def read_archive(self, code: StudyCode) -> bytes | None:
        """Return the intact copy of an approved archive."""
        try:
            content = self._get_archive_path(code).read_bytes()
        except FileNotFoundError:
            return None
        return content if hash_archive(content) == code.archive_hash else None

    def read_reviewed_hash(self, study_name: str) -> str | None:
        """Return the code hash that this site has last shown or approved in the study."""
        try:
            return self._get_review_path(study_name).read_text(errors="replace")
        except FileNotFoundError:
            return None

    def record_review(self, code: StudyCode, study_name: str) -> None:
        self._write_file(self._get_review_path(study_name), compute_code_hash(code).hex().encode())

    def _get_decision_path(self, code: StudyCode) -> Path:
        return self._directory / f"{compute_code_hash(code).hex()}.json"

    def _get_archive_path(self, code: StudyCode) -> Path:
        return self._directory / f"{code.archive_hash}.tar"

    def _get_review_path(self, study_name: str) -> Path:
        """The name of a standalone study may be no file name."""
        return self._directory / f"{hash_archive(study_name.encode())}.review"

    def _read_decision(self, path: Path) -> CodeDecision | None:
        """A damaged file is an error, because it may have been a revocation."""
        try:
            decision = msgspec.json.decode(path.read_bytes(), type=CodeDecision)
        except FileNotFoundError:
            return None
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise SwarmLedgerError(f"{path} is damaged: {error}; remove it, and decide again") from error
        if path != self._get_decision_path(decision.code):
            raise SwarmLedgerError(f"{path} is about other code than its name says; remove it, and decide again")
        return decision

    def _write_decision(self, code: StudyCode, study_name: str, *, is_approved: bool) -> None:
        now = datetime.datetime.now(datetime.UTC)
        revoked_at = self.read_revocation_time(code) if is_approved else now
        decision = CodeDecision(code, is_approved, study_name, now, revoked_at)
        self._write_file(self._get_decision_path(code), msgspec.json.format(msgspec.json.encode(decision)) + b"\n")

    def _write_file(self, path: Path, content: bytes) -> None:
        self._directory.mkdir(exist_ok=True)
        sync_directory(self._root_path)
        write_file(path, content, SECRET_MODE if path.suffix == ".tar" else PUBLIC_MODE, overwrite=True)
