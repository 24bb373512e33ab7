// Element construction. Strings become text nodes, and nothing in the page parses HTML.

/**
 * Creates an element from a selector such as `button#send.primary`. A property with a hyphen in its
 * name, or `role`, becomes an attribute. `children` may nest arrays and hold falsy values.
 */
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...qualifiers] = selector.split(/(?=[#.])/);
  const element = document.createElement(tag);
  for (const qualifier of qualifiers) {
    if (qualifier.startsWith('#')) {
      element.id = qualifier.slice(1);
    } else {
      element.classList.add(qualifier.slice(1));
    }
  }
  for (const [name, value] of Object.entries(properties)) {
    if (name.includes('-') || name === 'role') {
      element.setAttribute(name, value);
    } else {
      element[name] = value;
    }
  }
  element.append(...flattenChildren(children));
  return element;
}

/** Creates an element for a user's text, which has its own writing direction. */
export function createUserText(selector, text) {
  return createElement(selector, { dir: 'auto' }, text);
}

/** Makes `children` the only children. Those already in position keep their focus and selection. */
export function setChildren(parent, ...children) {
  const nodes = flattenChildren(children);
  const keptNodes = new Set(nodes);
  [...parent.childNodes].filter((node) => !keptNodes.has(node)).forEach((node) => node.remove());
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) {
      next = next.nextSibling;
    } else {
      parent.insertBefore(node, next);
    }
  }
}

function flattenChildren(children) {
  return []
    .concat(...children.map((child) => (Array.isArray(child) ? flattenChildren(child) : child)))
    .filter(Boolean)
    .map((child) => (typeof child === 'string' ? document.createTextNode(child) : child));
}

/**
 * Returns a function that shows `createChild(value)` in `parent` for each value of a list. It reuses
 * the element of a value whose JSON is unchanged, so that a refresh cannot swallow a tap.
 */
export function createListRenderer(parent, createChild) {
  let elementsByJson = new Map();
  return (values) => {
    const previous = elementsByJson;
    elementsByJson = new Map();
    const elements = values.map((value) => {
      const json = JSON.stringify(value);
      const element = previous.get(json) || createChild(value);
      elementsByJson.set(json, element);
      return element;
    });
    setChildren(parent, elements);
    return elements;
  };
}

/** As `createListRenderer`, for the content that depends on a single value. */
export function createRenderer(parent, createContent) {
  let previousJson = null;
  return (value) => {
    const json = JSON.stringify(value);
    if (json !== previousJson) {
      previousJson = json;
      setChildren(parent, createContent(value));
    }
  };
}
