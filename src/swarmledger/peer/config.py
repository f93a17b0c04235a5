"""A site's local settings, as its peer needs them."""

import dataclasses

from swarmledger.ledger.state import StudyState


@dataclasses.dataclass(frozen=True)
class PeerConfig:
    """A site's local settings. `address` is None if the site only dials out."""

    name: str
    private_key: bytes = dataclasses.field(repr=False)
    address: str | None
    seeds: tuple[str, ...] = ()
    is_restored: bool = False
    require_secure_aggregation: bool | None = None
    """None requires it if the study has turned it off without this site's approval."""
    require_min_updates: int = 1

    def find_unmet_requirement(self, state: StudyState) -> str | None:
        """Return why this site takes no update from its trainer in the open round of `state`, or None if it does."""
        required_count = self.require_min_updates
        is_secure = state.settings.secure_aggregation
        min_group_updates = state.contribution_rule.min_group_updates
        if self.require_secure_aggregation and not is_secure:
            return (
                "peer.toml has require_secure_aggregation = true, but the study's secure_aggregation is off; "
                "a majority can run `swarmledger study set SITE_DIR secure_aggregation=true`"
            )
        if state.min_updates < required_count:
            return (
                f"peer.toml has require_min_updates = {required_count}, but the study's min_updates is "
                f"{state.min_updates}; a majority can run `swarmledger study set SITE_DIR min_updates={required_count}`"
            )
        if is_secure and state.members.group_count > 1 and min_group_updates < required_count:
            return (
                f"peer.toml has require_min_updates = {required_count}, but the study has {state.members.group_count} "
                f"groups, whose sums need only {min_group_updates} updates; raise max_group_size or require fewer"
            )
        return None
