"""Synthetic scans that differ by site.

A site's profile depends only on its name. Its scans depend on the name, the split and the seed, so any process can
regenerate them and nothing is stored. Each scan shows tissue texture, a vessel, and the scanner's noise and stripe
artifact. A positive scan also has a round lesion, which is about as bright as a vessel: its shape identifies it.
"""

import hashlib
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

SCAN_SIZE = 24
MIN_SAMPLE_COUNT = 24
MAX_SAMPLE_COUNT = 720
_TEXTURE_WAVE_COUNT = 4
_LESION_MARGIN_PIXELS = 5
_STRIPE_RADIANS_PER_PIXEL = 0.9

FloatArray = NDArray[np.float32]
Split = Literal["train", "validation", "test"]


@dataclass(frozen=True)
class SiteProfile:
    name: str
    sample_count: int
    noise: float
    stripe_angle_radians: float
    contrast: float
    tumor_radius_pixels: float
    prevalence: float


@dataclass(frozen=True)
class Dataset:
    scans: FloatArray
    labels: FloatArray


def create_generator(*keys: object) -> np.random.Generator:
    """Return a generator that is the same in every process for the same `keys`."""
    return np.random.default_rng(int.from_bytes(hashlib.sha256(repr(keys).encode()).digest()))


def get_site_name(site_directory: Path | None) -> str:
    """Return the name that selects a site's synthetic data. A consortium's study is in SITE/studies/NAME."""
    if site_directory is None:
        from swarmledger.client.client import Client

        with Client() as client:
            return str(client.get_status()["name"])
    path = site_directory.resolve()
    return path.parents[1].name if path.parent.name == "studies" else path.name


def create_site_profile(name: str) -> SiteProfile:
    generator = create_generator("hospital", name)
    return SiteProfile(
        name=name,
        sample_count=round(MIN_SAMPLE_COUNT * (MAX_SAMPLE_COUNT / MIN_SAMPLE_COUNT) ** generator.random()),
        noise=generator.uniform(0.1, 0.3),
        stripe_angle_radians=generator.uniform(0, np.pi),
        contrast=generator.uniform(0.7, 1.3),
        tumor_radius_pixels=generator.uniform(1.4, 2.8),
        prevalence=generator.uniform(0.2, 0.6),
    )


def generate_dataset(profile: SiteProfile, split: Split, scan_count: int, seed: int = 0) -> Dataset:
    """Generate `scan_count` scans, at least 2, with both classes present."""
    generator = create_generator("scans", profile.name, split, seed)
    positive_count = min(max(round(scan_count * profile.prevalence), 1), scan_count - 1)
    labels = generator.permutation(np.arange(scan_count) < positive_count).astype(np.float32)
    anatomy = _draw_texture(generator, scan_count) + _draw_vessels(generator, scan_count)
    anatomy += labels[:, None, None] * _draw_lesions(generator, scan_count, profile.tumor_radius_pixels)
    noise = profile.noise * generator.standard_normal(anatomy.shape, dtype=np.float32)
    noise += _draw_stripes(generator, scan_count, profile.stripe_angle_radians)
    return Dataset(profile.contrast * anatomy + noise, labels)


def _draw_uniform(generator: np.random.Generator, low: float, high: float, scan_count: int) -> FloatArray:
    return generator.uniform(low, high, (scan_count, 1, 1)).astype(np.float32)


def _draw_offsets(generator: np.random.Generator, scan_count: int) -> tuple[FloatArray, FloatArray]:
    """Return each pixel's row and column offset from one random point per scan."""
    pixels = np.arange(SCAN_SIZE, dtype=np.float32)
    bounds = (_LESION_MARGIN_PIXELS, SCAN_SIZE - 1 - _LESION_MARGIN_PIXELS)
    rows = pixels[:, None] - _draw_uniform(generator, *bounds, scan_count)
    columns = pixels[None, :] - _draw_uniform(generator, *bounds, scan_count)
    return rows, columns


def _draw_line_distances(generator: np.random.Generator, scan_count: int) -> FloatArray:
    """Return each pixel's signed distance from one random line per scan."""
    rows, columns = _draw_offsets(generator, scan_count)
    angle = _draw_uniform(generator, 0, np.pi, scan_count)
    return rows * np.cos(angle) + columns * np.sin(angle)


def _draw_texture(generator: np.random.Generator, scan_count: int) -> FloatArray:
    texture = np.zeros((scan_count, SCAN_SIZE, SCAN_SIZE), np.float32)
    for _ in range(_TEXTURE_WAVE_COUNT):
        frequency = _draw_uniform(generator, 0.1, 0.4, scan_count)
        texture += 0.1 * np.sin(frequency * _draw_line_distances(generator, scan_count))
    return texture


def _draw_stripes(generator: np.random.Generator, scan_count: int, angle_radians: float) -> FloatArray:
    rows, columns = _draw_offsets(generator, scan_count)
    distances = rows * math.cos(angle_radians) + columns * math.sin(angle_radians)
    return _draw_uniform(generator, 0, 0.4, scan_count) * np.sin(_STRIPE_RADIANS_PER_PIXEL * distances)


def _draw_vessels(generator: np.random.Generator, scan_count: int) -> FloatArray:
    brightness = _draw_uniform(generator, 0.3, 1.4, scan_count)
    # The cap keeps the exponential out of the slow subnormal range.
    exponents = np.minimum(_draw_line_distances(generator, scan_count) ** 2, 30)
    return np.asarray(brightness * np.exp(-exponents), np.float32)


def _draw_lesions(generator: np.random.Generator, scan_count: int, mean_radius_pixels: float) -> FloatArray:
    rows, columns = _draw_offsets(generator, scan_count)
    radius = mean_radius_pixels * _draw_uniform(generator, 0.8, 1.2, scan_count)
    brightness = _draw_uniform(generator, 1.0, 1.4, scan_count)
    return np.asarray(brightness / (1 + ((rows**2 + columns**2) / radius**2) ** 3), np.float32)
