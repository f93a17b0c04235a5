/* The thread that serves all streams, and the queues between it and the event loop. Nothing here needs the GIL.
 *
 * `io_lock` protects each `Stream`, and is held for one stream's turn. `queue_lock` is held for a few instructions or
 * one system call that does not block, and may be taken while `io_lock` is held.
 */
#pragma once
#include "stream.h"

#include <pthread.h>

#define MAX_EVENT_COUNT 64

/* A stream and its mailbox. The members after `stream` are protected by `queue_lock`. */
typedef struct Channel {
    Node node;
    Stream stream;
    /* From the event loop to the thread. */
    Queue control_frames, bulk_frames;
    /* From the thread to the event loop. */
    Queue received_frames, sent_frames;
    StreamState state;
    /* Whether the channel is in `Poller.notified_channels`. */
    int is_notified;
    uint32_t epoll_events;
} Channel;

typedef struct {
    /* A thread holds `turn_lock` while it waits for `io_lock`, so that the other cannot overtake it for ever. */
    pthread_mutex_t turn_lock, io_lock, queue_lock;
    pthread_t thread;
    int epoll_descriptor, stop_descriptor;
    /* Becomes readable when `notified_channels` gets its first channel. */
    int event_descriptor;
    Queue notified_channels;
    /* Indexed by descriptor, and protected by `io_lock`. The thread may still have an event of a removed channel. */
    Channel **channels;
    size_t channel_capacity;
} Poller;

typedef struct {
    Queue received_frames, sent_frames;
    StreamState state;
} ChannelEvents;

/* These two return the error number, or 0. A channel starts suspended. */
int start_poller(Poller *poller);
int add_channel(Poller *poller, Channel *channel);

void stop_poller(Poller *poller);

/* Sends the control frames that the socket takes at once, and closes it. Returns all frames, for their release. */
ChannelEvents remove_channel(Poller *poller, Channel *channel);

/* A control frame is sent by the calling thread if the poller's is idle, which saves a wake-up. */
void queue_frame(Poller *poller, Channel *channel, SentFrame *frame);

void resume_channel(Poller *poller, Channel *channel);

/* Returns the number of `channels`. A sent control frame is no event, and waits for the next one or the next frame. */
size_t take_notified_channels(Poller *poller, Channel *channels[MAX_EVENT_COUNT]);
Queue take_sent_frames(Poller *poller, Channel *channel);
ChannelEvents take_channel_events(Poller *poller, Channel *channel);
