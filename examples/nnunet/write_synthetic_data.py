"""Writes a tiny dataset of bright spheres in noise, in nnU-Net's raw format, for a trial of train.py."""

import argparse
import json
from pathlib import Path

import numpy as np
import SimpleITK

CASE_COUNT = 10
EDGE_LENGTH = 16


def write_dataset(directory, seed):
    """Each seed gives another spacing and contrast, as at another site."""
    generator = np.random.default_rng(seed)
    spacing, contrast = generator.uniform(0.9, 1.1), generator.uniform(3, 4)
    for index in range(CASE_COUNT):
        center = generator.uniform(5, EDGE_LENGTH - 5, size=(3, 1, 1, 1))
        mask = np.linalg.norm(np.indices([EDGE_LENGTH] * 3) - center, axis=0) < generator.uniform(3, 5)
        scan = generator.standard_normal(mask.shape) + contrast * mask
        arrays = {f"imagesTr/case{index}_0000": scan.astype(np.float32), f"labelsTr/case{index}": mask.astype(np.uint8)}
        for name, array in arrays.items():
            (path := directory / f"{name}.nii.gz").parent.mkdir(parents=True, exist_ok=True)
            (image := SimpleITK.GetImageFromArray(array)).SetSpacing([spacing] * 3)
            SimpleITK.WriteImage(image, path)
    description = {
        "channel_names": {"0": "MR"},
        "labels": {"background": 0, "lesion": 1},
        "numTraining": CASE_COUNT,
        "file_ending": ".nii.gz",
    }
    (directory / "dataset.json").write_text(json.dumps(description))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for example $nnUNet_raw/Dataset001_Lesions")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    write_dataset(arguments.output_directory, arguments.seed)
