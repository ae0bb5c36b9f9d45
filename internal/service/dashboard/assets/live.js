// Keeps the page current. It fetches the page's own URL, and changes only the
// nodes that differ, so that focus, selection and scroll position stay.

const MIN_POLL_INTERVAL_MS = 1000;
// A large page costs the tracker more, so it is fetched less often.
const POLL_INTERVAL_MS_PER_ELEMENT = 0.3;
const REQUEST_TIMEOUT_MS = 3000;
const STATUS_SERVER_ERROR = 500;
const STATUS_NOT_READY = 503;

/**
 * Returns what identifies a node among its siblings. Nodes with equal keys match in order.
 * @param {Node} node
 * @returns {string}
 */
function getKey(node) {
  const key = node instanceof Element ? node.getAttribute("data-key") : null;
  return key === null ? node.nodeName : `${node.nodeName} ${key}`;
}

/**
 * Returns the range of the selected text, or null if none is selected.
 * @returns {Range | null}
 */
function getSelectedRange() {
  const selection = document.getSelection();
  return selection === null || selection.isCollapsed ? null : selection.getRangeAt(0);
}

/**
 * Makes current equal to next. Selected text that has changed is replaced too, so that none is ever out of date.
 * @param {Node} current
 * @param {Node} next has the key of current
 * @param {Range | null} selectedRange
 * @returns {void}
 */
function updateNode(current, next, selectedRange) {
  if (current.isEqualNode(next)) {
    return;
  }
  if (current instanceof Element && next instanceof Element) {
    updateAttributes(current, next);
    updateChildren(current, next, selectedRange);
  } else {
    current.nodeValue = next.nodeValue;
  }
}

/**
 * @param {Element} current
 * @param {Element} next
 * @returns {void}
 */
function updateAttributes(current, next) {
  for (const name of current.getAttributeNames()) {
    // The browser sets "open" when the user expands a <details>.
    if (!next.hasAttribute(name) && name !== "open") {
      current.removeAttribute(name);
    }
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) {
      current.setAttribute(name, value);
    }
  }
}

/**
 * @param {Element} current
 * @param {Element} next
 * @param {Range | null} selectedRange
 * @returns {void}
 */
function updateChildren(current, next, selectedRange) {
  /** @type {Map<string, ChildNode[]>} the children of current by key, last first */
  const unmatched = new Map();
  for (let child = current.lastChild; child !== null; child = child.previousSibling) {
    const siblings = unmatched.get(getKey(child)) ?? [];
    siblings.push(child);
    unmatched.set(getKey(child), siblings);
  }
  const children = Array.from(next.childNodes, (nextChild) => {
    const child = unmatched.get(getKey(nextChild))?.pop();
    if (child === undefined) {
      return document.importNode(nextChild, true);
    }
    updateNode(child, nextChild, selectedRange);
    return child;
  });
  for (const child of Array.from(unmatched.values()).flat()) {
    child.remove();
  }

  // Moving a node drops its focus and selection, so its siblings move around it instead.
  let cursor = current.firstChild;
  for (const child of children) {
    if (child === cursor || child.contains(document.activeElement) || selectedRange?.intersectsNode(child)) {
      cursor = child.nextSibling;
    } else {
      current.insertBefore(child, cursor);
    }
  }
}

/**
 * Applies the tracker's current page.
 * @returns {Promise<string | null>} null, or why there was none
 */
async function refreshPage() {
  let text;
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (response.status === STATUS_NOT_READY) {
      return "it is catching up";
    }
    if (response.status >= STATUS_SERVER_ERROR) {
      return `the response has status ${response.status}`;
    }
    text = await response.text();
  } catch (error) {
    return error instanceof DOMException && error.name === "TimeoutError" ? "it does not respond" : "the connection failed";
  }
  const next = new DOMParser().parseFromString(text, "text/html");
  const currentPage = document.getElementById("page");
  const nextPage = next.getElementById("page");
  if (currentPage === null || nextPage === null) {
    return "the response is not a dashboard";
  }
  updateNode(currentPage, nextPage, getSelectedRange());
  document.title = next.title;
  return null;
}

/**
 * Shows or hides the warning that the page is out of date.
 * @param {string | null} failure
 * @param {Date} updatedAt
 * @returns {void}
 */
function showOutage(failure, updatedAt) {
  const banner = document.getElementById("outage");
  if (banner === null) {
    return;
  }
  banner.hidden = failure === null;
  if (failure !== null) {
    const since = updatedAt.toISOString().replace(/T(.{8}).*/, " $1 UTC");
    const text = `Tracker unreachable since ${since}: ${failure}. The data below is old.`;
    // A screen reader announces each change of the banner.
    if (banner.textContent !== text) {
      banner.textContent = text;
    }
    document.title = "unreachable · rackswarm";
  }
}

let updatedAt = new Date();
for (;;) {
  const interval = Math.max(MIN_POLL_INTERVAL_MS, POLL_INTERVAL_MS_PER_ELEMENT * document.getElementsByTagName("*").length);
  await new Promise((resolve) => setTimeout(resolve, interval));
  const failure = await refreshPage();
  if (failure === null) {
    updatedAt = new Date();
  }
  showOutage(failure, updatedAt);
}
