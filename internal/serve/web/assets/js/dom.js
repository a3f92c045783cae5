// Views describe the page with h(), and render() changes only what differs, so a
// live update keeps the focus, the selection and the scroll position. A string is
// always text: there is no way here to make markup of one.

/** @typedef {Record<string, unknown>} Props Attributes; also key, style and on-event handlers. */
/** @typedef {{tag: string, props: Props, children: Child[]}} Tree */
/** @typedef {Tree | string | number | false | null | undefined | Children} Child */
/** @typedef {Child[]} Children */

const svgTags = new Set(["svg", "path", "rect", "line", "circle"]);

/** @type {WeakMap<Node, {id: string, props: Props}>} */
const drawn = new WeakMap();

/**
 * Describes an element. The tag may be followed by classes, as in "td.number".
 * @param {string} tag
 * @param {Props} [props]
 * @param {Children} children
 * @returns {Tree}
 */
export function h(tag, props = {}, ...children) {
  return { tag, props, children };
}

/** Makes the children of parent match. @param {Element} parent @param {Children} children */
export function render(parent, children) {
  const wanted = identify(children);
  const existing = new Map();
  for (const node of [...parent.childNodes]) {
    const id = drawn.get(node)?.id ?? "";
    if (wanted.has(id)) existing.set(id, node);
    else node.remove();
  }
  let next = parent.firstChild;
  for (const [id, child] of wanted) {
    const node = existing.get(id) ?? create(child);
    update(node, id, child);
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

/** Names each child by its tag and key, and by its place among those alike. @param {Children} children */
function identify(children) {
  /** @type {Map<string, Tree | string>} */
  const named = new Map();
  const counts = new Map();
  /** @param {Child} child */
  const add = (child) => {
    if (Array.isArray(child)) child.forEach(add);
    else if (child || child === 0) {
      const kind = typeof child === "object" ? `${child.tag} ${child.props.key ?? ""}` : "";
      counts.set(kind, (counts.get(kind) ?? 0) + 1);
      named.set(`${counts.get(kind)} ${kind}`, typeof child === "object" ? child : String(child));
    }
  };
  add(children);
  return named;
}

/** @param {Tree | string} child */
function create(child) {
  if (typeof child === "string") return document.createTextNode(child);
  const [name] = child.tag.split(".");
  return svgTags.has(name) ? document.createElementNS("http://www.w3.org/2000/svg", name) : document.createElement(name);
}

/** @param {Node} node @param {string} id @param {Tree | string} child */
function update(node, id, child) {
  if (typeof child === "string") {
    if (node.nodeValue !== child) node.nodeValue = child;
    drawn.set(node, { id, props: {} });
    return;
  }
  const element = /** @type {HTMLElement} */ (node);
  const classes = [...child.tag.split(".").slice(1), child.props.class].filter(Boolean).join(" ");
  /** @type {Props} */
  const props = { ...child.props, key: undefined, class: classes || undefined };
  const before = drawn.get(node)?.props ?? {};
  // A select takes a value only once it has its options.
  if (!props["data-drawn-later"]) render(element, child.children);
  for (const name of new Set([...Object.keys(before), ...Object.keys(props)])) {
    if (props[name] !== before[name]) setProp(element, name, props[name]);
  }
  drawn.set(node, { id, props });
}

/** @param {HTMLElement} element @param {string} name @param {unknown} value */
function setProp(element, name, value) {
  if (name.startsWith("on") || name === "value") Reflect.set(element, name, value ?? null);
  // The content security policy forbids the style attribute, but not this.
  else if (name === "style") Object.assign(element.style, value);
  else if (value === undefined || value === false) element.removeAttribute(name);
  else element.setAttribute(name, value === true ? "" : String(value));
}

/** Returns the text in the field that an event came from. @param {Event} event */
export function typed(event) {
  return /** @type {HTMLInputElement} */ (event.target).value;
}

const redraws = new EventTarget();
let redrawQueued = false;

/** Asks for the page to be drawn again. Calls in one turn are drawn once. */
export function redraw() {
  if (redrawQueued) return;
  redrawQueued = true;
  queueMicrotask(() => {
    redrawQueued = false;
    redraws.dispatchEvent(new Event("redraw"));
  });
}

/** @param {() => void} draw */
export function onRedraw(draw) {
  redraws.addEventListener("redraw", draw);
}
