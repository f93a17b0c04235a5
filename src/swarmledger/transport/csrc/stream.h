/* One connection after its TLS handshake: the socket, OpenSSL's records, and the frames of base_connection.py.
 *
 * Nothing here needs the GIL. The caller holds the poller's `io_lock`, unless a comment says otherwise.
 */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdatomic.h>
#include <stdint.h>

#include "libssl.h"

/* The two 32-bit lengths that start each unit. */
#define LENGTHS_BYTES 8
/* `tuning.SLICE_BYTES`: the plaintext of one send. */
#define SLICE_BYTES (64 * 1024)

/* The first member of each struct that a `Queue` can hold. */
typedef struct Node {
    struct Node *next;
} Node;

typedef struct {
    Node *first, *last;
} Queue;

static inline void push_node(Queue *queue, Node *node) {
    node->next = NULL;
    *(queue->first ? &queue->last->next : &queue->first) = node;
    queue->last = node;
}

static inline Node *pop_node(Queue *queue) {
    Node *node = queue->first;
    if (node) queue->first = node->next;
    return node;
}

/* Appends the nodes of `source` to `target`, and leaves `source` empty. */
static inline void move_nodes(Queue *target, Queue *source) {
    if (!source->first) return;
    *(target->first ? &target->last->next : &target->first) = source->first;
    target->last = source->last;
    source->first = NULL;
}

/* `data` has the payload and then the header. */
typedef struct {
    Node node;
    size_t header_size, payload_size;
    _Alignas(16) uint8_t data[];
} ReceivedFrame;

/* The first buffer has the frame's lengths and header, and the others its payload. */
typedef struct {
    Node node;
    /* The next byte to encrypt. */
    size_t buffer_index, offset;
    size_t unsent_payload_size;
    size_t buffer_count;
    Py_buffer buffers[];
} SentFrame;

/* The bytes from `start` to `end` are ciphertext. An empty buffer has no memory, so an idle connection is small. */
typedef struct {
    uint8_t *data;
    size_t start, end, capacity;
} Ciphertext;

/* The layout of `network.Traffic`. */
typedef struct {
    uint64_t bytes_sent;
    _Atomic uint64_t bytes_received, remote_bytes_received;
} Traffic;

typedef enum {
    STREAM_RUNNING,
    /* The event loop must handle the received frames first, which may also raise `max_frame_bytes`. */
    STREAM_SUSPENDED,
    STREAM_ENDED,
} StreamState;

typedef struct {
    SSL *ssl;
    int descriptor, is_loopback;
    Traffic *traffic;
    StreamState state;
    /* Why the stream has ended: a static text or an error number. Neither is set if the other end closed it. */
    const char *error_text;
    int error_number;
    Ciphertext input, output;

    uint8_t lengths[LENGTHS_BYTES];
    /* Where the next plaintext goes: into `lengths`, the header of `header_frame`, or the payload of `bulk_frame`. */
    uint8_t *target;
    size_t target_size;
    int is_reading_lengths;
    ReceivedFrame *header_frame, *bulk_frame;
    size_t filled_payload_size;

    Queue control_frames, bulk_frames;
    /* The frames that were completed since the poller last took them. */
    Queue received_frames, sent_frames;
    int has_sent_bulk_frame;

    /* The event loop uses these without a lock. */
    _Atomic uint64_t max_frame_bytes, encrypted_byte_count, last_received_nanoseconds;
    /* The bytes that the socket has not taken yet, and those of received frames that the event loop has not. */
    _Atomic int64_t queued_byte_count, undelivered_byte_count;
    _Atomic int is_receiving_frame;
} Stream;

/* Call once, after `load_libssl`. Returns 0 on failure. */
int create_bio_method(void);

/* Takes over `stream->ssl`. `data` is the ciphertext that followed the handshake. Returns 0 without memory. */
int open_stream(Stream *stream, const void *data, size_t size);

/* Frees all but the queues. */
void close_stream(Stream *stream);

/* Reads from the socket once. */
void receive_frames(Stream *stream);

/* Continues a suspended stream, after all of its received frames were handled. */
void resume_stream(Stream *stream);

/* Sends a few slices, control frames first. */
void send_frames(Stream *stream, int includes_bulk);

static inline int has_output(const Stream *stream) {
    return stream->output.data || stream->control_frames.first || stream->bulk_frames.first;
}

/* Includes the frame's Python objects, so that tiny frames reach a limit too. */
static inline int64_t estimate_frame_memory(const ReceivedFrame *frame) {
    return frame->header_size + frame->payload_size + 256;
}
