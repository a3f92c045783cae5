// Several questions in one request. Each answer comes as soon as it is ready: a line of JSON, and then so many bytes.

/** @typedef {{response: Response, waited: number}} Part Its question was asked so many milliseconds after the request came. */

/**
 * Returns a promise for each of the light questions, and then of the heavy ones, which the node asks in turn.
 * @param {string[]} light @param {string[]} heavy @param {(url: string) => Promise<Response>} send
 * @returns {Promise<Part>[]}
 */
export function askTogether(light, heavy, send) {
  /** @type {{resolve: (part: Part) => void, reject: (error: unknown) => void}[]} */
  const waiting = [];
  const parts = [...light, ...heavy].map(() => new Promise((resolve, reject) => waiting.push({ resolve, reject })));
  const named = (/** @type {string} */ name, /** @type {string[]} */ urls) => urls.map((url) => [name, url.replace(/^v1\//, "")]);
  const receive = async (/** @type {Response} */ response) => {
    if (!response.ok || !response.body) {
      for (const part of waiting) part.resolve({ response: response.clone(), waited: 0 });
      return;
    }
    for await (const { head, bytes } of answersIn(response.body)) {
      const body = head.headers["Content-Encoding"] === "gzip" ? new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip")) : bytes;
      const headers = new Headers([...response.headers, ...Object.entries(head.headers)]);
      waiting[head.question].resolve({ response: new Response(body, { status: head.status, headers }), waited: head.waited_ms });
    }
    throw new Error("the response has ended"); // It reaches only those that have no answer.
  };
  send(`v1/batch?${new URLSearchParams([...named("q", light), ...named("heavy", heavy)])}`).then(receive).catch((error) => {
    for (const part of waiting) part.reject(error);
  });
  return parts;
}

/** @param {ReadableStream<Uint8Array>} stream */
async function* answersIn(stream) {
  const reader = stream.getReader();
  let rest = new Uint8Array();
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const had = rest;
    rest = new Uint8Array(had.length + chunk.value.length);
    rest.set(had);
    rest.set(chunk.value, had.length);
    for (let start = rest.indexOf(10) + 1; start > 0; start = rest.indexOf(10) + 1) {
      /** @type {{question: number, status: number, waited_ms: number, headers: Record<string, string>, bytes: number}} */
      const head = JSON.parse(new TextDecoder().decode(rest.subarray(0, start)));
      if (rest.length < start + head.bytes) break;
      yield { head, bytes: rest.slice(start, start + head.bytes) };
      rest = rest.subarray(start + head.bytes);
    }
  }
}
