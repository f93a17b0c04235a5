#include "stream.h"

#include <endian.h>
#include <errno.h>
#include <sys/param.h>
#include <sys/socket.h>
#include <time.h>

/* What one stream may receive and send before the others have their turn. */
#define RECEIVE_BYTES (4 * SLICE_BYTES)
#define MAX_SLICE_COUNT 4
/* Room for the record headers and tags of one slice. */
#define RECORD_OVERHEAD_BYTES 256
/* Beyond this or `max_frame_bytes`, TCP's flow control makes the other end wait for a late event loop. */
#define MAX_UNDELIVERED_BYTES (16 * 1024 * 1024)

static BIO_METHOD *bio_method;

static void end_stream(Stream *stream, const char *error_text, int error_number) {
    if (stream->state == STREAM_ENDED) return;
    stream->state = STREAM_ENDED;
    stream->error_text = error_text;
    stream->error_number = error_number;
}

static void end_with_tls_error(Stream *stream) {
    const char *reason = libssl.ERR_reason_error_string(libssl.ERR_get_error());
    libssl.ERR_clear_error();
    end_stream(stream, reason ? reason : "TLS failed", 0);
}

/* Makes room for `size` more bytes. Returns 0 without memory. */
static int reserve_bytes(Ciphertext *buffer, size_t size) {
    if (buffer->end + size <= buffer->capacity) return 1;
    uint8_t *data = realloc(buffer->data, buffer->end + size);
    if (!data) return 0;
    buffer->data = data;
    buffer->capacity = buffer->end + size;
    return 1;
}

static int append_bytes(Ciphertext *buffer, const void *data, size_t size) {
    if (!reserve_bytes(buffer, size)) return 0;
    if (size) memcpy(buffer->data + buffer->end, data, size);
    buffer->end += size;
    return 1;
}

static void consume_bytes(Ciphertext *buffer, size_t size) {
    buffer->start += size;
    if (buffer->start < buffer->end) return;
    free(buffer->data);
    *buffer = (Ciphertext){0};
}

/* OpenSSL reads and writes its records through this BIO, so that one system call moves several of them. */

static int read_bio(BIO *bio, char *data, int capacity) {
    Ciphertext *input = &((Stream *)libssl.BIO_get_data(bio))->input;
    size_t size = MIN((size_t)capacity, input->end - input->start);
    (size ? libssl.BIO_clear_flags : libssl.BIO_set_flags)(bio, BIO_FLAGS_READ | BIO_FLAGS_SHOULD_RETRY);
    if (!size) return -1;
    memcpy(data, input->data + input->start, size);
    consume_bytes(input, size);
    return size;
}

static int write_bio(BIO *bio, const char *data, int size) {
    Stream *stream = libssl.BIO_get_data(bio);
    if (!append_bytes(&stream->output, data, size)) return -1;
    stream->encrypted_byte_count += size;
    stream->queued_byte_count += size;
    return size;
}

static long control_bio(BIO *bio, int command, long number, void *argument) { return command == BIO_CTRL_FLUSH; }

int create_bio_method(void) {
    bio_method = libssl.BIO_meth_new(BIO_TYPE_SOURCE_SINK, "swarmledger stream");
    return bio_method && libssl.BIO_meth_set_read(bio_method, read_bio) &&
           libssl.BIO_meth_set_write(bio_method, write_bio) && libssl.BIO_meth_set_ctrl(bio_method, control_bio);
}

/* Receiving. */

static void set_target(Stream *stream, uint8_t *target, size_t size) {
    stream->target = target;
    stream->target_size = size;
    stream->is_reading_lengths = target == stream->lengths;
}

static int is_oversized(const Stream *stream, const ReceivedFrame *frame) {
    return frame && frame->header_size + frame->payload_size > stream->max_frame_bytes;
}

static void start_frame(Stream *stream, size_t header_size, size_t payload_size, int may_suspend) {
    uint64_t max_frame_bytes = stream->max_frame_bytes;
    int exceeds_limit = (uint64_t)header_size + payload_size > max_frame_bytes;
    int is_loop_late = (uint64_t)stream->undelivered_byte_count > MIN(max_frame_bytes, MAX_UNDELIVERED_BYTES);
    if (may_suspend && (exceeds_limit || is_loop_late)) {
        stream->state = STREAM_SUSPENDED;
    } else if (exceeds_limit) {
        end_stream(stream, "a frame exceeds max_frame_bytes", 0);
    } else if (!(stream->header_frame = malloc(sizeof(ReceivedFrame) + header_size + payload_size))) {
        end_stream(stream, NULL, ENOMEM);
    } else {
        *stream->header_frame = (ReceivedFrame){.header_size = header_size, .payload_size = payload_size};
        set_target(stream, stream->header_frame->data + payload_size, header_size);
    }
}

static void start_unit(Stream *stream, int may_suspend) {
    uint32_t lengths[2];
    memcpy(lengths, stream->lengths, LENGTHS_BYTES);
    size_t header_size = le32toh(lengths[0]);
    size_t payload_size = le32toh(lengths[1]);
    ReceivedFrame *bulk_frame = stream->bulk_frame;
    size_t unfilled_size = bulk_frame ? bulk_frame->payload_size - stream->filled_payload_size : 0;
    if (!header_size && payload_size && payload_size <= unfilled_size) {
        set_target(stream, bulk_frame->data + stream->filled_payload_size, payload_size);
        stream->filled_payload_size += payload_size;
    } else if (!header_size || (payload_size && bulk_frame)) {
        end_stream(stream, "the lengths of a frame are invalid", 0);
    } else {
        start_frame(stream, header_size, payload_size, may_suspend);
    }
}

static void complete_frame(Stream *stream, ReceivedFrame *frame) {
    stream->undelivered_byte_count += estimate_frame_memory(frame);
    push_node(&stream->received_frames, &frame->node);
}

static void finish_unit(Stream *stream) {
    ReceivedFrame *frame = stream->header_frame;
    stream->header_frame = NULL;
    if (frame && frame->payload_size) {
        stream->bulk_frame = frame;
        stream->filled_payload_size = 0;
    } else if (frame) {
        complete_frame(stream, frame);
    } else if (stream->filled_payload_size == stream->bulk_frame->payload_size) {
        complete_frame(stream, stream->bulk_frame);
        stream->bulk_frame = NULL;
    }
    set_target(stream, stream->lengths, LENGTHS_BYTES);
}

static void record_plaintext(Stream *stream, size_t size) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    stream->last_received_nanoseconds = now.tv_sec * UINT64_C(1000000000) + now.tv_nsec;
    stream->traffic->bytes_received += size;
    if (!stream->is_loopback) stream->traffic->remote_bytes_received += size;
}

static void decrypt_input(Stream *stream) {
    size_t plaintext_size = 0;
    /* SSL_get_error requires an empty error queue. */
    libssl.ERR_clear_error();
    while (stream->state == STREAM_RUNNING) {
        int size = libssl.SSL_read(stream->ssl, stream->target, MIN(stream->target_size, INT_MAX));
        if (size <= 0) {
            int error = libssl.SSL_get_error(stream->ssl, size);
            if (error == SSL_ERROR_ZERO_RETURN) end_stream(stream, NULL, 0);
            else if (error != SSL_ERROR_WANT_READ) end_with_tls_error(stream);
            break;
        }
        plaintext_size += size;
        stream->target += size;
        stream->target_size -= size;
        if (is_oversized(stream, stream->header_frame) || is_oversized(stream, stream->bulk_frame))
            end_stream(stream, "max_frame_bytes was lowered below a frame in progress", 0);
        else if (stream->target_size) continue;
        else if (stream->is_reading_lengths) start_unit(stream, 1);
        else finish_unit(stream);
    }
    stream->is_receiving_frame = stream->header_frame || stream->bulk_frame;
    if (plaintext_size) record_plaintext(stream, plaintext_size);
}

void receive_frames(Stream *stream) {
    Ciphertext *input = &stream->input;
    if (stream->state != STREAM_RUNNING) return;
    if (!reserve_bytes(input, RECEIVE_BYTES)) {
        end_stream(stream, NULL, ENOMEM);
        return;
    }
    ssize_t size = recv(stream->descriptor, input->data + input->end, RECEIVE_BYTES, MSG_DONTWAIT);
    if (size > 0) {
        input->end += size;
        stream->encrypted_byte_count += size;
        decrypt_input(stream);
    } else if (size == 0 || (errno != EAGAIN && errno != EINTR)) {
        end_stream(stream, NULL, size ? errno : 0);
    }
    consume_bytes(input, 0);
}

void resume_stream(Stream *stream) {
    if (stream->state != STREAM_SUSPENDED) return;
    stream->state = STREAM_RUNNING;
    if (!stream->target_size) start_unit(stream, 0);
    decrypt_input(stream);
}

/* Sending. */

static size_t count_prefix_bytes(const SentFrame *frame) {
    return frame->buffer_index ? 0 : frame->buffers[0].len - frame->offset;
}

static void copy_frame_bytes(Stream *stream, SentFrame *frame, uint8_t *target, size_t size) {
    stream->queued_byte_count -= size;
    while (size) {
        Py_buffer *buffer = &frame->buffers[frame->buffer_index];
        size_t piece_size = MIN(size, buffer->len - frame->offset);
        memcpy(target, (uint8_t *)buffer->buf + frame->offset, piece_size);
        target += piece_size;
        size -= piece_size;
        frame->offset += piece_size;
        if (frame->offset == (size_t)buffer->len) {
            frame->buffer_index++;
            frame->offset = 0;
        }
    }
}

/* Returns the queue whose first frame continues the plaintext. A header that spans slices is never interrupted. */
static Queue *choose_queue(Stream *stream, int includes_bulk) {
    SentFrame *bulk_frame = (SentFrame *)stream->bulk_frames.first;
    int is_inside_header = bulk_frame && !bulk_frame->buffer_index && bulk_frame->offset;
    if (stream->control_frames.first && !is_inside_header) return &stream->control_frames;
    return bulk_frame && includes_bulk ? &stream->bulk_frames : NULL;
}

/* Returns the size of the plaintext in `slice`. A fragment ends with its slice at the latest. */
static size_t fill_slice(Stream *stream, uint8_t *slice, int includes_bulk) {
    size_t size = 0;
    Queue *queue;
    while (size + LENGTHS_BYTES < SLICE_BYTES && (queue = choose_queue(stream, includes_bulk))) {
        SentFrame *frame = (SentFrame *)queue->first;
        size_t piece_size = MIN(count_prefix_bytes(frame), SLICE_BYTES - size);
        if (!piece_size) {
            piece_size = MIN(frame->unsent_payload_size, SLICE_BYTES - size - LENGTHS_BYTES);
            uint32_t lengths[2] = {0, htole32(piece_size)};
            memcpy(slice + size, lengths, LENGTHS_BYTES);
            size += LENGTHS_BYTES;
            frame->unsent_payload_size -= piece_size;
        }
        copy_frame_bytes(stream, frame, slice + size, piece_size);
        size += piece_size;
        if (!count_prefix_bytes(frame) && !frame->unsent_payload_size) {
            push_node(&stream->sent_frames, pop_node(queue));
            stream->has_sent_bulk_frame |= queue == &stream->bulk_frames;
        }
    }
    return size;
}

/* Returns whether the socket has taken all of the output. */
static int flush_output(Stream *stream) {
    Ciphertext *output = &stream->output;
    if (!output->data) return 1;
    size_t size = output->end - output->start;
    ssize_t sent_size = send(stream->descriptor, output->data + output->start, size, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent_size < 0 && errno != EAGAIN && errno != EINTR) end_stream(stream, NULL, errno);
    stream->queued_byte_count -= MAX(sent_size, 0);
    consume_bytes(output, MAX(sent_size, 0));
    return !output->data;
}

void send_frames(Stream *stream, int includes_bulk) {
    uint8_t slice[SLICE_BYTES];
    for (int count = 0; stream->state != STREAM_ENDED && flush_output(stream) && count < MAX_SLICE_COUNT; count++) {
        size_t size = fill_slice(stream, slice, includes_bulk);
        if (!size) return;
        if (!reserve_bytes(&stream->output, size + RECORD_OVERHEAD_BYTES)) end_stream(stream, NULL, ENOMEM);
        else if (libssl.SSL_write(stream->ssl, slice, size) != (int)size) end_with_tls_error(stream);
    }
}

int open_stream(Stream *stream, const void *data, size_t size) {
    BIO *bio = append_bytes(&stream->input, data, size) ? libssl.BIO_new(bio_method) : NULL;
    if (!bio) return 0;
    libssl.BIO_set_data(bio, stream);
    libssl.SSL_set_bio(stream->ssl, bio, bio);
    set_target(stream, stream->lengths, LENGTHS_BYTES);
    stream->state = STREAM_SUSPENDED;
    return 1;
}

void close_stream(Stream *stream) {
    end_stream(stream, NULL, 0);
    free(stream->input.data);
    free(stream->output.data);
    free(stream->header_frame);
    free(stream->bulk_frame);
    stream->input = stream->output = (Ciphertext){0};
    stream->header_frame = stream->bulk_frame = NULL;
    stream->is_receiving_frame = 0;
    stream->queued_byte_count = 0;
}
