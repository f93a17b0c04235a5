"""The contribution rule for a masked sum minus a combination of several earlier ones."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from swarmledger.ledger.contributions import describe_earlier_sums
from swarmledger.ledger.masked_sums import EarlierSum
from swarmledger.ledger.sum_combinations import count_combination_contributors
from tests.ledger.builders import Study
from tests.ledger.test_contributions import TRAINED, create_updates


def repeat_sums(study, earlier_weights, weights, earlier_members=None, **fields):
    """Each item of `earlier_weights` is a round, with the weight of each site index. Every site repeats its update."""
    members, settings, updates = earlier_members or study.state.members, study.state.settings, []
    for index, weight in weights.items():
        records = []
        for round_number, old in enumerate(earlier_weights, 1):
            if index in old:
                listed = [
                    replace(item, round=round_number) for item in create_updates(study, [TRAINED] * len(old), old)
                ]
                records += describe_earlier_sums(study.keys[index], listed, members, settings, weight / old[index])
        (update,) = create_updates(study, [TRAINED], [index])
        updates.append(replace(update, earlier_sums=tuple(replace(record, **fields) for record in records)))
    return updates


def create_weights(site_indices):
    return dict.fromkeys(site_indices, 1)


@pytest.mark.parametrize(("site_count", "is_merged"), [(7, False), (8, False), (9, True)])
def test_sum_of_two_earlier_sums_needs_k_further_updates(site_count, is_merged):
    study = Study(9, secure_aggregation=True)
    earlier = [create_weights((0, 1, 2)), create_weights((3, 4, 5))]
    updates = repeat_sums(study, earlier, create_weights(range(site_count)))
    assert bool(study.state.contribution_rule.select_updates(updates).updates) == is_merged


@pytest.mark.parametrize("is_overlapping", [False, True])
def test_plain_sum_is_compared_with_combinations_of_masked_sums(is_overlapping):
    study = Study(7)
    updates = repeat_sums(study, [create_weights(range(7))], create_weights((3, 4, 5)), is_overlapping=is_overlapping)
    assert bool(study.state.contribution_rule.select_updates(updates).updates) != is_overlapping


def test_list_of_format_3_stays_valid():
    study = Study(7, secure_aggregation=True)
    earlier = [create_weights((0, 1, 2)), create_weights((3, 4, 5))]
    updates = repeat_sums(study, earlier, create_weights(range(7)), is_overlapping=None)
    study.state.contribution_rule.check_updates("the list", updates)


@pytest.mark.parametrize(("site_count", "is_merged"), [(4, False), (10, True)])
def test_second_reweighting_needs_more_spare_sites(site_count, is_merged):
    study = Study(site_count, secure_aggregation=True)
    first, second = (
        dict(zip(range(site_count), itertools.cycle(item))) for item in ((5, 3, 8, 2, 12), (2, 12, 3, 8, 5))
    )
    updates = repeat_sums(study, [create_weights(range(site_count)), first], second, is_overlapping=True)
    assert bool(study.state.contribution_rule.select_updates(updates).updates) == is_merged


def test_replayed_sum_counts_as_one_earlier_sum():
    study = Study(4, secure_aggregation=True)
    updates = repeat_sums(study, [dict.fromkeys(range(4), weight) for weight in (1, 3, 7)], {0: 5, 1: 3, 2: 8})
    assert study.state.contribution_rule.select_updates(updates).updates


def test_absent_sites_that_another_new_group_repeats_hide_nothing():
    """The earlier sum minus two of the four new sums is the update of site 2."""
    study, earlier_members = Study(12, secure_aggregation=True, max_group_size=11), Study(12).state.members
    earlier = [create_weights((0, 4, 8, 1, 5, 9, 2))]
    updates = repeat_sums(study, earlier, create_weights((0, 4, 8, 1, 5, 9, 3, 7, 11)), earlier_members)
    selected = study.state.contribution_rule.select_updates(updates).updates
    assert [update.signer for update in selected] == [study.keys[index] for index in (3, 7, 11)]


def test_absent_sites_with_similar_steps_in_another_new_group_hide_nothing():
    """The new groups' sums minus the third sum leave site 6. The first two sums are inexact multiples of the third."""
    repeat = EarlierSum(0, 0, 6, True, contributor_count=6, was_contributor=True, is_overlapping=False)
    similar = replace(repeat, is_repeated=False, is_similar=True, is_exact=False)
    records = {
        (number, 0): {site: similar if site in similar_sites else repeat for site in range(6)}
        for number, similar_sites in enumerate([(3, 4, 5), (0, 1, 2), ()])
    }
    assert count_combination_contributors(records, {0, 1, 2, 6}) == 1


def test_bound_never_exceeds_the_sites_of_a_combination():
    """A term is a site's step with one of two seeds. The sparsest combination cancels one term for each earlier sum."""
    generator, site_count = np.random.default_rng(0), 6
    for _ in range(300):
        sums = np.zeros((generator.integers(3, 5), site_count, 2))
        for terms in sums:
            sites = generator.permutation(site_count)[: generator.integers(3, site_count + 1)]
            terms[sites, generator.choice(2, len(sites), p=(0.8, 0.2))] = generator.choice([1, 1, 2, 3, 5], len(sites))
        new, earlier = sums[0], sums[1:]
        records = {}
        for number, old in enumerate(earlier):
            is_overlapping = bool(np.any(old * np.delete(earlier, number, axis=0)))
            count = np.count_nonzero(old)
            records[number, 0] = {
                site: EarlierSum(
                    number, 0, count, bool(new[site] @ old[site]), new[site].sum() / old[site].sum(), count
                )
                for site in np.flatnonzero(new.sum(axis=1) * old.sum(axis=1))
            }
            for site, record in records[number, 0].items():
                records[number, 0][site] = replace(record, was_contributor=True, is_overlapping=is_overlapping)
        matrix, vector, counts = earlier.reshape(len(earlier), -1).T, new.ravel(), []
        for size in range(len(earlier) + 1):
            for rows in map(list, itertools.combinations(np.flatnonzero(matrix.any(axis=1)), size)):
                residual = vector - matrix @ np.linalg.lstsq(matrix[rows], vector[rows], rcond=None)[0]
                counts.append(np.count_nonzero(np.abs(residual).reshape(-1, 2).max(axis=1) > 1e-9))
        bound = count_combination_contributors(records, set(np.flatnonzero(new.sum(axis=1))))
        assert bound <= min(counts)
