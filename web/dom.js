// Views build elements with `h`. Strings only ever become text nodes or attribute values, so
// nothing that a host or an operator has named can be read as markup.

const SVG_TAGS = new Set(["svg", "g", "path", "rect", "line", "circle", "text", "title"]);

// h("a.pill.ready", {href}, "text", [more], condition && child). The attributes are optional.
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  if (classes.length > 0) attributes.class = classes.join(" ");
  for (const [name, value] of Object.entries(attributes)) setAttribute(element, name, value);
  element.append(...rest.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

function setAttribute(element, name, value) {
  // The content security policy forbids a style attribute, but not this.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

// Makes `shown` like `wanted` in place, so that focus, selection and transitions survive a refresh.
export function patch(shown, wanted) {
  if (shown.nodeName !== wanted.nodeName) return shown.replaceWith(wanted);
  if (shown.isEqualNode(wanted)) return;
  if (shown.nodeType === Node.TEXT_NODE) return void (shown.data = wanted.data);

  for (const { name } of [...shown.attributes]) {
    if (!wanted.hasAttribute(name)) shown.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (shown.getAttribute(name) !== value) setAttribute(shown, name, value);
  }
  const [old, fresh] = [[...shown.childNodes], [...wanted.childNodes]];
  fresh.forEach((child, i) => (i < old.length ? patch(old[i], child) : shown.append(child)));
  old.slice(fresh.length).forEach((child) => child.remove());
}
