// Polls /v1/dashboard, also in a hidden tab. The token arrives in the URL fragment, which a browser never sends.

const POLL_INTERVAL_MILLISECONDS = 1000, MAX_AGE_MILLISECONDS = 3000, REQUEST_TIMEOUT_MILLISECONDS = 15000;
export const LOGIN_HELP = "Run “swarmledger dashboard SITE_DIR” and open the URL that it prints.";
export const NO_ANSWER = "The peer does not answer. Check that “swarmledger run” is running.";

// Repeats `fetchData`, which returns the failure to show, or null. `problem` is null only while the data is current.
export class Poller {
  #failure = null;
  #requestedAt = null;
  #lastLatency = 0;
  #onChange;
  #fetchData;
  #intervalMilliseconds;

  constructor(onChange, fetchData, intervalMilliseconds = POLL_INTERVAL_MILLISECONDS) {
    [this.#onChange, this.#fetchData, this.#intervalMilliseconds] = [onChange, fetchData, intervalMilliseconds];
  }

  get problem() {
    // A peer that is always slow is not stale between its answers.
    const isOverdue = this.#requestedAt !== null && Date.now() - this.#requestedAt >= Math.max(MAX_AGE_MILLISECONDS, 2 * this.#lastLatency);
    return this.#failure ?? (isOverdue ? NO_ANSWER : null);
  }

  async poll() {
    // A frozen peer accepts the connection, so the data expires long before the request fails.
    const expiryTimer = setInterval(this.#onChange, POLL_INTERVAL_MILLISECONDS / 2);
    this.#requestedAt = Date.now();
    this.#failure = await this.#fetchData().catch(() => NO_ANSWER);
    this.#lastLatency = this.#failure ? 0 : Math.min(Date.now() - this.#requestedAt, MAX_AGE_MILLISECONDS);
    this.#requestedAt = null;
    clearInterval(expiryTimer);
    setTimeout(() => this.poll(), this.#intervalMilliseconds);
    this.#onChange();
  }
}

// Holds the newest response, with the rounds and changes of the earlier ones.
export class Feed extends Poller {
  data = null;
  receivedAt = null;
  // The query parameters that select the best round, or none for the peer's default.
  #ranking = JSON.parse(sessionStorage.getItem("ranking"));
  // The round whose details the page shows, which may be older than `data.rounds`, or null for the newest.
  selectedRound = null;

  constructor(onChange) {
    super(onChange, () => this.#fetchData());
  }

  set ranking(ranking) {
    this.#ranking = ranking;
    sessionStorage.setItem("ranking", JSON.stringify(ranking));
  }

  // Returns the failure to show, or null.
  async #fetchData() {
    const token = readToken(), previous = this.data, afterRound = previous?.status.committed_round ?? 0;
    if (!token) return LOGIN_HELP;
    const selection = this.selectedRound === null ? {} : { selected_round: this.selectedRound };
    const query = new URLSearchParams({ after_round: afterRound, ...this.#ranking, ...selection });
    const response = await fetchWithToken(`v1/dashboard?${query}`, token);
    if (!response) return `This peer refused the token. ${LOGIN_HELP}`;
    const data = await response.json();
    if (!response.ok) return `The peer reports an error: ${data.message}`;
    if (previous && !continuesHistory(data.status, previous.status)) {
      this.data = null;
      return this.#fetchData();
    }
    const rounds = [...previous?.rounds ?? [], ...data.rounds].slice(-data.round_limit);
    const changes = [...previous?.changes ?? [], ...data.changes].slice(-data.change_limit);
    const points = [...previous?.localMetrics ?? [], ...data.earlier_metrics, ...data.rounds.map(({ round, metrics }) => [round, metrics])];
    const localMetrics = [...samplePoints(points.slice(0, -data.round_limit), data.round_limit), ...points.slice(-data.round_limit)];
    [this.data, this.receivedAt] = [{ ...data, rounds, changes, localMetrics }, new Date()];
    return null;
  }
}

// Keeps the first [round, value] of each of at most about `maxCount` intervals, whose width is a power of two.
function samplePoints(points, maxCount) {
  const width = 2 ** Math.ceil(Math.log2((points.at(-1)?.[0] ?? 1) / maxCount));
  return [...Map.groupBy(points, ([round]) => Math.floor(round / width)).values()].map(([first]) => first);
}

// `first_round` changes when the peer starts from a checkpoint, and when it has fetched the rounds before it.
function continuesHistory(status, previous) {
  return status.study_id === previous.study_id && status.first_round === previous.first_round
    && status.committed_round >= previous.committed_round;
}

// One tab may show a consortium's page and then a study's, and each needs its own token.
export function readToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token"), key = `token ${location.pathname}`;
  if (token) {
    sessionStorage.setItem(key, token);
    history.replaceState(null, "", location.pathname);
  }
  return sessionStorage.getItem(key);
}

// Returns null if the token is refused, also without the punctuation that follows a URL copied from a message.
export async function fetchWithToken(url, token) {
  const candidates = new Set([token, token.replace(/[\s\p{P}\p{S}]+$/u, "")]);
  for (const candidate of [...candidates].filter((text) => /^[ -~]+$/.test(text))) {
    const response = await fetch(url, {
      headers: { Authorization: `Bearer ${candidate}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
    });
    if (response.status !== 401) return response;
  }
  return null;
}
