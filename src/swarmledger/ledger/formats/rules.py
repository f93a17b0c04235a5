"""Which rules apply in which ledger format. No other module compares ledger format versions.

A released format never changes. To change a rule, add a flag with the first format that has it, and keep the earlier
behavior for stored entries.
"""

import functools


class FormatRules:
    def __init__(self, version: int) -> None:
        self.has_optional_settings = version >= 2
        self.limits_settings_size = version >= 2
        self.has_checkpoints = version >= 2
        self.retains_by_model = version >= 2
        """Format 1 counts rounds instead of models."""

        self.has_contribution_rule = version >= 3
        self.limits_sample_count_ratio = version >= 3
        self.combines_evaluations = version >= 3
        """Each metric has its own latest evaluation. Before, only a site's last evaluation counts."""
        self.waits_for_scores = version >= 3
        self.shows_format_version = version >= 3
        self.audits_any_round = version >= 3
        self.has_tensor_catalog = version >= 3

        self.has_subject_generations = version >= 4
        """An applied change ends all proposals about its subjects, and not only the identical one."""
        self.compares_setting_types = version >= 4
        self.has_matrix_distances = version >= 4
        self.links_site_keys = version >= 4
        """A site's scores continue under its next key. Before, each key is a site."""
        self.reopens_best_models = version >= 4
        """`ledger/keep_best.py` ranks the models, instead of `format_3_keep_best.py`."""
        self.has_row_flags = version >= 4
        self.withholds_tensors = version >= 4
        self.has_reported_sample_counts = version >= 4
        self.audits_incomplete_ledgers = version >= 4
        self.shares_loss_parameters = version >= 4
        """Of the founding format: the model's loss parameters are shared even where a trainer has frozen them."""
        self.requires_local_tensor_files = version >= 4
        """Of the founding format: every trainer with `local_tensors` has written a file, even if it is empty."""

        self.has_site_ids = version >= 5
        """An admission fixes its key's site, and the order of the entries decides between two keys' scores of 0.3.0."""
        self.has_one_way_secure_aggregation = version >= 5
        self.has_lane_checksums = version >= 5
        """The last lane of a masked payload holds a checksum. Before, it is 0."""
        self.records_faulty_members = version >= 5
        self.has_upgrades = version >= 5
        """Only a `SetFormatVersion` changes the format. Before, a leader writes the newest one of its release."""
        self.has_commands = version >= 5
        """The log orders approvals and evaluations. Before, an entry has the signed records that it relies on."""
        self.has_masking_keys = version >= 5
        self.has_narrow_updates = version >= 5
        self.has_code = version >= 5
        self.has_privacy = version >= 5
        self.has_large_groups = version >= 5
        """Before, the default and the limit of `max_group_size` are 64."""

        self.counts_only_merges = version >= 6
        """Only an entry with merged or refused updates counts toward `max_rounds`. Before, all but statistics do."""
        self.has_fixed_case_folding = version >= 6
        """Study names are compared by `ledger/names.py`. Before, by the Unicode version of each interpreter."""
        self.has_closing_entries = version >= 6
        """Entries without updates follow the finish. Before, only an upgrade does (`format_5_upgrade.py`)."""
        self.has_model_drops = version >= 6
        self.dithers_floats = version >= 6
        """A site randomizes the bits below the last one of each float of a statistic."""
        self.replaces_final_keys = version >= 6
        """Of a consortium: its record of a finished study follows that study's closing entries."""
        self.awaits_interrupted_scores = version >= 6
        """`keep_best` keeps the model after each member's newest scored one, without a timeout."""
        self.limits_update_weights = version >= 6
        """A distant step is scaled down, and a dominant masked update counts less (`ledger/update_weights.py`)."""
        self.limits_dither = version >= 6
        """An element of a masked 16-bit matrix gets no dither if its spacing is far above the largest change."""
        self.separates_large_values = version >= 6
        """The large values of a masked vector, such as a mask's, have a step of their own."""
        self.requires_shrinkage_rule = version >= 6
        """Voters require that a shrunk step hides no other. Before, a leader of 0.5.0 counts it as trained."""
        self.keeps_pruned_zeros = version >= 6
        """A lossy encoding gives 0 for an element that every update sets to 0 (`merge/codecs/pruning.py`)."""
        self.records_study_endings = version >= 6
        """A consortium records whom its studies have removed, and which of them are abandoned."""
        self.renews_consents = version >= 6
        self.keeps_removal_approvals = version >= 6
        """The approvals of a site's removal outlast a change of its key (`ledger/commands/deferred_removals.py`)."""


@functools.cache
def get_format_rules(version: int) -> FormatRules:
    return FormatRules(version)
