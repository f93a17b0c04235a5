"""A site's decisions about code, in SITE/code-approvals/. They never leave the site, and no token can change them.

A decision names a code hash, so it holds in all of the site's studies. An approval keeps a copy of the archive, which
the next review compares with.
"""

import contextlib
import datetime
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from swarmledger.code.archive import hash_archive
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import PUBLIC_MODE, SECRET_MODE, sync_directory, write_file
from swarmledger.ledger.code import compute_code_hash, find_author
from swarmledger.ledger.settings import StudyCode
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.site import permissions
from swarmledger.site.directory import CODE_APPROVALS_NAME, Site

Approval = Literal["approved", "trusted", "revoked", "suspended", "unreadable", "none"]
PROHIBITIONS: dict[str, str] = {
    "revoked": "this site has revoked the study's code; `swarmledger code approve` permits it again",
    "suspended": f"this site's permission for the study's code is suspended: {permissions.SUSPENSION_CAUSE}",
    "unreadable": "this site cannot read its decision about the study's code, which may be a revocation; see its log",
}
"""The approvals that forbid the code to every trainer, also one that is started by hand, and why."""


class CodeDecision(msgspec.Struct, frozen=True):
    code: StudyCode
    is_approved: bool
    study_name: str
    decided_at: datetime.datetime
    revoked_at: datetime.datetime | None = None
    """The last revocation, which a later approval keeps."""
    suspension_id: str | None = None
    """See `site/permissions.py`."""


class ApprovalStore:
    def __init__(self, site: Site) -> None:
        """`site` may be a study of a consortium's site."""
        self._root_path = site.require_root_path()
        self._directory = self._root_path / CODE_APPROVALS_NAME

    def read_approval(self, code: StudyCode, scope: bytes, study_name: str) -> tuple[Approval, str | None]:
        """Also return any error that has determined the result. A decision overrides the trust in the author."""
        try:
            if (approval := self._read_decided_approval(code)) is not None:
                return approval, None
            # The backup may precede a revocation of undecided code, which a hand-started trainer could run.
            if permissions.is_suspended(self._root_path, None):
                return "suspended", None
        except (SwarmLedgerError, OSError) as error:
            return "unreadable", str(error)
        if (author := find_author(code, scope, study_name)) is None:
            return "none", None
        try:
            if format_fingerprint(author) not in self.read_trusted_authors():
                return "none", None
        except (SwarmLedgerError, OSError) as error:
            return "none", str(error)
        return "trusted", None

    def find_prohibition(self, code: StudyCode) -> str | None:
        """Return why a decision forbids `code`, if one does."""
        return PROHIBITIONS.get(self.read_approval(code, b"", "")[0])

    def read_trusted_authors(self) -> Sequence[str]:
        """This reads peer.toml, so a change there needs no restart."""
        return Site(self._root_path).config.trusted_code_authors or ()

    def approve_code(self, code: StudyCode, archive: bytes | None, study_name: str) -> None:
        """A study that is not founded yet has no `archive` at this site."""
        if archive is not None:
            self._write_file(self._get_archive_path(code), archive)
        self._write_decision(code, study_name, is_approved=True)
        self._get_revocation_path(compute_code_hash(code).hex()).unlink(missing_ok=True)
        sync_directory(self._directory)
        self.record_review(code, study_name)

    def revoke_code(self, code: StudyCode, study_name: str) -> None:
        self._write_decision(code, study_name, is_approved=False)
        self.revoke_hash(compute_code_hash(code).hex())

    def revoke_hash(self, code_hash: str) -> None:
        """Write a marker, which needs only the hash, and which an earlier backup's files do not overwrite."""
        self._write_file(self._get_revocation_path(code_hash), b"")
        permissions.record_revocation(self._root_path)

    def read_revocation_time(self, code: StudyCode) -> datetime.datetime | None:
        decision = self._read_decision(self._get_decision_path(code))
        return decision.revoked_at if decision else None

    def list_decisions(self) -> list[CodeDecision]:
        """The oldest is first. An unreadable one permits nothing, and is omitted."""
        decisions = []
        for path in self._directory.glob("*.json"):
            with contextlib.suppress(SwarmLedgerError, OSError):
                if (decision := self._read_decision(path)) is not None:
                    decisions.append(decision)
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

    def list_reviewed_hashes(self) -> set[str]:
        """Return the result of `read_reviewed_hash` for every study of the site."""
        return {path.read_text(errors="replace") for path in self._directory.glob("*.review")}

    def record_review(self, code: StudyCode, study_name: str) -> None:
        self._write_file(self._get_review_path(study_name), compute_code_hash(code).hex().encode())

    def _get_decision_path(self, code: StudyCode) -> Path:
        return self._directory / f"{compute_code_hash(code).hex()}.json"

    def _get_revocation_path(self, code_hash: str) -> Path:
        return self._directory / f"{code_hash}.revoked"

    def _get_archive_path(self, code: StudyCode) -> Path:
        return self._directory / f"{code.archive_hash}.tar"

    def _get_review_path(self, study_name: str) -> Path:
        """The name of a standalone study may be no file name."""
        return self._directory / f"{hash_archive(study_name.encode())}.review"

    def _read_decided_approval(self, code: StudyCode) -> Approval | None:
        if self._directory.is_symlink() and not self._directory.exists():
            raise SwarmLedgerError(f"{self._directory} is a link to a missing directory")
        decision = self._read_decision(self._get_decision_path(code))
        if self._get_revocation_path(compute_code_hash(code).hex()).exists():
            return "revoked"
        if decision is None:
            return None
        if not decision.is_approved:
            return "revoked"
        return "suspended" if permissions.is_suspended(self._root_path, decision.suspension_id) else "approved"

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
        is_revoked = not is_approved or self._get_revocation_path(compute_code_hash(code).hex()).exists()
        revoked_at = now if is_revoked else self.read_revocation_time(code)
        suspension_id = permissions.read_suspension_id(self._root_path) if is_approved else None
        decision = CodeDecision(code, is_approved, study_name, now, revoked_at, suspension_id)
        self._write_file(self._get_decision_path(code), msgspec.json.format(msgspec.json.encode(decision)) + b"\n")

    def _write_file(self, path: Path, content: bytes) -> None:
        self._directory.mkdir(exist_ok=True)
        sync_directory(self._root_path)
        write_file(path, content, SECRET_MODE if path.suffix == ".tar" else PUBLIC_MODE, overwrite=True)
