/* One site's commands (peer/commands.py, ledger/commands/machine.py), on a log that ledger.pml shows to be one sequence.
 *
 * Request r sets the site's value to r. A signed command stays in the network forever, so it may commit at any time and
 * any number of times. The site may abandon a request, and may return to any earlier prefix of the log.
 */

mtype = { NONE, NEXT_SEQUENCE, ANSWER_NEEDS_OWN_COMMAND };
#define RULE(name) (REMOVED_RULE != name)

bool order_violated;
bit is_signed[(REQUESTS + 1) * (REQUESTS + 1)];
#define SIGNED(request, sequence) is_signed[(request) * (REQUESTS + 1) + (sequence)]

byte commands[REQUESTS + 1];  /* The request of each committed command, by sequence number. */
byte log_length;
byte known_length;            /* The prefix that the site has committed. */
byte last_request;
byte answered_request;
bool is_waiting;

active proctype step() {
    byte request, sequence;
end:
    do
    :: d_step { last_request < REQUESTS -> last_request++; is_waiting = true }
    :: d_step { is_waiting && known_length <= REQUESTS -> SIGNED(last_request, known_length) = 1 }
    :: d_step { known_length > 0 -> known_length--; is_waiting = false }
    :: d_step {
        known_length < log_length ->
        if
        :: is_waiting && SIGNED(last_request, known_length) &&
           (commands[known_length] == last_request || !RULE(ANSWER_NEEDS_OWN_COMMAND)) ->
            answered_request = last_request; is_waiting = false;
            order_violated = !(commands[log_length - 1] == last_request);
            assert(!order_violated)
        :: else
        fi;
        known_length++
    }
    :: atomic {
        log_length <= REQUESTS ->
        select(request : 1 .. REQUESTS); select(sequence : 0 .. REQUESTS);
        if
        :: SIGNED(request, sequence) && (sequence == log_length || !RULE(NEXT_SEQUENCE)) ->
            /* Each request applies at most once, in order, and never after the answer to a later one. */
            order_violated = !(request > answered_request && (log_length == 0 || request > commands[log_length - 1]));
            assert(!order_violated);
            commands[log_length] = request; log_length++
        :: else
        fi;
        request = 0; sequence = 0
    }
    od
}
