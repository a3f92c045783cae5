// Finding IP addresses in what people paste.

/** A port may follow a dot, as tcpdump writes it. */
const ipv4 = /(?<![\d.])(?:\d{1,3}\.){3}\d{1,3}(?=(?:\.\d{1,5})?(?!\.?\d))/g;
const ipv6 = /(?<![\w.])[\da-f]{0,4}(?::[\da-f]{0,4}){2,7}(?:(?:\.\d{1,3}){3})?(?!\w)/gi;

/** @param {string} text */
const isIPv4 = (text) => text.split(".").every((part) => Number(part) < 256 && String(Number(part)) === part);

/** @param {string} text */
const isIPv6 = (text) => text !== "::" && !text.includes(".") && URL.canParse(`any://[${text}]`);

/** Returns the readings of an IPv6 address. Without brackets, its last part may be a port. @param {string} found @param {boolean} bracketed */
function readings(found, bracketed) {
  const whole = found.replace(/(?<!:):$/, "");
  return [whole, ...(bracketed ? [] : [whole.replace(/(?<!:):[1-9]\d{1,3}$/, "")])].filter(isIPv6);
}

/**
 * Returns the addresses in a text, such as a URL or a log line, without their ports. They are in
 * the text's order, but for those that may be a program's version, as in Chrome/120.0.0.0.
 * @param {string} text
 */
export function addressesIn(text) {
  const isVersion = (/** @type {number} */ at, /** @type {number} */ end) => /[a-z]\/$/i.test(text.slice(0, at)) && text[end] !== ":";
  const found = [
    ...[...text.matchAll(ipv4)].filter(([four]) => isIPv4(four)).map(({ 0: four, index }) => ({ all: [four], at: index + (isVersion(index, index + four.length) ? text.length : 0) })),
    ...[...text.matchAll(ipv6)].map(({ 0: six, index }) => ({ all: readings(six, text[index - 1] === "["), at: index })),
  ];
  return [...new Set(found.sort((a, b) => a.at - b.at).flatMap(({ all }) => all))];
}

/** Reports whether a text has the form of an IPv4 address, whatever its numbers. @param {string} text */
export const looksLikeAddress = (text) => /^\d+(\.\d+){3}(:\d+)?$/.test(text);
