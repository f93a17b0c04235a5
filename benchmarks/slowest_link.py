"""What a round costs the sites on the slowest link: their upload, their download and their trainers' idle time."""

from collections.abc import Sequence

# The rest of a slow site's traffic before the commit is heartbeats and requests.
_UPDATE_TRAFFIC_FRACTION = 0.99


def find_upload_end(samples: Sequence[tuple[float, int]]) -> float:
    """Return when the update was sent. `samples` are (time, bytes sent), from before the submit call to the commit."""
    first_count = samples[0][1]
    end_count = first_count + _UPDATE_TRAFFIC_FRACTION * (samples[-1][1] - first_count)
    return next(sample_time for sample_time, byte_count in samples if byte_count >= end_count)


def describe_slowest_link(
    uploads: list[dict], adoptions: list[dict], collection_end_time: float, interval_seconds: float
) -> dict[str, float]:
    """Return the worst site's figures. A trainer trains from one adoption until its next submit call."""
    adoption_times = {event["site"]: event["end_time"] for event in adoptions}
    uploads = [event for event in uploads if event["site"] in adoption_times]
    if not uploads:
        return {}
    idle_seconds = max(adoption_times[event["site"]] - event["start_time"] for event in uploads)
    last_adoption_time = max(adoption_times[event["site"]] for event in uploads)
    return {
        "slowest_link_upload_seconds": max(event["end_time"] - event["start_time"] for event in uploads),
        "slowest_link_slack_seconds": collection_end_time - max(event["end_time"] for event in uploads),
        "slowest_link_download_seconds": last_adoption_time - collection_end_time,
        "slowest_link_idle_seconds": idle_seconds,
        "slowest_link_training_fraction": 1 - idle_seconds / interval_seconds,
    }
