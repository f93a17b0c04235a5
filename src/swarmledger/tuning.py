"""The peer's tuning constants, each with its reason. None affects safety or the merged bytes.

Limits of a format or a protocol are not tunings, and stand beside the code that enforces them.
"""

KIB = 1024
MIB = 1024 * KIB

# Failure detection.

# A member sends four heartbeats per round interval, but at least one and at most four per this time.
MAX_HEARTBEAT_SECONDS = 1.0
# Bounds on the processor time for heartbeats: a member gets them from its neighbors, and the leader from all members.
NEIGHBOR_HEARTBEATS_PER_SECOND = 50
LEADER_HEARTBEATS_PER_SECOND = 400
# Outlasts two consecutive retransmission timeouts of one TCP connection.
HEARTBEATS_PER_TIMEOUT = 5
# A healthy process can stall for a second, however short the rounds are.
MIN_FAILURE_TIMEOUT_SECONDS = 2.0
# Control frames overtake bulk data, so a link that is only busy delays them by less. See journal/late-members.md.
LATE_TIMEOUTS = 3
# A consortium's study sends this many times fewer heartbeats after this many failure timeouts without a change.
IDLE_HEARTBEAT_FACTOR = 8
IDLE_DELAY_TIMEOUTS = 2

# A worker thread's job that takes this many failure timeouts starts a probe of the disk, which gets the rest of one.
DISK_PROBE_DELAY_TIMEOUTS = 1 / 4
DISK_PROBE_TIMEOUTS = 1 - DISK_PROBE_DELAY_TIMEOUTS
# The probe may queue behind a model's writes, and gets the time that they take at this rate. See journal/hung-disks.md.
MIN_DISK_BYTES_PER_SECOND = 50 * MIB
# A stalled member counts as offline once its probe has waited this many times as long as the median member's.
STALLED_DISK_DELAY_FACTOR = 4
# A disk's delay is that of the slowest of this many probes, because one may end with other processes' long fsync.
DISK_DELAY_PROBE_COUNT = 3

# Planning a round.

# The grace period after a deadline, in round intervals. Short rounds get `MIN_GRACE_SECONDS`, up to the maximum.
GRACE_INTERVALS = 1 / 20
MAX_GRACE_INTERVALS = 1 / 2
MIN_GRACE_SECONDS = 1.0
# A slow machine's rate. It stands in for a measurement until a site has submitted once.
ASSUMED_SUBMIT_BYTES_PER_SECOND = 256 * MIB
# A sealed upload gets a grace period of at least this many failure timeouts, because its reports are that old.
MIN_GRACE_TIMEOUTS = 1 / 2
# This part of a group's owners keep their chunks however late they are.
MIN_OWNER_FRACTION = 1 / 4
# This part of a group gets the full owner weight, so that no link carries more than eight shares.
MIN_FAST_LINK_FRACTION = 1 / 8
# A link with this part of another's rate counts as equally fast, because the measured rates of equal links differ.
SIMILAR_RATE_RATIO = 2 / 3
# An update that fits one window mostly measures the waits of its round.
SMALL_UPDATE_SIMILAR_RATE_RATIO = 1 / 5
# An owner is slow if its submission or upload takes this many times the median. See journal/data-path.md.
SLOW_OWNER_FACTOR = 1.6
# A submission that exceeds the median by less differs only by scheduling noise.
MIN_SLOW_SUBMISSION_SECONDS = 0.25
# With the margin above, a slow machine got its chunks back in every other round. See journal/critical-path.md.
RETURNING_OWNER_MARGIN_SECONDS = 0.05
# If more machines lost their chunks, the other owners would become the slowest.
MAX_SLOW_MACHINE_FRACTION = 1 / 8
# An upload with no more than this part remaining leaves its link free for merged chunks.
ENDED_UPLOAD_FRACTION = 0.05
# A source whose receivers lack more than this percentage of its chunks has hardly begun.
LAGGING_PERCENT = 50
# Once the median owner has this percentage left to deliver, the rest of a slower one's chunks may move.
NEARLY_GATHERED_PERCENT = 25
# Each such move stalls the gather and lengthens the slowest uploads, so a round has one, of at most this many owners
# that lag by this percentage of their chunks. See journal/where-the-time-goes.md.
MAX_LATE_MOVE_COUNT = 2
MIN_OWNER_LAG_PERCENT = 15
# Beside two round trips, the time that new owners need to pull the moved chunks. A shorter predicted delay is accepted.
MIN_MOVE_SECONDS = 0.2
# The part of the other owners' time by which an owner may lag: their spread, and the age of the reports.
LAG_MARGIN_FRACTION = 1 / 4
# Input backups add one share to an owner's traffic: up to 6% in a group of this size, and more in smaller ones.
MIN_INPUT_BACKUP_GROUP_SIZE = 16
# With fewer owners in a group, their reports cannot tell which end of a transfer is slow.
MIN_REPORTING_OWNER_COUNT = 3
# An upload may take this many times as long as most others did, plus the grace period.
SLOW_UPLOAD_FACTOR = 2
# A site's estimate of its upload counts after this part of the grace period, because the first ones fluctuate.
UPLOAD_OBSERVATION_GRACE_FRACTION = 1 / 3
# In scatter times. A group's only owner sends and receives partial sums, which are twice as large as its inputs.
PARTIAL_SUM_TIME_FACTOR = 4
# A leader resigns after this part of the members has reported it for this many failure timeouts.
DELAYED_LEADER_REPORT_FRACTION = 1 / 3
DELAYED_LEADER_TIMEOUTS = 2
# A change of the members waits for copies of the model until none has progressed for a round interval, and at least
# this many failure timeouts.
MIN_HANDOVER_TIMEOUTS = 2
# With more members, messages cost more than bytes. The leader then owns no chunks, small updates have fewer owners, and
# only the peers that act on a change get it at once. See journal/thousand-peers.md.
MAX_SMALL_STUDY_MEMBER_COUNT = 128
# Fewer owners may add about this much to the time in which an owner receives its inputs.
MAX_CONCENTRATION_SECONDS = 0.05
# Their reports can still tell which end of a transfer is slow after half of them have failed.
MIN_OWNER_COLUMN_COUNT = 6
# Dropping an update loses a site's training, so its estimated upload time must be clearly too long.
UPLOAD_ESTIMATE_DISCOUNT = 0.8
# A round without progress for this many failure timeouts needs other owners or another leader. Calls fail earlier.
ROUND_STALL_TIMEOUTS = 4
# A healthy leader waits one failure timeout for the members' reports, and acts after one such stall.
OVERDUE_ROUND_TIMEOUTS = ROUND_STALL_TIMEOUTS + 1.5
# The leader of an overdue round skips about this many turns, and twice as many after each further one.
SUSPENDED_LEADER_TURNS = 4
# A decided masked sum waits for its offline holders for one round interval, which is the cost of discarding it, but
# no longer than a reboot takes.
MAX_SUM_WAIT_SECONDS = 300.0
# A trainer without a lease counts as lost after it has missed this many merges. One miss may be a slow round.
MISSED_MERGE_COUNT = 2
# A recovered peer must be current within this many rounds, so one deadline in that many may be extended.
CATCH_UP_ROUND_COUNT = 3
# A peer whose download of one model takes more round intervals falls behind again, so no deadline waits for it.
MAX_AWAITED_DOWNLOAD_INTERVALS = 2

assert GRACE_INTERVALS < MAX_GRACE_INTERVALS
assert MIN_OWNER_FRACTION + MAX_SLOW_MACHINE_FRACTION < 1

# Links and calls.

# Nobody dials an outbound-only site or a joiner, so these all dial the same few members, which relay between them.
SHARED_RELAY_COUNT = 2
# A link without a byte, or a call without progress, fails after this many failure timeouts. No server waits as long.
STALL_TIMEOUTS = 3
# Covers name resolution, a proxy and the TLS handshake with a peer on an overloaded machine.
HANDSHAKE_TIMEOUT_SECONDS = 20.0
# The first delay between dials, and between the IP addresses of one host name. RFC 8305 recommends no less.
MIN_REDIAL_SECONDS = 0.1
# Bounds the descriptors and memory of dials, and of connections without an authorized key. A peer has fewer neighbors.
MAX_PENDING_CONNECTIONS = 256
# Bounds the tasks that one peer can start here.
MAX_REQUESTS_PER_SOURCE = 2048
# The unit of encryption: it bounds a link's buffers and the wait of a control frame. See journal/scale.md.
SLICE_BYTES = 64 * KIB
# A source is probed after this many failure timeouts without a chunk, and the probe's chunk gets as long.
PROBE_REPLY_TIMEOUTS = 1 / 2
# Fills a packet even with jumbo frames.
PROBE_CHUNK_BYTES = 9 * KIB
# Bounds the time from the repair of a degraded link to its use. A lost probe costs the link a new connection.
MAX_PROBE_DELAY_TIMEOUTS = 12
# A member that passes probes and sends no chunks is awaited again after this many rounds, and then twice as many.
MIN_WITHHOLDING_ROUND_COUNT = 16
# Half of the limit of a link's TLS keys, which leaves time to replace the link.
RENEWAL_BYTES = 128 * 1024 * MIB

# A call to a failed member, and the probe of a hung disk, end before the leader gives up on the round's progress.
assert DISK_PROBE_DELAY_TIMEOUTS + DISK_PROBE_TIMEOUTS < STALL_TIMEOUTS < ROUND_STALL_TIMEOUTS
# The gap between two ticks of a sleeping peer is not taken for a pause of its process.
assert IDLE_HEARTBEAT_FACTOR < (STALL_TIMEOUTS - 1) * HEARTBEATS_PER_TIMEOUT
# A delayed leader resigns before the members suspect it, so that its successor need not depose it.
assert DELAYED_LEADER_TIMEOUTS < LATE_TIMEOUTS
# The shortest failure timeout spans two heartbeats, and ends before a handshake does.
assert 2 * MAX_HEARTBEAT_SECONDS <= MIN_FAILURE_TIMEOUT_SECONDS < HANDSHAKE_TIMEOUT_SECONDS

# Transfers.

# A smaller model mostly fills socket buffers, so its upload says nothing about the link, and it needs no probe.
MIN_MEASURABLE_MODEL_BYTES = 4 * MIB
# Long enough for TCP to fill a link with a round trip of 80 ms.
PROBE_SECONDS = 3.0
# Fills a fast link even if the peer has one neighbor.
PROBE_STREAM_COUNT = 16
# A shorter sample measures bursts. The probe also queues no more than this on a link.
RATE_SAMPLE_SECONDS = 0.15
# Per round, so that one slow round does not lower the pace of the next upload.
CAPACITY_DECAY = 0.95
# An upload shares the link with the gather and waits for busy owners, so it may reach only this part of the rate.
UPLOAD_LINK_FRACTION = 1 / 3
# The download of a small update may reach only this part of the link's rate, because it is decoded meanwhile.
SHORT_TRANSFER_LINK_FRACTION = 1 / 2
# How long a peer takes to answer a request. Windows and the pacer keep about this much data queued.
QUEUE_SECONDS = 0.02
# The pace in link capacities. The probe may measure a fifth too little, and the first upload must fill the link.
PACING_GAIN_RANGE = 0.25, 1.25
# The pace falls when the unacknowledged bytes exceed a round trip by this much.
PACER_QUEUE_SECONDS = 2 * QUEUE_SECONDS
# A merged chunk is sent after the update's chunks that are up to this part of the model ahead of it.
GATHER_LAG_FRACTION = 1.0
# The bytes in flight, in bandwidth-delay products. Twice this overflowed the routers' queues.
WINDOW_GAIN = 2.0
# Keeps several sources busy on a slow link.
MIN_WINDOW_BYTES = 1 * MIB
# That minimum is lowered to what a router can queue. Lost packets also stall the site's upload, whose requests and
# acknowledgments share the connections. See journal/slow-majority.md.
ROUTER_QUEUE_SECONDS = 0.08
# A catch-up over several rounds starts with this much in flight, because reconnections still fill the link.
INITIAL_CATCH_UP_WINDOW_BYTES = 48 * KIB
# Requests that a source holds fill a priority's window but not the link, so each lower priority keeps this part.
MIN_LANE_WINDOW_FRACTION = 1 / 4
# The first batch of entries, and the smallest one of old entries. It takes a sixth of a second at 3 Mbit/s.
MIN_ENTRY_BATCH_BYTES = 64 * KIB
# The backfill's window shrinks if a reply queues for longer, because a round's chunks would wait as long behind it.
MAX_BACKFILL_QUEUE_SECONDS = 0.25
# Bounds the memory for chunks in flight, and that for chunks that wait to be hashed.
MAX_WINDOW_BYTES = 64 * MIB
# A smaller request costs more processor time than its bytes do, so a path that holds this much gets no smaller ones.
EFFICIENT_REQUEST_BYTES = 256 * KIB
# The gather trails the last upload by one request of each owner. See journal/link-utilization.md.
MIN_REQUESTS_PER_SHARE = 8
# Smaller requests cost more processor time, headers and round trips than their overlap saves.
MIN_REQUEST_BYTES = 16 * KIB
# Nor into requests whose bytes take a smaller part of a round trip.
MIN_REQUEST_ROUND_TRIPS = 1 / 10
# A source sends one reply while the next request travels.
MIN_SOURCE_REQUEST_COUNT = 2
# Enough to finish a download past a stalled source, and too few to fill a link.
MAX_DUPLICATE_REQUEST_COUNT = 4
# The rest of a committed model that is hedged after two round trips. Both limits bound the duplicated bytes.
MAX_TAIL_FRACTION = 1 / 4
MAX_TAIL_BYTES = 256 * KIB
# How often overdue requests and new holders are looked for.
SCHEDULER_TICK_SECONDS = 0.1
# A failed transfer is retried after a delay that doubles within this range.
RETRY_SECONDS_RANGE = 0.025, 1.0

# The smallest window holds the requests that keep one source busy.
assert MIN_SOURCE_REQUEST_COUNT * EFFICIENT_REQUEST_BYTES <= MIN_WINDOW_BYTES < MAX_WINDOW_BYTES
assert MIN_REQUEST_BYTES <= MIN_ENTRY_BATCH_BYTES <= MAX_TAIL_BYTES <= MIN_WINDOW_BYTES
assert PACING_GAIN_RANGE[0] < 1 < PACING_GAIN_RANGE[1]
# A probe has several samples, and a sample is longer than the bursts that the pacer allows.
assert QUEUE_SECONDS < RATE_SAMPLE_SECONDS < PROBE_SECONDS / 2
# A failed transfer is retried before its source could count as offline.
assert RETRY_SECONDS_RANGE[0] < RETRY_SECONDS_RANGE[1] < MIN_FAILURE_TIMEOUT_SECONDS

# The round's memory and threads.

# For this site's encoded update, and again for an owner's inputs. The rest goes to temporary files.
SCRATCH_MEMORY_BYTES = 128 * MIB
# Above this size most chunks go to the file anyway, so a quarter of that memory suffices, and the batches get the rest.
LARGE_MODEL_BYTES = 1024 * MIB
# A successor may decide an earlier plan of the round, so a peer keeps the sums of this many, and releases older ones.
KEPT_PLAN_COUNT = 4
# The bytes that a worker thread takes at once: a few milliseconds, so that the stages overlap.
WORK_BATCH_BYTES = 4 * MIB
# Each batch and each request waits several times for the GIL, so a large model has this many batches, up to a size
# that bounds their buffers. See journal/large-models.md.
LARGE_MODEL_BATCH_COUNT = 256
MAX_BATCH_BYTES = 16 * MIB
# Below this size, handing work to a thread costs about as much as the work (journal/native-batches.md).
INLINE_WORK_BYTES = 1 * MIB
# Three compute threads fill a link of 1 Gbit/s, and with a small model further ones only compete for the GIL. A large
# model gets one per this many bytes, up to the count that keeps up with its SHA-256. See journal/large-models.md.
COMPUTE_THREAD_COUNT_RANGE = 3, 6
MODEL_BYTES_PER_THREAD = 64 * MIB
# A site announces its update's distance after this many bytes, so that the merge can overlap the rest.
EARLY_DISTANCE_BYTES = 16 * MIB
# Enough that a vote's fsync does not queue behind a model's, or behind the four jobs of a large merge.
BLOCKING_THREAD_COUNT = 10
# For how many rounds a trainer can ask what became of its update.
REMEMBERED_ROUND_COUNT = 1024

assert INLINE_WORK_BYTES < WORK_BATCH_BYTES < MAX_BATCH_BYTES < SCRATCH_MEMORY_BYTES

# The ledger.

# A start replays at most this many entries after its snapshot. A peer that lacks more asks for a checkpoint.
CHECKPOINT_ROUND_COUNT = 100
# A long replay moves scores to the disk in steps of this size.
MAX_UNSAVED_ROW_BYTES = 16 * MIB
# The part of the time in which a peer fetches and verifies old entries, which leaves the rest to the open round.
ENTRY_BACKFILL_DUTY_CYCLE = 0.5
# A reply ends with the entry that exceeds this size.
MAX_ENTRY_REPLY_BYTES = MIB

# The archive.

# The open round's and two earlier ones. Three `int8` differences are no smaller than a lossless delta.
KEPT_DIFFERENCE_COUNT = 3
# A peer votes on a synced difference if it is at most this part of the model. It then writes both, one after the other.
MAX_STORED_DIFFERENCE_FRACTION = 1 / 3
# From this size on, a model's fsync dominates its commit, so the `int8` codes of 16-bit floats qualify too. See
# journal/native-secure-rounds.md.
SLOW_SYNC_MODEL_BYTES = 64 * MIB
MAX_LARGE_DIFFERENCE_FRACTION = 0.55
# The full file follows in windows of this size. Two of them delay another fsync by 0.06 s on a disk of 125 MiB/s.
WRITEBACK_WINDOW_BYTES = 4 * MIB
# How many members outside the neighbors a stalled download asks at a time.
FALLBACK_HOLDER_COUNT = 8
# Past this part of a model, a catch-up finishes its download, so that a wrong estimate cannot starve it.
MAX_DISCARDED_FRACTION = 0.25
# Measured rates are noisy, so a transfer time is trusted only to within this factor.
ESTIMATE_MARGIN = 1.1
# Space that a round needs beside its models, for its entry and the file system's own records.
FREE_SPACE_MARGIN_BYTES = 1 * MIB
# A small model costs round trips and fsyncs rather than bytes, so a backfill downloads this much at once.
BACKFILL_BYTES = 64 * MIB
# Each download holds a descriptor, and the fsyncs share the blocking threads with the votes.
MAX_BACKFILL_DOWNLOAD_COUNT = 16
# The scrub verifies one model per interval. The rate keeps its reads negligible, and the range limits the interval.
SCRUB_BYTES_PER_SECOND = 1e5
SCRUB_INTERVAL_RANGE_SECONDS = 5.0, 300.0

# A leader collects commands until none has arrived for the gap, or the first has waited for the maximum delay.
COMMAND_GAP_SECONDS_PER_MEMBER = 0.0003
MAX_COMMAND_DELAY_SECONDS_PER_MEMBER = 0.005
# While a list is sealed, commands wait this long for its entry. A decision in flight would delay that entry.
SEALED_COMMAND_DELAY_TIMEOUTS = 0.5
# In a large study they wait longer, and from before the last submissions, because a decision takes every peer's time.
CLOSING_COMMAND_DELAY_TIMEOUTS = 1.5
# In a large study, an evaluation waits this long for the entry if its site has submitted, and so delays no update.
EVALUATION_DELAY_TIMEOUTS = 1.0
# A command waits while the members vote on an entry, which needs their downloads.
MIN_COMMAND_TIMEOUT_SECONDS = 20.0
# This many commits without a command restart its timeout: the one in flight, and one that precedes its resending.
MAX_MISSED_COMMIT_COUNT = 2
MAX_BATCH_COMMAND_COUNT = 64
MAX_DECISION_COMMAND_BYTES = MIB
# A batch of this size is renewed instead of repeated, because all sites' repetitions share the leader's link.
MIN_RENEWED_BATCH_BYTES = 4 * KIB
# The leader's heartbeats wait behind its copies of a decision. These bytes take 0.4 s at 20 Mbit/s.
MAX_DECISION_BROADCAST_BYTES = MIB
# A large study's decision still has room for an approval or a score of every member.
MIN_DECISION_BYTES_PER_MEMBER = 512
# Bounds the size of an entry, which repeats its round's decisions. See `replica/command_limits.py`.
MAX_ROUND_COMMAND_BYTES = 8 * MIB
# In format 5, no entry repeats the decisions after the finish, so only memory limits them and their certificates.
MAX_STORED_DECISION_BYTES = 256 * MIB
# The entry that upgrades such a study does, and a new disk gets that entry in one frame.
MAX_UPGRADED_DECISION_BYTES = 96 * MIB
# Beyond those limits, each member has an equal share of this for the commands that add no data.
CONTROL_COMMAND_BYTES = 32 * MIB
MAX_FINISHED_SITE_COMMAND_COUNT = 2048

# A deadline waits only for a download that can still end within the rounds of a catch-up.
assert MAX_AWAITED_DOWNLOAD_INTERVALS < CATCH_UP_ROUND_COUNT
assert SEALED_COMMAND_DELAY_TIMEOUTS <= EVALUATION_DELAY_TIMEOUTS <= CLOSING_COMMAND_DELAY_TIMEOUTS < STALL_TIMEOUTS
assert SCRUB_INTERVAL_RANGE_SECONDS[0] < SCRUB_INTERVAL_RANGE_SECONDS[1]
