// Finding IP addresses in what people paste.

/** A port may follow a dot, as tcpdump writes it. */
const ipv4 = /(?<![\d.])(?:\d{1,3}\.){3}\d{1,3}(?=(?:\.\d{1,5})?(?!\.?\d))/g;
const ipv6 = /(?<![\w.])[\da-f]{0,4}(?::[\da-f]{0,4}){2,7}(?:(?:\.\d{1,3}){3})?(?!\w)/gi;

/** @param {string} text */
const isIPv4 = (text) => text.split(".").every((part) => Number(part) < 256 && String(Number(part)) === part);

/** Returns the addresses in a text, such as a URL or a log line, without their ports. @param {string} text */
export function addressesIn(text) {
  const six = (text.match(ipv6) ?? []).filter((found) => found !== "::" && !found.includes(".") && URL.canParse(`any://[${found}]`));
  return [...new Set([...(text.match(ipv4) ?? []).filter(isIPv4), ...six])];
}

/** Reports whether a text has the form of an IPv4 address, whatever its numbers. @param {string} text */
export const looksLikeAddress = (text) => /^\d+(\.\d+){3}(:\d+)?$/.test(text);
