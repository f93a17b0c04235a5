"""An owner's own update has chunks that only it adds, so its failure would remove the update and restart the merge.

So the members that would inherit those chunks pull them in advance, as *input backups*. See journal/groups.md.
"""

from swarmledger import tuning
from swarmledger.ledger.settings import StudySettings


def has_input_backups(settings: StudySettings, group_size: int) -> bool:
    """A secure round gathers nothing before its list is fixed, and from then on it has copies of the sums."""
    return group_size >= tuning.MIN_INPUT_BACKUP_GROUP_SIZE and not settings.secure_aggregation
