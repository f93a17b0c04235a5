#include "poller.h"

#include <errno.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

static void lock_io(Poller *poller) {
    pthread_mutex_lock(&poller->turn_lock);
    pthread_mutex_lock(&poller->io_lock);
    pthread_mutex_unlock(&poller->turn_lock);
}

/* Call with `queue_lock`. */
static void set_epoll_events(Poller *poller, Channel *channel, uint32_t events) {
    if (events == channel->epoll_events) return;
    channel->epoll_events = events;
    struct epoll_event event = {.events = events, .data.fd = channel->stream.descriptor};
    /* Changing a registered descriptor allocates nothing, so it cannot fail. */
    epoll_ctl(poller->epoll_descriptor, EPOLL_CTL_MOD, channel->stream.descriptor, &event);
}

/* Call with `io_lock`. */
static void fetch_queued_frames(Poller *poller, Channel *channel) {
    pthread_mutex_lock(&poller->queue_lock);
    move_nodes(&channel->stream.control_frames, &channel->control_frames);
    move_nodes(&channel->stream.bulk_frames, &channel->bulk_frames);
    pthread_mutex_unlock(&poller->queue_lock);
}

/* Passes the stream's results to the event loop, and releases `io_lock`. */
static void finish_turn(Poller *poller, Channel *channel) {
    Stream *stream = &channel->stream;
    pthread_mutex_lock(&poller->queue_lock);
    int has_events = stream->received_frames.first || stream->has_sent_bulk_frame || stream->state != STREAM_RUNNING;
    int wakes_loop = has_events && !poller->notified_channels.first;
    move_nodes(&channel->received_frames, &stream->received_frames);
    move_nodes(&channel->sent_frames, &stream->sent_frames);
    stream->has_sent_bulk_frame = 0;
    channel->state = stream->state;
    if (has_events && !channel->is_notified) {
        channel->is_notified = 1;
        push_node(&poller->notified_channels, &channel->node);
    }
    int needs_write = has_output(stream) || channel->control_frames.first || channel->bulk_frames.first;
    /* epoll always reports a socket's errors. EPOLLONESHOT keeps it from repeating them while the stream waits. */
    uint32_t events = stream->state != STREAM_RUNNING ? EPOLLONESHOT : needs_write ? EPOLLIN | EPOLLOUT : EPOLLIN;
    set_epoll_events(poller, channel, events);
    pthread_mutex_unlock(&poller->queue_lock);
    pthread_mutex_unlock(&poller->io_lock);
    if (wakes_loop) eventfd_write(poller->event_descriptor, 1);
}

static void serve_event(Poller *poller, const struct epoll_event *event) {
    lock_io(poller);
    Channel *channel = poller->channels[event->data.fd];
    if (!channel) {
        pthread_mutex_unlock(&poller->io_lock);
        return;
    }
    if (event->events & ~EPOLLOUT) receive_frames(&channel->stream);
    if (event->events & EPOLLOUT) {
        fetch_queued_frames(poller, channel);
        send_frames(&channel->stream, 1);
    }
    finish_turn(poller, channel);
}

static void *run_poller(void *argument) {
    Poller *poller = argument;
    struct epoll_event events[MAX_EVENT_COUNT];
    for (;;) {
        int count = epoll_wait(poller->epoll_descriptor, events, MAX_EVENT_COUNT, -1);
        for (int i = 0; i < count; i++) {
            if (events[i].data.fd == poller->stop_descriptor) return NULL;
            serve_event(poller, &events[i]);
        }
    }
}

static int watch_descriptor(Poller *poller, int descriptor, uint32_t events) {
    struct epoll_event event = {.events = events, .data.fd = descriptor};
    return epoll_ctl(poller->epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) ? errno : 0;
}

static void close_descriptors(Poller *poller) {
    int descriptors[] = {poller->epoll_descriptor, poller->stop_descriptor, poller->event_descriptor};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(descriptors); i++)
        if (descriptors[i] >= 0) close(descriptors[i]);
}

/* The thread blocks all signals, so that the threads that run Python get them. */
static int start_thread(Poller *poller) {
    sigset_t all_signals, previous_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    int error = pthread_create(&poller->thread, NULL, run_poller, poller);
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
    if (!error) pthread_setname_np(poller->thread, "streams");
    return error;
}

int start_poller(Poller *poller) {
    *poller = (Poller){
        .turn_lock = PTHREAD_MUTEX_INITIALIZER,
        .io_lock = PTHREAD_MUTEX_INITIALIZER,
        .queue_lock = PTHREAD_MUTEX_INITIALIZER,
        .epoll_descriptor = epoll_create1(EPOLL_CLOEXEC),
        .stop_descriptor = eventfd(0, EFD_CLOEXEC),
        .event_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK),
    };
    int has_descriptors = (poller->epoll_descriptor | poller->stop_descriptor | poller->event_descriptor) >= 0;
    int error = has_descriptors ? watch_descriptor(poller, poller->stop_descriptor, EPOLLIN) : errno;
    if (!error) error = start_thread(poller);
    if (error) close_descriptors(poller);
    return error;
}

void stop_poller(Poller *poller) {
    eventfd_write(poller->stop_descriptor, 1);
    pthread_join(poller->thread, NULL);
    close_descriptors(poller);
    free(poller->channels);
}

/* Call with `io_lock`. Returns the error number, or 0. */
static int reserve_channel_index(Poller *poller, size_t index) {
    if (index < poller->channel_capacity) return 0;
    size_t capacity = 2 * (index + 1);
    Channel **channels = realloc(poller->channels, capacity * sizeof(Channel *));
    if (!channels) return ENOMEM;
    memset(channels + poller->channel_capacity, 0, (capacity - poller->channel_capacity) * sizeof(Channel *));
    poller->channels = channels;
    poller->channel_capacity = capacity;
    return 0;
}

int add_channel(Poller *poller, Channel *channel) {
    int descriptor = channel->stream.descriptor;
    channel->epoll_events = EPOLLONESHOT;
    lock_io(poller);
    int error = reserve_channel_index(poller, descriptor);
    if (!error) error = watch_descriptor(poller, descriptor, channel->epoll_events);
    if (error) {
        pthread_mutex_unlock(&poller->io_lock);
    } else {
        poller->channels[descriptor] = channel;
        finish_turn(poller, channel);
    }
    return error;
}

/* Call with `queue_lock`. */
static void remove_notification(Poller *poller, Channel *channel) {
    Queue others = {0};
    for (Node *node; (node = pop_node(&poller->notified_channels));)
        if (node != &channel->node) push_node(&others, node);
    poller->notified_channels = others;
}

ChannelEvents remove_channel(Poller *poller, Channel *channel) {
    Stream *stream = &channel->stream;
    ChannelEvents events = take_channel_events(poller, channel);
    lock_io(poller);
    fetch_queued_frames(poller, channel);
    send_frames(stream, 0);
    poller->channels[stream->descriptor] = NULL;
    pthread_mutex_unlock(&poller->io_lock);
    pthread_mutex_lock(&poller->queue_lock);
    remove_notification(poller, channel);
    pthread_mutex_unlock(&poller->queue_lock);
    epoll_ctl(poller->epoll_descriptor, EPOLL_CTL_DEL, stream->descriptor, NULL);
    close(stream->descriptor);
    close_stream(stream);
    move_nodes(&events.received_frames, &channel->received_frames);
    Queue *queues[] = {&channel->sent_frames, &stream->sent_frames, &stream->control_frames, &stream->bulk_frames};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(queues); i++) move_nodes(&events.sent_frames, queues[i]);
    return events;
}

void queue_frame(Poller *poller, Channel *channel, SentFrame *frame) {
    int is_bulk = frame->unsent_payload_size > 0;
    channel->stream.queued_byte_count += frame->buffers[0].len + frame->unsent_payload_size;
    int sends_now = !is_bulk && pthread_mutex_trylock(&poller->io_lock) == 0;
    pthread_mutex_lock(&poller->queue_lock);
    push_node(is_bulk ? &channel->bulk_frames : &channel->control_frames, &frame->node);
    if (!sends_now && channel->state == STREAM_RUNNING) set_epoll_events(poller, channel, EPOLLIN | EPOLLOUT);
    pthread_mutex_unlock(&poller->queue_lock);
    if (!sends_now) return;
    fetch_queued_frames(poller, channel);
    send_frames(&channel->stream, 0);
    finish_turn(poller, channel);
}

void resume_channel(Poller *poller, Channel *channel) {
    lock_io(poller);
    resume_stream(&channel->stream);
    finish_turn(poller, channel);
}

size_t take_notified_channels(Poller *poller, Channel *channels[MAX_EVENT_COUNT]) {
    size_t count = 0;
    eventfd_t value;
    eventfd_read(poller->event_descriptor, &value);
    pthread_mutex_lock(&poller->queue_lock);
    for (; count < MAX_EVENT_COUNT && poller->notified_channels.first; count++) {
        channels[count] = (Channel *)pop_node(&poller->notified_channels);
        channels[count]->is_notified = 0;
    }
    if (poller->notified_channels.first) eventfd_write(poller->event_descriptor, 1);
    pthread_mutex_unlock(&poller->queue_lock);
    return count;
}

Queue take_sent_frames(Poller *poller, Channel *channel) {
    Queue frames = {0};
    pthread_mutex_lock(&poller->queue_lock);
    move_nodes(&frames, &channel->sent_frames);
    pthread_mutex_unlock(&poller->queue_lock);
    return frames;
}

ChannelEvents take_channel_events(Poller *poller, Channel *channel) {
    pthread_mutex_lock(&poller->queue_lock);
    ChannelEvents events = {channel->received_frames, channel->sent_frames, channel->state};
    channel->received_frames = channel->sent_frames = (Queue){0};
    pthread_mutex_unlock(&poller->queue_lock);
    return events;
}
