"""What a founder risks by omitting a setting whose value only the founder can know."""

from collections.abc import Sequence

from swarmledger.ledger.settings import StudySettings

_RISKS = {
    "preprocessing_fingerprint": "sites that preprocess their data differently merge a wrong model without an error",
    "max_steps_per_round": "fast sites dominate the model, unless the trainers limit their own steps",
}


def describe_missing_safeguards(settings_list: Sequence[StudySettings]) -> dict[str, str]:
    """Return a warning by the name of each setting that one of the studies lacks."""
    return {
        name: f"Warning: without {name} in study.toml, {risk}."
        for name, risk in _RISKS.items()
        if any(getattr(settings, name) is None for settings in settings_list)
    }
