// Building elements. Text only ever becomes a text node, so a name from the database cannot become markup.

export const $ = (id) => document.getElementById(id);

function fill(element, { style = {}, onclick, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined) element.setAttribute(name, value);
  }
  Object.assign(element.style, style);
  if (onclick) element.addEventListener('click', onclick);
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** Past the palette, hues are a golden angle apart. */
export const seriesColor = (index) =>
  (index < 8 ? `var(--series-${index})` : `oklch(${index % 2 ? 60 : 74}% 0.15 ${Math.round(index * 137.5) % 360})`);

export const swatch = (index) => html('i', { class: 'swatch', style: { color: seriesColor(index) } });

export const numberCell = (text) => html('td', { class: 'number' }, text);

/** Makes a call do nothing while the last one has not ended. */
export function oneAtATime(action) {
  let running;
  return (...values) => (running ??= action(...values).finally(() => { running = undefined; }));
}
